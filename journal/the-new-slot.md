# The builder's slot: batches, a fixed close, and telling first

## The problem

`on-sale.toml` asks for a p99 of 1,100 ms at 40,000 bundles a second. A bundle that just misses a link waits for a slot, for its own staging, and for the time
from the next link's last admission to its notices. With one batch that last part is the whole slot's work, about 290 ms. The release gave 1,369, 1,404 and 2,655 ms.
With archives it gave 2,672, 3,927 and 5,568 ms, and refused bundles each time.

Figures are from a 32-core EPYC VM. The new slot's runs have 6 million accounts, and unless it is said to be whole, `on-sale` has 14 s of its peak. They are single runs, and were not alternated with the release.

## What is built

The slot is an enum (`leader/slot/mod.rs`), and [`docs/internals/protocol.md`](../docs/internals/protocol.md#batches) has its rules. A slot at on-sale's peak, as means in ms:

| read | bulk simulated | bulk held | close | last offers | votes | told | booked |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 37 | 96 | 151 | 403 | 426 | 440 | 450 | 488 |

Three entries of logs follow the close: the last batch, the seal and the votes. Each is committed and then archived, so that is six fsyncs of 3 ms in a row, and the read's round trip.
The floor is therefore about 20 ms, and an ordinary day's slot takes 13 ms with quicker fsyncs. The peak takes 47 ms.

## The close: fixed, or following the load

Both were built. The follower rose at once to where the bulk had ended, then by 20 ms a slot to half as much again, and fell by 5 ms a slot. It is in [a patch](the-new-slot-following-close.patch), which undoes the commit that fixed the close.

| bundles' p99 / longest, ms | follows the load | fixed at 400 ms |
| --- | --- | --- |
| `on-sale` | 1,295 / 1,581 and 1,203 / 1,332 | **1,088 / 1,170** |
| `on-sale` at half the rate | 1,198 / 1,342 | |
| `failover-at-peak` for 30 s, healthy bundles | 1,195 / 1,356 | **1,069 / 1,284** |
| from close to notices at on-sale's peak | 77 and 55 | 47 |

**We guessed wrong twice.** We expected the follower to cost nothing, since the bulk takes that long anyway. But it has to rise in the very slot in which the load steps up, when most bundles are waiting.
And it settled too near the bulk's end, so that the last batch stayed large. We also expected a fixed close to suffer in a failover. It did better there: what is delayed by up to 400 ms in the slot's first part delays no notice.

**Choice.** The close is at 400 ms for 64 slots after any link of 1,000 bundles. So it moves once, while few bundles wait. An idle network keeps one batch, with its early headers and receipts.
A load that comes from nothing closes when its bulk is held, and pays once in each of two slots. `min_close_ms` avoids that. Several builder groups keep one batch, since a ledger holds only one group's at a time.

**A third wrong guess: that a late close is free at a light load.** It took `busy-wallets` to a p99 of 1,346 ms. A bundle that waits for the funds of the next cut's singles also waits for the next close.
So links under a weight of 15,000 stay one batch for 64 slots after one in a hundred of a bulk's bundles was short of funds. That gave 1,034 ms, on a busy shared machine. A large link of such bundles still pays the 400 ms.

## The target is still missed

| as built, but for that last rule | bundles' p99 / longest, ms | refused | builder's thread | the host's steal |
| --- | --- | --- | --- | --- |
| `on-sale` for its whole 45 s | 1,511 / 1,766 | 0 | 80% | 7 s |
| the same again | 1,205 / 1,326 | 0 | 80% | 35 s |
| `only-bundles` at 49,000 a second for 10 s | 1,151 / 1,230 | 0 | 88% | 14 s |
| `only-bundles` at 70,000 a second for 8 s | 5,072 / 5,276, with an election | 107,000 | 74% | 1 s |

The 1,088 ms above came from a short run on a quiet host. In the whole runs, the time from close to notices is 45 to 60 ms in the better half of the slots, and 100 to 330 ms in the worst fifth.
Most of that is from the close to the last offers, on a thread that is 80% busy. The first run also had three slow slots at the step, and two at the end. Their causes were not found.

## What each part gains

| change | gain by itself |
| --- | --- |
| batches, with the close | From the last admission to the notices: 294 ms in the release's good runs, and 47 ms now. That includes the next two rows. |
| telling first | 38 ms at the peak, which is from *told* to *booked* above. Small links of one batch skip it, since it costs them a round trip. |
| shares hashed as the batches come | Reasoned: 10 ms after the close. |
| a large bulk in up to four batches | Not measured alone. Before it, a starved machine with a backlog landed nothing at all: each link took 1.9 s, and all its ledgers had sealed. Now a link drops its end when time is up. |
| late buyers hear at once that the seats are gone | Reasoned, and not measured alone: otherwise they wait for the next bulk, up to 1,200 ms, and that is about 1.7% of on-sale's bundles. |
| a leader does not decode its own entries of bundles | That decoding was 2% of the thread. |
| the index holds the bundle, and not only its turn | That look-up was 24% of the thread in a collapse, when gateways ask again and again, and is 1.7% in a good run. |
| a failure's keys are found once on each replica, not twice | Not measured. |

## Decisions on the way

- **The link keeps no bounds of batches**, so its encoding is that of format 8. A ledger takes a candidate in any pieces. A new leader offers it whole, as chained from its first chained place on, which costs a policy only its reordering.
- **One offer at a time for each ledger.** The next begins where the ledger says that it is, so gaps, repeats and new leaders are one case. Only the last offer does not wait.
- **Only the bulk fails on the copy.** A later bundle may be younger than the values. Seats are the exception, and get a fresh look.
- **Votes in one entry removed some luck.** Bundles that were put off went back in line in the order in which the votes came. Sorted by age, one that a ledger always puts off stayed first for good, and a story failed. The order of the votes now rotates.
- **One controller sizes the link and each candidate** (`size.rs`), by the time that was spent working. The link goes by its median ledger, so one late ledger shrinks only its own share. That ended the known issue of the late voter.
- **Far networks.** A link needs eight delays to reach its ledgers. Where that is just over a slot, the block stays open up to a quarter of a slot longer, and the next cut is late. No link follows in that slot, so the delay does not add up.
  Slots of 100 ms now land bundles at 11 and 12 ms each way. Before archives the limit was 11 ms. Offering on the *next* block would lift the limit, and was not tried.
- **A ledger that answers with verdicts** needs another kind of `LedgerCopy` (`copy.rs`), and of `Recheck`. No other part of the slot sees keys or values.

## The thread: a miss

The target was 8 µs a bundle, and with it 70,000 bundles a second. The leader's thread is still 74 to 80% busy at on-sale's peak, and 88% at 49,000 bundles a second. That is 18 to 20 µs with its fixed costs, as before.
It now also sends hints, feeds three archives and compresses its entries. The profile is flat: copying memory takes 12%, and no other function of ours over 3%. By caller, at 10,000 a second:

| sockets and TLS | applying entries | drafting | simulating | acknowledging | tracking what is staged | cloning for `Stage` | decoding calls | page faults |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 27% | 10% | 8% | 7% | 4% | 6% | 3% | 3% | 5% |

So the slot's own work is about a quarter, and no local change halves the sum. What would, in order, none of it tried: sockets and TLS on a thread of their own;
drafting and simulating in a job; and calls and `Stage` messages decoded and encoded on the checking threads.

**A noisy host still breaks it.** On a machine whose processors waited 64 to 390 s for the host in each run, every on-sale run collapsed, also with its disks in memory. That was before the bulk was cut into batches and the intake was paced.

## Alternately with the release

Three whole runs each, with 50 million accounts ([the lines](runs/reports/batches/on-sale-alternated.txt)): 2,195, 4,672 and 4,770 ms with nothing refused, against 2,451, 2,781 and 2,270 with
35,000 to 185,000 bundles refused. The two worst had a quiet host, and their mean slot was told at 490 ms. So the waits are in the line and not in the slot. The builder's thread was 78% busy there, and 68%
on a quicker machine that gave 1,201. The shortened runs by which the close was chosen all ended before the seats ran out, and so never showed this.

# Overload

Figures are from virtual machines of 8 cores with AVX-512 IFMA, on shared hosts. One machine's speed changes by up to a factor of two within minutes, so
only large differences mean anything. The load is `overload.toml` with 12 million accounts: a light load, then for 12 s the rate given, with no ramp.
*One machine* runs everything, the driver too. *Three machines* run 12 ledgers and three gateways, with the drivers elsewhere.
Waits are in ms, from when a transaction was due. *Final* is thousands a second during the flood. No run had a violation or lost a transaction.

## Where the time went (measured)

With timers on each queue, at 100,000 tx/s on one machine and 240,000 on three:

| queue | mean wait | why admission did not see it |
| --- | --- | --- |
| the leaders' signature checks | 2 to 12 | This was the only queue that it watched for singles. |
| probation, in a gateway | up to 1,104 | A sudden crowd has no credit. It got 2,048 at a time through to a leader, and the rest waited for up to 2 s. |
| from a gateway to a ledger's acknowledgement | 110 to 230 | It is in sockets, the leader's thread and the log. |
| for a gateway's thread | 1 to 29; 156 to 366 at 160,000 on one machine | It was bounded only by 128 MiB for each connection. |
| the builder's line | seconds | It was held to 1.44 times the cap on a link, which starts at 98,304. These machines manage about 30,000. |

**The builder also lost every second slot.** Drafting began only when the last link was decided, took 4,096 bundles a turn, and a busy leader has few
turns. A draft that was not whole 200 ms into its slot was not used at all. On three machines it linked in slots 37, 39, 42, 44, 46 and 48, with up to 152,566 pending.

**The collapse was the driver's doing**, set off by late answers. It left a gateway that seemed silent and asked about all its transactions again at once, each time;
it sent again at least every 400 ms; and it polled the status of a refused attempt while another attempt was open, when no status could end it.

## What is built

- **A gateway times the whole way to the acknowledgement**, for each group (`backlog.rs`), and refuses on arrival what would wait too long at the leader's best recent
  pace. That is 700 to 900 ms for a single, by where in the slot it comes, and 1,100 for a bundle; heavy connections get three quarters of it. Once over a tenth is
  being refused the limits shrink, to a quarter at most. Time without a leader does not count, nor does a stall under a light load.
- **Probation** lets through as many as the leader answers in 200 ms, and refuses what has waited too long.
- **The door** (`rpc/overload/shedder.rs`) refuses a whole call unread while the gateway's thread is 250 ms behind.
- **The builder has a quota** (`admission.rs`): what the last late links would have decided in 80% of a slot. One late link leaves room for twice that, and one that a
  ledger missed is not counted. A ledger that leaves 4,096 bundles over in three slots running gets no more.
- **Drafting** starts halfway through the slot if the link is still open, and a draft that is not whole goes as it is.
- **After slow reads the next slot's deadlines move out** three times as far for its load (`leader/overload/extension.rs`).
- **Clients back off**: each pause doubles, to 16 times the first, with jitter. For the runs below, [but no longer](#the-driver-got-its-pace-back), the driver's doubled to 3.2 s, also when it leaves a gateway. It still takes a refusal
  as the end, and counts every wait from the due time.

## Before and after (measured)

*Before* is `2818883`. Both ran on the same machines within half an hour, but mostly not in turn, and *after* also has that time's other changes to the builder. Each cell has every run.

| | | final | singles p99 | max | bundles p99 |
| --- | --- | --- | --- | --- | --- |
| three machines, 240,000; they carry 140,000 | before | 200; 197; 202 | 1,558; 3,528; 1,917 | 2,188; 5,655; 2,534 | 11,176; 9,998; 8,438 |
| | after | 211; 220; 213 | 1,333; 1,297; 1,302 | 1,601; 1,663; 1,794 | 3,088; 2,794; 2,689 |
| three faster ones, 320,000 | before | 249; 177 | 3,117; 6,878 | 6,487; 10,537 | 12,554; 17,282 |
| | after | 238; 242 | 1,547; 1,469 | **2,379; 2,195** | 3,659; 3,135 |
| three slower ones, three builder groups, 160,000 | before | 116 | 4,389 | 6,874 | 16,469 |
| | after | 137 | 1,588 | **2,748** | 2,721 |
| the same, 320,000 | before | 50; 42; 41 | 33,348; 26,939; 30,874 | 39,595; 31,832; 37,735 | 34,283; 31,658; 29,436 |
| | after | 145; 190; 175 | **2,162; 2,124; 2,397** | **3,571; 3,307; 3,942** | **9,858; 8,262; 4,851** |
| one machine, 120,000; ranges of nine runs | before | 57 to 115 | 1,454 to 9,890 | 1,627 to 13,670 | 3,544 to 16,598 |
| | after | 88 to 104 | 1,428 to 1,850 | **1,934 to 2,324** | 1,929 to 3,376 |

In the collapse the drivers sent 21 to 24 million further attempts; now 0.2 to 0.4 million. On one machine the driver itself sent up to 650 ms late, which is in the waits.

**So promise 5 held at 1.7 times capacity on one set of machines, and is still passed on the others**: by a few hundred ms at twice the capacity, and by up to 2 s
on the slowest, where we believe that reading the refused requests takes too much of them. Bundles' p99 is about 3 s, not 2: one that is taken early in a slot waits for the next, and then for most of that.

## What it costs below capacity (measured)

| | refused, before | after |
| --- | --- | --- |
| `on-sale.toml`'s step to 80,000 on three machines | 0; 0; 0, with bundles' p99 1,536; 1,439; 1,487 | 0; 0; 0, with 1,392; 1,365; 1,412 |
| a step from 8,000 to 140,000 on three machines | 24,803 | 0; 0 |
| a step from 2,000 to 60,000 on one machine, of 732,000 | 0 in ten runs, and 11,645 in one | **0; 0; 59; 679; 1,780; 6,336** |
| from nothing to 113,000 on one hub ledger, of 2.1 million | 0; 0 | **11,109** |

A step of thirty times or more, to near what the machines can do, is in its first second no different from an overload. In one such run, with an earlier build, 97% of the refusals
came in the first three seconds. `failover-at-peak.toml` at half its rate and `slow-ledger.toml` met their bounds on one machine, with nothing refused.
With `cargo bench --bench flood` on six busy cores, and an earlier build, no honest wait passed 2 s; but under the unfunded flood p99 was 1,376, against 1,015 and 1,054 in `edge.md`.

## Options tried

On one machine at 120,000 and at 60,000, six to nine runs of each (three for the first at 60,000):

| a heavy sender's crowd is refused | longest single | bundles p99 | runs at 60,000 with refusals |
| --- | --- | --- | --- |
| on arrival, from 450 to 675 ms | 1,529 to 2,358 | 1,893 to 4,072 | 3 of 3 |
| only once it has really waited on probation, for 500 to 800 ms | 2,027 to 2,619 | 2,425 to 4,700 | 2 of 6 |
| **on arrival, from 525 to 675 ms, and the limits grow back over 4 s** | 1,934 to 2,324 | 1,929 to 3,376 | 4 of 6 |

The second needs no forecast, and we expected it to end the needless refusals. It did not, and it let the machines fill up. A promise outranks a refusal, so we chose the third.

Smaller steps, with one to three runs each:

- Shrinking the limits from the first refusal on fed itself: 32,763 singles were refused at 160,000, where the old code refused 871. Hence the tenth.
- A quota that only bound after two late links let the line reach 138,000. One that grew after any link that was in time grew on partial ones, from 36,000 to 74,000.
- Counting the line from the draft missed the bundles on their way through the log: 47,742 were drafted under a quota of 32,000.

## The stalls above 300,000 tx/s

`real-machines.md` left bundles that all waited for one moment, 8 to 17 s in. The reports of those runs show two different things.

**At 300,000 it was the hub's reads.** Only bundles on the hub stalled, after they were acknowledged. Six of eight builder groups had twice the usual number pending, and
reads that ended at 284 to 303 ms against the others' 225. A missed read makes the next one larger and no sooner, so it misses too, until the ledger's cap has been halved
far enough (reasoned). The hub's streams alone, on six machines with eight builder groups, did not show it at 84,000 or 113,000 tx/s. At 158,000 they did:

| | bundles p99 | their acknowledgements' p99 | longest single | refused |
| --- | --- | --- | --- | --- |
| before | 8,605; 6,410; 20,292 | 348; 215; 152 | 4,205; 5,021; 6,816 | 39,001; 56,450; 654,328 |
| after | 1,642; 2,687 | 151; 220 | 1,480; 2,404 | 284,337; 262,591 |

Which change did that was not separated, and 100 ledgers were not run again.

**At 350,000 it was before the acknowledgement**, in one stream only, and about as many bundles as one of the drivers' connections carries. One run here did the same to
about 3,000 singles a second, for 11 s; no gateway had given up more than one call. It did not come back while we watched the sockets and the driver's calls. **The cause is not known.**
A client asks another gateway after 500 ms, but the driver does that for only a twentieth of a connection's orders.
A lead, from reading only: while a connection's socket is full the gateway holds its calls back, and it tries the write again, or closes, after 10 s (`stall_ms`).
That would give one connection a stall of this length with no call given up. Why the socket would be full is not explained.

## The driver got its pace back

Making the driver back off (7a87b03) was a mistake: it is the instrument, and the change made every scenario gentler. 6d4d415 undoes it. So the cure of the collapse
on three small machines is not shown. One run each of `overload.toml` on a 32-vCPU Xeon:

| nodes | driver | longest single | bundles p99 | singles refused |
| --- | --- | --- | --- | --- |
| old | first | 3,665 | 8,495 | 13,873 |
| new | backing off | 1,608 | 3,315 | 178,798 |
| new | first | 1,919 | 3,868 | 154,699 |

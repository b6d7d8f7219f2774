# One way to make a link

## The problem

After [rounds](rounds.md), the builder had two state machines that read, simulated, logged, offered and decided. The older one served only networks without rounds: `round_ms = 0`, several builder groups, and format 10 during an upgrade.
It had [batches, a close and a size controller](the-new-slot.md), in 1,440 lines. Every change to drafting or simulating had to fit both.

## The options

| option | |
| --- | --- |
| Keep both | No loss, and two of everything. |
| Cut the older machine down to one batch | Its phases, its walk through the line and its judging of losers would stay beside those of rounds. Not built. |
| **Make such a link one round** | Built. A *whole* round goes through the stages, the line, the voting and the losers of any other. What differs is in `rounds/whole.rs`, in about 330 lines. |

A whole round cannot use the deadlines of rounds. Its ledgers seal by a table of times, and it has no second try in its slot, so it waits through an election. It also has to tell every other ledger not to wait.

## What a network without rounds loses

The commit and its parent ran alternately on a quiet machine of 32 cores, three times each, with `round_ms = 0` and four million accounts. Nothing was refused, and no audit objected.

| bundles' p99, ms | batches | one round | µs of CPU a transaction |
| --- | --- | --- | --- |
| `on-sale` for 20 s, of which 10 at its peak, with 150,000 seats | 1,067, 1,079, 1,066 | **1,338, 1,434, 1,307** | 315 to 339, and 312 to 328 |
| `capacity` at 119,000 tx/s for 8 s | 1,135, 1,137, 1,110 | **1,382, 1,342, 1,360** | 209 to 212 for both |
| `federation` for 9 s, without its faults | 1,284, 1,244, 1,253 | 1,267, 1,252, 1,247 | 667 to 711, and 675 to 698 |

So a busy network's bundles wait 200 to 350 ms longer at the p99 until it is switched to rounds. It carries the same load, and singles wait no longer. An operator can be told that.
Several builder groups lose nothing, since their links were one batch already.

Not measured:

- A group in a network of regions no longer adds a batch for its near ledgers. That was [reasoned to gain 110 ms](several-builder-groups.md#regions-the-problem) for a local checkout.
- An EVM ledger now gets one check in a slot, where a busy link gave it several. So it lands fewer bundles a second without rounds.
- Overload, and `tidewell`.

## Where that time goes

A bundle that just misses a link waits for a slot, and then for all of the next link's work. Batches did most of that work before they took in the last bundles. These are means in ms, with `round_ms = 0`:

| | reads | the entry | ledgers hold, seal and vote | simulating, deciding and booking | the whole |
| --- | --- | --- | --- | --- | --- |
| `on-sale` on a quiet machine of 32 cores, one run | 44 | 26 | 108 | 47 | 225 |
| 15,000 bundles a second on three ledgers of one replica, on four cores, three runs | 6 to 11 | 6 to 7 | 48 to 62 | 13 to 15 | 73 to 95 |

Half of it or more is the ledgers' running of the whole link in one piece, which only batches can hide. **No small change won anything back.**

- **Telling the last outcomes before booking them**, as 0.3.0 did, is [30 lines](one-way-to-make-a-link-telling-first.patch). It can gain only a part of the fourth column. In alternate runs of the small network, the p99 was 1,106, 1,137 and 1,076 ms without it, and 1,124, 1,098 and 1,135 with it. It was not measured at full size, where it once gained 38 ms.
  This is also all that several builder groups have lost, since their links were one batch in 0.3.0 too.
- **Reading a second time** for the bundles that came during the first read could gain the first column at most. Those bundles are younger than the cut, so each way in which a loser can fail would have to spare them. Not built.

## What could not go

Two small rules remain of the size controller. The first is reasoned, and the second was brought back by a test of starvation.

- **A ledger that misses gets half as much.** A round that is too large is followed by another at once. A whole link that is too large is followed by a larger one, and nothing would ever land. The cap doubles again with each vote. The controller of the link's own size is gone.
- **Deadlines stretch for a large link only after slow reads.** Doubling them always made a link with a dead voter run into the next slot, and its flood was refused a slot later.

Two rules of rounds were wrong for a whole round. A bundle that waits for another got a reprieve from failing, which with one round in a slot made the losers of a seat hear a slot late.
And what was parked for lack of room was not counted again, so a ledger's backlog did not close it to new bundles. A whole round now looks at all the line anew, except at a down ledger's backlog.

## Old batches

Ledgers still take batches, and the builder's state still applies `Extend`, `Book` and votes that tell first. No leader writes those any more, so two stand-ins test them.

- A [scripted leader](../crates/roles/builder/tests/builder/old_batches.rs) logs them and stops. The next one must finish the link, or void what a ledger has sealed without.
- The simulator cuts offers in two, in half of the seeds of format 10 and with `--batches`. Delaying the second half did not work: its caller takes a delayed call for lost, and soon deposes the ledger's leader. So it is dropped, and comes again as any lost call does.

# What bundles lose by early singles

## The problem

[Early singles](early-singles.md) were to be the default only if bundles lost nothing by them. But the longest bundle of `tidewell` [rose from 105 ms to 826](runs/figures-of-sheets.md#the-longest-bundles-are-longer). The cause had only been inferred.

## The trace

A trial build had each cut print the staged bundles that succeed without the early singles and depend on them, with the step and the keys whose views differed.
Scenarios can now set `singles_wait_for_cut`, so the same build also ran with no early singles.

All runs had real processes on four cores of a busy machine, data in memory, 300,000 users, 15 s of traffic and a clean audit. The variants alternated. `tidewell` had one ledger of each kind, at half its rate.

| `tidewell` | bundles held up | bundles' p99, ms | their longest | singles' p99 |
| --- | --- | --- | --- | --- |
| before | 2, 2, 5 | 70, 78, 76 | 837, 332, 331 | 60, 67, 64 |
| **a cell that was only written is not taken as read** | 0, 0, 0 | 71, 70, 72 | **116, 101, 98** | 61, 60, 63 |
| no early singles | | 76, 82, 77 | 135, 109, 115 | 1,017, 1,017, 1,013 |

All nine had stopped at `list`, on a listing that had been empty until an early single wrote it. They wanted to write the very same terms.

## The cause

The ledger kept one fact of each cell that early singles had used: its value before them. It showed every such cell as *read*, so no part could change that value.
But `list` does not read the listing. Two writes of one value commute, and open parts had always been allowed them.

The ledger now keeps whether the singles relied on the earlier value, and whether they wrote. A part may write what they have left, unless they relied on something else. When it lands, that becomes the value before them, so a later bundle can buy the item at once.

A part that writes *other* terms still waits. The chain has it before the single, which would then undo a price that was set later. Until now only the rule that was too coarse had prevented that, and no check looked for it. [The audit](../crates/verify/audit/src/replay/overtaking.rs) now does.
It also demands that a part succeeds after the singles that were told before it was sent, and that no single comes before one of those.

## Busy wallets

Here the conflicts are true ones. In three runs, 38, 50 and 23 of 24,000 bundles were held up, all at a `transfer` from a wallet that early singles had used. Rule E4 cannot prevent a first meeting.
These runs had four payments ledgers, the traders at full rate, and 500 tills a second. Each figure is the bundles' median and p99. The second series met more load from outside, as its medians show.

| `busy-wallets` | first series | second series |
| --- | --- | --- |
| early singles | 51/319, 47/300, 42/311 | 61/663, 48/323, 42/256 |
| no early singles | 43/256, 45/306, 42/250 | 85/440, 106/657, 42/261 |
| [no single draws a wallet low while parts lately have drawn any low](early-singles-and-bundles-low-wallets.patch) | | 44/286, 50/272, 47/324 |

So early singles may cost these bundles about 40 ms at the p99. The runs cannot tell that from noise, nor show that the last row gains anything.
That rule was not taken. With it, one bundle that takes a sixteenth of any wallet makes every such payment on its ledger wait for the cut, for 8 s.

## What is left

- A bundle waits for the cut if it needs what an early single has taken or changed, on a key that no part has used in 8 slots. The single has been told and has its place in the next block, so no rule can let that bundle land sooner.
- Over one `list` single in a hundred waits for the cut, since a part has written its listing in the last 8 slots. Rule E4 could let it pass if it writes the same. That was not tried.
- The cost of the audit's new check was not measured.

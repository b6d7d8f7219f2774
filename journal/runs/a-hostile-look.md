# A hostile look, and what came of it

Under crashes, partitions and power loss the promises had held. An hour's look at `c312983` as a stranger, a lying ledger and a careless operator found 22 bugs.
This page says where each is tested and where its design is recorded, and then what the fixes themselves broke.

| | the bug | its test | the design |
| --- | --- | --- | --- |
| 1 | One bad vote left other ledgers' bundles half applied | `builder`: `faulty_votes`; the deliberate bug `log-forged-vote` | [other groups are input](../other-groups-are-input.md) |
| 2 | Two empty disks forked a ledger | `two_empty_disks_stop_a_ledger_…`; `ignore-lost-disks` | [going back](../going-back.md) |
| 3 | A disk from before a group grew lost a write | `disks_from_before_a_group_grew_…` | the same |
| 4 | Seconds of wrong clock cost days, and the history | `ledger`: `clocks`; `a_ledger_that_booted_hours_ahead_…` | [the way back](../way-back.md) |
| 5 | A ledger made a gateway report a false success | `gateway`: `faulty_groups`; `believe-any-id` | [other groups are input](../other-groups-are-input.md) |
| 6 | Replicas diverged in silence | `the_odd_one_out_stops_and_the_others_go_on` | [divergence](../divergence.md) |
| 7 | Bundles of 1,000 keys stopped all bundles | `protocol`: `weight`; `heavy_…` in `ledger` and `builder` | [weight](../weight.md) |
| 8 | Bundles that wait for each other filled the draft | `a_flood_of_them_fails_from_the_ends_…` | the same |
| 9 | A rejoining replica killed its peers | `a_large_head_travels_in_small_pieces_…` | [fetching](../fetching.md) |
| 10 | State was free and permanent | `a_key_with_nothing_creates_nothing_…` | [state limits](../state-limits.md) |
| 11 | One ledger crashed every builder | `builder`: `faulty_ledgers`; `divide-by-any-price` | [other groups are input](../other-groups-are-input.md) |
| 12 | One team's rules crashed every builder | `a_mistake_in_the_rules_fails_its_own_step_…` | the same |
| 13 | A gateway could kill a ledger | `ledger`: `oversized`; `look-without-bound` | [weight](../weight.md) |
| 14 | One client took all waits, or all reads | `gateway`: `sharing`; `ledger`: `greedy_gateways` | [sharing](../sharing.md) |
| 15 | A mistyped kind could not be undone | `a_mistyped_command_changes_nothing` | [operations](../../docs/operating/change.md) |
| 16 | Repair never ended | `repair_ends_although_peers_prune_faster_…` | [fetching](../fetching.md) |
| 17 | An unreadable sector crash-looped a replica | `replica`: `unreadable` | the same |
| 18 | A cut-off gateway held its clients | `gateway`: `partitions` | [a cut-off gateway](../cut-off-gateway.md) |
| 19 | `grow` chose dead hosts; a host could run twice | `an_override_revives_…`, `a_host_is_not_run_twice_…` | [operations](../../docs/operating/change.md) |
| 20 | Ledgers threw the proof against a builder away | `ledger`: `evidence` | [other groups are input](../other-groups-are-input.md) |
| 21 | A sender could be framed; any ledger could pose as money | `nobody_is_taken_for_a_heavy_sender_…`, `no_node_takes_a_ledger_whose_name_…` | [weight](../weight.md) |
| 22 | Three checks were too kind | the simulator's own clocks and `overload.rs`; `wide`'s tests are reported as skipped | [a lying group](../lying-group.md) |

Three fresh looks at the result found 22 more: [a stranger's](a-strangers-attacks.md), [a ledger's](a-ledgers-lies.md) and [an operator's](an-operators-mistakes.md).

## Bugs 2 and 4 on separate machines (measured)

Six machines of 2 cores, with `payments-0` on three of them, and 1,500 tx/s. The nodes are of `08676f7`, and the [reports](reports/hostile) are kept.

| fault | what happened |
| --- | --- |
| One replica is cut off for 5 s, and the other two lose power and come back empty | At `c312983` the stale replica led, and `status` said "All is well". Now the group stopped, and `status` said why and what to do. One true disk was put back, and it went on: 62,763 transactions checked, no violation. |
| Two of the ledger's three hosts boot 3 hours ahead, for 5 s | Traffic from 30 s after the correction: nothing refused or failed, longest single 1,054 ms, bundles' p99 1,036 ms. |
| Two hosts of every group boot 8 days ahead, with a retention of 7 | The same: 1,026 and 1,028 ms. The first block was still served. |

The audit first refused the last two, because it had just learnt to distrust a slot offset and `report` could not be told that clocks had been wrong. Hence `--renumbered`.

## What the fixes cost (measured)

`on-sale.toml` with `libsecp256k1` on a 32-vCPU EPYC, alternately. These runs left no stored report.

| | bundles' p99, ms | CPU µs for a transaction | gateways' CPU, s |
| --- | --- | --- | --- |
| `c312983` | 1,806 (1,320 refused) / 1,241 / 1,250 | 292 / 275 / 276 | 71 |
| `188ccda` | 1,295 / 1,292 / 1,295 | 289 / 290 / 291 | 96 |

So about 45 ms and 5%. Gateways now work out every id, and the builder checks every vote; which change costs how much of the wait was not separated.

## What the fixes broke

The fixes were made side by side, and most of what failed afterwards lay between two of them.

| found by | what | cause |
| --- | --- | --- |
| seeds 70012007, 70012799 | Singles for a healthy ledger were refused | A gateway now fails at once for a lost group, so clients retry fast, and each retry spent their credit. |
| the stricter simulator | The same | Repeats of a single took room in a small block. Two seeds that had "passed later" were replayed at the failing commit with only this fix, and passed. |
| the independent check | Ordinary bundles were refused after an outage, beside heavy ones | Heavy bundles left over closed the ledger to all. With that mended they were taken, and waited two slots behind the heavy ones, which filled a shrunken candidate. Both now count heavy bundles only against heavy ones. |
| the independent check | A bundle saved on a clock that was ahead outlived its life | See [the way back](../way-back.md). |
| seed 70013487 | A step before a group's first housekeeping closed future expiries | The same. `a_ledger_that_booted_hours_ahead_…` timed out once before this fix, and passed 40 times after it; that this was its cause is reasoned. |
| seeds 70000191, 70003837, 70007347 | Replicas that their group had forgotten waited in silence | See [going back](../going-back.md). |
| `rough-weather` on a starved machine | A builder replica panicked | An older race: its status was read in the turn in which its clock was adjusted. |
| seeds 2139, 70002319, 80001431, 90001438, 90001848, 100005569 | False alarms | The checks assumed that time never goes back, that a liar's part is there if another's is pruned, that a liar cannot flip the one bit that mends a signature, and that clocks are right while other faults still set them. |

Six tests of real networks failed together once, while the machine's load average was about 250: transactions were not saved within 30 s. All six passed in each later run, apart from the
simulator, as `scripts/test` now runs them. We take it for starvation, since signatures are checked at a low priority. **That was not shown**: 300 busy loops beside a small network on 8 cores delayed nothing past 1.6 s.
A [later look](starved-machines.md) reproduced the failure.

## What an independent review of the changed checks left open

The mends of two false alarms excuse more than they should. No seed is known to hide behind them. Both have since been [tightened](../tighter-checks.md).

- **Seed 90001848** (`verify/sim/src/wrong_clocks.rs`). A group's wrong time is excused until the storm ends if clock jumps are *planned* at all. Only that group's own jumps should extend it.
- **Seed 100005569** (`verify/audit/src/judge/failures.rs`). After a step back of a ledger's time, a `held` is excused by any hold that is dated after the point that the time went back to.
  The time should also have to reach that date again, and a test should show a false `held` being caught.

The review also noted that adding `Renumber` to the liar's plans changed how about 60% of the kept liar seeds replay, and that `more-attacks.toml` had lost its 500 connections from 32 addresses.
Those are back. With all three floods of subscriptions the scenario **fails** `driver.receipts_failed`, with 97; every wait holds. That the floods take a gateway's connections was a [wrong guess](../shared-reads.md).

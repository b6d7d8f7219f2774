# A fifth review of the checks that changed

An independent review of the tests, bounds, seeds and checkers that changed from `c2455b92` to `870cd53d`, apart from those of EVM ledgers and their clients. It went by reading the diff.

## Weaker, and mended

| check | what it had come to pass | now |
| --- | --- | --- |
| The simulator's `may_fear_a_rollback` | `in_doubt` for an expired single, for good, once any one archive or replica of its ledger had had a fault. So a doubt that never ends passed. | It takes half of the archives or a replica, and ends once every group has been well for 10 s. |
| The independent check's `stands_for_expired` | The same. | It ends 10 s after the last fault on any group or archive. |
| `every_machine_is_lost_under_load_…` | All replicas got the same policy, so one could have been restored with another's config. | One replica spells that policy differently. |
| `the_vector_code_runs_where_it_can_…` | One call of bundles had replaced the load. | It has both. |

The simulator's bound raised no false alarm in 207 default seeds, though 46 met that answer. The other three changes were compiled, and not run.

## As strict

- **`follows_a_restore`** allows the ten minutes that the manual states, on the added ledger alone.
- **Damaged tails** leave a recovery only the notes, as format 9 did, and the assertions are the same. So are those of the four scenes that now keep marks from the builder group to get a fork.
- **The two deliberate bugs' stories** had caught their bugs only in format 9. One now lets the ledgers end the doubt of rule 17, and the other also asks as a builder. Their assertions are the same. `scripts/deliberate-bugs` fails if either misses. This review did not run it.
- **Eleven tests are gone by name.** Nine were renamed or replaced. One was known issue 78, and one asserted that format 9 drops notes. A bound of 120 ms went with that format too, and two tests with the vector Keccak.
- **Rule 2's test** draws three times as many histories, and demands as many hard cases as before.
- **The audit's `held` and `too_busy`, `each_loss_is_listed` and the model** only got stricter. A transaction that the report calls `late` still fails the run.

What they still let pass is in [`open.md`](../open.md#checks-that-are-still-kind).

## Can a busy leader be deposed?

By reading, yes, in a narrow case that [the fix for a wrong MTU](../bugs/601-a-wrong-mtu-kept-its-leader.md) has widened. All of these must hold:

- The caller's way to the leader keeps changing, so that pongs overtake calls or answers.
- For 200 ms, more calls are overtaken than answered.
- One call's first attempt is 500 ms old, and the leader is working on neither that nor its last. It has not read them yet, or their answers are on the way.

Before, such a call counted only by the age of its last attempt, and only lost calls filled the 200 ms. A leader that is slow at work on calls which it has read is safe.
`a_call_that_a_ping_has_overtaken_by_another_way_is_not_held_against_the_leader` covers only a leader that has the first attempt. To its caller, an unread call looks like one on a stalled connection, so no test was added.
It costs a hand-over and no answer. The elections in a run of `scenarios/overload.toml` would show whether it happens.

## Checks that were mended afterwards

- The bounded excuse for `in_doubt` was to end 10 s after the last fault of any group or archive, but its list of nodes left the archives out. Seed 218 then objected to that answer 53 ms after all three archives had restarted, when rule 17 demands it. The list now has the archives, and the unit test has that case.
- The story for the deliberate bug `ignore-lost-disks` restarted the builder group so that it forgot the ledger's unprotected mark. That mark is now logged, which hid the bug. The story keeps its two cases, and has a third in which the mark is lost on its way.
- Seed 625, in format 10 with a ledger down, paused two archives for 3.3 s, and the bundles waited. Rule 17 demands that in format 10, which must decide as 0.3.0 does, but the simulator's excuse counted only restarts. It now counts pauses of over 2 s too, and only before format 11.
- The test of the vector code sent its 60 bundles before its load, whose check counts all of the merchant's takings. The load now comes first.

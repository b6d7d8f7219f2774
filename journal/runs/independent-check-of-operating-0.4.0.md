# An independent test of 0.4.0's changes to storage, backups and formats

The tester wrote none of them. At first the build was a development build of 5d83c058, beside a release build of 0.3.0. Two networks of up to 30 nodes shared four cores with other work, at a load average
of 100 to 300, so no wait is judged.

## What did not hold

**A switch from an old operator's folder left every group serving in format 9.** Each other command asks the nodes whether the folder is the newest. The switch of a stopped network cannot.
From a folder that was one revision behind, it gave format 11 to a revision that the logs had already. The replicas started, since their own file named format 11, committed nothing, and applied payments
by a log of format 9, in which this release cannot run. `status` said that format 11 was in use on 17 of 17 nodes, and that the leaders had not committed the revision.

A replica now stops once its log is of a format that is only read and it has no later revision to commit. Its log says to repeat the switch with the newest folder, which works.
`status` sees only stopped replicas, and offers an override if they cannot be started. Checking in the command was no option, since only the hosts' disks have the logs.
The test is `no_group_stays_in_format_9_after_a_switch_from_an_old_operators_folder`. Its first form also waited for `status` to be content, and gave up after 60 s while a starved replica still filled the new mirror.
It now asks each leader which revision it has logged.

**The trial `upgrade` started format 8's nodes without the switch that they now need.** It is mended by reading, and was not run.

## The trial of mixed releases

[`releases`](../../checks/independent/releases.py) has two stories, each on a network that 0.3.0 founds with a history store.

| story | what it does |
| --- | --- |
| `mixed_and_back` | One host and then two on the new program, a storm, overrides, a power cut of the archives, both programs' backups in one place, three restores by either program with no `--number`, and the way back. |
| `across_the_switch` | The switch with a link open, a host down and a power cut just after it. Every group is emptied. A restore, then one of a backup from before the switch by 0.3.0, a second switch while two groups go back to older disks, and a third restore. |

**Its first run broke seven safety checks, and the checker was at fault.** `saved` broke 50 times. `forward_only`, `honest_failure`, `no_reader_sees_half`, `receipts`, `no_receipt_without_success` and `what_is_old_is_never_denied` broke 1 to 5 times each.
That record was not kept, so both stories were run again on a release build of f5a4744f, with the same checker.

| breaches | `mixed_and_back`, 39,028 bundles | `across_the_switch`, 34,526 bundles | both, once the checker was mended |
| --- | --- | --- | --- |
| `saved` | 16 | 1,251 | 0 |
| `forward_only` | 0 | 14 | 0 |
| `honest_failure` | 0 | 93 | 0 |
| `no_reader_sees_half` | 0 | 90 | 0 |
| `receipts`, and `no_receipt_without_success` | 6 each | 878 each | 0 |
| `what_is_old_is_never_denied` | 3 | 280 | 0 |

Every breach named an id that `sb_getStatuses` had told within a time that a restore then gave up. The trial borrows the reader of `old_history`, which asks about what is 20 s old.
The check set aside the answers of such a time for every method but that one and `sb_getReceipt`, since no earlier trial gave up more than 20 s. Here a restore gave up 57 s, and another 260 s.

It now sets those aside too, but only for an id whose outcome nobody had heard at an earlier time that was kept. So the answers about what is really old are judged as before. The last column is of the same two records.

`recovers` broke once in each of those runs, in which three networks and several builds shared four cores. After each override a leader checks all its objects in the store and the mirror. The checker serves both, and was too slow for that to end within 60 s.
With two networks on those cores, at 40 bundles a second, **both stories passed every safety check**, with 36,214 and 20,997 bundles.

The trial judges no waits, since the blocks and answers of a time that was given up are gone. Through the restarts of hosts, the longest single took 1.10 s.

## What held

The earlier reproductions of removed data directories, of a store without bulk delete, and of block time that stands still with no alarm no longer show their bugs.

Reading found no way for the check of removed files to stop a healthy node. No other code renames, removes or cuts a file that a running node has used.
Nor does the rule about `--number` refuse any story of `restores`, since none backs up to one place after it has restored to before the last backup there.

## Not run

- The other new trial, `patience`, for `waits_for_archives`. It was never judged, and is kept as [a patch](independent-check-of-operating-0.4.0.patch).
- `replace-host` in a mixed network, a retention, EVM ledgers across the switch, and the hashing of frames from before a group had archives.

The ordinary trials were run later, [with rounds](independent-check-of-rounds.md). Without rounds, `storm` passed on f5a4744f, with 31,931 bundles and 72 faults.

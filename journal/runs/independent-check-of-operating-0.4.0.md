# An independent test of 0.4.0's changes to storage, backups and formats

The tester wrote none of them. The build was a development build of 5d83c058, beside a release build of 0.3.0. Two networks of up to 30 nodes shared four cores with other work, at a load average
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

## Two new trials, neither of which has passed

They are kept as [a patch](independent-check-of-operating-0.4.0.patch), and are not part of the check. `releases` has two stories, each on a network that 0.3.0 founds with a history store.

| story | what it does | bundles |
| --- | --- | --- |
| `mixed_and_back` | One host and then two on the new program, a storm, overrides, a power cut of the archives, both programs' backups in one place, three restores by either program with no `--number`, and the way back. | 50,680 |
| `across_the_switch` | The switch with a link open, a host down and a power cut just after it. Every group is emptied. A restore, then one of a backup from before the switch by 0.3.0, a second switch while two groups go back to older disks, and a third restore. | 83,114 |

Both ran to their end, every restore succeeded, and no node stopped by itself.

**`mixed_and_back` failed its safety checks.** It kept `never_half`, `no_reverts`, `once`, `money_adds_up`, `sovereignty`, `linearizable_reads`, `backups_are_fresh` and `what_was_given_up_is_not_denied`. It broke these:

- `saved` 50 times. The trial borrows the reader of `old_history`, whose answers the check does not strike out, since it reads only what is older than any time that a restore gives up. On the starved machine the last
  restore gave up 391 s. In the record, 12,647 ids were told and are gone, every one told only within a time that was given up, and exactly 50 of them by that reader's `sb_getStatuses`. So the trial is wrong.
- `forward_only`, `honest_failure`, `no_reader_sees_half`, `receipts`, `no_receipt_without_success` and `what_is_old_is_never_denied`, 1 to 5 times each. The examples that were printed are all of ids that were alive in those 391 s,
  so the cause is probably the same. They were not traced one by one.
- `recovers` 4 times and `proofs_are_served` 48 times. The checker also serves the history store, woke up to 6 s late, and so left replicas degraded. One replica of 0.3.0 kept passing its lead on, and was not ready in time.

**`across_the_switch` was not judged in time.** `status` was three times not content within 60 s, and reported the same slow store.

## What held

The earlier reproductions of removed data directories, of a store without bulk delete, and of block time that stands still with no alarm no longer show their bugs.

Reading found no way for the check of removed files to stop a healthy node. No other code renames, removes or cuts a file that a running node has used.
Nor does the rule about `--number` refuse any story of `restores`, since none backs up to one place after it has restored to before the last backup there.

## Not run

- The other new trial, `patience`, for `waits_for_archives`. It was never judged. Its first run ended in a mistake of its own, and its second was stopped to free the cores.
- The trials `restores`, `old_history`, `archives`, `unprotected`, `retention`, `hosts` and `sites` themselves, though `releases` tells some of their stories.
- `replace-host` in a mixed network, a retention, EVM ledgers across the switch, and the hashing of frames from before a group had archives.
- The mutations of the two new trials.

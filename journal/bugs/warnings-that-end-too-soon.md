# The archives' warning ended too soon, or never came

**Found by** an independent test of [the reminders](110-running-nodes-that-knew-better.md), on real processes. It was part of known issue 2.

Machines are put back to before an `add-ledger`, and the added ledger returns late. The other ledgers have lost their doubt by then, so only a warning keeps them from calling their part of a landed bundle absent.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The warning stopped a ledger. After two archives had restarted or been paused, it served again. | A warning counted only against a ledger whose doubt had ended in the archive's present incarnation, and it lapsed after 3 s. | The warning names the archive's revision. For a ledger that has no later file, it counts until an all-clear or a `vouch`. A ledger that was misled by the older rule heeds that archive's later incarnations too. | `a_warning_outlasts_the_archives_that_gave_it`, `archives_warn_though_they_have_restarted_…` |
| If the added ledger was 45 s late, no warning came. | Archives compared only indexes, and an idle builder group soon outgrows the mark. | If its file lacks the witness, an archive reads its log's hash at the mark's index. Where that is pruned, it goes by the leads and fingerprints in its checkpoint. | `archives_warn_though_their_log_has_outgrown_the_mark_…` |

| option (reasoned) | why not |
| --- | --- |
| Let only an all-clear or a `vouch` end any warning. | A restarted archive gives no all-clear, so a sound ledger would stay stopped. It also misses archives that restart before the first warning. |
| Compare the hash for every witness. | A builder group waits for the witnesses that it knows. |

Two stories guard against needless warnings: `archives_that_have_only_missed_a_new_ledger_warn_nobody` and `a_new_ledgers_warning_lapses_for_a_replica_that_was_put_back_and_has_caught_up`.

**Cost.** A sound ledger that has missed the same revision as archives that were put back now waits too, until it gets a later file or a `vouch`.

## What is left

- While archives warn, a replica that has restarted turns gateways away if it comes to lead, although its peers have run on. That is part of known issue 10, and no fix was tried.
  Expected failure: `a_warned_ledger_that_has_run_on_serves_though_a_replica_that_has_restarted_comes_to_lead`.
- By reading: no warning comes for an outgrown mark if the builder group has been overridden since, because a restore may have given that mark up. A change of the network file on the copies can also end or prevent a warning.

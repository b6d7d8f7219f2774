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
| Compare the hash for every witness. | It seemed needless, on the guess that no log outgrows the mark of a witness in the file. [That was wrong](#what-is-left). |

Two stories guard against needless warnings: `archives_that_have_only_missed_a_new_ledger_warn_nobody` and `a_new_ledgers_warning_lapses_for_a_replica_that_was_put_back_and_has_caught_up`.

**Cost.** A sound ledger that has missed the same revision as archives that were put back now waits too, until it gets a later file or a `vouch`.

## What is left

- While archives warn, a replica that has restarted turns gateways away if it comes to lead, although its peers have run on. That is part of known issue 10, and no fix was tried.
  Expected failure: `a_warned_ledger_that_has_run_on_serves_though_a_replica_that_has_restarted_comes_to_lead`.
- A warning about an outgrown mark can still end, or never come. That is part of known issue 2. An independent test of this fix found it on real processes, too late for a change to the nodes. **No fix was tried.**

In that test, the copies ran for 25 s before the added ledger returned. After only 4 s, the warning came and stood in all three cases.

| when | how it showed | cause, by reading | expected failure |
| --- | --- | --- | --- |
| After the warning, the hosts get the present network file, and `admin reload`. | A ledger called its part of a landed bundle `absent`, and gave an old balance. | `Witnessing` compares only the marks of witnesses that its file lacks. Once it has that witness, it drops the mark and gives an all-clear. | `a_warning_stands_though_the_archives_get_the_present_network_file` |
| After the warning, the operator puts back the `operator` folder and overrides the builder group, as `finish` and `status` advise. | The same. The override was not refused: it removed the other replicas, and did not finish. | `Group::contradicts` passes any mark of an older generation, because a restore may have given it up. An override makes a generation too. | none |
| Only the nodes' folders are put back, so they have the present file from the start. | No warning came, and the ledger gave an old balance. Parts stayed `unavailable`. | As in the first case, the mark is not compared. | none |

To try: compare every reminded mark, and keep warning once one has differed. By reading, another change of the network file on the copies can also end or prevent a warning.

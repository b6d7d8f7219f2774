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
| Compare the hash for every witness. | It seemed needless, on the guess that no log outgrows the mark of a witness in the file. [That was wrong](#the-second-fix). |

Two stories guard against needless warnings: `archives_that_have_only_missed_a_new_ledger_warn_nobody` and `a_new_ledgers_warning_lapses_for_a_replica_that_was_put_back_and_has_caught_up`.

**Cost.** A sound ledger that has missed the same revision as archives that were put back now waits too, until it gets a later file or a `vouch`.

## The second fix

An independent test of that fix let the copies run for 25 s before the added ledger returned. Their log had then outgrown the mark, and the warning ended or never came. Each story below failed before the fix.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The hosts got the present network file after the warning, and a ledger called its part of a landed bundle `absent`. | Archives compared only the marks of witnesses that their file lacked. Once it had that witness, they dropped the mark and gave an all-clear. | Every reminded mark is compared. A mark that shows a loss keeps the last revision that lacked its witness, and the warning goes on naming that. | `a_warning_stands_though_the_archives_get_the_present_network_file` |
| The copies had the present file from the start. No warning came, and a ledger gave an old balance. | The same. | The same. | `archives_warn_though_the_copies_have_had_the_present_network_file_from_the_start` |
| An override of the builder group was not refused. | An archive showed it only the furthest mark, and the copies had made later ones. | A mark that shows a loss is shown first. | `archives_that_warn_refuse_an_override_of_the_builder_group` |
| After an override, no warning came. | Any mark of an older generation was excused, since a restore may have given it up. | Only a restore's entry, or a lead that the operator has called forged, excuses a mark. That is the replicas' own rule. | `archives_warn_though_the_builder_group_on_the_copies_has_been_overridden` |
| By reading: the returned ledger hears the copies' builder group, and then reminds the archives of that later mark. | A witness's next reminder replaced its last. | Not if that witness was overlooked. Any other may still take its mark back, since [a stray disk's once outlasted its override](110-running-nodes-that-knew-better.md). | `a_warning_stands_though_its_witness_reminds_the_archives_of_a_later_mark` |

**Cost.** One signature check and one read of the log for each witness's mark, once a builder group has fallen silent.

### A forgotten single was refused as expired

That told its sender that it had never landed. While a ledger may have gone back, it now answers *in doubt*.
[Two earlier attempts](110-running-nodes-that-knew-better.md#what-is-left) answered *outcome unknown*, which is not final, and so broke the promise of 2 s after ordinary restarts.
*In doubt* is what a restored ledger says of such a single, and clients already end on it.

The cost is that a single which really came too late gets the same answer, from a power cut until every ledger is back. No bound on its expiry narrows that, since the last attempt's bound let wrong refusals through.
The simulator takes that answer only from a ledger whose replicas or archives have been disturbed, and then judges it just as it does the refusal.

The story with snapshots of memory still failed, and showed a second bug: **the ledger had lost its doubt, and called the single unknown.**
It had seen the archives' new incarnations a moment before the builder group did. That group still had their reports from before the snapshot, and so answered that it had no doubt.
A builder's replica now gives that answer only on reports to questions that it has asked since it last slept. Test: `a_single_that_snapshots_have_forgotten_is_not_refused_as_expired`.

## What is left

- While archives warn, a replica that has restarted turns gateways away if it comes to lead, although its peers have run on. That is part of known issue 10, and no fix was tried.
  Expected failure: `a_warned_ledger_that_has_run_on_serves_though_a_replica_that_has_restarted_comes_to_lead`.
- The copies lose their doubt, then get the present network file, and only then does the added ledger return. The builder group stops, but the other ledgers ignore the warning. That is part of known issue 2.
  They see what they would after a power cut and an `add-ledger`, if the builder group gave the new ledger a false mark. To heed that warning would let a lying builder group stop every ledger's singles, against promise 5.
  Expected failure: `copies_that_have_lost_their_doubt_and_then_got_the_present_network_file_deny_nothing`.
- By reading: a warning that no archive repeats lapses after 3 s, once the ledger has the present file too. And copies whose own changes have raised their revision to that of the added ledger's certificate do not hear that ledger.

## The fix delayed the all-clear

Seed 2227 found singles refused for 3 s after the archives had caught up again. Now that every reminded mark is compared, each of a dozen witnesses began a read of its own for the same few marks. An archive has room for eight reads, and one that finds none waits out its whole time, so the warning lapsed before it was taken back.
Comparisons of one index now share a read, and the all-clear comes 200 ms after the last warning. The seed was not changed, and is among those that CI runs.

## Emptied archives warned while they were being refilled

Seed 1010100177 found the singles of both ledgers turned away for over 2 s, which we first blamed on admission: wiped archives had got a builder group's checkpoint, took the ledgers' mark for a loss before the rest of the log had come, and crashed 27 ms after warning, so that no all-clear came.
An archive that was seeded while it had no log now warns of a short log only once it has stored all that a leader had committed, though a contradicted mark, or one from an overlooked witness, still makes it warn at once; to wait only for the first entries did not help, since the log came in several runs.
An independent reading found that this withheld a true warning for good, if a group on old disks seeded the archives and then died. So the archive waits only while the group has offered it some log within the last second.
By reading, an empty archive that has been offered no checkpoint, or one that restarts halfway, can still warn needlessly, which holds up a ledger in doubt until 3 s after its last warning.

## A warning outlasted its cause

Seed 50009313, with `--evm false`, found a restored ledger's singles turned away for 2 s once rounds overlapped and its story had changed. All archives had been wiped, and one builder group then lost its majority while it refilled them. There were two causes.

- The second of silence counted from the offer of the checkpoint, and fetching that took most of it. So the archives warned 180 ms after the group had stopped. It now counts from the end of the fetch.
- That alone only moved the failure to a later single. The all-clear waited for the marks of *another* builder group, of which the archives had no log yet and had never warned. A mark that has yet to be compared now keeps up only a warning about its own group.

The seed was not changed, and is among those that CI runs. Neither cause has a story of its own.

# Seeds with archives, overrides and restores

## The problem

The seeds were kind to the old override, because it lost data. They overrode only the leader, spared it every fault until
it led alone, and threw the clients' record away before a disaster. The audit excused parts in own sections, and the
reason `overridden`. No fault struck an archive. So a pass said nothing about the new promises.

## What may be taken back

| option | result |
| --- | --- |
| Check the record in two halves, before and after a loss | Not built. It cannot see an outcome that changes across the loss, which is the promise. |
| Excuse everything that a ledger said near an override | Not built. It would pass a gateway that keeps no notes. |
| Name each loss exactly | Chosen. `LedgerRecovery` has a period, the listed singles, and whether the list is complete. A restore has only its period. |

The simulator takes the start of that period from the archives, and not from the recovery. If nothing can have kept the
ledger from its archives, it accepts no list at all. An answer that is taken back still forbids *unknown* and *never*.

Faults on archives come on top of the others, so no other node gets fewer. The same 16 seeds cost 40 s of processor time,
against 24 s in version 0.1. That was on a busy machine, and only the old build had link-time optimisation.

Of the first 24 seeds without faults, 8 catch `tell-before-archived`, 3 `recover-without-fence`, 6 `pass-without-note`
and 6 `restore-ignores-heard`. The first three were counted with two overrides in each seed.

## Bugs in the nodes

`failed-seeds.txt` has each one's seeds, and names its test.

| what happened | cause | fix |
| --- | --- | --- |
| **Blocks were lost for good** after an override | The replica had fetched a peer's state, but not yet its history. Frames newer than the archives' checkpoint were then nowhere. | The recovery begins at the archives' checkpoint, and makes them again. |
| **The same, with archived blocks** | The first fix left out a state that is ahead of the archives' log, to save its singles. That replica then seeded the archives anew. | Such an override is refused, and the operator chooses. |
| **The same, after a disaster** | The only copy of a frame was damaged. Archives took the checkpoint without it, and dropped the log that made it. | An intact archive keeps its log, and says to override an empty replica. Its disk grows until then. |
| **A gateway gave wrong answers** | Old replicas were revoked before they had heard the fence, so no archive answered them. A gateway that had missed the revision ignored them in silence, and believed them once its disk was emptied. | A gateway shows fenced replicas a later mark, which stops them. |
| A restored group stopped as forked | An archive still ended at the restore's entry. That names no lead, so it looked like another history. | The log remembers that entry. |
| A liar stopped a restored group | It replayed a true mark of the time given up. | Marks from before a restore do not count. A restore begins at 1,000 generations for each revision, beyond any recovery since the backup. |
| An archive was never heard again | One hello had a false count, and all later ones looked old. | A silent peer is heard again once it echoes a new hello. |
| One damaged archive kept all three from starting | It had the longest log, with a hole that nobody could fill. It gave that up only if both others had a log. | One other log is enough. |
| Archives waited for each other for ever | All three copies were damaged or emptied. That is beyond the promise, but nothing named the remedy. | The status asks for a vouch. |

## Mistakes in the checks

- A notification was dated from the first sending, so an outcome after a restore was taken back.
- `lost` was never taken back, but a restore from before that recovery does take it back.
- *Absent* was never taken back, but a part that was open at a restore's cut is decided anew.
- A recovery commits its replica's own tail before it logs the generation. The monitor took that for a disagreement.
- A bundle that expired and was pruned while the archives were down counted as still pending.
- Timed bundles created things, and one waited behind a grant to everyone. They now use steps that no grant affects.
- A lying archive altered a network file, and was believed, since simulated files have no seal. It now only withholds them.
- An added ledger's later members were taken for its founders.

The record of a disaster was never checked before, and needs one excuse. If the operator swears that old disks are new,
the ledger serves until a witness stops it. For half a second after the partition ends, its denials are not recorded.

One other excuse is new. A group refuses what has expired by most gateways and most of its archives, so it wrongly refuses while
both are ahead. It cannot tell that from its own clocks being behind.

## The seed that did not end

After the crates were renamed, `--seed 1011800173 --liar builder --changes override,add-ledger` ran for over 8 minutes.
The override was suspected, wrongly. A build of version 0.1 with only the renaming showed three things:

1. The liar ranked fields by a hash of their types' names, so the renaming redrew its lies. It now numbers them as it first hears them.
2. In the new run, two ledgers restarted, and no witness had a mark of the one that was examined. Both waited for
   `admin vouch`, and said so. The simulator's operator vouched only after an override of a witness group, and this run
   overrode a ledger. Archives now vouch, and that part of the operator is deleted.
3. The run did fail after 120 simulated seconds, but only printed that at its end. Until then the traffic went on, and
   every refused transaction was sent again each 40 ms. A run now also fails by its count of events, and waits only
   10 s for each later step once it is stuck.

## What the seeds do not reach

- A lying archive does not forge checksums, so it never supplies false history.
- With an override, no gateway's disk is put back, and only one archive of a set is harmed at a time. Stories do both.
- No seed reaches `lost_link` any more.

## Runs

**The goal was 5,000 fresh seeds with no breach, and it was missed.** 2,094 were run, on a machine that was busy.

| commit | seeds | failed | causes |
| --- | --- | --- | --- |
| 50ab2c28, and c851ee90 for the last 48 | 654: `FROM=1300000000 scripts/sweep 48`, the first 20 modes | 4 | A false count (1300500020, and by its symptom 1300300032), revoked replicas (1300500047), and the simulator's founders (1301000021). All are fixed. |
| a1195422 | 1,440 with `FROM=1400000000`: 390 `archives`, 360 `archives-overrides`, 420 `archives-disks`, 270 `restores` | 9 | One was the audit's *absent* (1402400063), which is fixed. Eight are the refusal below. |

The other bugs were found by about 1,400 low seeds while the checks were written, and by `seeds.rs`.

## An override that was refused needlessly

It said that most archives "were filled from one that may have been behind", though only one was harmed at a time.

- 1402200020 and 1402200329, with `--archive-faults-percent 50 --changes override,replace-archive,override`
- 1402300002, 1402300117, 1402300129, 1402300158, 1402300162 and 1402300338, with the options of `archives-disks`

**The cause.** An archive with no log took itself for emptied. In these runs one archive had been seeded, one was emptied again
and again, and the third had simply not been seeded yet. Both then copied the first one's log, and neither counted.

| option | |
| --- | --- |
| Trust a log that has only its first checkpoint. | Wrong: the two others may have gone on from there, and then both have lost their disks. |
| Tell nobody anything until all three archives are seeded. | Right, but one archive that dies during a founding would stop bundles. |
| **An archive records that it saw all three without a log.** | It has then forgotten nothing, and counts. No archive takes a first log until all have recorded that. It costs a founding one fsync and one round trip. |

The tests are `an_archive_that_has_never_had_a_log_is_not_taken_for_an_emptied_one` and
`no_archive_takes_a_first_log_until_all_have_recorded_that_there_was_none`.

## An archive that never repaired its copy

In 911400011, with `--wrong-clocks --wrong-for-s 170 --liar nobody`, one archive's log ended inside a hole that both others had.
They had later checkpoints, but still named their oldest as the start of their logs, so it asked for the lost entries 1,065 times.
An archive now shows its peers the first checkpoint that no hole follows.
`an_archive_that_is_behind_a_hole_in_both_other_logs_copies_their_next_checkpoint` fails without that.

## Two more, from 300 fresh seeds after those fixes

- 1502200030 (`archives-overrides`). An override left out entries that one archive had. That one then handed them to the others, which had yet to
  hear of the new generation. By the time the leader reached them, it had dropped the entries at which the logs part, so it could neither
  append nor seed, and its bundles waited for ever. It now seeds them.
- 1502300093 (`archives-disks`). One archive took a group's first log and lost its checkpoint. The other two waited to copy it. They now see
  that nothing can have been archived.

## Two excuses that were too wide

- After a restore's cut, the audit let any part read as *absent*. Now a single may not, nor a part that was seen to have landed.
- After a false oath, a ledger could deny any id. Now it may not deny a single that it had told before the end of its old disks.

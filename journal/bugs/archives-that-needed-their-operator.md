# Archives that needed their operator

About one fresh seed in 500 ended with an archive that reported a trouble for good. Nothing was lost in any. The first two causes below were seen in seeds, and the others were found by reading.

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| A recovered replica never got some old blocks. | It began at the newest checkpoint, which one archive alone had. That archive was emptied before the history had been fetched. | A recovery begins at the newest checkpoint that a second archive covers, and makes the later frames again from the log. | `a_recovered_ledger_gets_its_history_though_the_only_archive_…` |
| Two archives with different damage to a first checkpoint did not mend each other. | Frames that are older than the hashes need a second archive's word, and the third had dropped that checkpoint. | An archive takes the last copy, as a replica does, once the group and the other archive have said that they lack it. | `archives_mend_each_other_from_the_last_copies_…` |
| Nor did they ever drop that checkpoint, so their journals grew. | An old checkpoint stays while it is read, and each kept asking the other for it. | What no restore needs any more is not repaired. | `archives_that_lack_the_same_part_…` |
| A damaged range stayed damaged once its beginning had been pruned. | Nobody serves or judges a range from a frame that is gone. | It is asked for from the first frame that a checkpoint needs. | `a_damaged_range_is_mended_once_its_lost_beginning_is_pruned` |

A later seed, 2010800016 in the mode `clocks-disks`, emptied two archives and damaged the third's only checkpoint. That does need a vouch, but the archives took 44 s to ask for it, since each of 20 rounds
waited for an offer that could not come. They now ask after 4 s: `emptied_archives_soon_ask_for_a_vouch_…`.

## Other ways to fix the first

These were only reasoned.

- **Have the simulator's operator override again**, as the archives ask. That hides the case, and a real operator would have a second outage.
- **End the recovery only once all history is fetched.** That takes hours for a large ledger.

The fix costs a recovery the replay of the log between the two checkpoints, which is usually at most the 30 s between an archive's fetches.
If the second archive stalls or lies, the recovery loses 3 s, and then takes the newest checkpoint as it used to.

## A group with the name of a withdrawn one

An independent check withdrew a builder group and added it again 3 s later. All three archives then caught up for ever, and one called its copy damaged. A second run passed.
A new segment of the journal restates every group's end. If that write is under way when the name is given anew, the old key's end comes back into the emptied log, and the other archives ignore that archive.
Such an end is now dropped. `archives_are_ready_for_a_group_that_has_the_name_…` sets up that race, but the run's logs do not prove that it was the cause.

In that run `admin add-builder-group` also said that it was done, though the group could not be confirmed. It now waits for that. This has no test of its own.

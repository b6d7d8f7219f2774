# A damaged checkpoint under the longest log stopped a group

Found by: a review of the replicas and their storage.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

**How it showed.** Replica 2 was behind and kept running, 1 lost its disk, and 0 had the whole log and one flipped byte of state. Nothing
committed in ten minutes, and `status` offered an override, though every byte had a copy. Restarting the sound replica brought everything back.

**Cause.** Replica 0 cannot lead without a state, and votes for no shorter log. Only a replica that has restarted fetches entries without a leader.

**Fix.** A replica with a state does what a restart would, once it has had no leader for 2 s while every peer answers and one that is
fetching has a newer log. It takes a new incarnation, probes again, and so fetches that log.

**A first attempt** probed again in the same incarnation. A replica may not give up entries that it has acknowledged in its present incarnation,
since a leader may still count them. So the group still stopped if the running replica's own last entries had been replaced, as a deposed leader's are.

**Tests.** `cargo test -p sb-replica --test group checkpoint_is_damaged`. `a_running_replica_takes_…` is the case above, and
`a_running_replica_gives_up_its_own_last_entries_…` fails on the first attempt.

**Cost.** Such a group is down for 2 s. For one round trip the replica has no floor, so a peer that dies just then is waited for.

**Random damage** to any number of stores, in about 790 seeds, left four groups stopped with an old checkpoint intact. By their statuses no log still
reached back to it, so data was really gone.

**An independent attempt to break it** made every replica that had no leader begin a new incarnation at random moments, whatever its peers held. In about 320 seeds of
random faults nothing was lost, and every group recovered. The wait above is a little longer than a round trip: it lasts until the newer log has been fetched.
With random damage to any number of stores it left 6 groups of about 1,300 stopped, with every replica fetching. In two of them the entries after an intact
older checkpoint were still in the files of the logs, and were not used.

## The groups that stayed stopped

Those seeds were not kept, so the search was made again: the storm of `crates/infra/replica/tests/group/storm.rs`, with up to three bytes of one store flipped after one fault in four.
For each group that stopped, a tool put all its disks together, to see whether some checkpoint could be made whole and the log reached back to it.

| stores damaged at once | seeds | stopped | |
| --- | --- | --- | --- |
| no more than the group can do without | 1,500, after the fix below | 0 | |
| any number | under 2,400, cut short | 18 | Each had at least two harmed disks, of three in all but one. |

- In 12 the data was gone: every checkpoint lacked a frame on all disks, or no log reached back to it.
- **In 3 an older checkpoint was intact, and the entries after it were in the files of a peer's log.** That peer read them at its start, and dropped them from memory as covered by its own
  checkpoint, before it had found that to be damaged. A replica now drops no entries until it has a state. All three seeds then recover.
  `a_replica_whose_checkpoint_is_damaged_keeps_all_the_entries_that_its_files_hold` fails without that. It costs up to two files of log in memory while a replica loads or fetches.
- In 3 all three disks were harmed in the group's first seconds, and the log still reached back to the founding. The state could have been computed again from the genesis, which a replica with a
  damaged checkpoint never tries. That was left: such a group stops as rule 9 says, and a real one drops the start of its log after its first checkpoints.

**A second reader** saw that test fail on 24 of its 40 seeds without the fix. The log cannot grow for it, since nothing past the replica's own checkpoint was ever dropped.

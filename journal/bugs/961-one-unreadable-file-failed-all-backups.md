# One unreadable file failed all backups, and a slow store hid a quicker mirror

**Found by** a reading of the code, and by an independent test of storage.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A manifest that could not be read failed every backup, until it was removed. | Only a wrong checksum counted as damage. | A backup passes over it. It may be intact and hold more, so it is never pruned, and does not count towards `--keep`. A plain `restore` still refuses if it may be a rival. | `backups_go_on_beside_a_manifest_that_cannot_be_read` |
| So did an unreadable object of old history at the destination. | The same. | It is written again, which is always safe. Over 64 such objects show that the whole place fails. | `an_object_that_cannot_be_read_can_be_written_again` |
| With the store at 1.5 s and the mirror at 0.45 s, 16 of 16 old blocks failed. | Both counted as slow, so the store was asked first, and used up the client's time. | Slow places are asked in the order of their last reads' times. | `of_two_slow_places_the_quicker_comes_to_be_asked_first` |
| `status` once blamed the mirror for a hung store. | By reading, a probe had one deadline for both, so a store that answered late left the mirror no time. That this was the cause is not proved. | Each request of a probe has its own time. | `a_move_or_a_probe_goes_on_past_its_first_deadline_…` |

**What is left.** A backup that runs across a change of the authority fails once, and the next succeeds. History that is really gone fails backups until a restore gives it up, as is meant.
A node stops if a write meets an unreadable sector. That is the rule for a failed disk, and its next start mends the log from its peers.

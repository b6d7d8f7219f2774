# Old history had one copy

This was known issue 46, from [the design of old history](../old-history.md). Moving turned six copies into one, and nothing read that one whole again.

Two second places were weighed. A backup elsewhere could be one, but groups would then wait for a command that may never run, and no node could mend from it, since a backup holds every key. So `[history]` has a `mirror`. A move writes both and reads both back, a read takes either, and a scrubber mends each from the other. The log's entries are unchanged.

`init`, `finish` and `switch-format` refuse a store with no mirror, unless all hosts are on loopback, where nothing fails apart. The cost is twice the storage, two whole objects read each minute by each group, and no moves while either place is down. A round of the scrubber takes a minute for each object: by arithmetic, about a month for a year of a group's history.

The mirror needs credentials of its own, and the same rule gives the store its own. That also lets a backup go to a second provider.

`a_store_and_its_mirror_fill_each_other_and_either_can_be_lost` and `a_deployment_on_several_machines_needs_a_retention_or_two_places_for_old_history` show it.

An independent test of this fix found two bugs in it. A restart forgot a sweep, so a half-filled mirror looked full: now each new leader's process sweeps, and is degraded until it has finished. No test of the project's own shows that. And S3 calls a missing object forbidden if the caller may not list, so nothing was mended: now any copy that cannot be read is written again (`a_copy_that_gives_an_error_is_mended_like_one_that_is_missing`).

## Letting go on a leader's word

A leader whose host was stolen could log an object that it had never stored, and all let go of those blocks. A replica whose folder was not the shared one did the same on the majority's word, and could not serve them when it led.

`Moved` still takes a span out of the checkpoints, so the replicated state is unchanged and applying reads no store. But each replica now keeps those segments until it has compared the object with its own disk. If it does not find it, it stores it. If that gives another hash than the logged one, it keeps that span and the later ones, serves them from its disk, and raises the alarm.
What it has read back is not stored, so after a restart it reads back whatever is still on its disk.

The cost: every replica reads each object, and the disk of one that cannot reach the store grows.

`no_block_is_lost_though_a_stolen_leader_logs_objects_that_it_never_stored`, `replicas_keep_what_they_have_not_read_back_through_checkpoints_and_restarts` and `a_replica_whose_folder_is_not_the_shared_one_loses_no_block` show it.

## Archives let go on the same word

Archives have no credentials for the store, and followed the checkpoints. So behind a false hash the history was only on the honest replicas, and was lost when those were lost or replaced.

An archive needs no store to see that: an object's name follows from its bytes, which the archive's last checkpoint has. It now works out the name of each span that the next checkpoint has moved. What it should do about a false one was the harder question.

| option | why not |
| --- | --- |
| Keep those frames, and go on taking checkpoints. | Nothing would ever fetch them. Recoveries, restores and backups all go by a checkpoint, and the hashes that could judge those frames go with them. |
| Have replicas offer no checkpoint with a move that they have not read back. | An outage of the store would stop archives' checkpoints, and archives would turn to the thief for one. |
| Log a correction. | A thief could then correct a span that everyone has let go of. |
| **Take no later checkpoint.** | Chosen. A restore from an archive then begins before the move, applies it again, and the replicas keep the history as they did the first time. No other code changed. |

The cost: each archive compresses all history that moves once more, on a thread of low priority. Behind a false hash its journal grows until the network is restored, or a retention has pruned that span; the replicas' disks already did. The name depends on zstd's output, so `names_are_those_of_earlier_releases` pins that.

I expected an override to bring that history back too, and the first test agreed, but only because it recovered the thief, which had the false objects. An overridden replica applies the log before it has fetched history, and then fetches none that has moved. The archives still keep it, so nothing is lost, but only a restore serves it again.

What is left: a span is checked only if the archive's last checkpoint has all of it. A thief who moves nothing but bytes of the last half minute, as the end of a short stream is, passes. So does any move while an archive is being filled anew. The replicas still keep that history. No command corrects a catalog, and backups fail as incomplete, which keeps the older ones.

`archives_keep_the_history_behind_a_false_hash_though_every_replica_is_lost` shows it.

## A suspected loss that was none

An independent test emptied the store while one replica still kept a segment. After 35 s a transaction could not be read, and later the segment was gone. A second run gave the same. Its log shows that the replica was still storing its 323 objects, which took 48 s, and that it had stored the missing ones before it deleted the segment.

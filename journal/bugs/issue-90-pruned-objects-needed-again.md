# A lifted retention made removed objects needed again

**Found by** an independent test of old history, with `keep_bytes` of 1,000. `status` was degraded for good, and backups failed as incomplete.

**Cause.** Where a record log's unpruned bytes begin is read from one page of its index. Once that page had moved too, the answer fell back on an earlier signpost.

**Fix.** That page counts as needed, and so does not move, whenever the signpost would give another count of pruned objects. Logging the offset was not chosen, since it would not help format 9.

**Cost.** Such an index then stays on the disks from that page on, at 24 bytes for each record, until a retention is set again. A leader of 0.2.0 and one such follower can still move it.

**Tests.** `a_pruned_object_stays_pruned_when_pruning_stops_and_moves_go_on`, which now keeps what a leader keeps.

# Backups built on objects that had rotted

**Found by** an independent test of backups. A plain backup called itself complete, and removed older ones, though it could not be restored.

**Cause.** It took over the last backup's objects by their lengths. Only `--verify` read them.

**Fix.** Every backup reads the objects that it takes over. Old history has no bound, so it is not all read each time. But before an older backup goes, the objects that have moved since that one are read whole, because it is the last to have those frames. Any other object's bytes are in no backup that is being removed.

**Cost.** Each backup reads as much as it holds: the state, and `keep_bytes` for each group. By arithmetic that is over 50 GB for 13 groups at the default, which limits how often backups can run on a slow or metered line. A copy of old history that rots later is still found only by `--verify`, and is then mended from the store or its mirror.

**Tests.** `a_backup_that_is_not_verified_builds_on_no_rotten_object` and `no_backup_that_has_the_frames_goes_for_one_whose_object_has_rotted_unseen`.

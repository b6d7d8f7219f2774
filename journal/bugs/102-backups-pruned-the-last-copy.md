# Backups deleted the last copy of old blocks

**Found by** an independent test of backups. After the history store was lost, three more backups pruned the only one that had the blocks.

**Cause.** A backup copied what the store listed, after writing its manifest, and pruned even if that failed.

**Fix.** The needed objects come from each checkpoint's catalog and the `Moved` commands up to the cut. They are copied before the manifest is written. A backup that lacks any is kept, fails, and prunes nothing. A list in the manifest was rejected: 0.2.0 could not read it, and its backups have none.

**Cost.** Each backup makes one small read for each object. Incomplete backups pile up until one is complete.

**Test.** `a_backup_is_complete_and_prunes_only_if_it_has_all_old_history_intact`.

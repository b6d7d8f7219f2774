# After `--accept-lost-history`, every backup failed

**Found by** reading, and then shown on real processes. Each later backup was incomplete, so none was ever removed either.

**Cause.** The groups' catalogs still name the lost objects, and the operator's consent was recorded nowhere.

**Fix.** `restore` lists their hashes in `operator/lost-history.toml`, which every backup carries. Backups and restores do without those, and still copy one that turns up. That [excused too much](lost-history-excused-too-much.md) at first.

**Cost.** The nodes do not know the list, so `HistoryStoreFails` fires until the objects are back or a retention has pruned them. No command gives objects up without a restore.

**Tests.** `history_that_a_restore_has_given_up_fails_no_later_backup_or_restore`.

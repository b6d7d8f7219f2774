# An incomplete backup was called intact

**Found by** an independent test of backups. `restore` passed a backup with missing or rotten history, and left rotten objects in the store.

**Cause.** History was compared by listings and lengths.

**Fix.** `restore` and `--verify` read every needed object and check its hashes. Restoring without some takes `--accept-lost-history`.

**Cost.** A restore reads all old history, in the backup and in the store.

**Test.** `a_backup_is_complete_and_prunes_only_if_it_has_all_old_history_intact`.

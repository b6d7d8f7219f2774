# A rehearsal advised giving up history that the mirror had

Found by: an independent test of backups and restores, on real processes.

**How it showed.** Objects had rotted beside a backup, and the mirror had them. `restore` without `--accept-data-loss` advised an earlier backup, or `--accept-lost-history`. The real restore needed neither.

**Cause.** Only the real restore asked the stores.

**Fix.** The rehearsal asks them too. It still calls the source incomplete, since a backup must outlast the stores, but says that a restore takes the rest from there.

**Test.** `a_rehearsal_advises_no_earlier_backup_for_history_that_the_store_has`.

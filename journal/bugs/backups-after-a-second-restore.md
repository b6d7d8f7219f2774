# Backups fail after a restore from before an earlier restore (open)

Found by: an independent test of backups and restores, on real processes.

**How it shows.** A network is restored and backed up, and then restored from an older backup. `backup` to the same place says that the archives hold less than the last backup. This is known issue 170.

**Cause.** A restore counts on from its backup's generation. So the new network's logs rank no higher than the abandoned one's, and a backup never hides one that ranks higher.

**Why it is left.** The two networks have different authorities, but nothing says which is the abandoned one. If either could begin a new series, a forgotten timer could hide the live network's backups. No fix was tried.

**Test.** `backups_go_on_after_a_restore_from_before_an_earlier_restore` is expected to fail.

# Backups of networks that a restore has separated

Found by: an independent test of backups and restores, on real processes. This was known issue 170.

**How it showed.** A network was restored and backed up, and then restored from an older backup. `backup` to the same place said that the archives held less than the last backup, and `restore` from there took the abandoned network.

**Cause.** A restore counts on from its backup's generation. So the new network's logs ranked no higher than the abandoned one's, and a backup never hides one that ranks higher.

**Why it was first left.** Nothing says which network is the abandoned one. If either could begin a new series, a forgotten timer could hide the live network's backups.

**Fix.** Nobody needs to know which it is. Each restore makes a new authority, and a series now belongs to one authority.

- A backup builds on its own network's newest, and only that one can refuse it for holding less. It prunes only its own series, so a rehearsal's timer removes nothing of the live network's.
- `restore` takes the newest backup unasked only if it extends every other network's backups there. Otherwise it names those, and asks for `--number`.

The authority is read from each backup's copy of the operator's folder, so manifests are as they were, and the last release reads them.

**A wrong first idea** was to decide "extends" at the restore, by the marks alone. A log remembers only 128 terms, so some time after an ordinary restore the older series would have looked like a rival for good. A series now notes in `follows/`, as it begins, which backups it extends. The other default, to take *too old to tell* for *extends*, would let a rehearsal with many elections hide the live network.

**Cost.** The last backups from before each restore stay until the operator removes them, and `backup` says so each time.

**What is left.** Until a restored network's first backup, the place knows only of the abandoned one, whose backup is then the newest there is. [A restore now leaves a note](803-backups-of-two-networks.md).

**Tests.** `backups_go_on_after_a_restore_from_before_an_earlier_restore` and `a_rehearsals_backups_neither_hide_nor_prune_those_of_the_live_network`.

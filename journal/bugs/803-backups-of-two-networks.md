# Backups of two networks shared their numbers

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A live network and a rehearsal backed up to one place at once, and both printed "Backup 6 is complete". `restore --number 6` gave the rehearsal's state. A slow backup was called complete while the other network was deleting its objects. And after a restore of an older backup, a second plain restore took the network that the first had given up.

**Cause.** Series had an owner, and numbers did not. Objects are named by number, so pruning, the test for being overtaken and the choice among twins all compared across networks. Nothing in the place recorded a restore.

**Fix.**

- A backup first claims its number: it writes `claims/NUMBER-AUTHORITY-NONCE`, lists, and gives way if another network has that number too. So a number, and every object under it, belongs to one network.
- A backup builds only on its own network's, is overtaken only by those, and prunes only those. Objects under another network's claim stay. A claim that is a day older than the pruner's own is cleared away, and a backup that finds its claim or its base gone begins again. An overtaken try removes its manifest.
- Twins of two networks, which earlier releases may have left, are refused and listed with their cuts. `--manifest` chooses.
- A restore writes `given-up/NUMBER-AUTHORITY` for each network that has a later backup there. A plain restore refuses any other backup of those networks.

**Options that were not taken.** Putting the series into objects' names changes the manifest, which the last release must still read, and two new series that begin at once have the same name. It would also have left `--number` ambiguous. A conditional write would make the claim one step, but not every S3-compatible store has one. The first version left a note after every restore. An existing test then showed the cost: after any rehearsal, the live network's plain restore was refused for good.

**Cost.** A backup makes one more write, one more delete and about seven more listings. A restored network's first backup is a full one. After a rehearsal with an older backup, a plain restore asks for `--number` until the note is removed.

**The second fix.** Three restores left no trace: one from archives, one from a place that cannot be written to, and one of the newest backup while the old timer ran on.
Every restore now notes the network that it was made from, too, and writes its notes into the new operator's folder as well. A plain `restore` reads both.
So the cost that we had refused is now paid: after any rehearsal, a plain restore asks for `--number` until the note is removed. The place sees the same in a rehearsal and in a recovery, and only one of the two mistakes loses data.

**What is left.** If the place has no note and the restored folder is lost too, nothing has seen the restore. A `backup` of release 0.4.0 heeds no claim.

**Tests.** `a_slow_backup_keeps_its_number_and_its_objects_while_another_network_takes_several`, `a_number_that_two_networks_share_restores_neither_unasked`, `a_second_restore_does_not_bring_back_unasked_what_the_first_gave_up` and `networks_that_begin_at_once_never_share_a_number`. `a_network_that_is_abandoned_for_its_newest_backup_and_backs_up_again_is_not_restored_unasked` was expected to fail. `the_restored_operators_folder_knows_of_a_restore_that_the_backups_place_does_not` is new.

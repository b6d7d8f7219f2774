# Overlapping backups hid each other

**Found by** an independent test of backups. Two backups got one number. `restore` took the older half the time, and a repair by `--verify` was lost.

**Cause.** The greater hash won, and a rotten object stayed under its name.

**Fix.** A number means the backup with the latest cut. A backup that would hide a fuller one tries again. `--verify` mends a rotten object under its old name, or removes it, and reads back only in its first round. Having both twins try again was rejected, since they can collide again.

**Cost.** A restore reads the logs of each twin.

**Test.** `of_backups_with_one_number_the_latest_is_restored` and `verifying_leaves_no_rotten_object_for_an_overlapping_backup_to_hand_on`.

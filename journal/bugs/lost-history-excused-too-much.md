# The list of lost history excused too much

**Found by** an independent test of [the fix that brought the list](backups-after-lost-history.md). It lost data in two ways.

1. A restore was made while the store did not answer. The store came back whole. A later backup that could not read an object was called complete, and lacked old blocks.
2. After a restore from an incomplete backup, the timer removed the older backup that had the last copy of the lost blocks.

**Cause.** The restore listed all that it could not reach, and nothing shortened the list. Backups ignored every error for a listed object, and pruned as if they had it.

**Fix.** A restore adds to the list only if every place has answered. Each backup looks for the listed objects again, and excuses only those that every place answers that it lacks. A missing folder is no answer. It strikes those that it finds, and carries a list of just those that it lacks. While it lacks any, it keeps the backups from before those objects moved. Backups and restores say how many objects they do without.

**Cost.** While anything is lost, each backup needs every store to answer, and reads the logs of all kept backups. If a store never answered the restore and is then replaced, backups fail as incomplete until another restore gives the objects up. A backup that finds an object must be able to write to the operator's folder.

**Tests.** `history_that_was_given_up_is_excused_neither_while_out_of_reach_nor_once_it_is_back` and `a_restore_gives_up_only_what_is_gone_and_the_backup_with_its_last_copy_stays`.

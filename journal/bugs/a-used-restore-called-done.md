# A repeated restore said that emptied folders had its data

Found by: an independent test of backups and restores, on real processes.

**How it showed.** A restored network ran, and was lost again. The same `restore` exited with 0 and said "The data is in it". The hosts started empty, and `status` advised a restore.

**Cause.** `status` removes what was laid out for a node that serves, since it would be an old disk. A repeated restore went by `restored.txt` alone.

**Fix.** It also checks that every node's data is still there, and otherwise asks for a new folder.

**Test.** `a_restore_is_not_called_done_once_its_data_has_left_the_folder`.

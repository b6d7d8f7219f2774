# A restored folder was called out of date

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A group had missed a change at a backup's cut. After the restore, the override that `status` advised was refused, and so was every other change: "network.toml is out of date".

**Cause.** The restore copied seven fields of the operator's notes, and silently reset the other ten. One of those lists the network files that the folder has issued. A restored replica shows the last file of its old log until its group commits the new one, and that looked like the work of a newer folder.

**Fix.** `Estate::restored` names every field, so a new one does not compile until somebody has decided. The issued files, the groups that could lose any site, the excused hosts and the dead hosts that have not moved are now kept. What concerns the old nodes is dropped.

**What is left.** A folder that release 0.4.0 restored has lost that list.

**Test.** `a_restored_folder_knows_the_old_file_that_a_group_without_a_majority_still_shows`.

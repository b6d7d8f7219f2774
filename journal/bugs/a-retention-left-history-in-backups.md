# A retention never pruned a backup's old history

**Found by** reading, and then shown on real processes. The manual says that pruned history leaves the backups too.

**Cause.** Nothing ever removed an object from `history/` at a destination.

**Fix.** After a complete backup, an object goes if some kept backup's catalog calls it pruned, and none needs it. Nothing goes if a backup cannot be read, or if the destination is the network's store or mirror, which other networks may share.

**Cost.** Each backup lists `history/`. While that has objects which the newest does not need, it also reads the logs of the kept backups.

**Tests.** `history_that_a_retention_has_pruned_leaves_with_the_last_backup_that_needs_it`.

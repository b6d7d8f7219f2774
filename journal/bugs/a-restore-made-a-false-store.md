# A restore made a folder in place of a mount, and backups then left out all old history

**Found by** an independent test of upgrades and storage.

**How it showed.** The store was whole, and not mounted on the operator's machine. A restore from an archive advised `--accept-lost-history`, and made an empty local folder. Later backups exited with 0 without any old object.

**Cause.** A backup does without an object only if each store's folder is there and lacks it. The restore had made that true.

**Fix.** A restore that lacks any object makes no folder, and its refusal names the missing one. One that has them all still makes it, and says so.
A second test went through that: a drill made the folder, and a later restore found it. So a backup now also wants to see the object that replicas write to their store (`a_folder_that_was_only_filled_…`).

**Test.** `history_that_a_restore_has_given_up_fails_no_later_backup_or_restore`, which had relied on the bug, now expects a refusal until the operator has made the folder.

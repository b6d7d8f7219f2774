# One unreadable object stopped every later backup

**Found by** an independent test of [the fix of issue 83](issue-83-backups-built-on-rot.md). An object of the last backup gave read errors, as on a bad sector, and every backup exited with 2.

**Cause.** Each backup reads the objects that it takes over, and gave up at any error.

**Fix.** It does without such an object, and writes it again if it has the contents. It does not remove it.

**Cost.** A read that fails by chance makes a backup write more. An unreadable newest manifest, or object of old history at the destination, still fails backups until it is removed.

**Test.** `an_object_that_cannot_be_read_is_written_again_or_else_left_alone`.

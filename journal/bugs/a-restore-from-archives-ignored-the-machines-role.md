# A restore from archives ignored `--instance-credentials`

**Found by** an independent test, from reading. With a history store in S3 and no `AWS_` keys, the restore would ask for the option that it had been given, and call its source incomplete.

**Cause.** `Restorable::from_archives` always took the credentials from the environment.

**Fix.** It takes those of the command, as a restore from a backup does. That costs nothing.

**Tests.** None, and neither the bug nor the fix was seen in a run: no test uses a machine's role.

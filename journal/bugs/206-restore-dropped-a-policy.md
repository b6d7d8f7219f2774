# A restore dropped a policy

**Found by** an independent test of backups. A denied payment landed after a config in UTF-16 was restored.

**Cause.** The config was not decoded as nodes decode it, and the error was taken for a missing file.

**Fix.** It uses the same decoder. A config that cannot be read stops a backup and a restore.

**Cost.** An older backup with a malformed config is refused.

**Test.** `a_config_in_utf_16_is_restored_and_one_that_cannot_be_read_is_refused`.

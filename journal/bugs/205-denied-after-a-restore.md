# After a restore, an applied id read as `never`

**Found by** an independent test of restores. A single was told as applied after the cut, and then read as unknown and `never`, in place of `in_doubt`. Either its ledger had been added after the backup and was added again, or `maxLifetimeS` had been raised after the backup.

**Cause.** The time in doubt was worked out from the backup's network file. But revisions of that file are given up too.

**Fix.** From format 10, a restored network's file says `restored = true`. Its times in doubt then reach as far as the longest lifetime that any file may allow. A group that is founded in it doubts every id up to that long after its first start. No clock of the operator's is needed, and the old network may have served on after the command.

**Cost.** For ten minutes of expiries after a restore, a new group, or an override with an incomplete list, a restored network says `in_doubt` of unknown ids, however short its lifetime is.
A network of format 9 keeps the old rule, since its nodes must agree with the last release's. `switch-format` sets the flag, which covers the groups that are added from then on.

**Tests.** Those in `operations/backups/doubts.rs`, of which `a_network_of_format_9_denies_no_such_single` is expected to fail.

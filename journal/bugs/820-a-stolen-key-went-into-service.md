# After a theft, `change-key` put the thief's key in service

**Found by** a reading of the known issues, and shown on real processes.

**How it showed.** A key was announced with `--only-announce`. A replica's folder was copied, and the replica replaced. `change-key` succeeded, with the key that was in that folder.

**Cause.** The command goes on with a change that is under way, and replicas and backups have the new secret from its announcement on.

**Fix.** No change of a key ends a theft unless the operator has first shut the thief out: replaced the replica, changed the authority, or restored the network. So those are the signs to go by.
If one has come since the announcement, the change ends as before, and the revision that retires the old key announces another. The folder notes that, so `admin finish` does the same after a kill.

- A step of a change cannot be taken back, since nodes and shops refuse such a file. So the stolen key is in service for a few seconds. Its thief has the old key too.
- To draw a second key always would end planned changes, whose point is that shops know the key beforehand.

**Cost.** A replica that only broke has the same effect, and shops then lack the key in service. `--keep-announced` is for that. A replica that release 0.4.0 has replaced left no note, and the command only warns of it.

**Tests.** `one_change_of_a_key_ends_a_theft_though_a_key_was_announced_before`, `an_announced_key_outlasts_a_change_of_the_authority_only_if_the_operator_says_so`.

## 933: the way back

An independent test of the upgrade found that the first fix noted each revocation in a new field of the operator's folder, which 0.4.0 refuses. So after a replica was replaced beside an announced key, going back left the operator without commands. And a revocation by 0.4.0 went unnoticed.
Revocations are now read from the milestones that both releases keep. The field is written only by a restore, or by a `change-key` that must draw a further key, and goes when that change ends.

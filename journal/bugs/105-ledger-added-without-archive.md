# A ledger that was added while an archive was down had no archived log

**Found by** an independent test of backups and restores.

**How it showed.** With one archive of three down, `add-ledger` said *Done*. The new ledger's bundles waited, every backup failed, and a restore from the two intact archives was refused for the whole network.

**Cause.** An archive cannot tell a new group from one whose log it has lost, so it takes no first log until it has heard both others. `put_into_service` ended the founding once the replicas were ready, and never looked at the archives.

**Fix.** A group stays in `founding`, where it can be withdrawn, until it and the first builder group are protected. The command tells the waiting archives that this one group is new (`Operation::Welcome`), so two of three are enough.
If most archives do not answer, `add-ledger` is refused before anything is saved. An archive that serves some groups no longer says that it serves none.

**Not chosen.** Archives could read `founding` in their own network file, but an emptied archive may start on an old file. Refusing the change while any archive is down would break "with one archive out, all goes on".

**Cost.** An archive of 0.2.0 does not know the new request. With such archives, and one of them down, the ledger waits in `founding` until that one is back.

**Tests.** In `operations/dead_archives.rs`: `a_ledger_that_is_added_while_an_archive_is_dead_can_be_backed_up_and_recovered` and `a_ledger_that_no_archives_protect_stays_out_of_service_and_can_be_withdrawn`.

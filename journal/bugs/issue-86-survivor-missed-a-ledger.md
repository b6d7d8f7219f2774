# An archive that had missed a new ledger restored nothing

**Found by** an independent test of the operator's tools. The only surviving archive had been down during `add-ledger`, and `restore` refused it for the whole network.

**Cause.** Only a group in `founding` could lack a log. The operator's folder was newer than the archive, and had the ledger in service.

**Fix.** A group with no log is given up, if the last revision in every log that was read is from before it. The restored network does not have it, just as after a backup from that time, and `restore` says so. A set of archives that was merely left out is still refused, since the other logs name its groups. Putting the group back into `founding` was not chosen: only one ledger can be there.

**Cost.** The operator adds the ledger again. Its old ids then read as [in doubt](205-denied-after-a-restore.md), from format 10. The simulator's operator declines such a restore, so no seed has one.

**Tests.** `an_archive_that_was_down_while_a_ledger_was_added_restores_the_others`, and on real processes `a_surviving_archive_that_missed_a_ledger_restores_the_rest_and_denies_no_single_of_it`.

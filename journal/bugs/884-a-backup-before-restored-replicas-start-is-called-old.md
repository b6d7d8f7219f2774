# A backup before an owner's restored replicas start is called old

**Found by** an independent test of the operator's tools.

**How it showed.** Between `accept` and the start of the owner's restored replicas, `backup` exited with 1, since its cut was "70 s behind". A restore from it printed the old time, but kept the later singles.

**Cause.** A ledger is left out of the cut's age only while the network file says that it awaits consent.

**Fix.** An owner's ledger is also left out while its log names none of its present replicas. Restored replicas have new numbers, and log those before they serve.
We had feared that this would hide archives that have lost a serving ledger's log. But the builder groups have then heard marks that the log lacks, so their logs are cut back, and the cut is old by those. That is reasoned, and no test shows it.

**Test.** `a_backup_expects_nothing_of_restored_replicas_that_have_yet_to_start` was expected to fail.

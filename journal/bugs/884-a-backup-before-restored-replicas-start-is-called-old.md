# A backup before an owner's restored replicas start is called old

**Found by** an independent test of the operator's tools. **It is open.**

**How it showed.** Between `accept` and the start of the owner's restored replicas, `backup` exited with 1, since its cut was "70 s behind". A restore from it printed the old time, but kept the later singles.

**Cause.** A ledger is left out of the cut's age only while the network file says that it awaits consent.

**Why it is open.** Leaving out every ledger that is taken from the owner's share would hide archives that have lost a serving ledger's log. The backup would have to record that the ledger has never served. We have not tried that.

**Test.** `a_backup_expects_nothing_of_restored_replicas_that_have_yet_to_start` is expected to fail.

# With a retention, the indexer was stranded for good

**Found by** reading, in an independent test of the clients and the indexer.

## After `replaced` (fixed)

**Cause.** After a restore or an override the index began again from block 1, which had been pruned.

**Fix.** With a retention, each cut also stores the statements that undo it (`rewind.rs`). The index goes back to the last cut whose blocks are all still in their chains.

**Cost.** Only with a retention: one more row for each changed row, kept for the retention and for a day at least. It cannot go back further than that, nor to before the upgrade.

**Test.** `with_a_retention_the_index_goes_back_only_as_far_as_its_chains_were_replaced`.

## After a ledger's outage that is longer than the retention (open)

If a ledger stops before its part of a bundle has been read, the others' followers wait with eight blocks each, and their later blocks are pruned. Answers stay right, and the trouble says why they grow old.

No fix has been tried. Keeping the waiting blocks on disk would not be enough: the block that everything waits for is itself older than the retention when its ledger returns.
A cure needs a way to read a ledger's whole state, which the API lacks.

**Expected failure.** `the_index_outlasts_a_ledgers_outage_that_is_longer_than_the_retention`.

# With a retention, a restore to before the upgrade emptied the index

**Found by** an independent test of the operator's tools. It was known issue 160.

**How it showed.** A network of 0.2.0 was backed up, upgraded with its indexer, and restored. The index began again at block 1, which was pruned, and stayed empty. Its old rows are in `replaced_1_…`.

**Cause.** The indexer of 0.2.0 recorded [no way back](a-retention-stranded-the-indexer.md#after-replaced), so there is no mark from before the upgrade.

**Why it was first left.** Those cuts' old values were never stored, and the first blocks are gone. To keep the rows would show what the restore has undone.

**Fix.** An empty index is as wrong, and has lost the history from before the backup too. So the index begins again only if every ledger has its first block. Otherwise it raises its alarm, stops, and says in every answer that its chains were replaced.
It looks again every 5 s. A ledger that does not answer counts as pruned only if the network is known to have had a retention, so that an outage does not keep a replaced chain on show without need.

**What is left.** Such an index never goes on by itself. Working the old state out from its own lists was not tried. One that an older release has emptied stays so, with a trouble, and its rows are in `replaced_N_…`.

**Test.** `the_index_outlasts_a_restore_to_before_it_began_to_record_the_way_back`.

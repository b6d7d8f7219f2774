# With a retention, a restore to before the upgrade empties the index (open)

**Found by** an independent test of the operator's tools. It is known issue 160.

**How it showed.** A network of 0.2.0 was backed up, upgraded with its indexer, and restored. The index began again at block 1, which was pruned, and stayed empty. Its old rows are in `replaced_1_…`.

**Cause.** The indexer of 0.2.0 recorded [no way back](a-retention-stranded-the-indexer.md#after-replaced), so there is no mark from before the upgrade.

**Why it is left.** Those cuts' old values were never stored, and the first blocks are gone. To keep the rows would show what the restore has undone. Working the old state out from the index's own lists was not tried.

**Expected failure.** `the_index_outlasts_a_restore_to_before_it_began_to_record_the_way_back`.

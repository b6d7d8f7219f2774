# A restore brought a ledger back, and the index stopped for good

**Found by** an independent test of the operator's tools.

**How it showed.** A ledger left, and an earlier backup was restored. The indexer's folder was renewed only after a bundle with that ledger had landed. The index then stood still with no trouble, also after a restart. With a retention it raised `split` for whole bundles.

**Cause.** By the old file the ledger had left, so the index stored the other parts of its bundles. By the new one, that ledger's blocks then waited for parts that were stored already.

**Fix.** Before it stores a bundle without a leaver's part, the index asks a gateway whether that ledger has left. If not, it waits, and its trouble says to renew the folder.
A check every two seconds, like the others of the network's file, would have come too late for the first such bundle.

**Cost.** One call for each cut with such a bundle. An index that has stopped in this way must still be built again.

**Test.** `an_index_whose_file_is_from_before_a_leaver_came_back_waits_for_the_new_one`.

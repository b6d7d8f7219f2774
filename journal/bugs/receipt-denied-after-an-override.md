# After an override, the receipt of a bundle that had landed was "not found"

Found by: [the medley](../medley.md) of random stories in the simulator.

**How it showed.** In [the medley](../medley.md), a bundle had landed under a builder group's lost replicas, and its ledgers had pruned it before the override. Its status was rightly *pruned*.
But `sb_getReceipt` said *not found*, as it does of a bundle that has not landed.

**Cause.** The group has no trace of such an id. Only the answer for a status went on to ask whether the ledgers may have pruned it.

**Fix.** The answer for a receipt asks the same, and says *pruned*.

**Test.** `bundles_that_the_survivor_never_had_are_not_unknown_or_failed_once_their_blocks_are_pruned` now asks for the receipt too. That failed before.

**Cost.** None. No independent attempt was made to break this fix.

# After a restore, a pruned receipt was in doubt for ever

**Found by** an independent test of upgrades and storage.

**How it showed.** A bundle was applied before the cut, and expired after it. After the retention its status was *pruned*, and its receipt *in doubt*, which says that it has no effect.

**Cause.** The search for a receipt looked at the doubt before it looked at the pruning. That for a status does not.

**Fix.** Both go in the same order.

**Test.** `the_receipt_of_a_bundle_from_before_a_restore_is_pruned_and_not_in_doubt`.

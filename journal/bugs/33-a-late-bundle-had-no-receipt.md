# A bundle that one ledger settled late never had a receipt

**Found by** an independent test of pruning, and reproduced in the simulator.

**How it showed.** With a retention of 8 s, one ledger heard no certificate for 20 s. The bundle landed whole. Its receipt was in doubt until then, and `pruned` from then on.

**Cause.** A receipt needs a block of each ledger, and the builder group's link. Each group counts the retention from its own settling, so the others had pruned theirs before the late ledger had one.

**Fix, from format 12.** If a ledger is silent or lists a link as open after half the retention, the builder group keeps that link in its checkpoint's head. It asks each other ledger for its signed header and the ids of its places, and logs those.
All of that is dropped a retention after the last ledger has settled the link. A gateway fills in the kept proofs for the ledgers that say `pruned`. The bundle's body comes from the late ledger. The bundle's status is pruned as before.

**Not chosen.** If every ledger waited with its pruning, one that is down would fill all disks. The links that are [set aside](43-pruning-of-links.md) could have stayed for longer, but they would then fill the room on which pruning depends.

**Cost.** Nothing without a retention, or while no ledger is late by half of it. Otherwise about a dozen links for each outage, and a million bundles at most. Beyond that a link is not kept, and its receipts are lost as before.
While any is kept, a call for a pruned receipt searches them all, on a reading thread.

**Tests.** `a_bundle_has_a_receipt_though_one_ledger_settles_it_later_than_the_retention` was an expected failure. `a_late_bundles_receipt_is_good_and_lasts_for_a_retention_after_its_last_ledger_has_settled_it` has three ledgers and a restart of the builder group.

## What is left

The builder group must be able to ask before the others prune. If it is out for that long itself, the receipt is pruned before anyone could fetch it. An independent test showed that beside a slow ledger, with a pause of 9 s and a retention of 4 s, for 67 of 1,711 bundles.

[A patch](33-ledgers-wait-for-the-builder.patch) has a ledger leave the time in which it hears no builder out of its retention. That test then lost 0 of 1,649 receipts, against 86 of 1,704 without it.
It is left out. A builder group that is down would stop every ledger's pruning, and a full disk would then stop singles too, so it needs a bound such as a day. Nor does it help while the group runs but lacks its archives.

`a_bundle_has_a_receipt_though_its_builder_group_is_out_for_the_retention_after_its_blocks_are_finalized` is expected to fail.

# A faulty builder group crowded the others out of a limited block

Found by: not recorded. The documents already said that builder groups are not isolated ([X20](../exceptions.md)).

**How it showed.** A ledger's policy allows four parts in a block. One builder group offers four in every slot, and never decides them. In each slot in which it came first, the other group's only part was vetoed.

**Cause.** The groups shared a block's weight equally, but the policy's limit went to whoever came first.

**Fix.** The ledger's leader keeps an equal share of the limit for each later offer, or as much of it as that offer has. It vetoes the rest of the earlier offer as *not now*.
A leader may veto anything, so no format changes, and nothing lands that could not before. With one offer nothing changes.

**Test.** `cargo test -p sb-ledger crowd_another`, which failed before.
A first version let the later offer's own order pick its share in every slot. Ledgers with different orders then took different parts, and `both_builder_groups_land_bundles_on_ledgers_that_limit_…` failed.

**Cost.** In a full block, a share whose parts are then vetoed stays empty. A limit that is smaller than the number of offers has no shares, and still goes to each group in turn.

**An independent check** took the shares out, and the test failed. It ran three builder groups on three ledgers, with limits of 1 to 7 parts and orders drawn at random. In 60 stories every bundle landed:
`STORY_SEEDS=0..60 cargo test -p sb-sim --test stories whatever_the_limits`.

An independent reading found no bundle that can never fit: a share counts parts and not their weight, and the first of a group's line has room on all its ledgers in some slot of every two rounds. Replicas cannot differ, since the vetoes are in the logged seal.

## What is left

**A faulty group keeps what it holds.** A ledger that has voted for a part cannot tell a silent group from one that has committed the bundle on the other ledgers. If it released the hold, it could split that bundle.
If it kept the hold but let a rival land, it could sell one seat twice. Expected failure: `a_builder_group_that_withholds_its_decision_holds_up_no_bundle_of_another`.

**It can lie to a gateway that has missed a newer group**, since that gateway takes it for the home of some of the new group's ids.
A gateway that hears only the liar sees exactly what it would if no group had been added. So it could be safe only by serving no bundle without a fresh word from others.
Expected failure: `a_gateway_that_missed_a_new_builder_group_does_not_believe_an_old_one_about_its_bundles`.

That was tried for the easier case, on the branch `waits-attempts`: a gateway that most ledgers show to be a revision behind told no bundle's status. The test then passed.
But `a_gateway_that_missed_a_new_builder_group_denies_nothing_of_its_share` failed, since such a gateway no longer served the old group's own bundles. A pulse does not say what has changed, so any missed revision would cost that.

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

The two runs: in one, the silent group has crashed before it decided. In the other, it has committed the bundle on the other ledgers, and its certificate to this one is delayed. This ledger hears the same in both.
The rival may land in the first, and must not in the second. So the rival waits, which the brief allows of bundles.

**It could lie to a gateway that had missed a newer group.** That is [fixed](32-a-stale-gateway-and-an-old-builder-group.md) for a gateway that hears the ledgers.

# A landed bundle was told as failed, because its ledgers had pruned it

Found by: an independent tester of the fixes for overrides, on real processes.

**How it showed.** A swap had landed on both its ledgers, with a receipt. The builder group was then overridden on a replica that had missed that, and the swap was told as failed, as `overridden`.
Its sender would have signed another, and paid twice. If the survivor never had it, it read as *unknown*, and as `expired` once it was sent again. There were two ways there, and a third by reading:

1. `retentionS` was first set, or lowered, to less than the bundle's remaining life.
2. Both ledgers had been overridden and had their parts restored, under a retention shorter than that life.
3. A ledger ran out of room for certificates, at about 1,050 ten-minute bundles a second under a short retention.

**Cause.** The group fails a bundle that no ledger shows. It assumed that a ledger keeps each certificate until its bundles have expired, so that an unexpired one cannot have been pruned.
In those three cases a ledger lets go of one sooner, and did not say so.

**Fix.** That a ledger shows nothing is evidence only where it says that it has let go of nothing. Every certificate that is not kept now passes through one place, `Unreleased::pass_over`, which notes its link's number and its latest expiry.
Once its block is pruned, that expiry counts into what the ledger says it has pruned. Such a bundle then reads as *pruned*, or as [*in doubt* while it could still be saved](#a-new-bundle-read-as-pruned-and-then-landed). If it is sent again, it is pending until it expires, and then *pruned*.

Tests, of which the two stories failed before with `overridden`: `a_landed_bundle_is_not_failed_after_an_override_though_the_retention_has_been_shortened`,
`a_bundle_whose_parts_were_restored_and_pruned_is_not_failed_after_an_override` and `a_certificate_that_is_crowded_out_leaves_its_expiry_behind`. The tester's runs were repeated on real processes, and read *pruned*.

**Cost.** A ledger keeps 12 bytes for each second in which such a bundle has yet to expire. After such an override, a new bundle that fails reads as *pruned* if it expires no later than one that its ledgers have let go. That ends within the longest lifetime.

**Not chosen.** To prune no block before its bundles have expired would keep the status *applied*. But a shorter retention is the remedy for a disk that fills up, and would then take ten minutes, or far longer after wrong clocks.

## The ledgers and the survivor were behind

Found by: an independent tester of the fixes for clocks, on real processes, before the fix above.

The ledgers' clocks went back by 60 s before a landed bundle expired, and they pruned it. The builder group was overridden on a replica that had missed it. If that replica or the gateways were behind too, the bundle read as *unknown*,
and with the replica behind it failed as `expired` when it was sent again. The ledgers had let go of its certificate for an expiry that no clock then reached.
The fix above covers this, since what a ledger says it has let go rests on no clock. Test, for all three cases: `a_bundle_that_has_landed_does_not_fail_after_an_override_though_its_ledgers_and_others_are_behind`.

## A new bundle read as pruned, and then landed

Found by: an independent tester of the fix above, on real processes.

**How it showed.** After such an override, a new bundle read as *pruned* before it was sent. That ends a client's wait or cancellation. It was then sent, and landed.

**Cause.** What the ledgers had pruned now reached into the future, and an id does not show whether it is old or new.

**Fix.** An id that the group lacks is *pruned* only once it can no longer be saved: it has expired by the group's time and by that of the gateways or the other groups, or its second is closed.
Until then it is *in doubt*, and so is its receipt, also while it is pending. *Unknown* would be wrong for one that has landed, and refusing it would refuse all new bundles for minutes.
Test: `a_new_bundle_does_not_read_as_pruned_and_then_land`.

**Cost.** For at most the longest lifetime after such an override, an unsaved id has no status and cannot be cancelled. While the group's clocks are behind, that lasts until it has followed their step.
Three stories that expected *pruned* of an id which could still be saved now expect the doubt first. In `…_while_all_clocks_are_behind` it now lasts for 20 s, where 100 ms were allowed.

## A bundle that ended as pruned was told to nobody

Found by the same tester. Gateways took only *applied* and *failed* as outcomes, so a subscriber heard nothing, and a wait ran to its timeout. A repeated send was refused as `expired`, with most of its life left.
Notices and polls now carry that end too, and the send is acknowledged. Test: `a_wait_ends_as_soon_as_its_bundle_has_ended_as_pruned`.

## One ledger had pruned it, and the other had it open

Found by reading, while that was fixed. If a link was settled on one ledger before `retentionS` was first set, that one keeps no certificate. Another may still have its part open when the builder group is overridden.
That part is voided, and the bundle was told as failed though it was paid for. A ledger that has voted for a bundle rules nothing out, so it now reads as *pruned*.
Test: `a_bundle_that_one_ledger_has_pruned_and_the_other_has_open_is_not_failed_after_an_override`. The group keeps the ids of such parts, 262,144 at most.

### The payment had no ticket

That mended only the status. The bundle was still half applied, since no disk said that it was committed. A ledger that ran out of room could drop a needed certificate too, and so could one whose part was restored.
A lowered retention could not: a certificate that is kept stays until it is released, whatever the retention.

**Fix.** A link that the group has not released has either its certificate or its block. A ledger notes the numbers and the lowest height of the links whose certificates it has not kept, in 64 runs at most, and prunes no block from there on until they are released.
When the room is full it no longer drops a certificate that is needed, whose block may be gone. It declines the new one, whose block is still there.

Tests: `a_link_that_is_open_when_the_retention_is_first_set_stays_whole_after_an_override`, which failed before, `…_holds_up_pruning_only_until_it_is_settled`, and for the room `a_link_that_is_not_released_has_its_certificate_or_its_block_…`.
The test of the status above now has a ledger say that it has pruned the link, since its old story ends whole.

**Cost.** Without a retention, 1.5 KB for each builder group, and no message. Once one is set, pruning begins up to 10 s later.
Blocks are pruned from the start, so one that stays keeps all later ones. A ledger that is down, or a builder group that releases nothing, could then [stop all pruning](43-pruning-of-links.md). So no block outlasts its retention by more than a day.

**What is left.** If a part stays open for longer than that, and the builder group is then overridden, the bundle is half applied, and logged as such. That is in known issue 4.

**Not chosen.** Releases could go on without a retention too, so that the certificate is always kept. Then every ledger would have the last 10 s of certificates in each checkpoint, though most prune nothing.

## A certificate of the first block ended the search

Found by reading, and then reproduced. The inquiry stopped at height 1, as if it had seen every block. But a certificate that is kept can be of the first block while many later ones are pruned, and a bundle that had landed in those read as *unknown*.
The group now asks once more, and the ledger says whether it has pruned anything. Test: `a_certificate_of_the_first_block_does_not_hide_that_a_ledger_has_pruned_a_bundle`. It costs one call in each search that gets so far.

## A receipt that is never there

Found by an independent tester, and reproduced in the simulator. A receipt needs a block of each ledger, and each counts the retention from its own settling. If one settles more than a retention after another, the receipt is first in doubt and then *pruned*.
The bundle is whole. [The builder group now keeps what such a receipt needs](33-a-late-bundle-had-no-receipt.md).

## What the same tester found beside it

**A receipt was *not found* on the word of a builder group with an older network file**, while the bundle's status was in doubt. The gateway doubted only statuses and cancellations.
It now doubts every *not found* of such a group, which covers certificates too. Waits and cancellations were right already. A send can still be refused as expired, which is never final.
Test: `no_call_denies_what_has_landed_on_a_ledger_that_no_running_group_knows`. The cost is that a failed bundle's receipt is in doubt too, until the revision has reached the group.

**Pages of staged bundles could skip some**, which then read as *unknown*. A page began at an index, and a removal moves later bundles to earlier indexes. The pages now go from the last index to the first.
A bundle may be listed twice, which does no harm. Test: `pages_miss_no_bundle_though_others_leave_between_them`.

**One ledger's lie could make every unknown id read as *pruned* for ever**, once another ledger had been overridden. It only had to say that it had pruned all expiries.
One ledger's word for an id now counts only up to the longest lifetime after the inquiry, by the latest of three clocks: the group's, the gateways' and the overridden ledger's. The group's alone would not do, since a survivor may be behind.
The word of two ledgers has no such bound, nor has a ledger's word for a bundle that the group has and that touches it. So no bundle fails for this.
The cost: if all three clocks are behind by more than the longest lifetime allows, a bundle that one ledger has pruned and the other has lost reads as if it had never been saved.
Tests: `one_ledgers_lie_about_pruning_does_not_outlast_…`, which failed before, and `…_the_other_has_lost_is_not_unknown_on_a_slow_clock`, which passes before and after.
That cost is in known issue 8, with the expected failure `…_is_not_unknown_though_all_other_clocks_are_slow`. While those clocks are behind, the group hears from the one right ledger just what it would from a liar.

## Lost links hold up a first retention

Found by an independent tester of the kept blocks, on real processes. **It is open**, as part of known issue 31.

An overridden builder group says that every link after its survivor's last may still be needed, and that includes the lost ones, until it makes a new link. So if `retentionS` is first set in between, its ledgers keep their blocks for up to a day more.
That costs disk only, and one bundle ends it. It is a cost of keeping those blocks, which stays, since the old bug split a bundle. To release lost links once the inquiry is over was not tried: one that is released too soon can split a bundle again.
Expected failure: `a_first_retention_prunes_the_links_that_an_override_has_lost`.

# Receipts were pruned before they could be fetched

**Found by** an independent test of the operator's tools.

**How it showed.** The builder group went down in mid-slot, for longer than the retention. Every bundle that it had applied in that slot was `unavailable` to `sb_getReceipt` throughout, and `pruned` straight afterwards, while its block was still served.

**Cause.** A receipt needs a finalized block, and finds it by the part's status. The block's retention began when it was finalized, but the status was held back only while its part was undecided. With rounds a part is settled long before its link ends.
Without rounds the same happened to a part that had landed beside one that stayed open.

**Fix.** From format 12, the statuses of all parts of unfinalized blocks are held back, but for the void ones. Both bounds now come from [the ledger's frontier](../../crates/roles/ledger/src/state/frontier.rs). Pruning changes what replicas store, so format 11 prunes as it did.

**Cost.** Statuses stay for as long as their block, and so do all that expire later. Housekeeping reads the unfinalized places once a second.

**Tests.** `the_retention_of_a_part_that_a_round_has_landed_begins_when_its_link_ends` and `a_part_that_has_landed_is_kept_while_another_of_its_block_is_open`.
`a_bundle_has_a_receipt_though_its_builder_group_lacks_its_archives_for_longer_than_the_retention` is the case of known issue 33b in which the link has not ended.

## What is left

One ledger could still finalize its block, and prune it before another ledger finalized its own. Two ways were thought through, and [the second has since been built](33-a-late-bundle-had-no-receipt.md).

- Every ledger waits with its pruning for all others. One ledger that is down would then fill every disk, which the builder group sets links aside to avoid.
- The builder group already keeps such a link, with each ledger's places. To make a receipt it lacks only the other ledgers' signed headers. It would have to fetch and log those, and keep the link and its statuses for a retention after the last ledger has settled.
  That needs a new request and a new command, and is the way to try.

It does not mend the rest of known issue 33, in which the ledgers have finalized a link, and its builder group then cannot answer for longer than their retention.

# The indexer lists an open part before the singles that ran ahead of it

**Found by** an independent test of the clients (known issue 145).

**How it showed.** The builder paused with a part open on an EVM ledger. Its `eth_` blocks had 6, 7, 8, 5, and the history had 5, 6, 7, 8. Holdings were right.

**Cause.** The index goes by the signed blocks, where a part has the place that was kept for it. An EVM ledger runs the part when it is settled, which can be blocks later.

**Why no order is always right.** Let a bundle be settled at once on ledger P, and ten seconds later on the EVM ledger E. One account spends its proceeds on P in the first
second, and sends a single on E in the fifth. P puts the bundle before the spending. "Newest first" puts the spending before the single. E's order of running puts the single before the bundle.
That is a circle, so one of the three must go. The signed blocks' order keeps the first two, and a single passes an open part only if both succeed in either order.

Where every ledger settles late, as in this test, there need be no circle. Listing such a bundle later was not tried: the index would have to hold back all the blocks in between.

**Test.** `a_part_that_stayed_open_is_listed_after_the_single_that_ran_ahead_of_it` is an expected failure.

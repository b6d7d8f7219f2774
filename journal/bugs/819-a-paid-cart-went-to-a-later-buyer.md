# A buyer paid in time, and a later buyer got the seat

**Found by** an independent test of the shop, on real processes.

**How it showed.** A purchase was saved before its cart's end, and waited for a frozen ledger or for the cut that brought its funds. A rival's bundle came after the end, and landed.

**Cause.** A bundle that waits at the builder holds nothing, and later ones pass it. The cart was all that kept them off its seat.

**Fix.** A lapsed seat still names its buyer. The builder's leader does not link a bundle that takes such a seat while that buyer has an earlier purchase of it pending. The rival is tried again in each slot.
Only the leader's choice changes, so it holds in format 11, and a new leader finds the purchases again as it goes through the line.

- First come, first served for every numbered seat would be simpler. But any stranger could then keep any seat for as long as one money ledger is down. Only the organizer can make a cart.
- A purchase counts only if the buyer has signed it, since nobody checks its other steps while it waits.

**Cost.** Such a rival waits for a ledger that it does not touch, at most until the purchase expires. The leader keeps one entry for each numbered seat of a pending purchase.

**Tests.** `a_purchase_that_was_saved_before_its_carts_end_keeps_the_seat_while_its_money_ledger_is_paused`, and `a_later_buyer_gets_the_seat_once_…`.

## What is left

The organizer's single, such as the next reservation, does not pass the builder, and another builder group does not know the purchase.

To stop those, the ticketing ledger must know of the purchase by the cart's end, and so before the purchase is acknowledged. Staged bundles are only in its leader's memory, and a single's outcome must follow from the log.
So each purchase of a numbered seat would wait for one more commit, on a ledger that may be down. The single could not wait either, since it must be final in 2 s: it would fail as `seat_taken` for a seat that reads as free.
That was not built. `…_keeps_the_seat_from_the_next_cart` is expected to fail.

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

## Singles, and other builder groups

The organizer's single, such as the next reservation, does not pass the builder, and another builder group does not know the purchase.
A first look concluded that each purchase would have to wait for a commit on the ticketing ledger. That was wrong: a purchase is staged there as it is saved, even while its money ledger is down.

**Fix.** The ledger's leader looks among the staged bundles for a purchase by the cart's buyer (`leader/carts.rs`). It then refuses the single as overloaded, and vetoes another group's part for now.

- A single that is saved must be final in 2 s, so it could only have failed, as `seat_taken` for a seat that reads as free. A refusal changes no format, and clients send again by themselves.
- At first only a purchase that was staged before the end counted. An independent test showed that a new builder leader stages it anew (1060), as does the ticketing ledger's return (1061). Any now counts, so a late one can keep singles out too (931). `release-seats` ends that.
- The purchases are listed only in a slot in which somebody wants another's ending cart, so a sale without carts pays nothing. With several builder groups, each numbered seat of a part is read once more.

**Tests.** `…_keeps_the_seat_from_the_next_cart`, `…_from_another_builder_group`, `the_next_cart_gets_the_seat_once_…` and `…_through_a_change_of_the_builders_leader`. The first now sends a refused single again, and also demands that it fails.

## What is left

A ledger drops a staged bundle after 30 s, and the builder renews only those that can land. That also bounds the organizer's wait if the news of a failed purchase is lost. `…_through_a_long_outage` is expected to fail.
A purchase is staged up to a beat after it is acknowledged, or after the ticketing ledger's return, and a single that is saved in between passes it.

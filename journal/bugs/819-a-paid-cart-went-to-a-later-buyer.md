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

## Singles

The organizer's single, such as the next reservation, does not pass the builder, and another builder group does not know the purchase.
A first look concluded that each purchase would have to wait for a commit on the ticketing ledger. That was wrong: a purchase is staged there as it is saved, even while its money ledger is down.

**Fix.** The ledger's leader looks among the staged bundles for a purchase by the cart's buyer from before the end (`leader/carts.rs`). It then refuses the single as overloaded.

- A single that is saved must be final in 2 s, so it could only have failed, as `seat_taken` for a seat that reads as free. A refusal changes no format, and clients send again by themselves.
- The purchases are listed only in a slot in which somebody wants another's ending cart, so a sale without carts pays nothing.

**Tests.** `…_keeps_the_seat_from_the_next_cart`, `the_next_cart_gets_the_seat_once_…` and `…_through_a_change_of_the_builders_leader`. The first now sends a refused single again, and also demands that it fails.

### Wrong guesses

Independent tests on real processes found each of these within the hour.

| what was tried | what went wrong | now |
| --- | --- | --- |
| Going by the time of the last staging | A new builder leader stages a purchase anew, and it seemed late (1060). | The first staging counts. |
| Counting any staged purchase, however late, and in format 11, where a seat does not show its cart's end | A former holder with no money kept the organizer out for good, with 100 purchases a second (1063). | Only one that is known to be in time counts (`a_purchase_from_after_its_carts_end_keeps_no_single_from_the_seat`). |
| Vetoing another builder group's part for now | Two buyers who each bought both their carts' seats waited for each other until they expired (1064). | That is taken back. Two groups' bundles have no order. |

## What is left

Another builder group's purchase still gets the seat. So does a single if the ticketing ledger was down over the cart's end, and so staged the purchase late (1061).
A ledger drops a staged bundle after 30 s, and the builder renews only those that can land. That also bounds the organizer's wait if the news of a failed purchase is lost. `…_through_a_long_outage` is expected to fail.
A purchase is staged up to a beat after it is acknowledged, and a single that is saved in between passes it.

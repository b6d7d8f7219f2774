# 930 and 931. A lapsed cart held up its seat

**Found by** an independent test of [the fix of 819](819-a-paid-cart-went-to-a-later-buyer.md), on real processes. Neither was in a release.

**930.** A cart's former holder, who had no money, sent its purchase. A second bundle bought that seat for someone else, and also paid the holder. The second yielded to the first, which waited for the second as its lender. Both stayed pending until they expired, and so did every later purchase of the seat.

**Fix.** A bundle that yields to a cart's purchase counts as nobody's lender. **Test.** `the_buyer_of_a_lapsed_cart_waits_for_no_lender_that_waits_for_it`.

**931.** A purchase kept the seat even if it was sent long after its cart's end. If its money ledger was down, later buyers waited for as long as it lived.

**Fix.** From format 12 a ledger shows a lapsed seat with the time of its end, in bytes that were zero. Gateways leave that out, so the API is as it was. The builder's leader notes the first turn of each slot (`slot/arrivals.rs`), and a purchase that was surely saved a second or more after the end keeps nothing.
**Test.** `a_purchase_from_after_its_carts_end_keeps_the_seat_from_nobody`.

**What is left.** The log does not say when a bundle was saved. A new leader takes all that it finds to have been in time, since losing a seat that was paid in time is worse. `a_new_leader_knows_that_a_purchase_is_from_after_its_carts_end` is expected to fail.

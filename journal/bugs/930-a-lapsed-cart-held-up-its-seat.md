# 930 and 931. A lapsed cart held up its seat

**Found by** an independent test of [the fix of 819](819-a-paid-cart-went-to-a-later-buyer.md), on real processes. Neither was in a release.

**930.** A cart's former holder, who had no money, sent its purchase. A second bundle bought that seat for someone else, and also paid the holder. The second yielded to the first, which waited for the second as its lender. Both stayed pending until they expired, and so did every later purchase of the seat.

**Fix.** A bundle that yields to a cart's purchase counts as nobody's lender. **Test.** `the_buyer_of_a_lapsed_cart_waits_for_no_lender_that_waits_for_it`.

**931, open.** A purchase keeps the seat even if it was sent long after its cart's end. If its money ledger is down, later buyers wait for as long as it lives.
The builder cannot tell, since a ledger shows a lapsed seat without the time of its end, and that view is part of the API. No fix was tried. The fix of 819 stays, since losing a seat that was paid in time is worse.

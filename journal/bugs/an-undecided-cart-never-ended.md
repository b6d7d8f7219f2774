# An undecided cart never ended

**Found by** an independent check of clients' records.

**How it showed.** A bundle gave a cart a near end, and the builder group paused while that part was open. Seconds after the end, a sale of the seat failed for good as `seat_taken`. The bundle then landed in a block from before the end, so the seat had been free.
If the cart was new, the seat was free either way, and the sale failed as `held`.

**Cause.** A ledger showed a settled cart as lapsed once its time had passed, but showed an open part's write as it was stored.

**Fix.** From format 12, what an open part writes is shown as it would be once the part had landed. Singles, parts, readers and the builder all see the holds through that one view. The first sale now fails as `held`, and the second lands and outlasts the part.
This changes what a cut decides, so format 11 still has the bug.

**Tests.** `a_seat_whose_cart_an_undecided_round_may_have_ended_is_held_and_not_taken` and `a_seat_is_sold_once_an_undecided_cart_has_ended_and_stays_sold`.

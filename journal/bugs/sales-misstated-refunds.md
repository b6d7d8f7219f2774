# `sales` showed a refund of 30 as one of 80

**Found by** an independent test that ran a shop. It followed the manual's recipe for refunding another sum: the holder gives the seat back for 30, and the organizer refunds itself at the full 80.

**Cause.** The takings added up the payments that steps name. The 80 went from the organizer to the organizer, and no step named the 30.

**Fix.** A payment to oneself counts as 0, for a purchase too. Where a seat is refunded or given to its organizer, the bundle's unnamed transfers between the two count as paid back. That holds whether the recipe takes one bundle or two, and for a full refund from which the holder returns a fee.

| how to mend the indexes that exist | |
| --- | --- |
| Build them again. | Impossible with a retention. |
| Count `takings` again as the index opens. | A large index would stand still for long enough to lose its blocks. The undo record holds old totals, and would bring them back after a restore. |
| **Taken:** leave `takings` as it is, and keep a list of corrections, which a review of the stored bundles fills. | One path serves old and new indexes, and an older release can run in between. Each new bundle's steps are decoded once more. `sales` fails until the review has caught up. |

**Seats that go out with no payment named.** An organizer that handed a seat on with `give-ticket`, or sold one with no `payment`, could be paid by a plain transfer in the same bundle, and `sales` left that out.
The review now counts those transfers as it does beside a refund. Beside a sale that names its payment, a further transfer may be for other goods, and is left out.

**Not counted.** Money that moves in a bundle with no seat in it. Nothing in such a bundle names an event, and an organizer may have many, so no rule could be right. A total that has reached 2^53 − 1 is corrected from that bound.

**Tests.** `the_takings_come_to_what_the_organizer_has_kept`, `the_takings_that_an_older_release_has_stored_are_corrected`.

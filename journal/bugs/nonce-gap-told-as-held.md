# A gap in nonces was told as `held`, and a `pending` nonce led into one

**Found by** an independent check that saw `held` with no open part to blame, and by an independent test of overlapping payments (known issue 98).

## The reason

**Cause.** The engine had one verdict for all that must wait, and ended it as `held`. The audit copied that.

**Fix.** From format 10 a gap fails as `not_found`, as a used nonce fails as `already_exists`. A new reason would have stopped clients that know only the old ones.
The audit takes `held` for a gap only in a record of format 9.

**Cost.** A client that sent a transaction again after `held` now sees another reason for a gap. The words, *nonce too high*, are as before.

**Test.** `a_gap_in_nonces_is_not_told_as_held_but_a_log_of_format_9_replays_as_it_was`.

## The pending nonce

**Cause.** `pending` counted every saved transaction, though one that reverts leaves its nonce unused.

**Fix.** The leader first tries the sender's first 256, within the queries' budget. If one fails, the answer waits for the cut.
Always waiting was rejected: all payments of one slot would then get the same nonce, and equal ones would become one. A lower nonce has that flaw too.

At first it tried four, for 1 ms, which missed a fifth one and a heavy one. The trial now has 25 ms, enough for the heaviest single, unless other queries need the budget.

**Cost.** The leader's thread runs a wallet's saved transactions each time that it asks. That comes out of the queries' quarter of its time.

**What remains.** A transaction can pass that trial and still fail, because another's runs before it in the cut. So can one whose leader has no time for the trial. Its successor then fails, truly, as *nonce too high*.

**Why no answer is always right.** Take two runs that are the same until the answer, with nonce 0 saved. In one, a bundle comes afterwards and spends the balance before the cut.
The answer 1 is wrong there, and the answer 0 is wrong in the other run. Only the cut tells them apart, and waiting for it makes equal payments one, which is worse.
`a_pending_nonce_can_be_used_though_a_later_bundle_makes_the_saved_transaction_revert` is an expected failure.

**Tests.** `a_pending_nonce_does_not_count_a_saved_transaction_that_will_revert`, `a_pending_nonce_counts_neither_a_tenth_nor_a_heavy_saved_transaction_that_will_revert`.

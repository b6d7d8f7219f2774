# The audit misplaced a settlement after a step back

**Found by** `sim --seed 306` at `82d53938`: no open part explained a single's `held`. The ledger was right.

**Cause.** The audit tells from a link's date of settling during which blocks it was open. The ledger's time went back by 1.2 s during block 20, which is dated 16,500 ms.
The link was then settled at 15,453 ms, and block 21 had the slot of 15,500 ms. The audit took a step to end no earlier than that slot's start.
So it put the settlement where the time had first passed that date, before block 17, and the single had failed at the cut of block 18.

**Fix.** A step may end up to a slot and a half earlier, which is [the longest wait for the next block](40-blocks-and-clock-steps.md).

**What is left,** by reading. The same false alarm can come if the ledger makes no block for longer after its step, or if a gap between two blocks hides the step.

**Test.** `a_hold_may_end_between_a_short_step_back_and_the_next_slot`.

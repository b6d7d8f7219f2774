# Receipts and open blocks read as in doubt

**Found by** an independent check of clients' records.

**How it showed.** In the slot after a short outage, calls for receipts, place proofs and blocks ended as `in_doubt` after 0.7 s. With slots of 2 s and no fault, so did the receipt of an early single, after 2.8 s.

**Causes.** The leader worked out the time until the seal from the block's slot. That of a block which is dated back is over, so the gateway was not told to ask again.
And a gateway put a question off three times for at most a second each, while an early single's seal is up to two slots away.

**Fix.** The leader goes by the slot in which it cut the block, as the seal does. The gateway waits for up to a slot each time. Neither needs a format.

**Cost.** A faulty leader can put a call off for three slots, where it was 3 s.

**Tests.** `a_call_for_a_block_that_is_dated_back_waits_for_its_seal` and `a_call_waits_through_two_slots_however_long_they_are`.

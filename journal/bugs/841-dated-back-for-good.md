# One outage dated back every later block

**Found by** an independent test of the core.

**How it showed.** With slots of 3 s, a ledger was paused once for just over a slot, while a till sent singles that lived for 1 to 2 s. From then on no bundle landed on that ledger.

**Cause.** A single runs early only if it is alive at the next slot's start, and that was counted from the open block's slot. For a block that was dated back it had passed. So a single that expired before the next cut ran early, and dated back the next block too. No round fits such a block.

**Fix.** From format 12, the next slot is the one after the present time, if that is later. Format 11 still has the bug, since this changes what a saved single does.

**Test.** `a_block_that_is_dated_back_does_not_date_back_the_next`.

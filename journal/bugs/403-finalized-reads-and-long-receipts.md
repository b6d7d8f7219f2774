# `finalized` reads of untouched accounts were in doubt, and a long receipt never came

**Found by** an independent test of the clients.

## Finalized reads

**How it showed.** With the builders paused, one part stayed open. After 64 blocks every read of state at `finalized` said *in doubt*, whatever its account.

**Cause.** The finalized block is the one before the oldest open part, and the undo went back only 64 blocks.

**Fix.** A block at which parts are undecided is pinned. What leaves the 64 blocks is merged into the last pinned one, so each key is kept once and a look-up takes no longer.
A call there that asks for a block's hash which is no longer in memory is in doubt, and does not get zero.

**Cost.** Up to 150 MB more on each replica, while a part is open for that long.

**After a restart** the undo was gone (known issue 87). From format 10, a checkpoint's head has the undo back to the finalized block. Its blocks are shared with the thread that encodes it,
so only one that changes meanwhile is copied. A head grows by up to about 20 MB. Replicas do not compare heads, and no command reads the undo.

**What is left.** A leader says *in doubt* until the part is decided if over a million different values have changed, or over 250,000 before the checkpoint that it restarted from.

**Tests.** `the_finalized_state_can_be_read_however_long_parts_stay_open`, `the_finalized_state_can_be_read_after_a_restart`.

## Long receipts

**How it showed.** `eth_sendRawTransactionSync` of a transaction that logs 70 KiB gave error 4 on every try.

**Cause.** Its receipt was asked for only as a short read.

**Fix.** It is asked for again at length, as other reads are.

**Test.** `a_send_that_waits_for_a_long_receipt_asks_for_it_at_length`.

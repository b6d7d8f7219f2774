# A long answer spoiled its whole batch

**Found by** an independent test of the clients.

**How it showed.** With ethers' defaults, a search for 8,000 logs always failed with "missing response", though a plain call gave them. A payment that began within 10 ms of it threw the same error, and landed.

**Cause.** ethers puts unrelated calls in one batch. Once the answers passed 4 MiB, the gateway replaced them all by one error with no id.

**Fix.** Each call is answered under its own id (`batches.rs`). Short answers are always kept, and so is the long one that crosses the bound. Later long ones get 2006, or 2001 for a write, and long reads that still run are stopped.

**Cost.** A batch can hold one long answer more than before. Each of its calls counts against the connection until the whole batch is answered.

**Test.** `a_batch_with_too_long_answers_fails_only_the_long_ones_that_find_no_room`.

# 1003. Beside a slow ledger, thin wallets wait for each other

**Found by** an independent test on real processes. A hundred wallets with 300 each swapped 1 to 200, 300 times a second, while one of three ledgers took 300 ms more for each fsync. Waits rose to the bundles' life of 10 s, and 3 in 10 expired. With nothing slow, none did.

**Cause,** by reading. A bundle [waits for its lenders](816-funds-that-a-saved-transaction-brings.md), and a lender may itself be waiting. Within one simulation a ring of such bundles is seen to be hopeless. Beside a slow ledger they are simulated apart, and each takes the others for bundles that may land.

**Open.** These were thought through, and none was tried.

- Counting a waiting lender only if it was saved before its borrower. That ends rings, but fails a chain that was saved out of order. And each hop of a line still takes a slow read.
- Ending a wait that has not been traced to a sound lender for some slots. That fails a long chain which goes to and fro between the slow ledger and the others.
- Having each waiting lender name the sound bundle that its wait rests on. This looks right, but the indexes of lenders have only turns.

**Test.** `thin_wallets_hear_their_outcomes_beside_a_slow_ledger` is expected to fail.

# After an outage, calls landed minutes after their contract's deadline

**Found by** an independent test of EVM ledgers and clients. [The fix of bug 207](207-block-time-stayed-ahead.md) had brought it.

**How it showed.** A ledger and the builder group were down for 125 s, with every clock right. 44 calls that were signed after a contract's deadline landed, in four blocks whose time was two minutes behind.

**Cause.** An outage looks like a step of the clocks, which block time does not follow at once. Transactions ran on the old time meanwhile.

**Fix.** While block time is held back, a single or a part that reads `TIMESTAMP` waits, or fails as `too_busy`. All others go on.

**Rejected.** To follow the step on the gateways' word alone would bring bug 207 back, since they share machines with replicas. To run a transaction at both times would still let it store the wrong one.

**Cost.** Contracts that read the time are out of service for a sixtieth of such an outage.

**Test.** `nothing_that_reads_the_time_lands_while_that_is_behind`.

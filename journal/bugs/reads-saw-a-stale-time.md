# After an outage, `eth_call` ran at the time of the crash

**Found by** an independent test of clients.

**How it showed.** The whole network was down for 200 s. A call that checks a deadline then succeeded 144 s after it. Estimates and simulations blamed an undecided bundle.

**Cause.** [The guard on stale block time](calls-beat-their-deadlines.md) left calls out. For the other reads, its verdict became *in doubt*.

**Fix.** A call at `latest` or `finalized`, or an estimate, fails if it reads the time, and says that block time is catching up. A simulation says `too_busy`.
A checkpoint of format 10 now notes that the time is stale, so that a replica which restarts answers like the others.

**Cost.** Views that read the time are out of service for as long as such transactions are.

A call still sees the time of the newest block, as on Ethereum. So between a ledger's return and its first cut, it sees the time of the last block before the outage.

**Test.** `no_read_of_the_present_sees_the_time_while_that_is_behind`.

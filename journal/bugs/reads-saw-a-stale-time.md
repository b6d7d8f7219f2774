# After an outage, `eth_call` ran at the time of the crash

**Found by** an independent test of clients.

**How it showed.** The whole network was down for 200 s. A call that checks a deadline then succeeded 144 s after it. Estimates and simulations blamed an undecided bundle.

**Cause.** [The guard on stale block time](calls-beat-their-deadlines.md) left calls out. For the other reads, its verdict became *in doubt*.

**Fix.** A call at `latest` or `finalized`, or an estimate, fails if it reads the time, and says that block time is catching up. A simulation says `too_busy`.
A checkpoint of format 10 now notes that the time is stale, so that a replica which restarts answers like the others.

**Cost.** Views that read the time are out of service for as long as such transactions are.

**Test.** `no_read_of_the_present_sees_the_time_while_that_is_behind`.

## Before the first cut

An independent test of this fix found a second case on real processes.

**How it showed.** Every node, or only the EVM ledger, was down for 40 s. Calls at `latest` and `finalized`, and estimates, then passed a deadline 35 s after it.
That lasts only until the ledger's first cut, but every call that waits at a gateway is answered then: up to 42 at one restart.

**Cause.** Only a cut or a batch sets `is_time_stale`. A new leader answers queries before its first cut, with the flag as it was at the crash.

**Fix.** The engine says whether a run has read the time. If so, and the last cut is over two slots and 2 s behind the leader's clock, the leader keeps the query until the next cut, or says *unavailable* when its patience ends.
Holding every call would have been simpler, but would take balances out of service whenever a ledger cannot cut. The bound is not the 10 s that block time may leap, since waiting for a cut costs little.

**Test.** `no_call_runs_at_the_time_of_the_crash_before_a_ledgers_first_cut`, which was an expected failure.

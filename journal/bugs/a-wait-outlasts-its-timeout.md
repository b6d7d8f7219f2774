# A wait ends 2 s after its timeout (open)

**Found by** an independent check of clients' records. With two archives down, `sb_waitForOutcome` of 100, 1,000 and 30,000 ms took 2,155, 3,049 and 32,048 ms, and ended as `unavailable`. No answer is wrong.

**Cause.** `end_overdue_waits` begins a fresh read at the timeout, and that read has 2 s of its own, to outlast an election.

**No fix was tried.** A short deadline for that read would turn *pending* into `unavailable` whenever a leader is busy or changes, and a wait of 0 ms needs time for its read in any case.
A better fix is to read early, keep the status with the wait, and answer with it at the timeout. That changes how every wait ends.

**Test.** `a_wait_ends_at_its_timeout_though_its_home_answers_no_read` is expected to fail.

# A wait ended 2 s after its timeout

**Found by** an independent check of clients' records. With two archives down, `sb_waitForOutcome` of 100, 1,000 and 30,000 ms took 2,155, 3,049 and 32,048 ms, and ended as `unavailable`. No answer was wrong.

**Cause.** A wait began a fresh read at its timeout, and that read had 2 s of its own.

**Fix.** A wait reads the status 800 ms before its time is up, keeps the answer, and goes on watching. At the timeout it ends with what it has (`roles/gateway/src/outcomes.rs`).
The same three waits now take 824, 1,023 and 30,123 ms. `sb_sendAndWait` and Ethereum's sends end in the same way.

**Cost.** A *pending* can be 800 ms old, though it is from within the call. A wait of under 800 ms can last that long, as the reference now says, since one of 0 ms could otherwise never be answered.
If a home has no leader for all of those 800 ms, `sb_waitForOutcome` ends as `unavailable`, where that took 2 s.

**Tests.** `a_wait_ends_at_its_timeout_though_its_home_answers_no_read`, which was an expected failure, and `a_wait_that_has_read_its_status_goes_on_until_its_timeout_or_the_outcome`.

# A leader that becomes far has singles refused (open)

**Found by** a measurement of a ledger that was moved 150 ms away under load. In one run that cost an election, and 7,530 singles were refused.

**Cause**, from the gateway's test bench. A gateway times the round trip only while few singles are under way. So it takes the longer answers for a queue, and shrinks its window to the floor before it believes them. The window then grows by an eighth in each round trip.

**Not fixed.** [One attempt gained a second of six](../refusing-unread.md#what-is-left). `a_busy_leader_that_becomes_far_has_singles_refused_for_2_s_at_most` is expected to fail.

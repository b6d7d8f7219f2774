# A leader that was held up for 140 ms was deposed for a bad link

**Found by** four stories of `partitions.rs`, which pause the leader as their set-up. They failed once unrelated changes had redrawn the simulator's dice.

**Cause.** Followers ping a silent leader every 20 ms. When it runs again it answers them all at once, and a millisecond of jitter can bring the last pong first. The others then counted as overtaken, which weighs as much as lost, so both followers deserted it. One TCP connection keeps its order, so real nodes are not known to have met this.

**A wrong guess** was that the leader had sent a heartbeat before it read its pings, and was taken for deaf. Its messages already say how long it has left its input unread.

**Fix.** A pong that arrives within a millisecond of the one that overtook it counts as answered. Of 300 seeds with nodes 1 ms apart, 8 deposed the leader before, and none after. The stories were not changed.

**Test.** `a_leader_that_is_held_up_for_140_ms_is_not_taken_to_have_a_bad_link`.

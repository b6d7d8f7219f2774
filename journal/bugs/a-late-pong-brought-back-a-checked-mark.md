# A late pong cost a single 120 ms after a failover

**Found by** `a_new_leaders_first_cut_is_told_within_four_and_a_half_round_trips`, once unrelated changes had redrawn its dice. Of 60 seeds of that story, 6 took about 280 ms where the others took 160.

**Cause.** Until the archives have an entry of its own, a new leader's pongs carry its predecessor's mark. A searching gateway gets some of those through a follower, and so late. One that came after the leader had checked that mark put it back among the unchecked ones. The gateway then dropped the next notice, as it must while a mark is unchecked, and asked for the status again.

**Fix.** A gateway ignores the older mark of a pong once it holds a mark of that pong's own term. A pong tells no outcome, so nothing rests on its mark. All 60 seeds now take 161 ms at most. The story was not changed.

To leave such marks out of all pongs was not tried. It would keep more from the gateway, and gain nothing more.

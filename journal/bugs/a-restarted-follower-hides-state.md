# A follower's restart hid recent EVM state

**Found by** an independent test of the cross-checks, which brought it. It was known issue 146.

**How it showed.** One follower restarted after a checkpoint, and the other stopped. State at 21 of the newest 31 blocks then got "no leader could be reached", though the leader had it. No answer was wrong.

**Cause.** A follower that lacks that state found nothing, which counted as dissent (`hear` in `cross_check.rs`).

**Fix.** It now says that it has forgotten, and only of state that a leader may have: at the newest 64 blocks, or the finalized one.
The leader answers alone if no follower has dissented, and every healthy one has forgotten. One that is not healthy still gets 25 ms and a round trip.
Putting all 64 blocks' old values in each checkpoint would have kept the check, and added up to 80 MB to it. That was not tried.

**Cost.** Such a read rests on one replica, for about a minute after the restart, or at `finalized` while the part is open. That is part of known issue 6.

**Tests.** `recent_state_is_read_though_no_follower_that_runs_still_has_it`, and `no_misread_state_is_told_while_one_healthy_follower_has_not_forgotten_it`.

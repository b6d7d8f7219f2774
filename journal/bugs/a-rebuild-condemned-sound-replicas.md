# After a rebuild, sound replicas stopped as diverged

**Found by** an independent test that checked a record of clients against every promise.

**How it showed.** Two replicas of five were paused while a third diverged and was rebuilt. Both then stopped, in 7 runs of 11.

**Cause.** They compared the peer's old digest, and took its word that a majority agreed from a later one, which was of the rebuilt state.

**Fix.** That word counts only from a digest that itself differs. Any other that goes beyond the difference has it looked for again.

**Test.** `a_peer_that_has_been_rebuilt_condemns_nobody_by_its_old_state`.

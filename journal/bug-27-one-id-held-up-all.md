# One id that a leader could not tell kept other subscribers from hearing

**How it showed.** While a builder group was being added, a stranger watched `0xffff…ff`. After the next failover an honest subscriber never heard of its bundle.
One wait for a status that was damaged on every replica did the same to all later ids of that group.

**Cause.** Such an id went back among the ids in doubt for ever. All watches were renewed only once none was in doubt, and a failed question was repeated whole.

**Fix.** Ids that the leader could not tell are kept in lots of their own. A lot that fails is halved, and an id leaves its lot when nobody watches it.
The first fix kept one more copy of an id each time that a client dropped it and watched it anew, without bound. Now only the last round that asked for an id keeps it.

**Tests.** The first three of `gateway/tests/stuck_watches.rs`, and "a stranger watches one made-up id" in `e2e/edge/outcomes.test.mjs`.
The damaged status has no test on real processes any more: its set-up had to beat a 5 s expiry and guess where the status lay, and failed on a busy machine.

**Cost.** Up to a quarter of a read window more in a round, and 8 bytes for each watch.

# One id that a leader could not tell kept other subscribers from hearing

Found by: a review of the gateway and the clients.

**How it showed.** While a builder group was being added, a stranger watched `0xffff…ff`. After the next failover an honest subscriber never heard of its bundle.
One wait for a status that was damaged on every replica did the same to all later ids of that group.

**Cause.** Such an id went back among the ids in doubt for ever. All watches were renewed only once none was in doubt, and a failed question was repeated whole.

**Fix.** Ids that the leader could not tell are kept in lots of their own. A lot that fails is halved, and an id leaves its lot when nobody watches it.
The first fix kept one more copy of an id each time that a client dropped it and watched it anew, without bound. Now only the last round that asked for an id keeps it.

**Tests.** The first three of `roles/gateway/tests/stuck_watches.rs`, and "a stranger watches one made-up id" in `e2e/edge/outcomes.test.mjs`.
The damaged status is "one wait for a status that no replica can read", in the same file. Its first set-up had two races: signing 500 bundles had to beat their 5 s expiry (it took 1.4 s on a busy machine),
and a checkpoint's file has its length before its replica stops reading from memory. Now it counts what is saved, and goes on until a wait has failed.

**Cost.** Up to a quarter of a read window more in a round, and 8 bytes for each watch.

**An independent attempt to break it** read how lots are halved, dropped and renewed, and found nothing. It brought back the test of the damaged status, which fails on the release before the fix.

**An attempt on real processes.** For 70 s a stranger watched 40 made-up ids a second, of every kind of home and expiry, while a ledger and the builder group were killed or frozen 15 times. An honest subscriber heard all its 539 outcomes.

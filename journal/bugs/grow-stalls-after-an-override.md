# `grow` stalled after an override of a builder group

Found by: [the third independent check of the fixes](../runs/independent-check-of-the-fixes.md#the-third-check), in its `overrides` trial with seed 125306, on real processes.

Nothing was lost or answered wrongly.

**How it showed.** In `checks/independent/run BINARY --seed 125306`, the trial `overrides` broke `recovers`. A builder group had been overridden, and was cut off from ledgers.
`admin grow` added two replicas, and neither was ready two minutes later. The survivor led alone. No node logged a warning. It showed in two of about 130 such grows.

A loop of just that story (kill two, cut, override, grow) stalled once in about 160 grows, and `status --json` was taken meanwhile. Both new replicas were in good standing and knew no leader.
The leader heard their pings, and had not had one entry acknowledged by either.

**Cause.** A leader confirms a read with a round of heartbeats, so it counted each read as a heartbeat. But a lone voter confirms a read by itself, and sends nothing.
So while clients asked it something at least every 50 ms, it sent no heartbeats at all.

Raft sends a new replica one message of entries, and sends it again only when a heartbeat is answered. A new replica drops all such messages until it has a floor. With a ledger cut off, it gets
that late: from the leader's admission, or after waiting half a second for the silent witnesses. So the one message was dropped, and nothing followed until the clients paused.

The override mattered only because it leaves one voter. A ledger or builder group that was founded with one replica had the same bug. The first guesses, fresher marks and an old checkpoint, were wrong.

**Fix.** A read counts as a heartbeat only where there is more than one voter (`consensus/lead.rs`).

**Tests.** Both fail without the fix, with the same status as the real processes had.

- `a_survivor_that_is_cut_off_from_the_ledgers_grows_while_a_client_keeps_asking`, a story of `sb-sim`.
- `a_lone_voter_that_is_read_without_a_pause_can_grow`, in `sb-replica`.

**On real processes.** The loop was then made harsher: three ledgers cut off for 8 s first, so that clients ask about many pending bundles, and only one new replica. Before the fix 2 grows of 8 stalled, and after it none of 26.
A client that only added reads did not bring the stall out, perhaps because the machine was so busy that it paused. `checks/independent/run BINARY --only overrides --seed 125306` kept `recovers` and every other check of safety.
It missed two bounds on waits, by up to 0.2 s, at a load average of 96 to 173 on 32 cores.

**Why the simulator probably missed it.** Its leaders keep only 8 KiB of log behind a checkpoint. Under load a new replica soon falls off the end of that, fetches a checkpoint, and is sent entries again. Real nodes keep 128 MiB.

**Cost.** None.

**An independent attempt to break it** grew groups of one, two and three twice each, under reads without a pause, with the new replica cut off for 100 to 730 ms. All 60 were promoted within 700 ms of the mending.
By reading, the cause has no other instance: no read begins during a hand-over, and `raft` changes its voters in the same step as the replica does. Both tests fail without the fix.

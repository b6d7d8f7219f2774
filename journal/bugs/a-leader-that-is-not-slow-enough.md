# A leader is too slow to vote, and not slow enough to hand over

Found by: simulator seed 20179 with `--faults bad-link --delay-ms 20`, when a change had redrawn it. [Complaints](../complaints.md) have since fixed it.

**How it showed.** All that a ledger's leader sent took 64 to 208 ms longer. It kept the lead for over 3 s, and two links in a row were void. A later change redrew the seed again, and it passes, but the bug is still there.

**The cause.** A leader passes the lead on only if its commits take over twice as long as a peer's would, and 60 ms more (`consider_fitness`). The time that a slot has to spare does not grow in that way with the distance.
A story gave one leader a steady delay, and timed one bundle. With nodes 20 ms apart:

| the leader is slower by | the bundle took | the lead |
| --- | --- | --- |
| 40 to 80 ms | 1.6 to 1.9 s | stayed |
| 90 ms | over 15 s, when the story ended | stayed |
| 100 ms | 7.3 s | moved |
| 110 to 140 ms | 1.5 s | moved |

With no distance between nodes, the lead moved from 60 ms on, and no bundle took over 1.4 s. Other distances were not measured. No answer is wrong: the bundles wait, or expire.

**The test.** Expected to fail: `bundles_land_whatever_delay_a_ledgers_leader_gains_at_20_ms_each_way`. It first shows that 60 and 140 ms do no harm.

**Not tried.** The factor of two could apply to the disks' share of a commit alone, which is what load disturbs, with a fixed margin for the distance.
That changes when every far group hands over, and could undo an operator's `admin lead`, so it needs the runs of [failover](../failover.md) again.

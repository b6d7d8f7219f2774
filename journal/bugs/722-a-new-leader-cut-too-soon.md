# A new leader cut too soon after a step of the time

**Found by** seed 29 with wrong clocks, and by `staircase.rs` with other seeds than its own.

**How it showed.** A ledger may gain 5% and three blocks on the true time. Under a staircase of clock steps, with the lead moving every 7 s, it made 217 to 221 blocks in 205.7 s, where 218 are allowed. Two seeds of 12 failed.
The audit had been given 96 ms more instead of a fix.

**Causes.**

1. A leader logs when the next cut may come, and each replica aged that entry by the group's time. Replicas do not take a step at the same moment. To one that had taken it first, a fresh entry looked a second old, and as the next leader it cut a second too soon. A trace showed five such gains of 1,021 to 1,039 ms in six runs.
2. The two spare cuts were two whole slots, which is 2.1 blocks at the fastest pace. The shortest gap was rounded down, from 952.4 ms to 952.

**Fix.** Only an entry from before the replica's process is aged by the time. The spare cuts are exactly two, and the gap is rounded up. The audit's 96 ms are gone.

| | blocks, by seed from 0 |
| --- | --- |
| before | 217, 221, 218, 217, 217, 217, 219, 217, 218, 218, 218, 217 |
| only the second cause mended | 218, 218, 218, 217, 218, 218 |
| both | 217, 218, 217, 217, 217, 217, 218, 217, 217, 217, 218, 217 |

**A wrong guess** was that the rounding alone did it. It is worth 0.08 blocks in that time.

**Not chosen:** to age no entry. A group that restarts within 20 s of a late cut would then skip a slot.

**Cost.** A follower that applies a backlog and leads at once may wait for the next slot's start, if the ledger had used up its spare cuts.

**Test.** `blocks_come_no_more_than_5_percent_fast_under_a_staircase_though_the_lead_keeps_moving` now runs four seeds. Seed 1 failed without the fix.

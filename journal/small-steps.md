# Small steps of the clocks add up

**Problem.** A step of the group's time of up to 10 s was believed at once, because every change of leader makes a small one. Nothing summed them. Two of three clocks
gained 9 s every 21 s, twelve times, and were then corrected. The ids of the next 108 s had left memory, so singles with those expiries were refused. In the test
(`crates/verify/sim/tests/stories/clocks.rs`), all 20 singles sent from 29 s after the correction were refused.

| option (reasoned) | |
| --- | --- |
| Carry small steps over until they come to 10 s | Two lines. But all doubt ends together, a day after it began. A group that has elections would nearly always be in such a day, and would believe a wrong step that came just before its end. |
| Let doubt drain at a fixed rate | A rate that covers elections believes a real error within hours. |
| **Believe only as much as has held for a whole day** | Chosen. Each step is doubted for a day of its own, and a step back takes the latest ones back. There is no size below which a step is believed. |

**Cost.** A healthy group keeps ids in memory for longer, by the last day's drift and about a second for each change of leader in that day. In a unit test with an election every hour
and a drift of 100 parts in a million, that stays under 48 s for three days. Beyond a lifetime, a million ids end the doubt as before.

## What is left

The simulator's seeds had no such staircase, and [now have](bugs/46-the-simulator-was-kind.md). With one of eight steps in a tenth of the episodes, seeds 15, 58, 63 and 81 of the first 100 (`--wrong-clocks --faults`) failed, before this
change and after it, and not on expiry: a ledger made blocks faster than the 105% of real time that the check of the record allows. By reasoning, each step forward begins a slot early, on top of
the 5% by which the clocks lean, and the check has only three blocks to spare. The check was not loosened. Cuts have since been [paced by uptime](bugs/40-blocks-and-clock-steps.md).

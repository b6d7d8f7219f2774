# 934 and 935. A full machine carries less since rounds overlap

**Found by** [measurements](../runs/what-overlapping-rounds-gain.md) of `capacity` at 119,000 tx/s. It was worse than 0.4.0 in three pairs of three, and refused singles where 0.4.0 refused none.

## Tracing it

These are `0b9aeb0f` and 0.4.0 in turn, on virtual EPYCs of 32 cores, at that rate. Each cell has its runs in order, and waits are in ms.

| files | build | bundles' p99 | singles refused | µs for a transaction |
| --- | --- | --- | --- | --- |
| on disk, 20 s | 0.4.0 | 1,219, 765, 498 | 40,210, 0, 0 | 223, 208, 211 |
| | two young rounds, and nothing refused unread | 993, 828, 936 | 81,952, 17,142, 132 | 218, 218, 213 |
| | one young round | 1,156, 722, 1,200 | 45,631, 0, 15,870 | 215, 213, 214 |
| | one, not counting those that were left behind | 1,110, 858, 1,665 | 33,724, 0, 14,194 | 215, 213, 214 |
| in memory, 14 s, 15 million accounts | 0.4.0 | 248, 179, 139 | 0, 11, 0 | 230, 221, 218 |
| | as it is | 223, 157, 146 | 38, 0, 0 | 226, 222, 221 |
| | one young round | 239, 144, 149 | 0, 0, 0 | 225, 219, 222 |
| on disk again, on another machine | 0.4.0 | 1,988, 1,268, 829, 849 | 28,250, 402, 12,849, 0 | 221, 208, 212, 207 |
| | as it is | 2,137, 1,131, 731, 350 | 312,003, 127,716, 0, 26 | 235, 223, 215, 210 |

- **With files in memory the builds are level,** and a profile of all cores differs by under 1% in any function.
- **On disk both are at the machine's edge.** They write 330 MB a second, and the disk is busy for 80 to 100% of the time. In the last two rows, every run whose host withheld about one core or more refused singles, with either build.
- **The new build refuses more then,** and takes 1 to 7% more processor time. Once rounds outlast a beat, it makes about twice as many. Every refusal was by the rule for delay, most of them in the gateways' queues: singles' checks have the lowest priority, and waited for a core five times as long as they ran.
- Reads of busy keys also paused rounds 17 to 83 times in a run, which 0.4.0 never did. [Tallies](../reading-busy-keys.md) have since taken the place of most pauses.

## Wrong guesses

- **That one young round would cure it.** It gained nothing in nine runs, and took the bundles beside a ledger with fsyncs of 250 ms from a p99 of 81 to between 98 and 105, in six. So the bound stays at two.
- **That refusing sends unread had caused the refusals.** They came without it too.

**935.** In the same runs, the bundles of a ledger that is 150 ms away took up to 4.2 s, against a bound of 2.2 s in `scenarios/far-ledger.toml`. With 0.4.0 they took 18 s.
It was traced in the simulator, with the same delay and 100 such bundles a second for 20 s. There were three causes.

| cause | change | 90% / longest, ms, in three to five seeds |
| --- | --- | --- |
| | none | 1,710 to 2,225 / 3,440 to 4,460 |
| Its first votes take 750 ms and miss the deadline, which has yet to learn that. | The deadline also counts its reads. | 1,550 to 1,590 / 2,710 to 4,230 |
| Two offers that leave together overtake each other. The void bundle's next try then meets its own part on the far ledger. | Offers leave a millisecond apart. | 1,500 to 1,560 / 1,600 to 3,295 |
| The ledger elects a new leader as the delay sets in. | None. Each run's longest wait over 2.2 s is now from that moment. | |

Without the second change, `a_far_ledger_lands_all_its_bundles_and_delays_no_others` fails. The first has no test of its own.

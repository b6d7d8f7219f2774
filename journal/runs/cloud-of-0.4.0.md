# `cloud` with 0.4.0, beside the build before it

**The question.** `cloud` had a p99 of 836 ms shortly before `4fe36d3e`, and [1,471 to 5,657 ms](final-check-of-0.4.0.md) with 0.4.0, each time on other hosts. Had it become slower?

**Method.** An independent test ran both builds in turn for 90 s on the same twelve virtual EPYCs of 8 cores, with four drivers. Zones were 2 ms apart, and each fsync took 2 ms more. The scenario's faults were packed closer. No audit found a violation in 20.1 million transactions.

| in order | bundles' p50, p99, longest | singles' p50, p99, longest | refused |
| --- | --- | --- | --- |
| 0.4.0 | 222, 1,210, 1,852 | 89, 1,112, 3,192 | 23,982 |
| `4fe36d3e` | 502, 1,982, 5,490 | 116, 1,352, 59,927 | 122,668 |
| 0.4.0 | 221, 613, 1,582 | 88, 1,144, 4,348 | 0 |
| `4fe36d3e` | 434, 2,301, 3,383 | 97, 1,390, 57,721 | 234,060 |

So 0.4.0 is the faster one, and still misses the bounds of 150, 500 and 2,000 ms. In the first row the drivers were up to 2.7 s late, which counts in the waits.

## Where the time goes

These are means at the peak of the third row, in ms. [The limit](cloud.md) counts a round trip and an fsync, 5 ms, for each commit.

| phase | limit | measured |
| --- | --- | --- |
| saving | 7 | 62 |
| waiting for the round that is under way | 0 | 49 |
| a round's reads | 2 | 19 |
| its entry in the log | 5 | 23 |
| its votes | 7 | 54 |
| the builder's work, and its decision | 5 | 13 |
| **a bundle, at its gateway** | **26** | **220** |

Half of the gateways saw up to 218 ms, and the last 230, so there is no tail among machines. The hosts were 45% idle, with 20% in programs, 21% in the kernel and 15% taken by neighbours.
They wait for each other: one round is open, and it waits for its last vote. The last votes came from the two busiest ledgers, which led on one host and waited for a core an eighth of the time.

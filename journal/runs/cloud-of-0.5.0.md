# `cloud` with 0.5.0

## The questions, written before any machine was borrowed

All need the scenario's 12 hosts of 8 cores and four drivers: one machine carries only two fifths of the load, and has no real network or lost zone.

1. Saving takes 62 ms against a limit of 7, and a commit 22 against 5. How much of that is the beat, the queue for cores, the checks, the logs and the archives, and what does each cure gain by itself?
2. Why do singles take over 4 s when a zone falls silent (bug 839)?
3. With rounds that overlap, what does a bundle wait for next?
4. How does the release compare with 0.4.0, for 90 s and for ten minutes? Does all that was acknowledged outlast a power cut of all hosts?

The first three are answered in [where saving and commits wait](../where-saving-waits.md) and in [bug 839](../bugs/839-late-singles-when-a-zone-is-lost.md). This page has the fourth.

## The runs

**The targets of 110 and 300 ms are missed, and so are the scenario's bounds.** No audit found a violation or a loss, in 64 million transactions.

The builds are `d14c454b`, which is 0.4.0, and `ae1586c0`, each with its own driver. Later changes of the nodes were not run. The machines are shared virtual EPYCs, 2 ms apart, whose traffic goes through tunnels on their own cores. Each fsync had 2 ms added.
The faults are those of [the plan](../../bench/many_hosts/cloud.toml). In runs of 90 s the freeze comes at 34.6 s, and the first zone falls silent at 55.4 s. The drivers used no huge pages, and were at most 467 ms late. Waits are in ms.

| hosts | in order | bundles' p50 / p99 / longest | singles' p50 / p99 / longest | refused | reads' p99, and failed | the most that neighbours took of a host in the other two zones |
| --- | --- | --- | --- | --- | --- | --- |
| | the bounds | 150 / 500 / 2,000 | longest 2,000 | 0 | | |
| A | 0.4.0 | 163 / 1,069 / 2,755 | 72 / 1,077 / 3,222 | 2,376 | 627, 0 | 20% |
| A | **0.5.0** | 338 / 3,930 / 10,360 | 112 / 1,481 / 4,321 | 26,125 | 1,079, 602 | 62% |
| A | 0.4.0 | 153 / 438 / 1,353 | 67 / 1,069 / 1,952 | 0 | 144, 0 | 22% |
| A | **0.5.0** | 169 / 1,988 / 3,540 | 80 / 1,826 / 57,338 | 116,156 | 1,059, 38,285 | 48% |
| A | 0.4.0 | 247 / 9,766 / 26,388 | 72 / 1,755 / 12,765 | 274,541 | 940, 17,359 | 46% |
| A | **0.5.0** | 170 / 373 / 1,364 | 78 / 1,098 / 2,100 | 0 | 501, 9 | 26% |
| B | **0.5.0, ten minutes** | 193 / 1,432 / 5,244 | 87 / 1,422 / 58,459 | 910,452 | 903, 253,304 | 40% |
| B | 0.4.0 | 296 / 7,092 / 32,014 | 97 / 17,225 / 54,608 | 450,988 | 1,418, 20,128 | 56% |
| B | **0.5.0** | 230 / 1,479 / 5,187 | 105 / 1,585 / 35,363 | 82,277 | 1,157, 1,600 | 43% |

The pair on hosts B was added once the first two pairs had met such unequal neighbours. A and B ran at the same time, and may have been each other's neighbours.

**The neighbours decide more than the build does.** Of the three pairs on A, 0.5.0 was worse in two and better in one, and each time the worse run was the more robbed one. Runs with like neighbours say this, though they are few:

- **On calm hosts the median is no better:** 170 against 153 and 163. The p99 was 373 against 438 and 1,069.
- **With a needed host robbed of 40 to 56%, 0.5.0 degrades far less:** a p99 of 1,432 to 1,988, against 7,092 and 9,766. It kept up 18 to 24 rounds a second, where 0.4.0 fell to one or two. Both refuse singles by the hundred thousand, or nearly.
- **Reads are slower,** with a p99 of 501 against 144 in the calmest run of each. The event's count [waits for a pause of the rounds](../reading-busy-keys.md).
- The nodes take 27 to 28 cores, where they took 25 to 27.

The ten minutes refused nothing before the zone was lost. In those 300 s a second's p99 averaged 292 ms.

## Where the time goes

These are means at the peak, in ms. The first three columns are before the zone's loss: the calmest run of 0.4.0, the run of 0.5.0 that followed it, and the ten minutes. The last two are after it, in the two runs on A whose needed host lost 46 and 48%.

| | the limit | 0.4.0 | 0.5.0 | ten minutes | robbed: 0.4.0 | robbed: 0.5.0 |
| --- | --- | --- | --- | --- | --- | --- |
| saving, of singles and bundles alike | 7 | 48 | 52 | 50 | 165 | 140 |
| a round's reads | 2 | 12 | 18 | 18 | 104 | 70 |
| its entry in the log | 5 | 18 | 19 | 19 | 33 | 21 |
| its votes, until the last | 7 | 32 | 40 | 38 | 258 | 206 |
| the whole round | 19 | 73 | 85 | 86 | 428 | 282 |
| rounds a second | | 16 | 26 | 25 | 2.2 | 24 |
| **a bundle, at its gateway** | **26** | **147** | **138** | **143** | **2,554** | **390** |
| at half of the gateways, and at 90% and the last | | 147, 157 | 135, 148 | 143, 146 | 2,374, 2,919 | 362, 445 |
| a second's p99, on average | | 289 | 285 | 292 | 7,987 | 937 |
| percent of the processors' time: in programs | | 20 | 22 | 21 | 20 | 24 |
| in the kernel, which sends and writes | | 21 | 22 | 21 | 19 | 20 |
| taken by neighbours | | 7 | 11 | 9 | 11 | 12 |
| idle | | 52 | 46 | 48 | 51 | 44 |
| percent of the time for which a disk was busy | | 22 | 27 | 24 | 21 | 25 |
| the builder's thread ran, and waited for a core, in percent | | 58, 15 | 61, 7 | 62, 18 | 57, 8 | 64, 6 |

The steps no longer add up to a bundle's wait: it need not wait for its round's last read or vote. [The limit](cloud.md#the-limit) counts a round trip and an fsync, 5 ms, for each commit.
Over all four pairs, a bundle's mean before the loss was 147 to 204 with 0.4.0. With 0.5.0 it was 138 to 172, and 342 beside the host that lost 62%. So overlapping rounds gain less than the 35 ms that were estimated: each round has become slower.

**Why the last were last.** Before the loss, they met a freeze, a robbed host or the slot's end, where a bundle took 205 ms against 150 in a trial. After it, every group needs both replicas that are left, and both archives.
One of those hosts has the busiest two ledgers' replicas, and the plan stops it for a third of the time. When neighbours took two fifths of it as well, those replicas were in long turns for most of each second, votes took 200 ms and more, and singles were refused. The singles of 35 to 58 s were not traced.

## How far from twice the limit

Twice the limit is 52 ms. At best a bundle takes **138 ms at its gateway, which is 5.3 times the limit.** [These stand in the way](../where-saving-waits.md), by size:

| | measured | |
| --- | --- | --- |
| Three of a bundle's commits are each two in a row, since archives take only what is committed. | 19 to 24 ms each, where the limit counts 5 | With seven round trips and fsyncs, this protocol's own limit is 41 ms. |
| A round trip takes 5 to 8 ms under load, and a bundle needs ten. | 2 ms when idle | The tunnels and the threads queue for cores. It was not tried on a real network. |
| A bundle waits for its staging and for the beat. | 42 to 47 ms from its entry to its round | More rounds or messages gained nothing, since the builder's one thread runs for 60 to 80% of the time. |
| A round waits for its slower reads. | 18 ms, where the mean read takes 8 | Going on sooner made 39 rounds a second, and gained nothing. |

## The power cut

All twelve hosts of A lost power at the peak, 35.5 s into a run of 70 s with no other fault. That drops every write that was not synced. They were started again 1.5 s later.

| audited | violations, lost | finals again after | nothing refused after | refused | longest wait |
| --- | --- | --- | --- | --- | --- |
| 2,917,644 | 0, 0 | 5 s | 15 s | 198,670 | 14.5 s |

All the runs of this page and of the first three questions took 292 core-hours.

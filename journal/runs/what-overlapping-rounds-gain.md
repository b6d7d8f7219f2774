# What overlapping rounds gain

This measures [rounds that do not wait](../rounds-that-do-not-wait.md) on one machine. [`cloud`](cloud-of-0.5.0.md) has a page of its own.

**A slow or far ledger no longer holds up the others' bundles, and its own land.** Light loads and the on-sale are level. **A machine near its capacity does worse than with 0.4.0:** at 119,000 tx/s the p99 is 1.5 to 4 times as long, and singles are refused.

## Method

Release builds ran in turn on a virtual AMD EPYC of 32 cores that ran nothing else. Its host has other tenants, and all nodes share one disk, whose speed varies from run to run.
*New* is `ae1586c0`, and 0.4.0 is `d14c454b`. The few later fixes are not in it. Waits are in ms, each cell has its runs in order, and none is left out. **Every run passed its audit.**

These runs were shortened:

    bench/measure.py tidewell,duration_s=20,warmup_s=3 capacity,x0.7,duration_s=20,warmup_s=3
    bench/measure.py --set duration_s=15 --set warmup_s=2 far-ledger ledger-on-slow-disks
    bench/measure.py --set duration_s=12 --set warmup_s=2 ledger-on-slow-disks,fault.0.ms=100 ledger-on-slow-disks,fault.0.ms=500
    bench/measure.py on-sale,duration_s=25,warmup_s=2,event.world-tour.seats=300000,traffic.rush.from_s=5,traffic.merchandise.from_s=5,traffic.tills.from_s=5

## Beside one slow ledger

The slow ledger is the busiest for payments, and has about two fifths of the bundles. The load is `tidewell`'s.

| fault | build | the others' bundles: p99 | their longest | its own longest | bundles refused | cores |
| --- | --- | --- | --- | --- | --- | --- |
| fsync + 100 | 0.4.0 | 394, 402, 388 | 450, 449, 454 | 2,384, 2,386, 2,336 | 0 | 6.8, 6.2, 6.7 |
| | new | 80, 81, 86 | 107, 115, 136 | 574, 566, 610 | 0 | 7.5, 7.7, 7.8 |
| fsync + 250 | 0.4.0 | 872, 865, 858 | 940, 922, 907 | 5,918, 4,894, 4,828 | 413, 128, 0 | 6.4, 6.1, 6.7 |
| | new | **1,014**, 81, 80 | 1,178, 96, 92 | 1,806, 1,101, 1,094 | 0 | 7.4, 7.5, 6.7 |
| fsync + 500 | 0.4.0 | 554, 563, 561 | 588, 602, 596 | 13,060, 13,084, 13,065 | 2,897, 2,948, 2,939 | 6.6, 7.1, 6.7 |
| | new | 86, 90, 84 | 112, 118, 111 | 2,558, 2,566, 2,560 | 0 | 7.4, 7.7, 7.6 |
| 150 ms away | 0.4.0 | 1,012, 958, 977 | 1,078, 1,050, 1,080 | 18,026, 17,025, 16,011 | 3,440, 4,101, 4,261 | 6.2, 6.2, 6.5 |
| | new | 100, 76, 77 | 141, 109, 133 | **3,231, 4,201, 4,204** | 0 | 8.5, 7.9, 7.5 |

- The others' target of 100 is met in eleven runs of twelve. In the twelfth, healthy ledgers' *singles* also had a p99 of 878, and the builder's mean fsync was 2.4 where it is 0.9. That points to a stall of the machine's disk, and is not proved.
- The slow ledger's own bundles should land within four commits and a slot. They do on slow disks. **The far ledger misses its 2,200**, and its p99 is 2,800 in all three runs. The sudden delay also caused an election in five of the six runs.
- Where 0.4.0's longest is over 13,000, it is about the run's length: those bundles landed once the fault was over.
- Landing them costs about one core more.

## Without faults

| scenario | build | bundles' p50 | their p99 | their longest | singles' p99 | singles refused | cores | a ledger's mean fsync |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `tidewell` | 0.4.0 | 45, 46, 47 | 72, 73, 80 | 85, 87, 137 | 69, 70, 72 | 0 | 6.8, 7.0, 7.1 | 1.8, 1.9, 2.2 |
| | new | 45, 47, 51 | 72, 79, 81 | 106, 124, 114 | 69, 70, 72 | 0 | 6.6, 7.0, 7.6 | 1.8, 2.1, 2.1 |
| `on-sale` | 0.4.0 | 106, 86, 149 | 342, 150, 269 | 505, 201, 332 | 112, 86, 112 | 0 | 20.1, 19.4, 18.1 | 3.1, 2.8, 6.8 |
| | new | 86, 110, 87 | 147, 313, 149 | 212, 430, 207 | 87, 118, 86 | 0 | 19.7, 20.1, 19.6 | 2.7, 4.1, 2.7 |
| `capacity` at 119,000 | 0.4.0 | 161, 160, 235 | 406, 301, 562 | 609, 409, 719 | 153, 131, 210 | 0 | 25.3, 25.3, 25.3 | 3.3, 3.2, 3.8 |
| | new | 372, 246, 428 | **1,620, 632, 838** | 1,852, 997, 1,072 | 647, 548, 551 | **48,770, 20,018, 50,601** | 25.1, 25.6, 25.4 | 8.9, 3.7, 4.9 |

The on-sale's worst run is 313 against 342, and both miss the bound of 300. **`capacity` misses its 250 in both builds, and the new one is worse in every pair.** Which limit refused the singles was not traced.

## Once each

The first five ran whole, with the new build alone. With faults, the waits are those of healthy ledgers. The last two are `tidewell` for 10 s.

| scenario | bundles' p50 / p99 / longest | singles' p99 / longest | refused | cores |
| --- | --- | --- | --- | --- |
| `hot-seats` | 47 / 78 / 118 | 70 / 990 | 0 | 7.8 |
| `slow-ledger` | 46 / 73 / 95 | 68 / 1,001 | 80 singles of the struck ledgers | 6.8 |
| `builder-crash` | 46 / 75 / 303 | 69 / 1,005 | 0 | 6.8 |
| `failover-at-peak` | 79 / 264 / 387 | 92 / 1,037 | 0 | 20.4 |
| `burst`, with the burst's own bundles | 1,136 / 2,263 / 2,302 | 124 / 946 | 0 | 10.5 |
| without rounds: 0.4.0 | 540 / 1,033 / 1,049 | 1,003 / 1,019 | 0 | 5.3 |
| new | 549 / 1,036 / 1,053 | 1,003 / 1,021 | 0 | 5.6 |
| four builder groups: 0.4.0 | 548 / 1,038 / 1,057 | 1,007 / 1,029 | 0 | 7.5 |
| new | 554 / 1,035 / 1,062 | 1,004 / 1,022 | 0 | 7.5 |

`slow-ledger`'s longest healthy bundle took [about 520](what-the-fixes-of-0.5.0-cost.md) before rounds overlapped. Bounds on single streams' waits and on ledgers' gaps were not recorded.

## Each change by itself

### Overlap alone

`e2b5155c` is the first build whose rounds overlap, and `1f7fb556` is shortly before. Each ran once, for 12 to 18 s. `evm-checkout` ended before its faults.

| bundles' p50 / p99 / longest | before | after | cores |
| --- | --- | --- | --- |
| `tidewell` | 44 / 70 / 83 | 43 / 68 / 81 | 6.6, 6.4 |
| `hot-seats` | 47 / 75 / 88 | 52 / 82 / 115 | 7.7, 8.4 |
| `busy-wallets` | 44 / 412 / 1,074 | 44 / 429 / 1,164 | 4.2, 4.3 |
| `evm-checkout` | 55 / 156 / 216 | 56 / 145 / 208 | 7.5, 7.6 |
| `on-sale` | 140 / 373 / 525 | 90 / 153 / 196 | 21.4, 20.9 |
| `capacity` at 119,000 | 200 / 353 / 465 | 253 / 509 / 695 | 25.4, 25.7 |
| the others, at fsync + 250 | 56 / 830 / 881 | 49 / 83 / 196 | 6.3, 7.0 |
| at fsync + 500 | 50 / 551 / 599 | 52 / 165 / 296 | 6.4, 7.2 |
| beside a far ledger | 77 / 926 / 1,064 | 48 / 77 / 104 | 6.9, 7.8 |

So overlap brings all the gain beside a slow ledger, and already a loss in `capacity`. The on-sale's gain did not repeat. Before, 2,983 and 3,023 bundles were refused in the last two rows. After, the far ledger's election cost 7,530 refused singles.

`ac278075` also logs what is read in one turn as one round, among other changes. It ran on a machine whose mean fsync wandered between 2 and 28 ms.
At fsync + 500 the others' p99 was 85. Beside the far ledger it was 449, and healthy singles' 399.
In `capacity` it had 2,509 and 769, against 3,348 and 703 for `1f7fb556`, and both refused tens of thousands in the first pair. Rounds of 80 ms gave 1,473 during the same noise, which shows nothing.

### Pacing the rounds

Near the capacity, the first design began twice as many rounds, and each step got slower. These variants ran `capacity` at 119,000 for 10 s, with 15 million accounts, on one build shortly before the new one.

| rule | bundles' p50 | their p99 | singles refused | rounds a second |
| --- | --- | --- | --- | --- |
| none | 1,003, 513 | 2,141, 1,016 | 4,203, 11,728 | 9, 21 |
| one young round at most | 206, 204 | 369, 393 | 0 | 13, 14 |
| **two at most, which was chosen** | 226 | 431 | 0 | 21 |
| rounds begin four median reads apart | 281 | 576 | 0 | 25 |
| eight apart | 240 | 516 | 0 | 19 |
| reads gather for longer | 345 | 821 | 33,995 | 17 |

**That one run of the chosen rule misled**, as the three final ones show. So the new build ran again with `MAX_YOUNG_ROUNDS` set to 1, for 20 s with all accounts.
One run had 188 / 368 / 557 and refused nothing. The other had 715 / 2,384 / 2,842 and refused 61,037, while the host kept the machine waiting. At fsync + 250 the others' p99 was 101.
One young round was thus level with 0.4.0 in three runs of four. [More runs did not bear that out](../bugs/934-a-full-machine-carries-less.md).

## Where the time goes

These are means in ms, from the builder's and the gateways' histograms in the busy seconds. Each column is that build's run with the lowest p99.

| | `tidewell` | `on-sale` | `capacity` | `capacity`, 0.4.0 |
| --- | --- | --- | --- | --- |
| saving, staging and waiting for a round (the remainder) | 29 | 45 | 129 | 85 |
| a round's reads | 1.4 | 7 | 32 | 13 |
| its entry in the log | 2.3 | 9 | 24 | 15 |
| its votes | 6.5 | 14 | 61 | 33 |
| the builder's own work, and its decision | 1.8 | 7 | 15 | 11 |
| **a bundle, at its gateway** | **41** | **82** | **261** | **157** |
| times [the limit of 7](../stalls.md#the-floor), for seven fsyncs and 24 hops | 6 | 12 | 37 | 22 |
| at the client: half / 99% / the last | 45 / 72 / 106 | 86 / 147 / 212 | 246 / 632 / 997 | 160 / 301 / 409 |
| cores that the nodes used, of 32 | 6.6 | 19.7 | 25.6 | 25.3 |
| the busiest core thread of a ledger, and of a builder, in % | 25, 35 | 46, 68 | 42, 49 | 42, 49 |
| a ledger's fsync | 1.8 | 2.7 | 3.7 | 3.2 |
| rounds a second | 25 | 25 | 21 | 15 |

- **At a light load bundles wait for the beat**, which is 20 of the 41 ms. The round's 12 are within twice the limit.
- **Near the capacity no one thread is full, and every step is slow.** Over forty processes share the cores and one disk. Processor time for a transaction is almost the same, 215 to 219 µs against 211 to 213, so the loss is in waiting.
- The last were last in the runs whose fsyncs were slowest, in the on-sale of the new build and in `capacity`. Time spent sending, or queued for a core, was not measured here.

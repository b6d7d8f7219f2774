# What overlapping rounds gain

This measures [rounds that do not wait](../rounds-that-do-not-wait.md) on one machine. [`cloud`](cloud-of-0.5.0.md) has a page of its own.

**A slow or far ledger no longer holds up the others' bundles, and its own land.** Light loads and the on-sale are level. **A machine whose cores are full does worse than with 0.4.0:** `capacity` at 119,000 tx/s waits twice as long, and refuses singles.

## Method

Release builds ran in turn on a virtual AMD EPYC of 32 cores that ran nothing else. Its host has other tenants, and all nodes share one disk, whose speed varies from run to run.
*New* is `ae1586c0`, and 0.4.0 is `d14c454b`. Waits are in ms, each cell has its runs in order, and none is left out. **Every run passed its audit.**

These runs were shortened:

    bench/measure.py tidewell,duration_s=20,warmup_s=3 capacity,x0.7,duration_s=20,warmup_s=3
    bench/measure.py --set duration_s=15 --set warmup_s=2 far-ledger ledger-on-slow-disks,fault.0.ms=250
    bench/measure.py on-sale,duration_s=25,warmup_s=2,event.world-tour.seats=300000,traffic.rush.from_s=5,traffic.merchandise.from_s=5,traffic.tills.from_s=5

## Beside one slow ledger

The slow ledger is the busiest for payments, and has about two fifths of the bundles. The load is `tidewell`'s.

| fault | build | the others' bundles: p99 | their longest | its own longest | bundles refused | cores |
| --- | --- | --- | --- | --- | --- | --- |
| fsync + 250 | 0.4.0 | 872, 865, 858 | 940, 922, 907 | 5,918, 4,894, 4,828 | 413, 128, 0 | 6.4, 6.1, 6.7 |
| | new | **1,014**, 81, 80 | 1,178, 96, 92 | 1,806, 1,101, 1,094 | 0 | 7.4, 7.5, 6.7 |
| 150 ms away | 0.4.0 | 1,012, 958, 977 | 1,078, 1,050, 1,080 | 18,026, 17,025, 16,011 | 3,440, 4,101, 4,261 | 6.2, 6.2, 6.5 |
| | new | 100, 76, 77 | 141, 109, 133 | **3,231, 4,201, 4,204** | 0 | 8.5, 7.9, 7.5 |

## Without faults

| scenario | build | bundles' p50 | their p99 | their longest | singles' p99 | singles refused | cores | a ledger's mean fsync |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `tidewell` | 0.4.0 | 45, 46, 47 | 72, 73, 80 | 85, 87, 137 | 69, 70, 72 | 0 | 6.8, 7.0, 7.1 | 1.8, 1.9, 2.2 |
| | new | 45, 47, 51 | 72, 79, 81 | 106, 124, 114 | 69, 70, 72 | 0 | 6.6, 7.0, 7.6 | 1.8, 2.1, 2.1 |
| `on-sale` | 0.4.0 | 106, 86, 149 | 342, 150, 269 | 505, 201, 332 | 112, 86, 112 | 0 | 20.1, 19.4, 18.1 | 3.1, 2.8, 6.8 |
| | new | 86, 110, 87 | 147, 313, 149 | 212, 430, 207 | 87, 118, 86 | 0 | 19.7, 20.1, 19.6 | 2.7, 4.1, 2.7 |
| `capacity` at 119,000 | 0.4.0 | 161, 160, 235 | 406, 301, 562 | 609, 409, 719 | 153, 131, 210 | 0 | 25.3, 25.3, 25.3 | 3.3, 3.2, 3.8 |
| | new | 372, 246, 428 | **1,620, 632, 838** | 1,852, 997, 1,072 | 647, 548, 551 | **48,770, 20,018, 50,601** | 25.1, 25.6, 25.4 | 8.9, 3.7, 4.9 |

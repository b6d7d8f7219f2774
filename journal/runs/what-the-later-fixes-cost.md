# What the later fixes of 0.5.0 cost

A release build with tallies, kept places and the fix of 1020 ran each scenario once, on a quiet virtual EPYC of 32 cores. The commands are those of [the earlier figures](what-overlapping-rounds-gain.md), which are in brackets.
One run each shows only a large change. Every audit passed. Waits are in ms, and with faults they are those of healthy ledgers.

| scenario | bundles' p99 | their longest | refused | cores |
| --- | --- | --- | --- | --- |
| `tidewell`, 12 s | **237** (72 to 81) | 333 | 0 | 7.6 |
| `hot-seats` | 78 (78) | 111 | 0 | 8.2 |
| `on-sale` | 338 (147 to 313) | 458 | 0 | 20.7 |
| `capacity` at 119,000 | 708 (632 to 1,620) | 969 | 0 | 25.8 |
| `far-ledger` | 78 (76 to 100) | 111, and 3,357 on that ledger | 0 | 8.0 |
| `ledger-on-slow-disks` | 79 (80 to 1,014) | 99, and 1,112 on that ledger | 0 | 7.3 |
| `busy-wallets`, 15 s | 473 (429) | 1,041 | 0 | 4.1 |
| `evm-checkout`, 15 s | 125 (145) | 154 | 0 | 6.7 |

`tidewell` was the first run on that machine, and its singles took 205 too. [Such a first run has stalled before](../stalls.md), and the three later runs with the same traffic had 78 or 79. That this is the cause was not shown.

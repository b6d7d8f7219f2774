# Figures of rounds

Each comparison ran on a fresh virtual machine of 32 EPYC cores without AVX-512 IFMA, which ran nothing else. Both builds were release builds without LTO, each with its own driver and scenario files. They ran alternately. No audit objected.
The figures are bundles' p99 in ms, in the order of the runs.

## Whole runs of `68a4684d`

All met their files' bounds, and refused nothing. The host withheld at most 3.3 core-seconds from a run.

| | bundles' p50/p99/longest | singles' p99 | the nodes' cores |
| --- | --- | --- | --- |
| `tidewell`, 0.3.0 | 530/1,020/1,039, 530/1,020/1,040, 528/1,018/1,039 | 1,004 | 6.5, 6.6, 6.4 |
| `tidewell`, rounds | 47/71/113, 47/71/109, 48/74/121 | 1,003 to 1,004 | 9.1, 8.5, 8.8 |
| `hot-seats`, 0.3.0 | 535/1,035/1,083, 535/1,035/1,137, 532/1,033/1,062 | 1,004 to 1,005 | 7.1, 6.6, 7.1 |
| `hot-seats`, rounds | 47/73/117, 45/72/154, 46/71/112 | 1,003 to 1,004 | 10.0, 9.4, 9.5 |

With rounds, the buyers of the last seats had a p99 of 71 to 72, and those of the front row 64 to 66.

## Short runs of `fcc3531d`

| scenario, and its warm-up and length in s | 0.3.0 | rounds | conditions |
| --- | --- | --- | --- |
| `tidewell`, 3 + 15 | 1,067, 1,024, 1,025 | 97, 92, 143 | The host withheld 38, 39 and 49 core-seconds from rounds, and 246, 32 and 15 from 0.3.0. With none withheld, earlier commits gave 70 and 69. |
| `hot-seats`, 2 + 10 | 1,025 | 375, 72, 75 | The 375 is not explained. Little time was withheld, and no slow disk was seen. |
| `evm-hot-mint`, 2 + 8 | 1,025 | 76, 80, 75 | |
| `busy-wallets`, 2 + 8 | 1,032 | 466, 430, 479 | |
| `on-sale`, 2 + 11 | 3,159, 2,073, 1,095 | 891, 1,659, 370 | Only the last pair had neither withheld time nor a slow disk. 0.3.0 refused 13,132 singles in its first, and rounds 7,966 in their second. |

The machine's very first on-sale, of 0.3.0, gave 7,142 and refused 170,364 bundles. It is left out, since it only served to touch the machine's memory. On another machine, such a first run of rounds gave 3,559.
These runs are too short to sell out, so both builds missed the scenarios' bounds on seats sold.

| | 0.3.0 | rounds |
| --- | --- | --- |
| singles' p99 in `tidewell`; in `on-sale` | 1,006 to 1,028; 1,055 to 1,631 | 1,006 to 1,017; 1,056 to 1,188 |
| µs of CPU a transaction in `tidewell`; in `on-sale` | 870 to 995; 296 to 328 | 1,180 to 1,270; 307 to 318 |
| bytes written a transaction in `tidewell`; in `on-sale` | 4,100; 4,300 | 5,700; 4,000 |

## Faults, on `9fe2700b`

These are healthy bundles' p99 and longest wait. `slow-ledger` ran for 27 s, with faults at 1.5, 6.5, 11.5, 17.5 and 22.5 s. `builder-crash` ran for 20 s, with crashes at 2 and 8 s and a pause at 14.

| | 0.3.0, once | rounds | with the file's own spacing, once, on an earlier commit |
| --- | --- | --- | --- |
| `slow-ledger` | 1,021/1,060 | 225/522, 225/514, 85/198 | 78/196 |
| `builder-crash` | 1,329/1,432 | 169/310, 109/302, 157/324 | 76/298 |

## Capacity, on `8d0b9425`

One pair for each rate, of 3 + 10 s. These are bundles' and singles' p99. They decided that rounds are the default.

| tx/s | 0.3.0 | rounds |
| --- | --- | --- |
| 93,500 | 1,341/1,290 | 302/1,103 |
| 102,000 | 1,110/1,106 | 358/1,096 |
| 112,200 | 2,105/1,486, with 60,805 singles refused | 935/1,188 |

`tidewell` with 15 ms each way, for 10 s, gave 1,336 and 653.

## Before rounds

These are of `f5a4744f` or shortly before it, on other machines of that kind. Each ran whole and once, unless its row says otherwise. [The record of that time](figures-of-0.4.0.md) has every run.

| scenario | load | bundles' p99 | longest single | cores | its bounds |
| --- | --- | --- | --- | --- | --- |
| `tidewell` | 8,000 tx/s, a fifth bundles | 1,019 | 1,023 | 6.0 | met, but the target of 3 cores is **missed** |
| `hot-seats` | 8,700 tx/s, and two events sell out | 1,026 | 1,025 | 6.4 | met |
| `slow-ledger` | 8,000 tx/s, with ledgers that stall or veto | 1,018 | 1,020 | 5.7 | met |
| `builder-crash` | 8,000 tx/s, and the builder's leaders die | 1,272 | 1,050 | 5.7 | met |
| `total-loss`, twice | 8,500 tx/s; a ledger and then the builder group lose every disk | 5,583 and 5,246 | 1,116 | 5.8 and 6.3 | **missed** in one of two: a p99 of 1,288 after the faults, against 1,100 |
| `capacity` for 15 s, with 12 million accounts, three times | 119,000 tx/s of `tidewell`'s mix | 1,130 to 1,234 | 1,233 | 25 | none refused, but the p99 of 1,100 is **missed** |
| the same | 150,000 tx/s | 2,628 to 5,287 | 2,330 | 26 | **missed**, and so is the target of 170,000: it served 125,000 to 139,000 a second |

At 119,000 tx/s a transaction costs 211 µs of CPU: ledgers 155, builder 26, gateways 23 and archives 8.

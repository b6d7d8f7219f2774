# Ten minutes of `cloud`: the last run

The nodes are those of `9b656f8d`. `bench/many_hosts account` wrote the rest, and [the record of all runs](cloud.md) explains it.

30,238,059 transactions were audited: no defect. The drivers were at most 2,766 ms late.

The clients' waits, in ms.

|  | sent | half | 99% | longest | 99% in the worst 5 s | refused | failed | lost |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bundles | 9,055,550 | 331 | 836 | 2,247 | 1,725 | 0 | 101,861 | 0 |
| singles | 21,134,999 | 91 | 1,246 | 5,572 | 4,275 | 6,066 | 0 | 0 |
| reads | 8,472,605 | 40 | 182 | 1,256 |  |  | 291 |  |

`bundles.max_ms` missed its bound, with 2247.0.

`bundles.p50_ms` missed its bound, with 331.2.

`bundles.p99_ms` missed its bound, with 836.1.

`singles.max_ms` missed its bound, with 5572.5.

`singles.refused` missed its bound, with 6066.0.

north-1: silence at 315.459 s

north-2: silence at 315.418 s

north-3: silence at 315.418 s

north-4: silence at 315.600 s

south-3: pause at 124.602 s

The worst seconds. Long turns are in ms, and what was withheld in cores.

| second | bundles' p99 | singles' p99 | refused | round | its reads | its log | its votes | elections | most long turns | most withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 124 | 1,300 | 3,111 | 0 | 141 | 48 | 25 | 52 | 0 | 521, payments-1/1 | 2.9, driver-3 |
| 314 | 1,758 | 1,199 | 0 | 189 | 79 | 23 | 67 | 6 | 596, payments-1/1 | 2.0, south-4 |
| 315 | 1,870 | 3,280 | 0 | 254 | 118 | 22 | 82 | 16 | 290, ticketing-1/1 | 1.7, north-1 |
| 321 | 1,313 | 1,374 | 0 | 378 | 138 | 128 | 113 | 0 | 409, payments-1/1 | 4.9, west-2 |
| 438 | 1,360 | 1,222 | 0 | 377 | 136 | 39 | 204 | 0 | 487, payments-1/2 | 1.7, west-4 |
| 477 | 1,336 | 1,240 | 0 | 248 | 64 | 20 | 155 | 0 | 533, payments-4/1 | 1.3, driver-1 |
| 575 | 1,394 | 1,340 | 0 | 331 | 157 | 24 | 132 | 1 | 641, ticketing-1/1 | 2.5, south-4 |
| 607 | 1,295 | 1,235 | 0 | 280 | 77 | 40 | 88 | 3 | 343, builder-0/1 | 2.2, south-2 |

## At the peak

299 s of 50,014 tx/s. A second's p99 of bundles averaged 540 ms.

Each step, in ms. The columns for hosts go by each host's mean.

| role | step | a second | mean | half | 99% | half of the hosts | 90% | the last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| gateway | `bundle_wait_ms` | 15,000 | 287 | ≤ 500 | ≤ 1,000 | 286 | 304 | 304 | south-3 |
| gateway | `long_turn_ms` | 1.3 | 25 | ≤ 20 | ≤ 100 | 16 | 126 | 126 | south-3 |
| gateway | `saving_wait_ms` | 50,080 | 70 | ≤ 100 | ≤ 500 | 65 | 76 | 76 | west-4 |
| gateway | `single_wait_ms` | 35,080 | 184 | ≤ 100 | ≤ 2,000 | 176 | 201 | 201 | north-4 |
| builder | `fsync_ms` | 442 | 3.9 | ≤ 5 | ≤ 20 | 3.6 | 4.9 | 4.9 | south-2 |
| builder | `long_turn_ms` | 3.5 | 19 | ≤ 20 | ≤ 200 | 14 | 27 | 27 | north-2 |
| builder | `round_logged_ms` | 6.7 | 20 | ≤ 20 | ≤ 50 | 20 | 20 | 20 | south-2 |
| builder | `round_ms` | 6.7 | 139 | ≤ 200 | ≤ 500 | 139 | 139 | 139 | south-2 |
| builder | `round_read_ms` | 6.8 | 50 | ≤ 50 | ≤ 200 | 50 | 50 | 50 | south-2 |
| builder | `round_voted_ms` | 6.7 | 54 | ≤ 50 | ≤ 200 | 54 | 54 | 54 | south-2 |
| archive | `fsync_ms` | 1,548 | 3.5 | ≤ 5 | ≤ 10 | 3.5 | 4.2 | 4.2 | west-4 |
| archive | `long_turn_ms` | 0.4 | 13 | ≤ 20 | ≤ 50 | 13 | 15 | 15 | west-4 |
| ledger | `cut_ms` | 30 | 18 | ≤ 20 | ≤ 500 | 12 | 33 | 33 | north-1 |
| ledger | `fsync_ms` | 3,474 | 4.1 | ≤ 5 | ≤ 20 | 3.6 | 5.3 | 6.0 | south-1 |
| ledger | `sealed_ms` | 30 | 1,012 | ≤ 2,000 | ≤ 2,000 | 1,011 | 1,017 | 1,017 | north-2 |
| ledger | `settled_ms` | 19 | 1,069 | ≤ 2,000 | ≤ 2,000 | 1,062 | 1,101 | 1,101 | west-2 |
| ledger | `long_turn_ms` | 81 | 27 | ≤ 20 | ≤ 500 | 21 | 35 | 47 | south-1 |

Each machine. Its processors' time and its disk's are in percent.

| machine | programs | kernel | withheld | idle | disk busy | MB/s written | MB/s sent | nodes' cores | leaders | nodes' GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| north-1 | 49 | 25 | 5.0 | 22 | 18 | 20 | 33 | 4.6 | 9.0 | 5.4 |
| north-2 | 10 | 13 | 3.0 | 74 | 17 | 17 | 12 | 1.0 | 0.3 | 3.2 |
| north-3 | 30 | 28 | 2.2 | 40 | 24 | 31 | 8.8 | 3.1 | 7.0 | 3.6 |
| north-4 | 29 | 26 | 3.2 | 42 | 22 | 22 | 13 | 3.0 | 7.0 | 2.6 |
| south-1 | 16 | 13 | 1.7 | 70 | 12 | 21 | 22 | 1.6 | 0.0 | 5.4 |
| south-2 | 47 | 24 | 1.7 | 28 | 19 | 18 | 56 | 4.3 | 4.0 | 2.9 |
| south-3 | 20 | 25 | 5.1 | 50 | 25 | 31 | 6.1 | 2.2 | 0.0 | 2.5 |
| south-4 | 21 | 24 | 1.6 | 53 | 22 | 21 | 6.0 | 2.2 | 0.0 | 3.5 |
| west-1 | 21 | 18 | 13 | 48 | 24 | 22 | 15 | 2.2 | 3.7 | 5.3 |
| west-2 | 9.2 | 13 | 3.6 | 75 | 18 | 17 | 6.0 | 1.0 | 0.0 | 2.7 |
| west-3 | 19 | 24 | 0.7 | 57 | 19 | 31 | 4.8 | 2.0 | 0.0 | 2.4 |
| west-4 | 19 | 23 | 18 | 41 | 31 | 20 | 4.0 | 2.2 | 0.0 | 3.4 |
| driver-1 | 27 | 19 | 3.4 | 51 | 0.2 | 4.6 | 0.0 | 0.0 | 0.0 | 0.0 |
| driver-2 | 23 | 17 | 8.5 | 51 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| driver-3 | 25 | 18 | 22 | 35 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

The cores that each role's threads used.

| role | cores | by thread |
| --- | --- | --- |
| gateway | 6.9 | rpc 4.27, core 2.10, rpc-job 0.45, sender 0.02, log 0.01 |
| builder | 2.9 | singles 1.45, core 0.97, sender 0.25, log 0.13, store 0.03, read 0.03, compute 0.01 |
| archive | 1.8 | core 0.85, log 0.61, store 0.27, read 0.01 |
| ledger | 18 | core 9.92, singles 2.90, compute 1.93, log 1.12, evm-hash 0.71, store 0.41, sender 0.41, read 0.23, stalls 0.07, side 0.06, engine 0.02, probe 0.01 |

The busiest core threads, in percent of the time.

| node | host | led | ran | waited for a core | slept |
| --- | --- | --- | --- | --- | --- |
| builder-0/1 | south-2 | 100 | 53 | 21 | 26 |
| gateway/4 | south-4 | 0.0 | 39 | 9.7 | 51 |
| payments-0/0 | north-1 | 100 | 38 | 32 | 30 |
| gateway/2 | west-3 | 0.0 | 37 | 7.6 | 56 |
| payments-1/0 | north-1 | 100 | 37 | 26 | 38 |
| gateway/1 | south-3 | 0.0 | 36 | 12 | 52 |
| gateway/5 | west-4 | 0.0 | 33 | 17 | 51 |
| gateway/0 | north-3 | 0.0 | 33 | 25 | 42 |

## At the peak, without the lost site

295 s of 49,994 tx/s. A second's p99 of bundles averaged 743 ms.

Each step, in ms. The columns for hosts go by each host's mean.

| role | step | a second | mean | half | 99% | half of the hosts | 90% | the last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| gateway | `bundle_wait_ms` | 15,029 | 405 | ≤ 500 | ≤ 1,000 | 401 | 422 | 422 | south-3 |
| gateway | `saving_wait_ms` | 50,218 | 84 | ≤ 100 | ≤ 500 | 81 | 91 | 91 | south-3 |
| gateway | `single_wait_ms` | 35,190 | 207 | ≤ 100 | ≤ 2,000 | 201 | 215 | 215 | south-4 |
| gateway | `long_turn_ms` | 4.8 | 16 | ≤ 20 | ≤ 100 | 16 | 16 | 16 | west-4 |
| builder | `fsync_ms` | 269 | 4.2 | ≤ 5 | ≤ 20 | 3.2 | 5.3 | 5.3 | south-2 |
| builder | `long_turn_ms` | 3.3 | 14 | ≤ 20 | ≤ 50 | 14 | 15 | 15 | west-2 |
| builder | `round_logged_ms` | 4.6 | 23 | ≤ 50 | ≤ 100 | 22 | 23 | 23 | south-2 |
| builder | `round_ms` | 4.6 | 202 | ≤ 200 | ≤ 500 | 146 | 204 | 204 | south-2 |
| builder | `round_read_ms` | 4.8 | 75 | ≤ 100 | ≤ 200 | 51 | 76 | 76 | south-2 |
| builder | `round_voted_ms` | 4.6 | 85 | ≤ 100 | ≤ 500 | 55 | 86 | 86 | south-2 |
| archive | `fsync_ms` | 972 | 3.6 | ≤ 5 | ≤ 10 | 3.6 | 4.2 | 4.2 | south-4 |
| archive | `long_turn_ms` | 0.3 | 14 | ≤ 20 | ≤ 50 | 12 | 15 | 15 | south-4 |
| ledger | `fsync_ms` | 2,128 | 4.3 | ≤ 5 | ≤ 20 | 4.1 | 6.4 | 6.4 | south-1 |
| ledger | `long_turn_ms` | 72 | 28 | ≤ 20 | ≤ 200 | 17 | 44 | 44 | south-1 |
| ledger | `cut_ms` | 30 | 24 | ≤ 20 | ≤ 500 | 15 | 301 | 301 | south-1 |
| ledger | `sealed_ms` | 30 | 1,017 | ≤ 2,000 | ≤ 2,000 | 1,013 | 1,029 | 1,029 | south-1 |
| ledger | `settled_ms` | 19 | 1,092 | ≤ 2,000 | ≤ 2,000 | 1,083 | 1,427 | 1,427 | south-1 |

Each machine. Its processors' time and its disk's are in percent.

| machine | programs | kernel | withheld | idle | disk busy | MB/s written | MB/s sent | nodes' cores | leaders | nodes' GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| south-1 | 17 | 12 | 4.6 | 66 | 15 | 22 | 25 | 1.7 | 0.0 | 6.5 |
| south-2 | 48 | 22 | 3.1 | 27 | 20 | 18 | 44 | 4.4 | 7.8 | 3.9 |
| south-3 | 29 | 28 | 3.0 | 40 | 23 | 32 | 8.7 | 3.0 | 4.0 | 3.1 |
| south-4 | 34 | 27 | 7.6 | 32 | 26 | 21 | 8.3 | 3.5 | 6.1 | 4.6 |
| west-1 | 51 | 20 | 2.2 | 28 | 16 | 23 | 22 | 4.6 | 9.0 | 6.7 |
| west-2 | 10 | 12 | 3.0 | 75 | 17 | 18 | 15 | 1.1 | 0.2 | 3.7 |
| west-3 | 24 | 25 | 0.2 | 51 | 18 | 32 | 7.2 | 2.4 | 3.0 | 2.9 |
| west-4 | 21 | 23 | 14 | 42 | 28 | 21 | 6.1 | 2.3 | 0.9 | 4.2 |
| driver-1 | 21 | 17 | 7.7 | 54 | 0.2 | 4.7 | 0.0 | 0.0 | 0.0 | 0.0 |
| driver-2 | 16 | 16 | 4.7 | 64 | 0.4 | 10 | 0.0 | 0.0 | 0.0 | 0.0 |
| driver-3 | 21 | 16 | 4.9 | 58 | 0.4 | 10 | 0.0 | 0.0 | 0.0 | 0.0 |

The cores that each role's threads used.

| role | cores | by thread |
| --- | --- | --- |
| gateway | 5.7 | rpc 3.60, core 1.49, rpc-job 0.46, sender 0.15, side 0.02 |
| builder | 2.5 | singles 1.46, core 0.71, sender 0.22, log 0.09, store 0.02, read 0.02, compute 0.01, side 0.01 |
| archive | 1.1 | core 0.56, log 0.33, store 0.18 |
| ledger | 14 | core 6.77, singles 2.89, compute 1.81, log 0.72, evm-hash 0.49, store 0.25, sender 0.24, side 0.23, read 0.16, stalls 0.04, probe 0.01, engine 0.01 |

The busiest core threads, in percent of the time.

| node | host | led | ran | waited for a core | slept |
| --- | --- | --- | --- | --- | --- |
| builder-0/1 | south-2 | 97 | 50 | 23 | 27 |
| gateway/1 | south-3 | 0.0 | 40 | 24 | 35 |
| gateway/4 | south-4 | 0.0 | 39 | 38 | 23 |
| payments-0/2 | west-1 | 100 | 36 | 32 | 31 |
| payments-1/2 | west-1 | 99 | 36 | 19 | 45 |
| gateway/2 | west-3 | 0.0 | 35 | 11 | 54 |
| gateway/5 | west-4 | 0.0 | 35 | 16 | 49 |
| ticketing-0/2 | west-3 | 100 | 28 | 7.1 | 65 |

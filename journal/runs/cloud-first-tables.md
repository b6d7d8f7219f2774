# Ten minutes of `cloud`: the first run

The nodes are those of `67504911`. `bench/many_hosts account` wrote the rest, and [the record of all runs](cloud.md) explains it.

30,182,266 transactions were audited: no defect. The drivers were at most 160 ms late.

The clients' waits, in ms.

|  | sent | half | 99% | longest | 99% in the worst 5 s | refused | failed | lost |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bundles | 9,055,550 | 389 | 1,935 | 17,555 | 13,508 | 8,365 | 101,861 | 0 |
| singles | 21,134,999 | 622 | 1,269 | 4,590 | 3,516 | 166,822 | 0 | 0 |
| reads | 8,472,575 | 38 | 430 | 1,650 |  |  | 35 |  |

`bundles.max_ms` missed its bound, with 17555.0.

`bundles.p50_ms` missed its bound, with 389.4.

`bundles.p99_ms` missed its bound, with 1935.3.

`bundles.refused` missed its bound, with 8365.0.

`singles.max_ms` missed its bound, with 4589.7.

`singles.refused` missed its bound, with 166822.0.

north-1: silence at 315.459 s

north-2: silence at 315.424 s

north-3: silence at 315.426 s

north-4: silence at 315.416 s

south-3: pause at 124.601 s

The worst seconds. Long turns are in ms, and what was withheld in cores.

| second | bundles' p99 | singles' p99 | refused | round | its reads | its log | its votes | elections | most long turns | most withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 492 | 8,832 | 2,137 | 671 | 477 | 234 | 26 | 254 | 0 | 1,103, gateway/4 | 4.0, south-4 |
| 506 | 8,659 | 2,125 | 205 | 898 | 408 | 49 | 400 | 0 | 861, gateway/4 | 4.6, south-4 |
| 507 | 8,518 | 2,783 | 3,772 |  | 782 | 59 |  | 0 | 1,147, gateway/4 | 5.0, south-4 |
| 508 | 15,140 | 1,935 | 4,510 | 1,236 | 249 | 47 | 316 | 0 | 683, gateway/4 | 4.6, south-4 |
| 509 | 13,697 | 1,776 | 2,384 | 964 | 314 | 49 | 622 | 0 | 1,102, gateway/4 | 4.6, south-4 |
| 510 | 14,105 | 1,511 | 5,377 | 668 | 82 | 34 | 270 | 0 | 761, gateway/4 | 4.2, south-4 |
| 511 | 13,386 | 1,264 | 5,059 | 418 | 223 | 36 | 223 | 0 | 730, gateway/4 | 3.0, south-4 |
| 515 | 9,374 | 1,449 | 557 | 430 | 197 | 38 | 100 | 0 | 510, ticketing-1/1 | 2.4, south-4 |

## At the peak

299 s of 50,014 tx/s. A second's p99 of bundles averaged 836 ms.

Each step, in ms. The columns for hosts go by each host's mean.

| role | step | a second | mean | half | 99% | half of the hosts | 90% | the last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| gateway | `bundle_wait_ms` | 15,019 | 469 | ≤ 500 | ≤ 2,000 | 467 | 472 | 472 | south-4 |
| gateway | `long_turn_ms` | 1.2 | 14 | ≤ 20 | ≤ 50 | 14 | 15 | 15 | north-3 |
| gateway | `saving_wait_ms` | 49,957 | 73 | ≤ 100 | ≤ 500 | 72 | 75 | 75 | north-4 |
| gateway | `single_wait_ms` | 34,938 | 595 | ≤ 1,000 | ≤ 2,000 | 593 | 603 | 603 | north-4 |
| builder | `fsync_ms` | 337 | 5.1 | ≤ 5 | ≤ 50 | 4.1 | 8.9 | 8.9 | north-2 |
| builder | `long_turn_ms` | 16 | 21 | ≤ 20 | ≤ 200 | 16 | 24 | 24 | north-2 |
| builder | `round_logged_ms` | 4.8 | 29 | ≤ 50 | ≤ 200 | 20 | 33 | 33 | north-2 |
| builder | `round_ms` | 4.8 | 190 | ≤ 200 | ≤ 1,000 | 176 | 196 | 196 | north-2 |
| builder | `round_read_ms` | 4.9 | 63 | ≤ 50 | ≤ 500 | 61 | 64 | 64 | north-2 |
| builder | `round_voted_ms` | 4.8 | 70 | ≤ 50 | ≤ 500 | 67 | 76 | 76 | south-2 |
| archive | `fsync_ms` | 1,471 | 3.6 | ≤ 5 | ≤ 10 | 3.5 | 4.3 | 4.3 | south-3 |
| archive | `long_turn_ms` | 0.3 | 13 | ≤ 20 | ≤ 20 | 13 | 14 | 14 | west-4 |
| ledger | `cut_ms` | 30 | 23 | ≤ 20 | ≤ 200 | 13 | 33 | 33 | north-2 |
| ledger | `fsync_ms` | 3,433 | 4.2 | ≤ 5 | ≤ 20 | 3.6 | 6.3 | 6.9 | north-2 |
| ledger | `sealed_ms` | 30 | 1,015 | ≤ 2,000 | ≤ 2,000 | 1,011 | 1,028 | 1,028 | north-2 |
| ledger | `settled_ms` | 19 | 1,115 | ≤ 2,000 | ≤ 2,000 | 1,119 | 1,122 | 1,122 | north-2 |
| ledger | `long_turn_ms` | 83 | 28 | ≤ 20 | ≤ 200 | 23 | 35 | 48 | south-1 |

Each machine. Its processors' time and its disk's are in percent.

| machine | programs | kernel | withheld | idle | disk busy | MB/s written | MB/s sent | nodes' cores | leaders | nodes' GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| north-1 | 34 | 24 | 7.2 | 35 | 17 | 25 | 37 | 3.5 | 9.0 | 5.3 |
| north-2 | 31 | 22 | 15 | 32 | 22 | 21 | 54 | 3.2 | 7.7 | 3.3 |
| north-3 | 24 | 25 | 5.3 | 46 | 21 | 38 | 9.7 | 2.5 | 7.0 | 3.5 |
| north-4 | 30 | 27 | 5.6 | 37 | 24 | 27 | 15 | 3.2 | 7.0 | 2.6 |
| south-1 | 13 | 13 | 7.4 | 67 | 13 | 26 | 29 | 1.4 | 0.0 | 5.7 |
| south-2 | 11 | 14 | 13 | 62 | 19 | 21 | 29 | 1.2 | 0.3 | 3.1 |
| south-3 | 16 | 23 | 18 | 43 | 30 | 38 | 7.5 | 1.9 | 0.0 | 2.5 |
| south-4 | 20 | 25 | 5.8 | 49 | 24 | 25 | 7.3 | 2.3 | 0.0 | 3.5 |
| west-1 | 14 | 15 | 8.9 | 63 | 18 | 27 | 16 | 1.5 | 0.0 | 5.5 |
| west-2 | 8.3 | 13 | 5.5 | 73 | 16 | 21 | 9.7 | 0.9 | 0.0 | 3.0 |
| west-3 | 19 | 24 | 2.7 | 54 | 21 | 39 | 5.6 | 2.1 | 0.0 | 2.4 |
| west-4 | 18 | 22 | 7.7 | 52 | 24 | 25 | 4.6 | 2.0 | 0.0 | 3.4 |
| driver-1 | 15 | 13 | 11 | 60 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| driver-2 | 21 | 18 | 1.5 | 60 | 0.1 | 3.7 | 0.0 | 0.0 | 0.0 | 0.0 |
| driver-3 | 17 | 14 | 13 | 56 | 0.1 | 4.6 | 0.0 | 0.0 | 0.0 | 0.0 |

The cores that each role's threads used.

| role | cores | by thread |
| --- | --- | --- |
| gateway | 6.9 | rpc 3.96, core 2.24, rpc-job 0.39, sender 0.23, log 0.02 |
| builder | 2.1 | core 1.02, singles 0.70, sender 0.23, log 0.12, store 0.04 |
| archive | 2.0 | core 1.02, log 0.68, store 0.27 |
| ledger | 15 | core 9.11, singles 1.50, log 1.13, compute 0.93, sender 0.77, evm-hash 0.66, store 0.48, read 0.11, side 0.06, engine 0.02, probe 0.01 |

The busiest core threads, in percent of the time.

| node | host | led | ran | waited for a core | slept |
| --- | --- | --- | --- | --- | --- |
| builder-0/0 | north-2 | 72 | 47 | 21 | 32 |
| payments-0/0 | north-1 | 100 | 45 | 18 | 37 |
| gateway/2 | west-3 | 0.0 | 41 | 8.2 | 51 |
| gateway/4 | south-4 | 0.0 | 40 | 14 | 45 |
| payments-1/0 | north-1 | 100 | 39 | 16 | 45 |
| gateway/5 | west-4 | 0.0 | 38 | 11 | 51 |
| gateway/3 | north-4 | 0.0 | 37 | 28 | 35 |
| gateway/1 | south-3 | 0.0 | 35 | 14 | 52 |

## At the peak, without the lost site

295 s of 49,994 tx/s. A second's p99 of bundles averaged 1,343 ms.

Each step, in ms. The columns for hosts go by each host's mean.

| role | step | a second | mean | half | 99% | half of the hosts | 90% | the last | which |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| gateway | `bundle_wait_ms` | 15,180 | 484 | ≤ 500 | ≤ 5,000 | 487 | 515 | 515 | south-3 |
| gateway | `saving_wait_ms` | 50,372 | 76 | ≤ 100 | ≤ 500 | 71 | 83 | 83 | south-4 |
| gateway | `single_wait_ms` | 35,192 | 616 | ≤ 1,000 | ≤ 2,000 | 612 | 628 | 628 | south-4 |
| gateway | `long_turn_ms` | 7.3 | 26 | ≤ 20 | ≤ 200 | 14 | 30 | 30 | south-4 |
| builder | `fsync_ms` | 371 | 3.9 | ≤ 5 | ≤ 20 | 3.6 | 4.1 | 4.1 | west-2 |
| builder | `long_turn_ms` | 5.4 | 15 | ≤ 20 | ≤ 50 | 14 | 15 | 15 | west-2 |
| builder | `round_logged_ms` | 4.5 | 25 | ≤ 50 | ≤ 100 | 25 | 25 | 25 | west-2 |
| builder | `round_ms` | 4.5 | 204 | ≤ 200 | ≤ 1,000 | 204 | 204 | 204 | west-2 |
| builder | `round_read_ms` | 4.6 | 73 | ≤ 100 | ≤ 500 | 73 | 73 | 73 | west-2 |
| builder | `round_voted_ms` | 4.4 | 86 | ≤ 100 | ≤ 500 | 86 | 86 | 86 | west-2 |
| archive | `fsync_ms` | 902 | 3.9 | ≤ 5 | ≤ 20 | 3.5 | 4.6 | 4.6 | south-3 |
| archive | `long_turn_ms` | 1.2 | 18 | ≤ 20 | ≤ 100 | 14 | 19 | 19 | south-4 |
| ledger | `cut_ms` | 30 | 25 | ≤ 20 | ≤ 200 | 17 | 105 | 105 | west-1 |
| ledger | `fsync_ms` | 2,233 | 4.1 | ≤ 5 | ≤ 20 | 3.7 | 5.9 | 5.9 | south-1 |
| ledger | `long_turn_ms` | 51 | 33 | ≤ 20 | ≤ 500 | 14 | 51 | 51 | south-1 |
| ledger | `sealed_ms` | 30 | 1,018 | ≤ 2,000 | ≤ 2,000 | 1,014 | 1,027 | 1,027 | south-4 |
| ledger | `settled_ms` | 19 | 1,106 | ≤ 2,000 | ≤ 2,000 | 1,102 | 1,181 | 1,181 | west-1 |

Each machine. Its processors' time and its disk's are in percent.

| machine | programs | kernel | withheld | idle | disk busy | MB/s written | MB/s sent | nodes' cores | leaders | nodes' GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| south-1 | 18 | 14 | 3.9 | 64 | 12 | 27 | 32 | 1.9 | 7.0 | 7.2 |
| south-2 | 15 | 15 | 12 | 58 | 23 | 23 | 20 | 1.6 | 6.0 | 4.3 |
| south-3 | 22 | 24 | 18 | 36 | 32 | 40 | 9.9 | 2.5 | 1.0 | 3.2 |
| south-4 | 27 | 26 | 13 | 34 | 28 | 26 | 9.6 | 3.1 | 3.5 | 4.4 |
| west-1 | 28 | 16 | 4.8 | 51 | 16 | 28 | 26 | 2.8 | 2.0 | 6.9 |
| west-2 | 25 | 18 | 5.1 | 52 | 21 | 23 | 48 | 2.5 | 2.0 | 4.2 |
| west-3 | 25 | 25 | 3.7 | 46 | 21 | 41 | 8.7 | 2.6 | 6.0 | 3.1 |
| west-4 | 23 | 23 | 5.2 | 49 | 23 | 27 | 7.4 | 2.4 | 3.5 | 4.4 |
| driver-1 | 13 | 13 | 19 | 55 | 0.3 | 9.8 | 0.0 | 0.0 | 0.0 | 0.0 |
| driver-2 | 17 | 16 | 1.8 | 65 | 0.1 | 6.1 | 0.0 | 0.0 | 0.0 | 0.0 |
| driver-3 | 18 | 14 | 5.8 | 63 | 0.1 | 5.0 | 0.0 | 0.0 | 0.0 | 0.0 |

The cores that each role's threads used.

| role | cores | by thread |
| --- | --- | --- |
| gateway | 5.5 | rpc 3.20, core 1.53, rpc-job 0.40, sender 0.31, side 0.02, log 0.01 |
| builder | 1.9 | core 0.84, singles 0.70, sender 0.23, log 0.12, store 0.02, side 0.01 |
| archive | 1.4 | core 0.73, log 0.40, store 0.19, sender 0.01 |
| ledger | 11 | core 6.14, singles 1.44, compute 0.87, log 0.74, sender 0.45, evm-hash 0.45, store 0.29, side 0.23, read 0.09, probe 0.01, engine 0.01 |

The busiest core threads, in percent of the time.

| node | host | led | ran | waited for a core | slept |
| --- | --- | --- | --- | --- | --- |
| builder-0/2 | west-2 | 100 | 62 | 5.4 | 33 |
| payments-0/2 | west-1 | 100 | 42 | 7.6 | 51 |
| payments-1/2 | west-1 | 100 | 40 | 5.9 | 55 |
| gateway/4 | south-4 | 0.0 | 39 | 35 | 27 |
| gateway/2 | west-3 | 0.0 | 38 | 16 | 46 |
| gateway/5 | west-4 | 0.0 | 38 | 14 | 48 |
| gateway/1 | south-3 | 0.0 | 38 | 22 | 40 |
| ticketing-0/2 | west-3 | 100 | 31 | 12 | 57 |

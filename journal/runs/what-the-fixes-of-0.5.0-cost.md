# What the first fixes of 0.5.0 cost

`eb399cc7` ran in turn with 0.4.0, three times each, on a quiet AMD EPYC of 32 vCPUs without AVX-512 IFMA. The few later fixes are not in it.

    bench/measure.py tidewell,duration_s=30 hot-seats,duration_s=30
    bench/measure.py builder-crash & sleep 4; bench/measure.py slow-ledger; wait

Each cell has the three runs in order. Waits are in ms, and with faults they are those of healthy ledgers. All 22 runs that ended passed their audit, and `demo` passed.

| scenario | build | bundles' p99 | their longest | singles' p99 | cores |
| --- | --- | --- | --- | --- | --- |
| `tidewell` | 0.4.0 | 85, 73, 75 | 146, 108, 102 | 69, 71, 70 | 6.8, 7.1, 7.1 |
| | new | 78, 73, 80 | 109, 103, 111 | 71, 69, 72 | 7.1, 6.9, 7.5 |
| `hot-seats` | 0.4.0 | 78, 79, 73 | 106, 111, 102 | 71, 72, 69 | 8.1, 8.2, 7.0 |
| | new | 76, 76, 74 | 115, 114, 100 | 71, 71, 71 | 7.9, 7.9, 7.8 |
| `slow-ledger` | 0.4.0 | none, 85, 94 | none, 204, 232 | none, 68, 70 | none, 7.5, 7.4 |
| | new | 86, 99, none | **523, 511**, none | 69, 69, none | 7.3, 7.5, none |
| `builder-crash` | 0.4.0 | 104, 90, 95 | 332, 314, 326 | 70, 68, 69 | 7.7, 7.8, 7.4 |
| | new | 85, 90, 96 | 318, 314, 316 | 70, 69, 69 | 7.3, 7.8, 7.8 |

The 99th percentiles and the cores are level. None of the following was traced.

- **The longest healthy bundle of `slow-ledger` more than doubled**, and is near its bound of 600. One new run also refused 49 singles of the slow ledgers.
- The third new run of `hot-seats` sold 399 of an event's 400 seats, each of them paid. The shorter run may have drawn no buyer for the last.
- One `slow-ledger` of each build was cut off by the limit of 265 s for a whole series, which otherwise took 229 to 258. A hang is not ruled out.

Heavy loads were not measured.

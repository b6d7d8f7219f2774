# Figures of 0.4.0, and of 0.3.0 before it

Each comparison had a fresh virtual machine of 32 vCPUs to itself. Both commits were built with `cargo build --release --locked`, and ran in turn, the older first, with default settings:

    target/release/superbuilder run scenarios/NAME.toml --report NAME.json
    bench/measure.py --brief --bounds NAME.json

Waits are in ms. Withheld cores are the growth of `steal` in `/proc/stat`, over the time of the run.

## What the fixes cost

`c2455b92` (0.3.0) ran against `0a5aef66`, which has this release's fixes and restructuring, but not [two yeses](../two-yeses.md). The machine was an AMD EPYC without AVX-512 IFMA, and at most 0.04 cores were withheld.
Each scenario ran whole and alone, but only **once** for each commit, so a difference of a few percent means nothing. Each cell is old, then new.

| scenario | bundles' p99 | longest single | refused | cores | µs a transaction | bounds |
| --- | --- | --- | --- | --- | --- | --- |
| `tidewell` | 1,018, 1,019 | 1,025, 1,023 | 0, 0 | 6.1, 6.0 | 759, 751 | met by both |
| `hot-seats` | 1,030, 1,026 | 1,029, 1,025 | 0, 0 | 6.5, 6.4 | 750, 742 | met by both |
| `slow-ledger` | 1,017, 1,018 | 1,027, 1,020 | 0, 0 | 5.9, 5.7 | 733, 708 | met by both |
| `builder-crash` | 1,294, 1,272 | 1,047, 1,050 | 0, 0 | 5.9, 5.7 | 742, 716 | met by both |
| `total-loss` | 5,574, 5,583 | 1,114, 1,112 | 8,699, 8,572 | 5.6, 5.8 | 669, 691 | one **missed** by both |

In the last three rows, waits and refusals are those of healthy ledgers. Every audit passed, and `demo` passed twice for each commit. So the fixes cost nothing that these runs can see.

`total-loss` wants a p99 of 1,100 for the bundles of its last ten seconds, which begin 7 s after the archives wake. It was 1,348 and 1,288. A run of 0.2.0 had 1,024, and a build shortly before 0.3.0 [met the bound](final-check-of-0.3.0.md). The later runs below met it. So the miss comes and goes, and its cause is not known.

## Two yeses, on a processor that cannot use them

`c6c34850`, the commit before the first step, ran against `2ca916c2`, which has all three steps and some small fixes. No step was timed by itself.
All four machines that we were given lacked AVX-512 IFMA, so **the vector code never ran**. These runs can show only what checking each vote once gains, and whether other processors lose anything.
This machine was a Zen 3, and at most 0.38 cores were withheld.

    bench/measure.py --brief tidewell,duration_s=30
    bench/measure.py --brief --set network.accounts=12000000 --set network.users=500000 --set duration_s=15 capacity,x0.7 capacity,x0.88

Each cell has the three runs in order.

| load | | before | after |
| --- | --- | --- | --- |
| `tidewell` | bundles' p99 | 1,019, 1,018, 1,018 | 1,019, 1,016, 1,017 |
| | cores | 6.1, 6.0, 5.6 | 6.2, 5.6, 6.0 |
| | µs a transaction | 762, 752, 699 | 778, 694, 748 |
| `capacity` at 119,000 tx/s | bundles' p99 | 1,932, 1,172, 1,142 | 1,144, 1,234, 1,130 |
| | singles' p99 | 1,276, 1,128, 1,131 | 1,138, 1,141, 1,124 |
| | refused | none | none |
| | cores | 25.3, 25.0, 25.1 | 25.2, 25.0, 25.1 |
| | µs a transaction | 213, 210, 212 | 212, 210, 211 |
| `capacity` at 150,000 tx/s | bundles' p99 | 4,378, 3,777, 4,345 | 5,287, 2,628, 3,330 |
| | thousands served a second | 127, 139, 135 | 125, 135, 139 |
| | thousands refused | 402, 199, 305 | 427, 278, 207 |
| | µs a transaction | 202, 189, 193 | 203, 191, 189 |

Nothing changed beyond the noise. Every audit passed, and every run of `capacity` **missed** its p99 of 1,100. The third `tidewell` before the change **missed** its bound of 50 on acknowledgements, with 64.

`total-loss` then ran whole once more for each commit, and met all its bounds. The p99 of its last ten seconds was 1,016 and 1,015, and that of healthy bundles 5,255 and 5,246.
Bundles were back under 1,100 in the second in which the archives woke. So the earlier miss is probably not their backlog.

## 0.3.0 against 0.2.0

The two ran alternately, three times each ([all runs](../../bench/reports/final/0.3.0.txt)).

| scenario | | 0.2.0 | 0.3.0 |
| --- | --- | --- | --- |
| `tidewell` | bundles' p99 | 1,016 and 1,035 | 1,020 and 1,019 |
| | cores | 4.6 and 5.7 | 6.2 and 6.1 |
| `on-sale` | bundles' p99 (target 1,100) | 3,173 and 1,332 | 1,082, and 4,078 with 58,000 transactions refused and a single of 2,246 |
| `crowd` | bundles' p99 | 1,090 and 1,102 | 1,210 and 1,178, which **miss** its bound |
| | reads' p99 | 105 and 107 | 192 and 593 |
| `evm-checkout` | healthy bundles' p99 | 1,469 and 1,516 | 1,507 and 1,481 |

In the third pair the host withheld 9 to 13 cores. 0.2.0 then had a p99 of 21 s in `tidewell` and 60 s in `on-sale`, and 0.3.0 had 1,051 and 11 s.
Its `crowd` had 153 s, and **failed its audit**: 30,461 saved bundles had not been seen final when the load gave up waiting. [That was not reproduced](final-check-of-0.3.0.md#a-starved-crowd).

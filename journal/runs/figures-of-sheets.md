# Figures of sheets and early singles

These compare `67504911`, which had rounds, with builds that add early singles, sheets, the builder's rows, shorter records and shared commits.
Each comparison ran on a fresh virtual machine of 32 EPYC cores, which ran nothing else. Both were release builds with `CARGO_PROFILE_RELEASE_LTO=false`, each with its own driver and scenario files.
They ran alternately, except with faults, after one `capacity` that only touched the machine's memory. No audit objected. Waits are in ms, and figures are in the order of the runs.

## Short runs of `aef946f1`

Each had 2 s of warm-up. The rushes of `hot-seats` and `on-sale` began at 1 s, and were too short to sell out.
From each pass through the six scenarios, of about 200 s, the host withheld 10.4, 2.2 and 11.0 core-seconds before, and 5.9, 1.8 and 2.8 after.

| scenario, length | | bundles' p99/longest | singles' p99/longest | singles refused | cores | µs a transaction |
| --- | --- | --- | --- | --- | --- | --- |
| `tidewell`, 12 s | before | 71/99, 206/355, 68/106 | 1,002/1,021, 1,025/1,179, 1,003/1,024 | 0 | 7.9, 7.9, 7.8 | 980, 987, 973 |
| | after | 76/826, 70/80, 71/83 | 70/440, 69/946, 70/991 | 0 | 7.0, 6.6, 6.8 | 881, 820, 855 |
| `hot-seats`, 7 s | before | 72/105, 74/105, 70/106 | 1,004/1,022, 1,004/1,024, 1,002/1,017 | 0 | 8.8, 8.5, 8.2 | 1,009, 985, 950 |
| | after | 74/274, 76/804, 72/82 | 71/474, 71/844, 70/475 | 0 | 7.3, 7.8, 7.4 | 842, 901, 852 |
| `busy-wallets`, 7 s | before | 477/973, 458/882, 438/923 | 1,006/1,023, 1,003/1,020, 1,004/1,017 | 0 | 4.8, 4.5, 4.4 | 604, 569, 558 |
| | after | 342/994, 397/1,081, 342/783 | 957/1,011, 965/1,013, 956/1,013 | 0 | 4.1, 4.6, 3.9 | 516, 579, 488 |
| `on-sale`, 9 s | before | 1,933/2,048, 174/218, 646/752 | 2,041/2,424, 1,037/1,082, 1,076/1,138 | 27,426, 0, 0 | 18.4, 20.7, 19.1 | 309, 305, 288 |
| | after | 246/295, 137/173, 220/255 | 104/822, 85/978, 105/972 | 0 | 19.7, 20.9, 19.8 | 278, 293, 277 |
| `capacity` at 119,000 tx/s, 7 s | before | 921/978, 450/563, 1,196/1,298 | 1,242/1,342, 1,125/1,227, 1,246/1,463 | 0, 0, 3,671 | 25.0, 25.5, 23.8 | 211, 215, 204 |
| | after | 331/1,050, 267/1,191, 365/1,130 | 128/1,062, 111/1,040, 125/1,067 | 0 | 25.4, 25.5, 25.3 | 214, 214, 213 |
| `hot-ledger`, 6 s | before | 1,229/1,304, 382/413, 1,102/1,169 | 1,517/1,643, 1,195/1,244, 1,312/1,723 | 220,000, 0, 72,515 | 18.9, 23.2, 21.3 | 165, 166, 164 |
| | after | 177/219, 138/164, 832/904 | 102/125, 82/99, 500/628 | 0, 0, 381 | 23.8, 23.5, 21.8 | 170, 168, 165 |

No bundle was refused. **At the highest rates a transaction costs as much as before.** The gain there is in waiting.

## Whole runs of `8d0fde56`

This machine had no AVX-512 IFMA. `tidewell` and `on-sale` ran whole, under the sampling of `bench/time_spent.py`, and `capacity` for 2 + 10 s.
From each pass, of 220 to 300 s, the host withheld 12.5, 21.1 and 8.9 core-seconds before, and 10.4, 68.7 and 10.1 after. The second `on-sale` after lost 0.9 cores at its peak, and no other sampled run more than 0.2.
A time limit that was set too low cut off the rest of the passes: a third rate of `capacity`, and the faults.

| scenario | | bundles' p50/p99/p99.9/longest | singles' p50/p99/longest | cores | µs a transaction | bytes written for each |
| --- | --- | --- | --- | --- | --- | --- |
| `tidewell` | before | 45/71/282/320, 46/71/229/268, 46/76/257/307 | 513/1,003/1,108, 512/1,003/1,023, 513/1,003/1,047 | 7.7, 8.1, 8.3 | 964, 1,011, 1,035 | 6,599, 6,530, 6,441 |
| | after | 46/73/81/415, 47/75/89/627, 46/73/80/255 | 45/70/986, 45/71/929, 45/70/988 | 6.9, 7.2, 7.1 | 865, 906, 886 | 5,109, 5,143, 5,102 |
| `on-sale` | before | 109/221/290/360, 107/218/280/330, 113/943/1,209/1,289 | 548/1,046/1,152, 546/1,040/1,101, 559/1,069/1,344 | 19.7, 19.6, 19.6 | 312, 310, 313 | 4,756, 4,762, 4,772 |
| | after | 127/420/562/674, 120/242/294/993, 90/153/179/698 | 58/116/1,015, 57/106/1,019, 50/89/966 | 20.3, 19.4, 19.4 | 318, 304, 304 | 3,623, 3,602, 3,627 |
| `capacity` at 102,000 tx/s | before | 239/396/451/464, 360/635/702/742, 138/258/302/331 | 577/1,073/1,125, 603/1,101/1,202, 588/1,090/1,179 | 22.6, 23.0, 24.7 | 222, 226, 242 | |
| | after | 104/163/192/1,034, 174/357/443/1,228, 154/251/307/1,000 | 56/95/1,045, 69/129/1,049, 66/105/1,041 | 24.6, 24.1, 23.5 | 241, 235, 230 | |
| the same at 136,000 | after | 743/1,169/1,298/1,618, 640/1,169/1,262/1,876, 381/613/766/1,459 | 123/480/1,465, 112/560/1,178, 102/179/1,154 | 26.0, 25.6, 26.0 | 192, 193, 193 | 2,199, 2,332, 2,248 |

At 136,000 tx/s the runs refused 675, 29,376 and 0 singles. No other run refused anything.

**The whole on-sale's bundles show no clear gain.** The worst run is better, two of three medians are worse, and the ranges overlap. The short runs had promised more. The run of 420 is not explained.

## Faults, on `9b7b889c`

Both scenarios ran whole and side by side on one machine, with no old build between them. The host withheld 47.1, 14.6 and 19.8 core-seconds from the passes. All met their files' bounds.

| | healthy bundles' p99/longest | healthy singles' p99/longest | cores |
| --- | --- | --- | --- |
| `slow-ledger` | 107/844, 102/290, 97/623 | 68/1,006, 69/982, 69/1,008 | 8.2, 8.2, 8.1 |
| `builder-crash` | 104/480, 103/381, 101/847 | 68/983, 69/994, 69/977 | 8.4, 8.5, 8.2 |

[Before early singles](figures-of-rounds.md#faults-on-9fe2700b), none took over 522, in other conditions. The longest here may have met early singles, but their streams were not kept.

Each pass ended with `capacity` at 85,000 tx/s for 2 + 8 s. The first two reached a limit of 170 s before it had reported, and the third took 155 s. It gave 168/769 for bundles and 95/1,047 for singles, on 23.6 cores, and refused nothing.

## The longest bundles are longer

Since early singles, a rare bundle waits for the cut. The reports give the longest wait of each stream:

| | `tickets` | `shopping` | `packages` |
| --- | --- | --- | --- |
| `tidewell`, before | 320, 268, 307 | 320, 266, 302 | 317, 268, 303 |
| `tidewell`, after | 100, 117, 103 | 99, 116, 104 | **415, 627, 255** |
| `capacity` at 102,000, before | 464, 712, 325 | 464, 742, 331 | 460, 721, 321 |
| the same, after | 188, 504, 327 | 223, 467, 328 | **1,034, 1,228, 1,000** |

Only `packages` have a step that lists an item, and the singles of `listings` write the same cells. `hot-ledger` has neither, and shows no such wait.
By [rule E2](../../docs/internals/protocol.md#early-singles), a part cannot use a cell that an early single has changed in that slot. Rule E4 protects only cells that parts have used lately, so it cannot prevent a first meeting.
That cause is inferred from the streams and the code. No such bundle was followed step by step.

Fewer than one bundle in a thousand waits so, but bundles do lose something by early singles. `singles_wait_for_cut` on a marketplace should end it, at the price of that ledger's singles. Scenarios could not set that policy then. [A later trial](../early-singles-and-bundles.md) confirmed the cause, and removed it.

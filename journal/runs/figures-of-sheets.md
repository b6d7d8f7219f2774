# Figures of sheets and early singles

These compare `67504911`, which had rounds, with builds that add early singles, sheets, the builder's rows, shorter records and shared commits.
Each comparison ran on a fresh virtual machine of 32 EPYC cores, which ran nothing else. Both were release builds with `CARGO_PROFILE_RELEASE_LTO=false`, each with its own driver and scenario files.
They ran alternately, after one `capacity` of the old build that only touched the machine's memory. No audit objected. Waits are in ms, and figures are in the order of the runs.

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

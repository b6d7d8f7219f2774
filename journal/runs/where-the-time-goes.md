# Where the time goes

`bench/time_spent.py` made these figures on one virtual machine of 32 EPYC cores with AVX-512 IFMA, which ran nothing else. Builds were without LTO. Each column is one run, and no audit objected.
`tidewell` ran for 20 s and `on-sale` for 35 s, both at their full rates.

## Before sheets, at `67504911`

| | `tidewell`, 8,000 tx/s | `on-sale`, 80,000 tx/s |
| --- | --- | --- |
| **a bundle's wait in ms: typical, slowest 1%** | **40, 62** | **127, 330** |
| the limit with rounds of 40 ms | 27, 47 | 34, 54 |
| a single's wait | 513, 1,002 | 554, 1,053 |
| its limit | 3, 3 | 5, 5 |
| *A bundle's phases in ms: the mean, and the bucket that holds the slowest 1%* | | |
| from the gateway until saved | 19, 50 | 36, 100 |
| a round reads | 0.8, 10 | 9, 100 |
| it is logged | 2, 5 | 14, 50 |
| the ledgers vote | 6, 10 | 26, 100 |
| the whole round, with its decision | 10, 20 | 63, 200 |
| a ledger's cut | 3, 10 | 14, 100 |
| a ledger's fsync | 1.6, 5 | 3.3, 20 |
| *All threads together, in cores* | | |
| computing | 5.1 | 15.2 |
| in the kernel: sending, waking, writing | 2.5 | 5.5 |
| waiting for the disk | 4.4 | 6.3 |
| waiting for a core | 0.6 | 11.4 |
| idle cores | 24.7 | 10.3 |
| the limit, for the nodes | 0.4 | 2.6 |
| *The largest items, in cores* | | |
| ledgers' core threads | 3.8 | 7.0 |
| ledgers' threads that check signatures | 0.4 | 3.1 |
| all log threads | 1.1 | 2.0 |
| the core thread of the builder's leader | 0.43 | 0.82 |
| the busiest ledger's | 0.20 | 0.58 |
| MB/s to the disk | 90 | 393 |

**The limits.** A bundle needs [seven fsyncs and 24 hops in a row](../stalls.md#the-floor), which take 7 ms, and waits for half a beat on average and a whole one at worst. At the on-sale, a round's 1,600 bundles add about 7 ms at a reasoned 4 µs each on the threads that they pass in series.
A single needs one commit and its archives' copy. The limit in cores is 33 µs a transaction, of which signatures are 14 and hashes 5, and for `tidewell` also its fsyncs.

**Why the last were last.**

- In `tidewell` they waited for others: for the beat, and at a slot's end for the cut. The machine was three quarters idle. Its cores go to turns of 36 ledger replicas, and hardly to transactions.
- A single waits for the cut, and for nothing else.
- At the on-sale, rounds are longer than the beat, so a bundle waits for the rest of one round and then for its own. The slowest meet the hot ledger's cut, which blocks its thread for up to 100 ms.
  Each step of a round runs on the builder's thread or on the hot ledger's. Threads also waited for a core while ten were idle on average, since all groups work at the same moments.

So singles need to run before the cut, and the threads that a round passes in series need less to do.

## After sheets and early singles, at `8d0fde56`

This machine had **no IFMA**, so `67504911` ran on it again, alternately. Each cell spans three whole runs, except that `capacity` ran for 10 s. [The record](figures-of-sheets.md#whole-runs-of-8d0fde56) has each run.

| | `tidewell` before | after | `on-sale` before | after | `capacity` at 136,000 tx/s, after |
| --- | --- | --- | --- | --- | --- |
| **a bundle's wait in ms: typical** | 45–46 | **46–47** | 107–113 | **90–127** | **381–743** |
| **slowest 1%** | 71–76 | **73–75** | 218–943 | **153–420** | **613–1,169** |
| the limit, as above | 27, 47 | 27, 47 | 34, 54 | 34, 54 | about 34, 54 |
| **a single's wait: typical** | 512–513 | **45** | 546–559 | **50–58** | **102–123** |
| **slowest 1%** | 1,003 | **70–71** | 1,040–1,069 | **89–116** | **179–560** |
| its limit | 3 | 3 | 5 | 5 | about 5 |
| *Phases: the mean in ms* | | | | | |
| from the gateway until saved, singles included | 23–24 | 35 | 35–44 | 34–44 | 90–128 |
| a round reads | 1.5–1.9 | 1.6 | 7–9 | 8–9 | 27–81 |
| it is logged | 2.7–3.0 | 2.6–2.9 | 11–12 | 8–13 | 40–49 |
| the ledgers vote | 7 | 7 | 19–22 | 15–25 | 70–121 |
| the whole round | 13–15 | 13–14 | 49–54 | 38–56 | 171–320 |
| a ledger's cut | 3.9–4.6 | 2.8 | 11–14 | 6–8 | 24–26 |
| a ledger's fsync | 1.6–1.9 | 1.8–1.9 | 2.9–3.6 | 2.7–3.3 | 4.5–10.4 |
| *All threads together, in cores* | | | | | |
| computing | 5.4–5.8 | 5.1–5.3 | 18.3–18.7 | 18.3–19.0 | 21.2–22.6 |
| in the kernel | 2.5–2.7 | 2.1 | 4.3–4.7 | 4.0–5.5 | 3.4–3.8 |
| waiting for the disk | 3.3–4.5 | 2.5–2.8 | 6.5–9.9 | 4.7–6.5 | 2.0–17.8 |
| waiting for a core | 6.1–6.4 | 5.7–5.9 | 17.4–17.5 | 16.6–22.4 | 52–83 |
| idle cores | 22.8–23.5 | 24.1–24.4 | 7.9–8.1 | 7.1–8.3 | 5.0–6.5 |
| the limit, for the nodes, with IFMA | 0.4 | 0.4 | 2.6 | 2.6 | 4.5 |
| *The largest items, in cores* | | | | | |
| ledgers' core threads | 4.2–4.5 | 3.9–4.1 | 6.1–6.2 | 6.0–6.2 | 6.4–7.1 |
| ledgers' threads that check signatures | 0.7 | 0.7 | 6.1–6.3 | 6.3–6.5 | 9.2–10.0 |
| all log threads | 1.0 | 0.7–0.8 | 1.4–1.5 | 1.3–1.7 | 0.7–0.8 |
| the core thread of the builder's leader | 0.42–0.43 | 0.35–0.36 | 0.74–0.76 | 0.64–0.66 | 0.43–0.49 |
| the busiest ledger's | 0.24–0.30 | 0.22–0.27 | 0.48–0.49 | 0.47–0.48 | 0.38–0.43 |
| MB/s to the disk | 91–93 | 68–71 | 406–415 | 323–329 | 306–318 |

Singles no longer wait for the cut, disks take a fifth less, and the builder's thread has a seventh less to do. The cost of a transaction at high rates has not moved.

**Why the last were last.** In `tidewell` the slowest 1% waited for the beat. The very last [met an early single](figures-of-sheets.md#the-longest-bundles-are-longer) and waited for the cut. At the higher rates they waited for rounds whose threads waited for cores.

### What stands in the way

- **Of 200,000 tx/s: the cost of a transaction.** It is 193 µs at 136,000 tx/s, so 200,000 would take 39 cores. The ledgers' threads that check signatures take ten of the 26 in use, and their core threads seven. No core thread is half busy.
- **Of short waits at high rates: the queue for cores.** At the on-sale about 20 threads wait for a core while eight cores are idle on average, and at 136,000 tx/s over 50 wait while five are idle.
  A round takes 13 ms in `tidewell`, about 50 at the on-sale, and up to 320 at that rate. The likely cause is that all groups work on one beat, with rounds queued behind signatures. That is not proven, and these nodes share one machine.
- **Of 5.5 cores in `tidewell`: the ledgers' turns.** Their core threads take four of the seven cores, and only two more for ten times the load. So most of it is the fixed cost of 25 rounds a second on 36 replicas.
- **Of a single's 3 ms: the beat.** Saving takes 35 of its 45 ms, since singles [share a round's write](../sharing-commits.md).

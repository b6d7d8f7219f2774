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

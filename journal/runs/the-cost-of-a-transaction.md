# The cost of a transaction

Profiles of `4fe36d3e` by `perf`, over all nodes, on seven Zen 5 cores with IFMA. Other work kept the machine busy, data was in memory, and the build had no LTO. Each column is one run of 8 s, with fewer accounts.

- *Near capacity* is `capacity` at 29,000 tx/s on one ledger of each kind. It took 5.2 cores, or 180 µs a transaction.
- `tidewell` had all 12 ledgers and its 8,000 tx/s. It nearly filled the seven cores, which lengthened its rounds and so lowered their fixed cost.

| % of all samples, by the kind of work | near capacity | `tidewell` |
| --- | --- | --- |
| users' signatures | 18 | 10 |
| Keccak | 6 | 2 |
| groups' signatures | 3 | 10 |
| the kernel: sending, receiving, waking | 18 | 22 |
| the kernel: new pages, writes | 5 | 5 |
| allocating and copying | 11 | 10 |
| rules, tables, encoding, BLAKE3 | 19 | 13 |
| each turn's logic, Raft, TLS | 15 | 22 |
| JSON, HTTP | 3 | 2 |

| by thread | near capacity | `tidewell` |
| --- | --- | --- |
| ledgers' core threads | 36 | 56 |
| their checks of singles; of parts | 15; 7 | 5; 3 |
| the builder's core threads; its checks | 10; 5 | 9; 2 |
| gateways | 14 | 10 |
| archives' core threads | 5 | 6 |
| all log and store threads | 7 | 7 |

On a real disk, `fdatasync` adds 5% near capacity. Beyond signatures and Keccak, no function of the nodes' own has 1%. `mimalloc`'s and `memmove` have 3% each.

**Fixed and marginal.** The same four ledgers took 2.0 cores at 2,600 tx/s. So one more transaction costs about 120 µs, and the rest is the price of 25 rounds a second.
At that cost 200,000 tx/s need 24 cores, about 6 more for the rounds, and 2.5 for the driver. So the target is at the edge of a machine with IFMA, if all its cores could be kept busy (reasoned).

## Messages

Counted in a second, at 2,600 tx/s on those four ledgers, for the busiest.

| from its leader, and as many back | | for |
| --- | --- | --- |
| to its followers | 118 | appends: a round, and then its decision with the singles |
| | 118 | commits, and the followers' digests |
| | 99 | heartbeats: 40 are regular, and the rest confirm reads |
| | 95 | cross-checks of reads |
| | 30 | pings |
| to the archives | 252 | entries, and 75 questions for reads |
| to the builder | 147 | answers to 127 calls, of which two in each round stage parts, and to 20 pings |
| to two gateways | 138 | answers to 98 calls, and to 40 pings |

Its core thread wakes 790 times a second, and each follower's 290. A ledger that clients do not read has no cross-checks.

## Before and after

`4fe36d3e` against the same with [cheaper signatures](../cheaper-signatures.md) and [fewer small allocations](../cold-turns.md), alternately, for 6 s each. No audit objected.
The neighbours changed all costs by a fifth from run to run, so each is also given as a multiple of the driver's cost in the same run.

| | before | after |
| --- | --- | --- |
| half of `tidewell`, on seven ledgers: µs a transaction | 631, 779, 697 | 765, 781, 640 |
| times the driver's | 16.0, 15.6, 16.1 | **14.8, 14.9, 15.7** |
| near capacity: µs | 181, 168, 179 | 169, 183, 158 |
| times the driver's | 14.6, 14.4, 13.7 | **13.9, 14.1, 13.5** |

That is 5% and 3% less, which agrees with the profiles. **It is far from the quarter that either target needs.**

## Who waits for a core, and behind what

A trace of the scheduler near capacity, on a real disk, with 19% of the seven cores' time idle:

| a core thread or a log thread waited behind | threads, on average |
| --- | --- |
| another core thread | 4.2 |
| a log thread | 0.6 |
| a thread that checks signatures | 0.5 |

**So rounds do not queue behind signatures**, as [we had guessed](where-the-time-goes.md#what-stands-in-the-way). They queue behind each other's core threads, and 60% of that waiting is while another core is idle.
The kernel had put the woken thread on a busy core. This one has a setting of its own that packs threads onto few virtual cores, which we did not change, so other kernels may differ.

Other policies for the checking threads, set from outside, at 36,000 tx/s in memory. The neighbours decided more than the policy did.

| | a round's mean, ms | bundles' p99 | |
| --- | --- | --- | --- |
| as they are, with a niceness of 10 | 19, 25 | 120, 132 | |
| with a time slice of 5 ms | 18, 13 | 137, 91 | The 13 is from a run that cost a tenth less. It may be worth a trial on a quiet machine. |
| all other threads with a slice of 0.5 ms | 33, 18 | 184, 126 | |
| `SCHED_IDLE` | 22, 15 | 738, 319 | Checks starve. The first run refused 48,000. |

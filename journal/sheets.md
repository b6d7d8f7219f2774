# Sheets, and a hot ledger's thread again

## The problem

A transaction cost about 200 µs on all nodes, and a hot ledger's own thread about 6 µs for each single or part. A model of that thread that never reads a body took 0.7.
So the plan was that workers turn each call into bytes and flat rows, with the effects of a dry run, and that the thread sees only those.

## What the profile said

`perf` with call graphs, of `capacity` at 18,700 tx/s on one ledger of each kind, on five cores of a busy Zen 5 machine. Sheets were already logged. Shares are of all samples, the driver's included.

| | % |
| --- | --- |
| users' signatures and Keccak | 21 |
| ledgers' threads: applying, without the second check | 7.4 |
| of that, the rules themselves, with the look-ups that they make | 0.75 |
| ledgers' threads: decoding calls and entries | 1.4 |
| ledgers' threads: Raft, archives, sockets, groups' signatures, allocating and the rest of each turn | about 19 |
| sender threads | 6 |
| gateways | 12.5 |

A dry run saves finding the keys and running the rules, but none of the look-ups. On the hot leader's thread alone that is about a fortieth, and the state's other work needs the state.
So **rows with dry runs were not built for ledgers**. They would be a second way to run every transaction, beside the one that early singles have just added. The builder does have them, since running parts is a larger share of its work.
The effort went to [the number of commits](sharing-commits.md), and to the waits for memory below.

## What was built

The worker that checks a job also encodes and compresses the bundles that pass. That is a *sheet*, and from format 11 an entry is just its sheets' bytes. A follower has a worker unpack an entry of 24 KB or more while it waits for the commit.
A shorter one takes less to unpack than a worker takes to wake.

- **Each form of a sheet is made once, by whoever asks first.** So no result depends on a worker, and there is no second path for a late one.
- **A sheet from which admission drops a row is made again**, on the leader's thread, at the old cost. Listing dropped rows in the entry would be cheaper, but would let refused transactions fill six disks.
- **An acknowledgement takes the outcomes of its own entry as they are.** Like a notice, they come straight from what the replicas compare. Otherwise each call with an early single would need a cross-check, which is four more messages and a round trip.

Packing took about a twentieth of the hot leader's thread in a profile where it was done there. On workers it costs the same, so no processor time is saved in all.

## Each change by itself

`examples/hot_thread`, with early singles. Separate runs differ by more than these gains. So one run switched each change off in turn, every 40 ms, and took the median of 20 or 42 such periods. That leaves out the cut and the housekeeping.

| | µs a single or part |
| --- | --- |
| **all on** | **4.12** |
| a table's keys are fetched in one loop, and it grows without fetching them first | 4.54 |
| the packer hashes each shape, even if it knows only a few | 4.39 |
| early singles' traces are not fetched ahead | 4.30 |
| nor are the statuses of new ids, before they are admitted | 4.30 |
| the thread itself checks each step against the rules | 4.16 |
| all off | 4.72 |

The last gain is within the noise, so it is only [a patch](sheets-rules-on-workers.patch).
The leader also forgets an admitted id when it is final, which keeps that set in the cache. It lasts too long to be switched like this, and the profile shows no clear gain.

A table's look-up waits for memory three times in a row: for the control bytes, the position and the entry. In a table of 4.2 million, with about 50 ns of other work for each key:

| | ns a key |
| --- | --- |
| no fetching ahead | 579 to 592 |
| the first two waits in one loop, as before | 201 to 230 |
| **a loop for each wait** | 164 to 185 |
| a table of our own, with one wait less and twice the memory | 157 to 169 |

## What was not built

| | would gain | why not |
| --- | --- | --- |
| Calls that stay encoded until a worker has them | A tenth of the hot leader's thread, and about 0.3 µs in all (by the profile). | Admission reads each bundle before its check, so that a refusal costs little. Gateways would have to send what it needs, and workers check that too. |
| Answers and notices that name rows | Under 1% (by the profile). | An early single needs no notice and no watch. The ids in an answer are also how a gateway catches a lying group. |
| Gateways that encode on their JSON threads | About 0.3% moves to other threads. | Their own thread was 13% busy where the hottest ledger's was 24%. |

## A bug that the profile found

With early singles, a run refused half of all singles on a machine with cores to spare. A gateway took any single that was final in its answer for a repeat, so [the rule of waste](overload.md) held honest senders to 4,000 a second.
No test sent enough singles to notice. The answer now says which singles ran as they were saved.

## Distance from the roofline

The thread takes about 4 µs on a busy machine, against the model's 0.7 to 1.2 without admission, Raft or early singles' traces. What is left, in its profile: running and writing 18%, parts 18%, fetching and writing statuses 12%,
admitting 12%, packing blocks 9%, decoding calls 7%. Nothing else is over 4%.

# Old history moves as streams, not as blocks

**The problem.** All history stayed on every replica and archive: 1,550 bytes a transaction over three replicas, and twice that with archives. The only bound, `retentionS`, deletes.
Setting it failed once the disks were full, since a node stops at its first failed write. A year's 584,000 files made a restart take 11 s.

## Options

Only the last was built. The others were judged by reading the code.

| design | why not, or why |
| --- | --- |
| A process follows the blocks through the API, and writes segments and an index of ids. Gateways read those for whatever is pruned. | This was the first plan. But failures, void parts, certificates with their votes and Ethereum's blocks are in no block. Each would need an export, and a second implementation of its answer, with *never* and *in doubt*. A restore gives heights a second meaning, so names would need generations. It is one more process to keep alive. |
| Archives move their segments. | They execute nothing and have no way to write to a group's log, so replicas could not agree on what they may drop. |
| Backups double as history. | They are pruned, run on the operator's machine, and hold every key. |
| **The store's own streams move, a segment at a time.** | They are the same bytes on all replicas, and only grow. Moving advances a stream's start, as pruning does, so fetching, scrubbing, archives, backups and restores needed no change. Every reader goes through `StreamReader::read`, so one branch there serves every method, EVM ledgers included. |

## Decisions

- **Objects are named by a hash, and the log keeps it.** So a store cannot give a wrong answer, and a network that is restored to an earlier cut overwrites nothing. The catalog costs 49 bytes for 64 MiB.
- **A majority reads each object back before it is dropped.** The leader's word would have been enough for S3. It is not for a leader with bad memory, for followers with wrong credentials, or for a folder that is not in fact shared. It costs up to three downloads of each object.
- **No node makes the store's folder.** At first each did. An independent reading showed that two leaders in turn, on hosts that lack the mount, would each write the same object to their own disks, and so make a majority. It also showed that a nearly full ledger still staged builders' bundles.
- **What is recent is counted in bytes, not in time.** Disks are then level at any rate, a quiet network keeps all at hand, and no clock is involved. A new retention frees nothing for one whole retention; a new store begins at once.
- **A read first runs with the store out of reach.** If it meets moved bytes, it runs again on a lane of its own. So a hung store takes none of the four threads that read recent blocks, and the core thread cannot wait for it by mistake.
  Reading the callers found two that would have. A builder reads a late ledger's link in line: it now reads ahead, and the next pulse finds it. One old bundle that is sent again shares a call with a thousand new ones: the gateway now asks for it apart.
- **Nearly full disks refuse work, but only if most of a group's are.** A leader that refused for its own disk alone would be worse than one that stops, since that fails over. A ballast file, as CockroachDB has, would cost each of `up`'s 47 processes its size.

## Defaults

`up` has a store by default, since all its copies are on one disk anyway. A deployment cannot have one: nobody but the operator knows a place that is as safe as three replicas. The example description names one, and `init` warns if there is none.

## Figures

All are from a development build on a shared and overloaded machine, with a folder as the store.

**Disks and memory.** One payments ledger, one ticketing ledger, a builder group and three archives ran for 1,784 s, at 1,500 singles and 1,500 bundles a second, with `keep_bytes` of 20 MB. The figures are MB over all nodes of a kind.

| minute | 5 | 10 | 15 | 20 | 25 | 29 |
| --- | --- | --- | --- | --- | --- | --- |
| nodes' disks | 3,120 | 4,551 | 4,209 | 5,485 | 4,768 | 4,959 |
| the store | 173 | 411 | 650 | 874 | 1,082 | 1,258 |
| memory of payments | 776 | 896 | 1,020 | 1,062 | 1,061 | 1,130 |
| memory of ticketing | 721 | 886 | 907 | 1,066 | 1,185 | 1,246 |
| memory of builders | 417 | 548 | 551 | 582 | 578 | 651 |

From minute 10 the disks stayed between 4.0 and 5.8 GB, and each leader's recent history was within 2% of its bound both times that it was read. The ticketing ledger's memory kept growing. So did its state, to 1.8 million keys, and the two were not measured apart.
In minute 28 memory rose by about 30% for a moment. In all, 2,966 of 5.35 million transactions were refused.

**A wrong guess.** A first run of 30 minutes, at 2,000 tx/s and 100 MB, did not look level. Files are freed as whole segments of 64 MiB, and its slower streams had not yet freed their first. Its audit read all 3.6 million transactions back, most of them from the store, and found no violation.

| what | figure | how |
| --- | --- | --- |
| bytes in the store | 237 a transaction | The slope over 50 s of `tidewell`'s mix, at a quarter of its rate on four ledgers. Half singles and half bundles take 260. A signature, an id, a salt and an address alone are 121 bytes that cannot be compressed. |
| a year's restart | 0.18 s more | `cargo run -p sb-store --example a_year` opens 585,000 objects and 1.5 million signposts. That is 66 MB, which it reads from memory and not from a disk. No real process was aged so. |
| CPU of moving | 0.6% and 1.0% of the nodes' | The `history` threads in those two runs. Waits were not compared with and without. |

## What is left

- Followers do not sign what they have verified, so a stolen leader can log a false object for history beyond `keep_bytes`. Replicas share their group's key, so they have nothing to sign it with.
- An EVM ledger's index of hashes stays on the nodes. A search for a new hash reads a page of every round, so with that index in the store every wallet's poll would depend on it. Merging rounds would mend that.
- A status call reads its old ids one after the other, within 1.8 s. Ids of the same few seconds share pieces; scattered ones cost a request each.
- Probes read one piece every 10 s on each replica, so a single rotten object among a year's may go unnoticed until it is asked for.
- Archives keep no reserve of room.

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

## What is left

- Followers do not sign what they have verified, so a stolen leader can log a false object for history beyond `keep_bytes`. Replicas share their group's key, so they have nothing to sign it with.
- An EVM ledger's index of hashes stays on the nodes. A search for a new hash reads a page of every round, so with that index in the store every wallet's poll would depend on it. Merging rounds would mend that.
- A status call reads its old ids one after the other, within 1.8 s. Ids of the same few seconds share pieces; scattered ones cost a request each.
- Probes read one piece every 10 s on each replica, so a single rotten object among a year's may go unnoticed until it is asked for.
- Archives keep no reserve of room.

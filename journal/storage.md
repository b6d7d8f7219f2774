# Storage: state in memory, on streams that every replica shares

## The problem

A ledger replica holds 4.2 million accounts in at most 100 bytes each, and 36 such replicas share one machine. Applying a
command must never wait for the disk, and a checkpoint must not show in a bundle's wait. A replica that is behind, empty or
damaged has to be mended by its peers without stalling them. Blocks and statuses pile up for ever, unless they are pruned.

## What was chosen

Everything durable is an append-only stream whose bytes follow from the Raft log alone. Live state is a map in memory with a
journal (`Table`). History is on disk with a sparse index (`Shelf`). Statuses are in memory until their ids expire, then sorted
onto a shelf (`Registry`). A checkpoint is an fsync and a small manifest. The front page of `crates/infra/store` has the details.

## Measured: memory against an on-disk store

Both sides were built behind one interface. Commit `6599c22` adds the side on `fjall` 3.1.13, and `e30b3bc` is the version that
was measured. The benchmark without it is `crates/infra/store/examples/state_bench`.

- **Accounts**: 4.2 million; 100 slots of 20,000 transfers, senders Zipf 0.6 and receivers Zipf 1.0. An update is a read and a write.
- **Statuses**: 120 slots of 50,000 ids that live 30 slots, each looked up (a miss) and inserted. Then 44,500 lookups of expired ids.
- Both sync every 10 slots on another thread. `fjall` has a 256 MiB cache and pinned filters, gets each slot's changes as one batch
  with repeats merged, and is loaded by its bulk ingestion.

Three runs each, alternating, on a 32-core VM that had other work (load average 5 to 8). Files were in the page cache throughout.
Times for an update, an id or a slot are those of the applying thread.

| | this store | `fjall` |
| --- | --- | --- |
| an update, µs | 0.54, 0.59, 0.58 | 7, 8, 8 |
| worst slot of transfers, ms | 26, 30, 28 | 634, 1,000, 755 |
| peak memory under transfers, MiB | 169, 169, 170 | 438, 433, 439 |
| genesis, s | 2.3, 2.6, 2.5 | 1.6, 1.6, 1.7 |
| peak memory at genesis, MiB | 172, 172, 173 | 157, 157, 157 |
| opening after the transfers, s | 0.51, 0.52, 0.54 | 0.46, 0.33, 0.31 |
| disk after the transfers, MiB | 199 | 143 |
| an id, µs | 0.21, 0.19, 0.21 | 2, 2, 2 |
| worst slot of ids, ms | 20, 17, 16 | 337, 412, 466 |
| peak memory under ids, MiB | 119, 120, 136 | 228, 232, 233 |
| opening after the ids, s | 0.18, 0.20, 0.21 | 0.83, 0.82, 0.89 |
| lookup of an expired id, µs | 4.7, 5.0, 5.1 | 6.8, 6.7, 7.6 |
| disk after the ids, MiB | 319 | 284 |

In one longer run of this store (800 slots) the disk held 533 MiB, segments
that linger included, opening took 0.61 s, and memory was unchanged: about 42 bytes an account for the whole process.

`fjall` wins on genesis, on opening the accounts and on disk space, and it could hold more accounts than there is memory for. But
its worst slot is longer than a ledger's whole grace, an update costs 13 times as much, and with a cache large enough to reach even
that speed it uses more memory than simply holding every account. So state stays in memory.

## What went wrong, and wrong guesses

- The first `fjall` run was stopped after ten minutes. A stack trace showed a lookup reading and checksumming a table's whole Bloom
  filter from its file: by default deep levels' filters are not pinned. Pinned, the same run took 32 s.
- An update was expected to take about 0.1 µs plus cache misses, and the misses were expected to be the smaller part. An id, whose
  second's map fits in the cache, takes 0.2 µs; an account takes 0.5 to 0.6. Presumably that is three dependent misses (control
  byte, position, entry) on 4 KiB pages; it was not profiled. It is about 1 µs a transfer beside 37 µs for a signature, so it was left.
- Restart was expected to be the price of keeping state in memory. At this size the price is 0.2 s.

## Reasoned, not measured

| choice | instead of | why |
| --- | --- | --- |
| A journal, copied forward a little each slot | Snapshots of the map | Cloning the map stalls the replica, and a copy-on-write snapshot can double its memory. Copying as many bytes as were journaled at most doubles the writes, and an idle ledger writes nothing. From format 11 it [copies half as much](bytes-on-disk.md). |
| Journal records name entries by position | By key | An update is about 9 bytes, not 29. Positions also fix the order of entries, so a restored table tidies exactly as one that never stopped. |
| Identical streams on all replicas | Sending a snapshot | Any peer can serve any frame straight from its files, only what is lacking is sent, a fetch survives a change of peer or checkpoint, and repair is the same code. The cost: pruning must follow from the log, and a replica whose history was given up by an override must erase its store. |
| Only whole frames in segments, the partial one in the manifest | Rewriting the last frame, or framing each flush | A rewrite that tears damages checkpointed bytes. Frames cut at flushes would differ between replicas. |
| Index shards of unequal size | Equal shards | Equal shards all fill, and rehash, at the same moment. |
| A bound on how many ids one slot retires | Always a whole second | Clients choose expiries, and may all choose the same. Such a second goes to disk as several runs. |
| Dropped segments linger for four checkpoints | Removing them at once | Readers and fetching peers that started earlier can finish. |

## Unreadable sectors

A read that failed with `EIO` stopped the node, at every start, although a peer had the bytes. Such a sector is now read as zeros, so the checksums
that were already there find it, and no second way of repair was needed. Three things did not follow by themselves. The marker's two copies shared a
sector, so each now has its own. A write to a part of an unreadable sector fails, so a file of the log that has one is removed instead of being
written over; frames are whole sectors, and mend them. And a sector at the log's end takes with it the record of how far the log went, so that an acknowledged
batch looks torn: with that on both its holders, a test read stale state. Such a replica now counts as one that has forgotten. A failed write or fsync still stops the node. No really failing disk was tried.

## Known limits

- A registry holds about 50 bytes for each id that has not expired. At 150,000 ids a second that all live the full ten minutes, that
  is 4.5 GB by arithmetic, and as much journal to read at a restart. Wallets that choose short lives cost little.
- A shelf keeps the place of each late record in memory until it is pruned, so they must stay rare.
- A checksum says that a frame is what some replica wrote there. That replicas wrote the same is checked by a digest:
  see [divergence.md](divergence.md).

## How it is tested

`crates/infra/store/tests` runs random logs against a plain model on a disk in memory. The disk fails between any two operations and then
loses power; segments are flipped, cut and removed. The survivor must match the model, and match byte for byte a replica that never
crashed and checkpointed at other moments. These tests found no bug, so they were tried on eight deliberate ones (each of four syncs
left out, the tidying position forgotten, the journal cut too far, late ids not restored, a checksum that skips the payload), and
caught each.

# Bytes on disk

## The problem

With all nodes on one machine, `on-sale` sent its disk 390 MB/s. Such disks take 330 to 730 MB/s, and when one slowed down the p99 was [670 to 1,880 ms](stalls.md).
The aim was 2 KB for a transaction on all nodes together, with no fewer copies. **It is missed: `on-sale` went from 4.7 KB to 3.7.** The floor below shows why.

## Where the bytes go

A library that was loaded into every node noted each write and fsync. The nodes had a file system to themselves, on a loop device, whose counters give what reaches a disk.
The load is the on-sale's mix at 8,000 tx/s on four ledgers, with lives of 15 s, so that statuses retire and archives copy checkpoints. Figures are bytes for a transaction over 50 s, from one run each.
Archives write about two fifths of each.

| | before | after | what changed it |
| --- | --- | --- | --- |
| logs and archives' journals | 2,511 | 2,074 | packed sheets; rounds without ids |
| zeros ahead of those | 431 | 421 | |
| blocks' linked sections | 1,169 | 905 | packing |
| blocks' own sections | 433 | 330 | packing |
| statuses' journals | 429 | 311 | the short form |
| retired statuses | 367 | 297 | the short form |
| tables of state | 405 | 251 | resting |
| checkpoints' heads | 124 | 171 | they now hold the ids that were lately staged |
| links, evidence, hashes, indexes | 114 | 118 | |
| **written** | **5,983** | **4,878** | |
| the same in whole pages, since each fsync writes its last page again | 6,924 | 5,757 | |
| **reaching the device**, with inodes and bitmaps | **8,067** | **6,758** | |

The last two rows follow the count of fsyncs, which is about five times as high for a transaction as at the real sale.

## The floor

An id's hash, a salt, a signature and a payer's address are 119 bytes that cannot be shortened. In that mix a transaction is logged by 2.2 groups, and is in the blocks of 1.7. Each has six disks.

| if each group writes | bytes for a transaction |
| --- | --- |
| those 119 bytes in its log, and nothing else | 1,590 |
| also one status, and the changes of its state | 2,100 |
| also those bytes again in its blocks | 3,300 |

So 2 KB is below the floor of this mix, even if bodies are written once. `capacity` has fewer bundles, and the same rows give 1,090, 1,500 and 2,400.

## What each change gains

Each changes other files, so the table above gives its gain by itself. The exception is the log's row, which is split by arithmetic.

| change | gain | cost |
| --- | --- | --- |
| **Packing.** Names, the shapes of steps and addresses are spelled out once, and then named by how far back that was. A payment to a known payee takes 125 bytes, where it took 193 in a block. | 370 in blocks, about 210 in logs | Reading a block decodes its own section. The packer's output is part of the format. |
| **Rounds without ids.** A part is named by how long ago it was staged, which is mostly one byte. Only the leader's own entries count, since it knows that nothing comes between them. | about 230 | Heads hold the ids of 64 entries: about 50 at this load, and less at the sale's. |
| **Short statuses.** A journal's record leaves out what it shares with the one before, and a run lists its distinct statuses once. They take 27 bytes each, where they took 40 and 36. | 190 | Looking up a retired id takes two more small reads. |
| **Tables rest** until their journal is about three times their size. | 150 | A restart may read a quarter more journal. |
| **All retired files of a log are written over.** A replica kept one, and an archive none. | See below. | Up to 96 MB more on a replica, and half of an archive's journal. |
| **Long writes are synced in steps** of 512 KiB, or more where fsyncs are slow. A busy ledger's head has about 12 MB, and an archive synced 4 MiB of fetched frames at once. | Beside 80 MB/s in bursts of 8 MiB, six logs' fsyncs had a p99 of 9.0, 8.7 and 8.2 ms, and with steps 6.6, 6.6 and 6.3. That is a microbenchmark on a shared disk. | More fsyncs, which nothing waits for. |

With `tidewell`'s mix on the same four ledgers, the nodes now write 3,616 bytes a transaction, and the device gets 4,722. One copy of the history grows by 220. The manual allows 300, since more ledgers have more headers and evidence.

Files retire only after a minute or two, so writing over them does nothing for a short run. In the third minute of a run at 5,600 tx/s, zeros fell from 564 bytes a transaction to 322, and discards from 1,104 to 156.
That minute wrote 5,285 bytes a transaction, against 6,917, and the device got 7,843, against 10,165.

The whole on-sale, shortened to 25 s and 12 million accounts, ran alternately on a quiet machine of 32 cores. The later build also has workers encode sheets, and lacks the steps.

| | before | after |
| --- | --- | --- |
| bytes written for a transaction | 4,703, 4,775, 4,590 | 3,677, 3,643, 3,656 |
| MB/s to the disk | 389, 349, 400 | 326, 297, 312 |
| a ledger's mean fsync, ms | 2.9, 6.5, 3.0 | 2.7, 3.9, 2.6 |
| bundles' p99, ms | 205, 2,613, 221 | 215, 438, 188 |
| cores that the host withheld | 0.1, 4.5, 0.2 | 0.1, 1.7, 0.0 |

**With a healthy disk the wait hardly moves.** No run met a slow disk, so the gain there is inferred.

## Not built

| idea | it would save | why not |
| --- | --- | --- |
| A stream of sheets, at which blocks point | nothing beyond packing | Copying a sheet from the log still writes it twice, on archives too. |
| **Keep the log's files as history**, with a local map from a stream's frames to places in them | about 1,100, and it is the only large saving that is left | An archive's journal mixes groups, so one quiet ledger's history would pin every busy one's log. That needs a collector, whose mistake would strike all six copies alike. Disks would also keep votes, failures and the builder's log for good. |
| Write a large sheet straight to its stream, and only its place to the log | the same | Each commit would need a second fsync, and an archive one for each group. |
| Blocks without ids, which a reader works out again | 270 | Followers do not hash every body. One false id from a faulty leader would then spoil the receipts of its whole block. |
| Shorter hashes for retired ids | 130 | Two transactions could then be made to share a status. |
| Checkpoints just after a link's end, when heads are smallest | about 100 | They are tied to housekeeping, which comes 650 ms into each second. It was not tried. |

No fsync was removed. A commit needs one on each replica and archive, so fewer can come only from fewer entries.

## Earlier

At first `on-sale` wrote 11.2 KB for each transaction at a tenth of its rate. Two changes, which were not timed apart, brought that to 5.7.

| change | gain by itself, estimated from the sizes of files | |
| --- | --- | --- |
| No zeros ahead of a log whose batches average over 6 KB. | up to 3 KB | A quiet log keeps them, since they halve its fsync. The old rule looked at one batch, so a small one among large ones brought a whole runway. |
| The leader compresses long commands with LZ4, once for six disks. | 1.5 KB | It costs under 1 µs a bundle, by the library's speed. |
| zstd instead | 0.3 KB more | Not taken: the builder's thread is the other limit. |
| Compress blocks with a library | 0.9 KB | Not taken. Replicas' files must be equal byte for byte, so its version would become part of the format. |

## Wrong guesses

- We took the disk for the only cause of the collapse. Runs with their files in memory collapsed too, on a host that was short of processors.
- We expected blocks that point at sheets to save a fifth. That prototype kept its sheets in memory, and so left out the second write.

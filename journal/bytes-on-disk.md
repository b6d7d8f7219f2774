# Bytes on disk

**The problem.** With archives, `on-sale` wrote 11.2 KB for each transaction at a tenth of its rate. At 80,000 tx/s that would be 900 MB/s, and `dd` gets 620 to 760 MB/s
from the disk that all nodes share. Each bad run had fsyncs of 10 ms or more, with only 14 cores busy.

The sizes of the files of a run gave these shares. Zeros are what was written and is in no file.

| KB a transaction | replicas | archives | LZ4 leaves | zstd -1 leaves |
| --- | --- | --- | --- | --- |
| logs | 2.1 | 2.1 | 53 to 69% | 39 to 61% |
| blocks, ids and statuses | 1.9 | 1.9 | 58 to 79% | 49 to 73% |
| zeros ahead of the logs | about 1 | about 2 | | |

| change | gain by itself, estimated from that table | |
| --- | --- | --- |
| No zeros ahead of a log whose batches average over 6 KB. | up to 3 KB | Taken. A quiet log keeps them, since they halve its fsync. The old rule looked at one batch, so a small one among large ones brought a whole runway. |
| The leader compresses long commands with LZ4, once for six disks. | 1.5 KB | Taken. It costs the leader's thread under 1 µs a bundle, by the library's speed. |
| zstd instead | 0.3 KB more | Not taken: the builder's thread is the other limit. |
| Compress blocks | 0.9 KB | Not taken. Replicas' files must be equal byte for byte, so the compressor's version would become part of the format. |

Together, and with larger entries from [the beats](beats.md), the whole `on-sale` writes 5.7 KB a transaction, and `tidewell` 6.1 where it wrote 8.0.
**The two changes were not timed apart.** Fsyncs still take 7 ms at the sale's peak. Ids and signatures do not compress, so the next step is to write each body once.

**A wrong guess.** We took the disk for the only cause of the collapse. Runs with their files in memory collapsed too, on a host that was short of processors.

# An indexer ran the calls of clients that had gone

**Found by** an independent test of the clients.

**How it showed.** 64 clients asked for a large seat map for 10 s, and each gave up after 0.1 s. With no client left, the indexer then answered nothing for 25 to 46 s, not even `/healthz`.
The SDK repeats a call after a second of silence, so at 40% of the capacity one pause of 5 s took the median wait from 40 ms to over 4 s, and it stayed there.

**Cause.** Each call went straight to the queue of the runtime's four blocking threads. That queue has no bound, and keeps a call whose connection has closed.

**Fix.** A call waits for one of four permits before it gets a thread. A call over HTTP that is dropped leaves that line. The pages take no permit, so they wait only for the calls that are running.

**Test.** "an indexer drops the calls of clients that have hung up" in `e2e/lookups.test.mjs`. It compares processor time. Without the fix, abandoned calls cost 47 ticks where as many answered ones cost 49.

## Readers made its log grow without bound

**How it showed.** With eight clients that kept asking for a map of 60,000 seats during a sale at 1,500 tx/s, an index of 58 MB had a log of over 1 GB after 110 s. `usedBytes` left the log out.

**Cause.** SQLite begins its write-ahead log again only while nobody reads from it.

**Fix.** Past 256 MiB the writer copies what it can, then holds new calls back, waits for those that run, and copies the rest (`log.rs`). SQLite's own `RESTART` would also wait for a reader of another process, such as an operator's shell.
In the same case, the log reached 256 MiB after 55 s and stayed there.

**Tests.** `the_log_is_begun_again_though_readers_always_overlap`, and "an index's size counts its write-ahead log" in `e2e/lookups.test.mjs`.

## What is left

- At 8,000 tx/s with 3 million users, the one writer filled its core within four minutes in one run, and the lag rose from 1 s to 2 to 4 s. A second run kept up for 200 s. Tables that are keyed by account change more pages for each transaction as they grow.
  A model of its writes in SQLite alone had 2.5 million accounts, and changed 10,000 of them in a cut, on tmpfs and busy cores. No setting was worth taking without a run at full size:

  | ms of CPU and MB written, for one cut | as it is, in two runs | holdings written in order | with a memory map |
  | --- | --- | --- | --- |
  | pages of 4 KiB | 320 and 112; 299 and 122 | 289 and 113 | 282 and 114 |
  | pages of 1 KiB | 318 and 40; 348 and 50 | 321 and 43 | 367 and 47 |

  Folding the log is a tenth of that, so a thread for it would gain little. Small pages would help a slow disk. The cure is a history that is only appended to, which older releases could not read.
- By reading, the calls of a WebSocket that has closed are still run.

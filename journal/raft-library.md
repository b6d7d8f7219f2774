# The Raft library, and the log under it

## The problem

Every ledger and the builder need Raft from an existing library. The same code must run in the simulator, on a simulated
clock, network and disk. Rule 9 needs a say in every vote. A new leader must be at work within 500 ms, at the worst.

## The library (reasoned; only `raft` was built)

| option | for | against |
| --- | --- | --- |
| `openraft` 0.10 | Maintained; brings snapshots and membership. | Async: the simulator would need a runtime with paused time and unstable flags. Rule 9 would hang on several switches, and earlier trials lost 50 acknowledged writes with one of them wrong. |
| `raft` 0.7 | No I/O. Every message passes through our hands. | No release since 2023. Panics when a wiped follower is told to commit what it no longer has. Draws its own random timeouts. |

We use `raft`, for votes, log matching, commitment, flow control, ReadIndex and the transfer of the lead. Its drawbacks go away as follows.

- **It is never ticked.** Our own deadlines, in milliseconds, tell it when to campaign or beat. So its random timeout is never consulted, a pause
  cannot become a burst of ticks, and an idle replica sleeps until its next deadline.
- **A leader resets its record of a follower whose incarnation has changed**, so the panic cannot arise.
- **It sends no snapshots.** A leader only tells a follower that it is stranded. The follower fetches a checkpoint from any peer, followers first.
- We drive `Raft`, not `RawNode`. `Ready` holds back all of a follower's messages until its fsync, heartbeat answers too, so slow disks would look like
  dead replicas and delay reads. Ours wait only for what they promise (`consensus/outbox.rs`).

## The log

`raft-log` and `raft-engine` open real files, so the simulator could not cut their power. Ours is small, and has two unusual features.

- **Each entry names the one before it, and each batch names the log's end.** Recovery follows the names backwards. There is no truncation record to
  lose, and mending from peers is the same walk.
- **A receipt follows each fsync.** Bad bytes before a receipt are damage; after the last one, a torn write. Without it a flipped bit in the last batch
  would pass for a write that was never acknowledged. It costs one small write and no fsync.

Old segments are renamed and written over. Measured with 39 threads, each writing 4,000 bytes and syncing about every 5 ms, on ext4 on a 32-core
VM that had other work, two runs each:

| file | fsync p50 | p99 | CPU a batch |
| --- | --- | --- | --- |
| growing | 0.50, 0.45 ms | 1.43, 1.05 ms | 132, 117 µs |
| already written | 0.22, 0.24 ms | 0.63, 0.59 ms | 70, 76 µs |

## Elections and slow leaders

This was the first design. [`failover.md`](failover.md) has what replaced its timers, and why.

Heartbeats come every 50 ms. Voters time out at 300 ms, 330 ms and so on in the order of their numbers, plus the measured round trip. A leader whose lag
(own fsync, plus round trip, loss and fsync of the nearest majority) stays above twice a peer's and 60 ms more hands over. A leader applies what a majority
has on disk even before its own fsync returns, so its slow disk does little harm meanwhile.

Measured **in simulated time** (`crates/infra/replica/tests/group/elections.rs`; links of 1 ms, fsyncs of 1 to 3 ms, groups of 3 and 5, 500 seeds a row): the
longest wait for a commit after the fault.

| fault | mean of seeds | worst |
| --- | --- | --- |
| leader killed, frozen or cut off | 321 ms | 326 ms |
| leader can send but not hear | 472 ms | 479 ms |
| leader has a slow disk (80 ms, 3 s), a delay (100, 250 ms) or 30% loss | 250 ms | 802 ms |
| one follower slow, frozen or cut off | 8 ms | 8 ms |
| every link loses 20%, for 10 s | 135 ms | 511 ms |
| leader killed while every link takes 300 ms each way | 3,609 ms | 3,628 ms |

An idle group of three sends 160 messages a second, and its three processes wake 145 times a second in all.

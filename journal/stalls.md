# Stalls under rounds

## The problem

With rounds, a bundle waits for a gateway's beat, its save, and three commits that each need a majority and two archives. Whatever stalls one of those is the p99.
The prototype gave `tidewell` 80, 809 and 288 ms in three runs, and 0.3.0 missed its bound at 119,000 tx/s with a fifth of the machine idle. Neither had been traced.

## How it was traced

Each node logged every disk call and every turn of its core thread that took 10 ms, with the turn's CPU time. A script sampled the disk's counters and stolen time every 10 ms, and joined events that overlapped.
All runs are release builds without LTO, on fresh virtual machines of 32 EPYC cores **without AVX-512 IFMA**, so signatures take the slow path. All nodes share one ext4 disk, which has no journal. Figures are bundles' p99 in ms, one for each run.

## Five causes

| | what it looked like | now |
| --- | --- | --- |
| **The store's writes** | All 39 replicas wrote their blocks at the slot's end, and synced 2 MiB at a time. Three such syncs held up all 42 logs for 20 ms. At the on-sale, about 100 MB went out in 150 ms. | spread |
| **Checkpoints** | All replicas made theirs in the same instant: 108 MB on `tidewell`. | staggered and spread |
| **The cut** | A hot ledger runs a second's singles in one turn: 10 to 15 ms on `tidewell`, and 40 to 120 at the on-sale. On a healthy machine most stalls over 30 ms begin there. | **open** |
| **Memory that the machine has never used** | The first heavy run on a machine collapsed in three of three on-sales: 5,915 with 0.3.0, and 3,559 and 6,213 with rounds. Core threads' longest turns took three times the CPU. Later runs refused nothing. | **open**, as in [the on-sale](the-on-sale.md) |
| **The disk slows down** | For seconds to minutes it took only about 350 MB/s, and a flush took 1.5 ms in place of 0.13. The on-sale writes 330 MB/s, so fsyncs took 11 to 18 ms, and the p99 was 670 to 1,880. | **open**: only [fewer bytes](bytes-on-disk.md) can help |

The last two belong to the machine, and either would explain the prototype's two slow runs and the idle cores at 119,000 tx/s. That is inferred: those runs were not repeated.

## What each change gains

| change | by itself |
| --- | --- |
| **Spread writes.** A job of the store is synced in steps of 256 KiB or more, with random pauses that add up to about 900 ms. A backlog of 32 MiB is written without pauses, and so is everything while a replica fetches frames. | The on-sale with a healthy disk: 305 without, 263 with. With a slow disk it shows no gain: 1,338 and 679 without, 1,881 and 671 with. |
| **Staggered checkpoints.** Each replica, and each archive for each group, shortens its period by up to a third, by its name. | Not measured alone. With the first form of spreading, on the prototype: the on-sale at 56,000 tx/s went from 229 to 184. On `tidewell`, stalls of 20 ms went from five to one in 32 s, and the p99 did not move: 84 and 85. |
| **Steady beats.** Gateways send the builder its bundles on shared beats of 5 ms, and its leader logs them at once. Both used to wait up to 16 ms, and less only near the close. | Not measured alone. Bundles' acknowledgements on `tidewell` have a p99 of 19 to 22, against 41 before rounds. |

No fsync was removed. Spreading keeps a block in memory for up to a second longer, and staggering makes checkpoints about a fifth more frequent.

The first form of spreading took half a slot. That doubles the store's rate for that half, which with the logs is more than a slow disk takes, so it now takes the whole slot. The two forms were not run against each other.

## The floor

On these machines a small fsync takes 0.5 ms alone, and 1.8 ms when 36 are made together. A hop that wakes its reader takes about 0.08 ms.
A bundle needs seven fsyncs in a row: its save, and a majority and then the archives for each of three commits. One of them is shared with all ledgers. It also needs about 24 hops. **So the floor is about 7 ms**, and with a beat of 40 ms it is 27 at the median and 47 at p99.

`tidewell` has 46 and 69. At the median, about 4.5 ms pass in the load driver and on the way to the gateway, 20 in waiting for the beat, and 14 in the round: 2 to read, 2.6 to log, 7 to vote, and 2.4 to decide.
The other 7.5 are the gateway's beat, the save and staging. The p99 comes from the slot's end: rounds of 20 ms gave 36 and 65, for a quarter more CPU.

## What did not work

| idea | result |
| --- | --- |
| Checking signatures under `SCHED_IDLE` | The prototype's on-sale at 56,000 tx/s: 184 and 184. At 80,000 it gave 723, with later acknowledgements, where other machines gave 459 and 428 without it. |
| Slices of 0.5 ms for core and log threads | 579 in the same series. |
| Sending digests and answers after 1 ms of applying, not 20 | One run promised a gain, at about 320 a second. The next series showed none: 320 with it, and about 250 without. |
| `O_DIRECT` and `O_DSYNC` for logs | In a microbenchmark, 0.45 ms against 0.51. It was not built. |
| Keeping retired files to avoid discards | Removing 16 MiB every 40 ms left small fsyncs at 2 ms, so it was not built. |

Wrong guesses:

- **We blamed the gateway for turns of 20 to 100 ms at each cut.** The tracing caused them: the log of slots had a line for each transaction's wait. It no longer has. The run of 6,213 above had that load too.
- **We touched 48 GiB before the runs, to rule out fresh memory.** No run then collapsed for memory, but the disk was slow for part or all of ten of the next fourteen on-sales, against two of thirteen on other machines. The two may be connected in the host.

## Not mended

A replica that replays its log after a restart reads no messages until it has finished: 0.7 to 1 s for a builder on `tidewell`. `MAX_APPLYING_MS` only lets it send. Its peers commit without it meanwhile, and no bundle was late for it.

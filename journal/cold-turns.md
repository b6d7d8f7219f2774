# Cold turns

## The problem

With rounds, a replica wakes hundreds of times a second, and finds little in the processor's caches. Half of `tidewell`'s cost is such turns and their messages, and [its profile is flat](runs/the-cost-of-a-transaction.md).
So we tried what makes every turn cheaper. **Nothing gained over 5%, and only the smallest change was taken.**

## Measuring a few percent on a busy machine

Whole runs differ by a fifth, and even their ratio to the driver's cost by 3%. But a group's two followers do the same work at the same moments. So one of them got the change, and their processor times were compared within one run.
With no change the ratio was 0.98 to 1.02. Both must run the same file: followers that ran a file of their own cost 8% more, since fewer processes shared that code in the caches.

Each cell lists every run, for ledgers' followers, on four ledgers. Under 1 is a gain. Half of the runs of the first two rows had the roles swapped, and are given inverted.

| | at 2,600 tx/s | at 29,000 | |
| --- | --- | --- | --- |
| the program's code in huge pages that all nodes share | 0.96, 0.95, 0.96, 0.99 | 0.99, 1.00 | [a patch](cold-turns-huge-pages.patch) |
| each thread reuses the blocks that it has just freed | 0.98, 0.99 | 0.99, 0.99 | [a patch](cold-turns-warm-blocks.patch) |
| its first sketch, for blocks up to 1 KB | 0.99, 0.98 | 0.97, 0.97, 0.99 | |
| `jemalloc` | | 0.99 | |
| prefetching the next free block | | 0.98 | |
| delaying TCP's acknowledgements | 1.02, 0.97, 0.97 | | |

- **Huge pages** also saved the builder's followers 4 to 7% at the light load, and archives 1 to 4%. Whole runs had shown nothing, as in [an earlier try](sharing-commits.md#wrong-guesses) with private copies.
  They are not taken, since they need a kernel that can collapse a file's pages, and every node would report about 50 MB more of resident memory, though all share it. That would also loosen the soak's bound on growth.
  The patch is worth applying on a host with many nodes, once the lab counts memory without the program's file. No tests were run with it.
- **Reusing blocks.** `mimalloc` hands out a page's other free blocks before one that was just freed, and 3% of all samples are where it reads the next. We took that for the possible gain.
  It seems that most of those misses only move to whoever first writes to the block. One or two percent do not pay for 150 lines of an unsafe allocator.

## Fewer messages

An append can stand for a heartbeat while no follower lacks anything. With rounds that would end the regular heartbeats, which are a twentieth of all messages (counted) and about 2% of the cost (reasoned).
[The patch](cold-turns-appends-as-heartbeats.patch) has two tests of its own, and passes the replica's. Of 933 tests of groups and in the simulator, it failed three that pass without it:

- A staircase of clock steps gave 219 blocks against a bound of 218. Without the patch, two other seeds of 14 do the same.
- 14 singles were refused after a builder's outage.
- A story of a lying ledger did not get the chain that it needs.

The last two were not traced, and may be no more than another draw of the seed. So it is not taken.

Callers also ping twice as often while any call is open, though only an overdue one needs that. That is about 3% of messages, and was not tried.

## What was taken

A replica's short lists of members, clocks and reports no longer go on the heap. A leader made one for every transaction that it admitted, to read its group's time.
That function had 0.6% of all samples, so the gain is below that, and was not measured by itself.

## What stands in the way

`tidewell`'s 5.5 cores need fewer rounds, fewer messages in each, or one process for all of a host's replicas. Each changes what a user gets or what a failure costs, so none is a matter of tuning.
Link-time optimisation of the whole program, and optimisation by profile, were not tried. Since sharing the code's cache lines is worth 8%, laying the code out by a profile looks the most promising.

# The ledgers' long turns

## The problem

In [`cloud`](runs/cloud.md) the ledgers' core threads had 67 turns a second of 10 ms or more, and those took 27 ms on average. Every bundle waits for its busiest ledger's turn.
We expected the cut, the seal or the checkpoint. On a built-in ledger it was none of them.

## How it was measured

The leaders' core threads were sampled by `perf` at 2 kHz, with their stacks. [One network](long-turns.toml) has the busiest built-in ledger of `cloud`, and [another](evm-rehearsals.toml) its two EVM ledgers.
Each group had one replica, and all nodes and the driver shared four cores of a busy virtual machine. So the threads' own times are of use, and the clients' waits hardly are. **Nothing here ran on several machines.**

## On a built-in ledger they were new huge pages

The profile is flat. A second's rounds take 27 ms to hold and 20 to settle, their certificates 4 and their votes' signatures 2. The cut takes 2.5 ms.
But five unrelated functions each had about 2 ms a second in the kernel, and each of those was **one** fault of 10 to 19 ms.

The allocator asks for huge pages, and this kind of virtual machine gets its memory from its host only at the first touch. A small program measured 6.9 ms for a fresh huge page, and 0.13 for one that the guest had used before.
A node whose tables grow meets a fresh one about once a second. [An earlier try](the-builders-rows.md) had looked only at their share of the time, which is small.

These are for all seven nodes' core threads. Each cell lists every run. A stall is a fault of 3 ms or more.

| | stalls in 10 s | faults, ms a second | the two ledgers' memory, MB | their cores |
| --- | --- | --- | --- | --- |
| *before rounds overlapped* | | | | |
| huge pages throughout | 11, 19, 20 | 9, 12, 15 | 587, 602, 600 | 1.35, 1.26, 1.41 |
| another thread touches the next huge page | 3, 15 | 2, 9 | 669, 697 | 1.23, 1.24 |
| the next two ([the patch](long-turns-prefault.patch)) | 1, 5 | 1, 3 | 668, 720 | 1.41, 1.26 |
| no huge pages | 0, 0 | 6, 6 | 389, 396 | 1.28, 1.31 |
| *with overlapping rounds* | | | | |
| huge pages throughout | 19, 25, 32 | 14, 22, 23 | 607, 624, 639 | 1.52, 1.67, 1.51 |
| **huge pages only while a replica loads** | **0, 1, 0** | 9, 21, 7 | 467, 470, 463 | 1.50, 1.22, 1.49 |

- **Touching ahead** needs a wrapper around the allocator, adds up to 70 MB to a node, and still misses large blocks.
- **No huge pages** would also take them from a large ledger's tables, which are made as it loads. So a node now turns them off once it has loaded, and keeps those that it has.
- In the second run of the last row, the network was overloaded and refused many. All roles had long turns while their threads ran for less time than in any other run, and one stall was a fault. That looks like other work on those cores, but it was not shown.

**What it may cost.** State that grows after the start has small pages until the next start. No gain from huge pages showed with 3 million accounts, but 50 million, bare metal and the soak were not tried.

## Each round measured all held keys

A round began by working out the state's size in every fate of the open parts, and by copying the table of holds. With one round at a time nothing was held at that moment. With overlapping rounds it grew with the open parts times the rounds.
While the state surely takes under 90% of its cap, the count of held keys now gives a bound that is good enough. A round needs no copy, since its own command seals it.

| ms a second, at 4,000 bundles a second beside a ledger with fsyncs of 60 ms | before | after |
| --- | --- | --- |
| beginning the rounds, on the two ledgers | 10.4, 8.5 | 0.3, under 0.2 |

That is one run each.

## On an EVM ledger it is the cut, which stays

These are ms a second, from one run each. The second had overlapping rounds and fewer huge pages, and the first was short of cores, so no single change is shown here.

| | at the start | now |
| --- | --- | --- |
| the cut of 5,800 transfers | 115 | 43 |
| checks of 1,000 mints, on their own ledger | 88 | 24 |
| their holds | 48 | 30 |
| their settling | 48 | 21 |

We guessed that many rehearsals were of no use at the cut. Counted in the second run, none was refused, and 96% of the singles or more had one.
**The cut is still one turn of about 40 ms,** and of over 100 if the thread has had no time to rehearse. Only early singles on EVM ledgers would spread it, [as found before](evm-rehearsals.md#the-floor-and-what-stands-in-the-way). It no longer holds up other ledgers' bundles.

Each query for a block or a receipt also copies the store's unwritten tail, which took 10 ms a second at 700 receipts a second. That was left as it is.

# The slot under load: a collapse, and what replaced it

Figures are from a quiet 32-vCPU AMD EPYC VM without AVX-512, with 50 million accounts. They are single runs, made while
looking for the cause; `docs/performance.md` has the repeated ones. Its hosts differ, and so do runs of one commit.

## The problem (measured)

The first version (`c486cd7`) met every bound at 80,000 tx/s with a fifth bundles, and collapsed on `on-sale.toml`, where
half are: 198 elections in the builder group, bundles' p99 104 s, 303,094 failed. It did not recover until its
backlog had expired. No promise was broken.

Two loops fed each other (reasoned from the counts and a profile). The leader found all keys at the slot's start, so at
40,000 bundles the 200 ms for reading were gone before the reads had left; nothing was linked, and the next slot had twice
as many. And a new leader walked its whole line in one go, which took longer than an election timeout.

## What we changed, in order

| change | load | mean ms from the slot's start to the last decision | bundles p99, ms |
| --- | --- | --- | --- |
| none | on-sale | collapse | 104,289 |
| **Draft as bundles arrive**, 4,096 at a time, noting where each step's keys will be; deadlines grow by 8 µs a bundle (`374c123`) | its peak for 12 s | 953 | 7,242, and one election |
| the same | 70% of its peak | 228 | 1,277 |
| **Keep freed memory.** The allocator gave each slot's memory back just before the next needed it | 70% of its peak | 157 | 1,181 |
| Fetch keys from memory 64 parts at a time; size the link so that it is decided in 85% of a slot; shed senders once the line is longer than the next link (`a6b78a6`) | its peak for 12 s | 401 | 4,248 |
| lazier batches, a cheaper log (`cpu.md`) | on-sale, 25 s | 180 | 1,561 |
| **Check signatures in spare time** (`SCHED_IDLE`) | on-sale, 25 s | 137 | 1,266 |

The two on-sale means include ten quiet seconds. The last two runs were back to back on one machine, so the second also had warm memory.

## What we got wrong

- We thought that low priority (`nice` 10) kept signature checks out of the way. With it, one seal took up to 231 ms; in
  spare time, 80 ms. We believe that the scheduler counts a processor with a low-priority thread as busy, and so stacks core threads. Spare
  time can vanish altogether on a shared machine, so a node uses it only while its checking is heavy, and backs off when a job starves.
- We expected execution to be the cost. It is waiting for memory: a part takes 2 to 3 µs at the seal, and a bundle costs the builder's
  core thread about 15 µs from arrival to notice, spread over dozens of functions with none above a tenth.
- After a miss, a ledger's cap was computed from the parts that this leader had drafted. For a link inherited from a dead leader that
  was zero, so the cap fell to its floor, and `builder-crash.toml` lost a second slot (2,537 ms against 2,400).

## What is left

At on-sale's peak on this machine a slot goes: cut 30 ms, read 20, simulate 55, open 25, seal 80, decide and tell 60. That is a p99 of about
1,290 ms once steady, with no slack under the bound of 1,300. The first seven seconds after the step are worse (up to 1,917 ms),
while every process's memory is growing. One builder group's core thread is full at a little over 40,000 bundles a second here; the answer to that is a second group.

Not tried: simulating ledgers side by side, which gives up exactness when a bundle is held on one and free on another; and
keeping bundles encoded instead of as 600-byte structures.

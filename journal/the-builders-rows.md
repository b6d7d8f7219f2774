# The builder's rows

## The problem

The builder leader's own thread took over 18 µs for each bundle of the on-sale, and every step of a round is in series on it. The target was 7.
**That target is missed: it now takes 15.6.** The work that rows replace has halved, but it was under a third of the thread.

## How it was measured

Figures are from a quiet machine of 32 EPYC cores without AVX-512, in builds with crate-local LTO only, and `on-sale` with a fifth of its accounts and a sale of 18 s.
They are the thread's CPU time over 5 s, divided by the 40,000 bundles that are offered each second, so they include its fixed costs. `perf` on that thread says where the time goes.
The builds alternated. The later one also has [sheets](sheets.md), early singles and that day's other changes, so the waits are not this change's alone.

| | µs a bundle | a round, ms | bundles' p99, ms |
| --- | --- | --- | --- |
| before | 18.6, 18.3, 18.7 | 64, 62, 58 | 1,179, 746, 1,116 |
| after | 15.5, 15.6, 15.7 | 49, 37, 39 | 462, 153, 154 |

The first run of each, while the host withheld cores, gave 3,247 with refusals and 872 without. Shorter rounds are more rounds, so the later build pays its fixed costs half as often again.

## What each change gains

These are rows of one profile of each build, in µs a bundle.

| change | before | after |
| --- | --- | --- |
| **Dry runs** by workers stand for the rules: simulating | 1.51 | 0.40 |
| **Keys** are found by workers: drafting | 2.27 | 1.40 |
| **The rules' checks** run on workers: admitting | 0.40 | under 0.1 |
| **A worker frees** a round's bundles | 0.32 | under 0.1 |
| **Records by turn**, in place of a tree and tables by id: taking a bundle out of line | 0.39 | about 0.15 |
| the same: staging's answers; staging a new bundle | 0.34; 0.60 | under 0.1; 0.65 |
| the same for watches, and no clock read for each ledger of each bundle: acknowledging | 0.92 | 0.44 |
| Two ledgers' shares for each other are hashed once: adding to a round | 0.55 | 0.50 |
| Sheets: encoding and compressing the entry | 1.02 | about 0.1 |

Looking for [copies](../crates/infra/group/src/overload/copies.rs) by signature, and freeing them on a worker, was not measured alone. That work was 4.5% of the thread on four overloaded cores.

## Dry runs that guess cells

The plan was to run ahead only the parts that read no cell. But every ticket, item and point reads one, so only the payments would have gained, which were about a quarter of the rules' time.

Rules learn nothing of a counter but whether a change went through. So a run is fixed by the cells' values and by those outcomes. A worker guesses each cell by the value that a ledger last showed, and records a range for each counter.
The leader compares those with what it has read, and runs the rules only if they differ. A wrong guess therefore costs time and nothing else. Parts that write a cell, such as numbered seats, always run the rules.

Rows are the leader's alone, so logs, checkpoints and messages are as they were. A bundle that a follower has checked, or that has waited for four seconds, has none.

## The floor, and what is left

A bundle's own work should need about 3 µs (reasoned): 0.5 to read and decrypt it, 0.4 for the roots of its ids, 0.5 for its status, 0.6 for seven keys and their values, and 1 for records and answers.

| left, µs a bundle | |
| --- | --- |
| the kernel and reading sockets | 2.3 |
| applying entries, without signing | 2.4 |
| drafting and simulating | 1.9 |
| Ed25519: votes, decisions, marks and shipments | 1.2 or more |
| decoding calls and answers | 1.0 |
| taking calls in, before and after their check | 1.2 |
| staging | 1.0 |
| acknowledging and notices | 0.9 |
| Raft, and each turn's other logic | 3.7 |

About 7 of these follow turns and rounds, and not bundles (reasoned from the profile). They should shrink for each bundle as the load grows, which was not measured. The next steps, in order:

1. **Check votes and sign on other threads.** About 1 ms of each round is spent on them, in series.
2. **Leave a call's bundles encoded** until a worker has them. Admission reads their steps before the check, so a gateway would have to send weights and ledgers beside the bytes.
3. **Stage by copying bytes.** Encoding is 5% of the thread while it sends for itself, and is otherwise its deputy's. Postcard cannot copy bytes without a length, so this needs a new message.

## What did not work

- **Touching memory ahead** on another thread ([the patch](the-builders-rows-touching-ahead.patch)). New pages were 8% of the thread in a run's first seconds, but 1.5% later. On four cores it gave 16.3, 16.7 and 16.2 µs, against 16.5 and 16.3 without.
- **Measuring on four shared cores.** With one replica and 21,000 bundles a second, rows took 18.4, 18.2 and 18.4 µs to 15.4, 15.0 and, in an overloaded run, 19.1. Fixed costs and cold caches hide the rest.
- **Profiling a build with `lto = "off"`.** That also stops inlining within a crate, so iterators and hashing looked like the cost.

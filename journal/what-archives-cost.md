# What archives cost

The targets were at most 20 ms on the p99 of `tidewell`, 50 ms on that of `three-regions`, and a tenth more CPU. The waits
are met. **The CPU is missed: it rose by about a quarter.** The final figures are in [the figures of that time](runs/figures-before-batches.md).
All runs here are release builds on an AMD EPYC of 32 vCPUs, alternately with `1e8713e`, the last version without archives.

## A first run of 2,252 ms

The first three runs of `tidewell` had a p99 of 2,252, 1,035 and 1,035 ms. A new group holds its bundles until two archives
have its genesis. `up` and `demo` waited for that, but `run` began its load as soon as the nodes were ready. It now waits too,
which takes about 3 s longer with 50 million accounts. The four runs of that size since had 1,032 to 1,049 ms. The slow run was not
reproduced, so its cause is inferred from the code. A replica's `/readyz` still ignores the archives, since a ledger takes
singles without them; `status` shows a group that is not yet seeded.

We feared that seeding would also hold up a running network. One run of each, at 8,000 tx/s with 50 million accounts:

| | it took | bundles' p99, ms | longest bundle | bundles' acknowledgements, p99 |
| --- | --- | --- | --- | --- |
| `admin add-archives` | 10 s | 1,037 | 1,066 | 45 |
| one archive is refilled from an empty disk | 3.9 s | 1,038 | 1,123 | 50.1, just over the scenario's 50 |

On an overloaded machine, singles had taken 2.0 to 3.3 s as all archives came back from 20 s down. A leader now sends only 1 MiB
beyond what an archive has on its disk, where it sent 8. In `archives-down.toml` the longest single then took 1,043 ms. The old
window was never run on the quiet machine, so we do not know how much of that gain is the window's.

## Where the CPU goes

Of about 120 µs more for each transaction, the archives take 80 and the replicas 40. Signatures and hashes are
[2% of all](recovery.md). The rest is messages, wakes and fsyncs: each archive makes 600 fsyncs a second.

Each variant ran `tidewell` for 10 s with 2.4 million accounts. The total drifts by 5% with the host, so the archives' own
seconds and fsyncs say more. Compare only within a table.

| | µs a transaction | archives' CPU, s | their fsyncs, thousands | singles' acknowledgements, p99 |
| --- | --- | --- | --- | --- |
| no archives | 546 / 591 / 559 | | | 43 / 42 / 42 |
| **as shipped**: saves gather for 25 ms | 703 / 720 / 666 | 7.0 / 6.9 / 6.4 | 22 / 21 / 22 | 44 / 43 / 43 |
| no gathering | 679 / 716 / 664 | 6.5 / 7.1 / 6.3 | 21 / 22 / 22 | 43 / 43 / 42 |
| gathering for 50 ms | 760 / 738 / 667 | 7.6 / 7.1 / 6.6 | 22 / 22 / 23 | 45 / 48 / 49 |
| the third archive gets unhurried entries every 100 ms | 705 / 741 / 664 | 6.8 / 7.2 / 6.5 | 21 / 21 / 23 | 44 / 44 / 43 |
| A: fsyncs begin at least 2 ms apart | 685 / 674 / 708 | 5.9 / 5.8 / 6.2 | 14 / 14 / 14 | 44 / 44 / 44 |

We had guessed that a longer period would halve the cost. **On `tidewell` gathering gains nothing.** Builders stage bundles on
every ledger all through the slot, and each such entry hurries all before it, since a bundle's acknowledgement waits for its staging.
Gathering stays for the gain that it showed [on a lighter load](recovery.md). The next variants therefore delay hurried entries too:

| | µs a transaction | archives' CPU, s | their fsyncs, thousands | singles' acknowledgements, p99 |
| --- | --- | --- | --- | --- |
| no archives | 531 / 536 / 510 | | | 43 / 42 / 48 |
| **as shipped** | 646 / 661 / 647 | 6.3 / 6.4 / 6.4 | 23 / 22 / 23 | 42 / 43 / 42 |
| B: the third archive gets entries every 100 ms, or once one has waited 10 ms | 624 / 629 / 643 | 4.9 / 4.9 / 4.9 | 16 / 16 / 15 | 48 / 48 / 50 |
| C: nothing is hurried in the middle of a slot (one run) | 651 | 4.8 | 12 | 63 |
| A, B and C | 609 / 584 / 594 | 3.3 / 3.1 / 3.2 | 6 / 5 / 6 | 65 / 64 / 64 |

In that table bundles' p99 stayed between 1,026 and 1,035 ms, and that of their acknowledgements between 37 and 44.

## Why none was taken

Together they bring the cost from 22% to 12%, which still misses, and acknowledge singles 22 ms later. That time comes out of the
100 ms after which a ledger tells singles unprotected. B also keeps one copy behind on purpose, and makes a slot wait for two
fixed archives and not the two fastest. None was run under faults. We kept the slack, at the price of 0.4 of a core.

[The patch](what-archives-cost-variants.patch) has all three as rough switches: `FSYNC_GAP_MS=2`, `SPARE_MS=100` and
`LAZY_STAGING=1`. Most of the cost is for each message and not each transaction, so its share should fall at higher loads. That was not measured.

## The ways back

Both met their targets at the first try, so nothing was tuned. `bench/recovery.py` has all hosts on one machine, with a warm page
cache, so it leaves out copying the restored folders to their hosts. The backup of 50 million test accounts is only 0.6 GB
([why](backups.md)); in the first of the three runs, on an earlier build, it was 1.3 GB.

# The figures in the manual of 0.4.0

"This release" here means builds shortly before 0.4.0. [Its final check](final-check-of-0.4.0.md) gave worse figures. Waits are in ms, on one EPYC of 32 vCPUs unless a section says otherwise.

## Builds shortly before 0.4.0

These ran three times each on virtual EPYCs, built without LTO. `tidewell` and `on-sale` ran whole, and so did the two with faults, side by side. The others ran for 6 to 10 s. [The record](figures-of-sheets.md) has every run, and what the hosts withheld.
The machine of `tidewell` and `on-sale` had no AVX-512 IFMA, and so no vector code for signatures. Where that runs, it saved a fifth of all processor time in [short runs at 85,000 tx/s](../two-yeses.md#on-whole-networks).
The figures are p99s, and the worst run counts. With faults, they are those of healthy ledgers. Nothing was refused unless a row says so.

| scenario | load | bundles | singles | target |
| --- | --- | --- | --- | --- |
| `tidewell` | 8,000 tx/s, a fifth bundles | 73, 73, 75 | 70 to 71 | 100: met |
| `hot-seats` | 8,700 tx/s, and a rush on two events | 72, 74, 76 | 70 to 71 | 100: met |
| `busy-wallets` | traders spend what they have just received | 342, 342, 397 | 956 to 965 | 400 for bundles: met |
| `slow-ledger` | ledgers stall or veto | 97, 102, 107 | 68 to 69 | 200: met. None over 600: **missed** in two, with up to 844 |
| `builder-crash` | the builder's leaders die | 101, 103, 104 | 68 to 69 | 200: met. None over 600: **missed** in one, with 847 |
| `on-sale` | 80,000 tx/s, half bundles, one hot event | 153, 242, 420 | 89 to 116 | 300: **missed** in one |
| `hot-ledger` | 140,000 tx/s, nine tenths on one ledger | 138, 177, 832 | 82 to 500 | 1,400, none refused: **missed** in one, which refused 381 singles |
| `capacity`, once | 85,000 tx/s of `tidewell`'s mix | 168 | 95 | |
| the same, three times | 102,000 tx/s | 163, 251, 357 | 95 to 129 | 120,000 tx/s within 250: **missed** |
| the same | 119,000 tx/s | 267, 331, 365 | 111 to 128 | the highest rate tried that always held 1,100 |
| the same | 136,000 tx/s | 613, 1,169, 1,169 | 179 to 560 | 200,000 tx/s within 1,100: **missed**. Two runs refused singles, up to 29,376 |

[An earlier build with rounds](figures-of-rounds.md) met 100 in `evm-hot-mint`, and 700 in `tidewell` with 30 ms of round trip. That record also compares with 0.3.0, whose bundles took over a second.

A bundle that meets an early single waits for the cut. In `tidewell`, [fewer than one in a thousand did](figures-of-sheets.md#the-longest-bundles-are-longer), and the longest took 826 ms.
A bundle needs seven fsyncs and 24 hops in a row, which take about 7 ms on these machines. With rounds of 40 ms, [no p99 can be under 47](../stalls.md#the-floor). The journal shows [where the time goes](where-the-time-goes.md#what-stands-in-the-way).

**Unless they say otherwise, figures below are of 0.2.0, or of builds shortly before it, which had no rounds.** [0.3.0 was slower](figures-of-0.4.0.md#030-against-020) in `crowd`, where it **missed** the bounds, and this release has not run it.

## Built-in ledgers

These are [the runs of 0.2.0's final code](../../bench/reports/final/runs.txt). Each ran whole and once, unless its row says otherwise.

| scenario | load | target | measured | |
| --- | --- | --- | --- | --- |
| `on-sale`, three times | 80,000 tx/s, half bundles, one hot event | p99 1,100, none refused | 1,072 and 1,064, none refused. Then 14,685 with a third refused, while the host withheld four cores | **missed** in one of three |
| `crowd` | an on-sale through proxies, with 75,000 reads a second | all its bounds | p99 1,083, and 85 for reads | met |
| `phones`, for 32 s | a connection for each transaction; a ledger down for 15 s of the file's 60 | all its bounds | healthy bundles' p99 1,024 | met |
| `burst`, for 11 s, with 12 million accounts | 200,000 bundles in one second | none refused, all within 6,000, others within 2,000 | none refused, 2,678 and 1,227 | met |
| `failover-at-peak` | leaders fail at 80,000 tx/s | all its bounds | healthy bundles' p99 1,121, longest 1,281 | met |
| `federation` | 40 ledgers and four builder groups | healthy bundles' p50 750, p99 2,000 | 810 and 2,074 | **missed** |
| `builder-outage`, `busy-wallets`, `rough-weather` | three networks at a time | all their bounds | | met |
| `bad-disks`, `long-outage`, `three-regions`, twice | four networks at a time | all their bounds | Met on a quiet host. While it withheld eight cores, bundles waited up to 75 s, and many were refused or expired | **missed** in one of two |

**Leave spare capacity, and use cores that are yours alone.** A machine that is short of cores, or whose disk stalls, gives waits of many seconds.

The other scenarios were not run on that code. On [earlier builds](figures-before-the-last.md), `limited-sale` met its target, and `only-bundles`, `hot-ledger`, `twice-in-singles` and `twice-in-bundles` **missed** theirs.

## EVM ledgers

`evm-checkout` sends 12,000 tx/s through vetoes, a frozen ledger and a builder's crash. In [one run of 0.2.0](../../bench/reports/final/evm-checkout.txt) it met all its bounds, with a p99 of 1,130 for healthy singles and 1,484 for healthy bundles.
On [earlier builds](figures-before-the-last.md#evm-ledgers), `evm-hot-mint`, `evm-transfers` and `evm-builder-outage` met their targets.
There `evm-checkout` **missed** in some runs, `evm-flood` **missed**, and so did the target of three times anvil's rate.

## Costs

All but the last row are of this release, from the runs above.

| what | measured | how |
| --- | --- | --- |
| all nodes at a light load | 6.9 to 7.2 cores; the target of 5.5 is **missed** | `tidewell` |
| processor time for a transaction, on all nodes | 214 µs | `capacity` at 119,000 tx/s |
| the builder's thread, for a bundle | 16 µs; the target of 7 is **missed** | `on-sale` |
| disk writes for a transaction, on all nodes | 3.6 KB, and 5.1 at a light load | `on-sale`, `tidewell` |
| a gateway's memory for a waiting client | HTTP/1.1 11 KB, WebSocket 15 KB, a proxy's stream 4 KB. Its own HTTP/2 connection takes 46 KB, so the target of 16 is **missed** | `cargo nextest run --workspace --test waiting --no-capture` |

At the on-sale's peak an fsync takes about 3 ms, since all nodes share one disk.

## Many ledgers and builder groups

These are one shortened run each, of a build shortly before 0.2.0. An idle network of three replicas, one builder group and two gateways costs this much (`bench/idle.py`):

| ledgers | cores | messages a second | fsyncs a second | share of a core: the builder's leader | a gateway |
| --- | --- | --- | --- | --- | --- |
| 12 | 0.36 | 3,700 | 115 | 2% | 1% |
| 100 | 3.3 | 30,000 | 930 | 9% | 7% |
| 300 | 11.5 | 108,000 | 2,700 | 27% | 21% |

So 1,000 ledgers would fill the builder's thread while idle. The journal says [what they need](../the-cost-of-size.md#on-paper-1000-ledgers).

| scenario | load | target | measured | |
| --- | --- | --- | --- | --- |
| `hundred-ledgers` with one builder group | 8,000 tx/s | CPU within a fifth of `tidewell`'s | 16 cores against 4.3, at p99 1,110 | **missed** |
| `hundred-ledgers` | the same with eight groups | p99 1,200 | it fills the machine, with a p99 of 4,308 | **missed** |
| `busy-wallets` with three groups | traders spend what they have just received | p99 2,000 | 2,103 | **missed** |
| `regional-groups` | three regions 80 ms apart, each with a group | local checkouts' p99 1,100 | 1,066, and 1,277 for all bundles | met then, by a shortcut that this release lacks |

## Against other designs

| design | result | how |
| --- | --- | --- |
| A plain shared sequencer, which includes every part without votes | It left 20,630 bundles half applied in `hot-seats`, where superbuilder left none. | [One run each](../inclusion-or-execution.md) |
| Twelve PostgreSQL 15 ledgers with two-phase commit, and no signatures or blocks | Its p99 was 53 to 253 ms. It has not been run beside rounds. It falls behind above 16,500 tx/s on a contended EPYC, and above 32,000 on a Xeon. | [`bench/postgres-2pc`](../../bench/postgres-2pc) |

## After a loss

`bench/recovery.py scenarios/tidewell.toml` times an override and a restore on your machine. With 50 million accounts, a backup of 633 MB took 1.9 s under load. A ledger that had lost every disk landed a bundle 2.2 s after the command, and a restored network served after 17.2 s.

## On many machines

`cloud` sends 50,000 tx/s to 30 ledgers for ten minutes, on 12 shared virtual machines of 8 cores in three zones 2 ms apart. One host stalls, one loses a third of its time, one freezes, and a zone falls silent at the peak.
This release ran it once, with [`bench/many_hosts`](../../docs/reference/scenarios.md#on-many-hosts). The machines' traffic went through tunnels, and their processors differed.

| | p50 | p99 | longest | refused | |
| --- | --- | --- | --- | --- | --- |
| the bounds | 150 | 500 | 2,000 | 0 | |
| bundles | 331 | 836 | 2,247 | 0 | **missed** |
| singles, for which only the last two count | 91 | 1,246 | 5,572 | 6,066 | **missed** |

All 30 million transactions passed the audit. The hardware's limit is 28 ms, and the hosts were half idle: [each round waits for its slowest ledger](cloud.md#why-the-last-were-last).
In another run all twelve hosts lost power at the peak. Nothing that was acknowledged was lost, and outcomes came again after 4 s.

The rest of this section is of 0.2.0. `nation` has 100 ledgers of five replicas, and 500 million accounts. Two fifths of its traffic is bundles, and half touches one ledger, the **hub**. Three cities are 30 ms apart, round trip, and after 30 of the 60 s all nodes are killed in the one that has the leaders.
It ran on 48 virtual machines of 8 cores, of which the worst lost three cores or more to strangers ([reports](../../bench/reports/nation), [every run](nation.md)). The event's seats are scaled with the rate.

**The target of 250,000 tx/s is missed. The highest rate that met all its bounds is 50,000.**

| tx/s offered | builder groups, gateways | bundles' p99 | longest single | refused | cores that the nodes used | |
| --- | --- | --- | --- | --- | --- | --- |
| the bounds | | 1,500 | 2,000 | 0 | | |
| 50,000, twice | 2, 3 | 1,442 and 1,429 | 1,828 and 1,496 | 0 | 43 and 41 | met |
| 75,000 | 2, 3 | 1,927 | 1,498 | 0 | 48 | **missed** |
| 125,000 | 4, 6 | 1,876 | 3,788 | 0 | 81 | **missed** |
| 250,000, twice | 4, 6 | 44,608 and 11,713 | 3,195 and 3,116 | 27% and 22% | 110 and 105 | **missed** |

Round trips alone take about 300 of the 500 ms that the bound leaves beyond a slot, so a late slot after the loss soon breaks it. The rate is limited by the hub's one thread. An emptied replica of the hub was ready after 12 s at the full rate.

On 13 smaller hosts at 20,000 tx/s, all lost power at once, and served again 5 s later. Then all five machines of the hub were destroyed, and `admin override` brought it back from the archives in 36 s. Of 1.7 million transactions, none that was acknowledged was lost.

To repeat the first row, take 18, 19 and 11 hosts, and four drivers. Each had 32 GB of memory, 24 GB of free disk, CUBIC, `tcp_slow_start_after_idle=0` and a `tcp_wmem` of up to 32 MiB.

    python3 bench/many_hosts run bench/many_hosts/nation.toml --site north=HOST,... --site south=HOST,... --site west=HOST,... --drivers HOST,... \
        --rate-factor 0.2 --set network.builder_groups=2 --set network.gateways=3 --set event.final.seats=300000 \
        --set 'expect.events.final.sold={ min = 300000 }' --set 'expect.events.final.paid={ min = 300000 }' --out nation

[That command](../../docs/reference/scenarios.md#on-many-hosts) has the city fall silent. The runs above killed its nodes.

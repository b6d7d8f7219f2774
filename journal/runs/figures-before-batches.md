# Figures from before links grew by batches

These stood in [`docs/performance.md`](../../docs/performance.md), which has the present ones. One machine of 32 vCPUs ran everything, with 50 million accounts.

## With archives, before batches

On an AMD EPYC with `libsecp256k1`, the default. Each row shows all three runs, and waits are in ms. The first table's runs alternated
with those of the last version without archives, on a host that had busy neighbours at times.

| | target | without archives | with archives |
| --- | --- | --- | --- |
| `tidewell.toml` for 40 s, bundles' p99 | 1,100; at most 20 more | 1,032 / 1,037 / 1,042 | 1,032 / 1,049 / 1,034 |
| bundles' acknowledgements, p99 | 50 | 40 / 42 / 42 | **missed** once: 42 / 58 / 42 |
| CPU, µs a transaction | a tenth more | 561 / 657 / 683 | **missed**: 719 / 826 / 679 |
| the same in short runs on a quiet host | a tenth more | 531 / 536 / 510 | **missed**: 646 / 661 / 647 |
| written to disk, KB a transaction | | 4.2 / 4.2 / 4.2 | 7.9 / 8.0 / 8.0 |
| `three-regions.toml`, bundles' p99 | all bounds; at most 50 more | 1,375 / 1,392 / 1,371 | 1,403 / 1,412 / 1,356 |
| the same for checkouts before its faults | 1,350 | 1,209 / 1,215 / 1,206 | 1,205 / 1,225 / 1,209 |
| CPU, µs a transaction, with nine archives | a tenth more | 770 / 816 / 812 | **missed**: 1,037 / 1,182 / 929 |

Archives cost about a quarter more CPU, and double what is written. [The journal](../what-archives-cost.md) says what was tried against that.

To repeat these:

    superbuilder run scenarios/tidewell.toml --set duration_s=40
    superbuilder run scenarios/tidewell.toml --set duration_s=10 --set warmup_s=2 \
        --set network.accounts=2400000 --set network.users=100000    # the short runs
    superbuilder run scenarios/three-regions.toml                    # and total-loss.toml, archives-down.toml
    bench/recovery.py scenarios/tidewell.toml

These were last run before there were archives, and have [their own journal page](what-the-fixes-cost.md):

| | target | run by run |
| --- | --- | --- |
| `hot-seats.toml`, bundles' p99 | 1,100 | 1,034 |
| `on-sale.toml`, bundles' p99 | 1,300 | **missed**: 1,521 / 1,429 / 2,559, with 0 / 0 / 30,219 bundles and 0 / 0 / 726 singles refused |
| `federation.toml`, contended | all bounds | **missed**: healthy bundles' p99 4,918, with 23,890 refused |
| the same on a quiet host: healthy bundles' median | 750 | **missed** once: 736 / 735 / 757, with nothing refused |
| `overload.toml`, longest single, contended | 2,000 | **missed**: 2,679, and too few singles landed |

## Older builds

**Every figure from here on is from an older build without archives, and was not measured again**, unless it says so. The result depends on which code checks signatures, so there are two:

- **Xeon, with the vector code**, which is **not the default**: it takes `vector_signatures = true` and AVX-512 IFMA, and a signature then costs a quarter
  ([security.md](../../docs/operating/security.md), [`journal/cpu.md`](../cpu.md)). One run of each, at `de2f4c7` ([reports](reports/now)).
- **EPYC, with `libsecp256k1`**, the default. Its host was sometimes shared with busy neighbours; those runs are marked *contended*.

![Bundles' p99 wait against load](performance.svg)

## Against the targets

Waits are in ms. With one block a second no p99 can be under 990.

| | target | Xeon, vector code | EPYC, `libsecp256k1` |
| --- | --- | --- | --- |
| `tidewell.toml`, bundles' p99 | 1,100; aim 1,030 | 1,011 | 1,015 to 1,020 |
| `hot-seats.toml`, bundles' p99 | 1,100 | 1,013 | 1,017 |
| `on-sale.toml` | all bounds; p99 1,300 | met: 1,241 | met in three runs of three at 89d5d2c: 1,266, 1,253, 1,247. Alternately with them a08f70a had **3,140** (contended), 1,274 and 1,261, so the gain may be the host's. Four earlier runs **missed**, at 1,600 to 9,251. [With chains](../chains.md): **1,366**, 1,283 and 1,291, beside **1,630**, 1,284 and 1,298 just before them. It is [missed now](#with-archives-before-batches) |
| `failover-at-peak.toml` | all bounds | met: healthy bundles at most 2,164, singles 1,079 | met in three of three at 89d5d2c: healthy bundles at most 1,576. Earlier **missed** once, contended (12,054, with refusals) |
| capacity for 60 s | 150,000 tx/s; aim 250,000 | **200,000** (p99 1,365). 250,000 fails (6,028, with refusals) | **106,000** (1,299), a miss. 112,000 failed, contended |
| against PostgreSQL | 4 times | 4.8 to 6.3 times | about 5 times |
| CPU at 80,000 tx/s | 2.5 times the signatures | 88 µs: 1.3 times | 192 µs: 2.45 times; 221 µs contended |
| twice the capacity, for 12 s | 80% of capacity final; normal 5 s after | 316,000 a second final; normal after 2 s | 138,000 a second final; normal after 2 s |
| `slot_ms = 100`, p99 | 150 | 110 (15 s) | 117 (one run of 12 s, at about `e080446`) |
| `delay_ms = 10`, p99 | 1,200 | 1,176 (15 s) | 1,180 (the same) |
| memory, an account a replica | 100 bytes | 86 at 8,000 tx/s; **156** at 200,000 | 85; **130** at 106,000 |
| back in good standing | 10 s; 30 s from an empty disk | 7.3 s; 5.3 s ([testing.md](../../docs/internals/testing.md)) | |
| idle | under one core | 0.34 cores at 15 tx/s | |

- "The signatures" is `libsecp256k1`'s time in both columns, so on the Xeon it is a yardstick and no floor.
- Memory above the state is ids that have yet to expire, recent log, and memory kept for the next slot.
- **Overload is refused early, but promise 5 is not always kept under it.** Singles are favoured, so most of what is refused is bundles. The table's row
  is from before admission was rebuilt. On a 32-core EPYC, the longest single in `overload.toml` was [2.1 to 2.4 s](../bugs/37-late-singles-under-overload.md) just after its fix, and 2.7 s in the contended run above, which misses that scenario's bound.
  When admission was rebuilt, on the Xeon, 154,699 singles were refused instead of 13,873, and 2% fewer transactions became final. On machines of 8 cores: at 1.7 times capacity the longest
  single took 1.6 to 1.8 s; at twice and more, 1.9 to 2.4 s, and 2.7 to 3.9 s on the slowest machines; bundles' p99 was about 3 s, and up to 10 s on those. A step of thirty times, to near capacity,
  can have up to 1% refused. The runs on 8 cores had a driver that backed off further, which was a gentler load and has been undone. [`journal/overload.md`](../overload.md) has the runs.
- A checkpoint stops a busy replica's thread for 40 to 110 ms. It is taken after the slot's work, so it shows in acknowledgements, not in waits.
- `hundred-ledgers.toml` (p99 1,074 on the Xeon; 1,146 over 12 s on the EPYC) and `federation.toml` met their bounds in one run on each.

## Busy wallets

In `busy-wallets.toml` traders spend what they have just received, so their bundles are [chained](../../docs/internals/protocol.md#chains). One run of each on the Xeon, with the vector code ([reports](reports/chains)).
The other older figures on this page are from before chains.

| | bundles' p99, ms | longest | target |
| --- | --- | --- | --- |
| 8,000 tx/s | 1,022 | 1,048 | 1,100 |
| `--rate-factor 10` | 1,237 | 2,187 | 1,500 |
| `--set network.builder_groups=3` | **6,472** | 19,645 | 2,500, a miss: groups cannot chain on each other |

## Against the baseline

[The baseline](../../bench/BASELINE.md) `c486cd7` and `7fc417a`, alternately on a quiet EPYC, three runs of 15 s each, all shown.

| tx/s | | baseline | `7fc417a` |
| --- | --- | --- | --- |
| 8,000 | bundles' p99 | 1,026 / 1,023 / 1,028 | 1,017 / 1,020 / 1,015 |
| | CPU, µs a transaction | 547 / 526 / 580 | 451 / 452 / 395 |
| | acknowledgements' p99 (**worse**) | 21 / 21 / 23 | 39 / 40 / 38 |
| | ledgers' memory, GB (**worse**) | 11.5 / 11.5 / 11.5 | 12.9 / 12.8 / 12.8 |
| 100,000 | bundles' p99 | 4,286 / 1,957 / 14,040 | 1,224 / 1,243 / 1,182 |
| | longest single | 4,540 / 1,130 / 7,017 | 1,110 / 1,141 / 1,098 |
| | CPU, µs a transaction | 241 / 231 / 251 | 226 / 227 / 213 |
| | ledgers' memory, GB (**worse**) | 13.3 / 12.9 / 15.4 | 16.2 / 16.2 / 16.1 |

The plot shows the middle run of each. [`journal/the-slot-under-load.md`](../the-slot-under-load.md) has the steps between the two.

## Where a slot's milliseconds go

The mean time from the slot's start until each step was done, on the Xeon with the vector code:

| | 8,000 tx/s | 200,000 tx/s |
| --- | --- | --- |
| every ledger has cut, and its keys have been read | 5 | 123 |
| simulated | 7 | 177 |
| the link is in the builder's log | 9 | 209 |
| sealed, voted, and the last bundle decided | 17 | 327 |
| bundles' p99, less the slot's 990 | 21 | 375 |

Each of those steps is one thread's work, mostly waiting for memory, and that is what limits capacity on the Xeon: at 250,000 tx/s the
link takes most of its slot while ten cores are idle. A second builder group is the way past it.

## Where the CPU goes

At 200,000 tx/s on the Xeon with the vector code, in µs a transaction: ledgers 58, gateways 21, the builder 9; the driver takes another 16. On the EPYC at 152,000,
when the machine was full, signatures were 57% of all samples, core threads 19%, the driver 8%, the gateways' JSON and sockets 6%, and logs
and stores 3%. At 8,000 tx/s most of the cost is fixed: wakeups, messages and fsyncs.

## The trade-offs that were built both ways

| | chosen | the other |
| --- | --- | --- |
| [deciding each bundle, or the whole link](../commit-rule.md), with a ledger frozen | others' p99 1,046 to 1,206 | 1,654 to 1,675 |
| [state in memory, or in `fjall`](../storage.md), a read and write | 0.6 µs, and 170 MiB | 7 to 8 µs, and 435 MiB; it restarts as fast or faster |

## The commands

    cargo build --release && export PATH=$PWD/target/release:$PATH
    superbuilder run scenarios/on-sale.toml --report r.json && bench/summarise r.json      # and the other files, and overload.toml
    superbuilder run scenarios/tidewell.toml --rate-factor 25 --set network.gateways=4 --set warmup_s=2    # 200,000 tx/s
    superbuilder run scenarios/tidewell.toml --set network.slot_ms=100                     # or network.delay_ms=10
    superbuilder capacity scenarios/tidewell.toml --set network.gateways=4 --svg wait.svg  # searches, and draws
    bench/postgres-2pc/run --append-credits --pool 32 --seconds 15 --rate 32000

Add `--set network.vector_signatures=true` for the Xeon's figures. The capacities above are from runs at fixed rates, not from the search. A run at 200,000 tx/s needs about 40 GB of memory and 25 GB of disk.

# Figures from when links first grew by batches

These stood in [the page on performance](../../docs/performance.md), which has the present ones.

One AMD EPYC of 32 vCPUs runs everything: 12 ledgers and a builder group of 3 replicas each, the archives, the gateways and the load
driver. Settings are the defaults, so signatures, TLS and fsync are on. Waits are in ms, and with one block a second no p99 can be under 990.
**No run on this page had a violation or lost a transaction.** For many machines see [scaling.md](scaling.md).

## The latest runs

`on-sale.toml` whole, with 50 million accounts. Version 0.1.0, which has no archives, ran on another machine of the same kind.

| | target | 0.1.0 | now |
| --- | --- | --- | --- |
| bundles' p99 | 1,100 | 2,451 / 2,781 / 2,270 | **missed in two of three**: 1,333 / 1,600 / 1,088 |
| bundles refused | 0 | 116,000 / 185,000 / 35,338 | 0 / 0 / 0 |
| singles refused | 0 | 4,191 / 780 / 1,628 | 0 / 0 / 0 |
| CPU, µs a transaction | | 323 / 315 / 306 | 292 / 274 / 274 |

The first run was on a fresh virtual machine, whose memory is slow until it has been used once. In the second the disk stalled for seconds, with fsyncs of up to 182 ms.
[Other runs](reports/deputy/on-sale.txt) gave 1,063 when undisturbed, 4,494 on fresh memory, and 9,877 with refusals when fsyncs took 1.7 s.

The other figures are **one run each**, shortened, with 6 million accounts unless they say so. [Some have reports](reports/batches).

| | target | measured |
| --- | --- | --- |
| `tidewell.toml`, 30 s: bundles' p99 | 1,100 | 1,010 |
| its cores | 3 | **missed**: 4.3 |
| `capacity.toml`: the rate with bundles' p99 within 1,100 | 170,000 tx/s for 60 s | **missed**: 129,000 for 14 s at 1,089. 0.1.0 has 1,431 at 119,000. 145,000 gives 1,586. Of 170,000, 165,000 are served at 4,737, with refusals |
| `only-bundles.toml` | 70,000 a second within 1,300 | **missed**: 49,000 at 1,151. Of 70,000, 39,000 are served, with an election |
| `hot-ledger.toml` | 140,000 within 1,400 | **missed**: 133,000 are served, at 1,998 |
| `burst.toml`: the burst; other people's bundles | none refused, 6,000; 2,000 | none refused, 5,524; **missed**: 3,811 |
| `twice-in-singles.toml` | longest single 2,000, no election | **missed**: 2,132. 231,000 a second are served, with no election |
| `twice-in-bundles.toml` | 63,000 a second served | **missed**: 49,000, with no election. The longest single takes 1,281 |
| `failover-at-peak.toml`, 30 s: healthy bundles' p99, and longest | all bounds | 1,069 and 1,284 |
| `phones.toml` with an outage of 15 s, and 12 million accounts | all bounds | met. The whole file needs 45,000 open files in the driver |
| `crowd.toml`, on a host with busy neighbours | all bounds | **missed**: it collapses, with a p99 of 62 s |
| a waiting client: HTTP/1.1 with TLS; a proxy's stream; its own HTTP/2 connection | 16 KB | 12 KB; 4 KB; **missed**: 46 KB |
| a bundle on the builder's thread | 8 µs | **missed**: 15 to 17 |

The targets with clients' hints and with vector signatures are not shown to be met. **Leave spare capacity:** on a host whose processors or disk
were contended, 119,000 tx/s gave bundles a p99 of 6 to 8 s, and `on-sale` gave 5.9 s and refused 317,000.
The rows for overload and for the hot ledger were [worse there too](reports/batches/contended.txt): a single took up to 2,575, and `twice-in-bundles` had an election.

To repeat a row, which prints the time of each step of the slot and how busy each core thread was:

    cargo build --release
    bench/measure.py on-sale
    bench/slots.py on-sale    # slot by slot
    bench/measure.py --set warmup_s=2 --set network.accounts=6000000 --set network.users=600000 capacity,x0.7,duration_s=10

## What limits it

| mean ms into the slot | read | first batch held | close | last offers | votes | told |
| --- | --- | --- | --- | --- | --- | --- |
| 8,000 tx/s | 7 | 15 | 400 | 404 | 408 | 410 |
| `on-sale` at its peak, in the run of 1,063 | 42 | 145 | 400 | 416 | 429 | 436 |

A bundle's longest wait is a slot, and then the time from the close until it is told. That takes six fsyncs in a row, and at the sale's peak each takes
3 to 4 ms, since all nodes share one disk and write 4.7 KB for each transaction: 400 MB/s. The builder's thread is then 60 to 68% busy.
At 119,000 tx/s a transaction costs 158 µs of CPU: ledgers 106, the builder 19, gateways 25 and archives 8. The journal has [the slot](../the-new-slot.md), [the on-sale](../the-on-sale.md),
[signatures](../hints.md), [overload](../five-rules.md), [the disk](../bytes-on-disk.md) and [earlier figures](figures-before-batches.md).

## EVM ledgers

On 32 idle cores (AMD EPYC), with three replicas, TLS and fsync. No run broke a promise. [Every run](reports/evm/runs.txt) is listed, and [the journal](evm-under-load.md) has what is known of the misses.

| `bench/measure.py NAME` | target | measured | |
| --- | --- | --- | --- |
| `evm-checkout` | all its bounds, three runs of three | three of five, and one of the two on the present code. The others refused 1,261 and 6,749 singles on ledgers that counted as healthy | **missed** |
| `evm-builder-outage` | transfers to a held seller within 2 s | at most 1,160 ms, with a link open for 61 s; one run | met |
| `evm-hot-mint` | 2,000 checkouts a second on one ERC-721 within 1,300 ms | p99 1,022 ms, at most 1,046; one run, before the changes against floods | met |
| `evm-transfers` | 20,000 ERC-20 transfers a second; receipts within 1,500 ms | p99 1,304 ms, and 1,396 for receipts; one run, likewise | met |
| `evm-flood` | nobody else waits over 2 s | transfers at most 1,305 ms; checkouts p99 3,104 ms, at most 5,117 | **missed** |

`bench/versus-anvil` sends the same ERC-20 transfers to one ledger and to anvil 1.7.1, which is one node with no disk. At the best settings tried for each, in three rounds, the ledger lands 20,800 to 23,200 a second
and anvil 18,800 to 19,400. That is 1.1 times; the target of three times is **missed**. A block holds at most 24,000 transfers.

## After a loss

These are from before links grew by batches.

| after a loss | target | run by run |
| --- | --- | --- |
| `total-loss.toml`, with 12 million accounts | all bounds | met in all three |
| the time without a block on the ledger that lost every disk | 20 s | 4.5 / 4.5 / 4.6 s, of which 3.7 s is before the override |
| `archives-down.toml`, with 1.2 million accounts: the longest single | 2,000 | 1,031 / 1,043 / 1,026 |
| its longest bundle, with all archives down for 20 s | 25 s | 21.0 / 21.1 / 21.0 s |
| a ledger of 4 million accounts, from no disks until a bundle lands | 15 s | 2.7 / 1.8 / 1.9 s |
| the whole network, from a backup until all ledgers serve | 2 minutes | 17.0 / 16.2 / 16.0 s |

The last two leave out the network between real hosts, and the backup is in a local folder. `bench/recovery.py scenarios/tidewell.toml` repeats them.

## Against PostgreSQL

Twelve PostgreSQL 15 ledgers with two-phase commit and two standbys each ([the harness](../../bench/postgres-2pc)), with credits only appended.
It checks no signatures, makes no blocks and has 3.6 million accounts. Runs of 15 s, between ours.

| machine | offered | applied a second | singles' p99 | bundles' p99 |
| --- | --- | --- | --- | --- |
| Xeon | 32,000 | 32,018 | 15 | 53 |
| Xeon | 42,000 | 30,824 | 5,027 | 8,367 |
| EPYC, contended | 8,000 | 8,009 | 71 | 226 |
| EPYC, contended | 16,500 | 16,464 | 87 | 253 |
| EPYC, contended | 24,000 | 20,776 | 3,229 | 6,071 |

**PostgreSQL wins on the wait by a factor of up to twenty** while it keeps up, since it has no block to wait for. With slots of 100 ms we come
to 117. We win on how much one machine carries.

    bench/postgres-2pc/run --append-credits --pool 32 --seconds 15 --rate 32000

## An EVM ledger's thread

Microseconds on the ledger's thread, without storing and hashing, on a busy AMD EPYC with 100,000 accounts. Each is the middle of three runs of
`cargo run --release --example evm_speed`.

| | stock revm | as a single | checked | held | settled |
| --- | --- | --- | --- | --- | --- |
| an ERC-20 transfer | 4.1 | 6.5, or 8.8 to a held seller | 9.1 | 8.8 | 7.2 |
| a box office's ERC-721 mint | 10.5 | | 31 | 26 | 14 |

## The targets for speed

These files in [`scenarios/`](../../scenarios) are sized for one machine of 32 cores and 128 GB. Their bounds are targets; [performance.md](../../docs/performance.md) says which are met.

| file | traffic | main bounds |
| --- | --- | --- |
| `tidewell` | an ordinary day: 8,000 tx/s, a fifth of them bundles | p99 of 1.1 s |
| `on-sale` | a step to 80,000 tx/s, half of them bundles, with one hot event | bundles' p99 of 1.1 s; nothing refused |
| `capacity` | the ordinary day's mix at 170,000 tx/s for 60 s | p99 of 1.1 s; nothing refused |
| `only-bundles` | 70,000 bundles of two ledgers a second for 60 s | p99 of 1.3 s; nothing refused |
| `hot-ledger` | 140,000 tx/s, nine tenths of them on one ledger | p99 of 1.4 s; nothing refused |
| `burst` | 200,000 bundles in one second of an ordinary day | none refused; all final in 6 s, and other bundles in 2 s |
| `twice-in-singles`, `twice-in-bundles` | twice the rate of `capacity`, and of `only-bundles` | nine tenths of that file's rate served; no single over 2 s; no election |
| `phones` | the ordinary day from phones, with one ledger down for a minute | nobody else is refused or delayed |
| `crowd` | an on-sale through proxies, with five reads for each checkout, and a gateway that dies | nothing refused; no read fails |
| `evm-checkout` | 10,000 tx/s on one EVM ledger and the last seats of an ERC-721 on another, with vetoes, a freeze and a crash | p99 of 1.3 s; exactly the seats sold and paid |
| `evm-hot-mint` | 2,000 checkouts a second on one ERC-20 balance and one ERC-721 | p99 of 1.3 s; nothing refused |
| `evm-transfers` | 20,000 ERC-20 transfers a second on one ledger | none over 2 s; nothing refused |
| `evm-builder-outage` | transfers to a seller whose balance is held while the builder is down for 60 s | none over 2 s |
| `evm-flood` | endless loops as singles and as parts, and parts that fail | nobody else is refused, or waits over 2 s |

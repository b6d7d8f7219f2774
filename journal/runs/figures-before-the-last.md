# Figures from the builds before the final one

Waits are in ms, on one EPYC of 32 vCPUs.

## Built-in ledgers

`on-sale` ran whole, with 50 million accounts ([reports](reports/deputy/on-sale.txt)). The others are one shortened run each, with 6 or 12 million ([some have reports](reports/batches)).

| scenario | load | target | measured | |
| --- | --- | --- | --- | --- |
| `tidewell` | 8,000 tx/s, a fifth bundles | bundles' p99 1,100 | 1,010 | met |
| | | 3 cores | 4.3 | **missed** |
| `on-sale` | 80,000 tx/s, half bundles, one hot event | p99 1,100, none refused | 1,333, 1,600 and 1,088, none refused | **missed** in two of three |
| `limited-sale` | a limit for each buyer, and a reference on each order; 7 ledgers ([runs](../order-references.md)) | 20,000 seats a second | 21,100 in each of three, at p99 1,219 to 1,224 | met |
| `capacity` | `tidewell`'s mix | 170,000 tx/s for 60 s at p99 1,100 | 129,000 for 14 s at 1,089; 145,000 at 1,586 | **missed** |
| `only-bundles` | bundles of two ledgers | 70,000 a second at p99 1,300 | 49,000 at 1,151 | **missed** |
| `hot-ledger` | nine tenths on one ledger | 140,000 tx/s at p99 1,400 | 133,000 at 1,998 | **missed** |
| `burst` | 200,000 bundles in one second | none refused, all within 6,000 | none refused, 5,524 | met |
| | | other bundles within 2,000 | 3,811 | **missed** |
| `twice-in-singles` | 340,000 singles a second | longest single 2,000 | 2,132, with 231,000 a second served | **missed** |
| `twice-in-bundles` | 140,000 bundles a second | 63,000 a second served | 49,000 | **missed** |
| `failover-at-peak` | leaders fail at 80,000 tx/s | all its bounds | healthy bundles' p99 1,069, longest 1,284 | met |
| `phones` | a connection for each transaction; a ledger down for 15 s | all its bounds | healthy bundles' p99 1,089 | met |
| `crowd` | an on-sale through proxies, on a contended host | all its bounds | it collapses, with a p99 of 62 s | **missed** |

**Leave spare capacity.** Other runs of `on-sale` gave 4,494 on a fresh virtual machine, and 9,877 with refusals when the disk stalled. On [a contended host](reports/batches/contended.txt), 119,000 tx/s gave a p99 of 6 to 8 s.

## EVM ledgers

These are one run each unless they say otherwise ([reports](reports/evm/runs.txt)).

| scenario | target | measured | |
| --- | --- | --- | --- |
| `evm-hot-mint` | 2,000 checkouts a second on one ERC-721 at p99 1,300 | 1,022 | met |
| `evm-transfers` | 20,000 ERC-20 transfers a second, with receipts within 1,500 | p99 1,304, and 1,396 for receipts | met |
| `evm-builder-outage` | transfers to a held seller within 2,000 | at most 1,160 | met |
| `evm-checkout` | all its bounds in every run | three runs of five; the others refused 1,261 and 6,749 singles | **missed** |
| `evm-flood` | nobody else waits over 2,000 | checkouts' p99 3,104, at most 5,117 | **missed** |
| `bench/versus-anvil` | three times the rate of anvil 1.7.1 | 20,800 to 23,200 a second against 18,800 to 19,400, in three rounds | **missed** |

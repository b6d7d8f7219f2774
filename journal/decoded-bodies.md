# Bundles stay decoded

A bundle is decoded six to nine times on its way, encoded seven to ten times, and cloned six times. The plan was to keep it as bytes, and decode it only where it is run.

## What it could gain

`perf` of `tidewell` at 32,000 tx/s on a busy EPYC VM, in µs a transaction on all nodes:

| all | waking threads, and the kernel | curve and Keccak | allocating | postcard | copying | working out weights and ledgers |
| --- | --- | --- | --- | --- | --- | --- |
| 348 | 135 | 90 | 20 | 8.5 | 5.9 | 2.6 |

Those last four columns include every message's envelope, and all that is not a bundle. Every replica of a ledger runs each of its transactions, so
half of the decoding would stay. We put the gain at 5 to 8 µs (reasoned; no prototype was built).

## What it would cost

- Postcard cannot copy bytes without a length before them, so logs and blocks would need a second encoding. Entries of format 8 would then have to write their blocks in the old one,
  or replicas that replay them would differ from those that load a checkpoint.
- `CheckedBundle::bundle` and `Bundle::steps` are public fields that ledger teams' policies read.
- The simulator's liar alters any field that it finds through `Serialize`. It would no longer reach into a bundle.

## What was done instead

A checked bundle keeps its weight and its ledgers, worked out when it is made or decoded, while its steps are in the processor's cache. That column fell from 2.6 to 0.6 µs.
A digest no longer allocates, and each thread keeps the hashes of names ([hints.md](hints.md#what-each-change-gains)). The effort went to the first two columns: [beats](beats.md) and [hints](hints.md).

The price is 40 bytes for each checked bundle, and that one must not be edited after it is made. Two tests did so, and one of them then never ended.

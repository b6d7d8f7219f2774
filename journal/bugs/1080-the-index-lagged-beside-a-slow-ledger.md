# Beside one slow ledger, the whole index lagged by up to 6 s

**Found by** an independent test of [the fix of 145](history-order-on-evm-ledgers.md), which caused it.

**How it showed.** One ledger's fsyncs took 200 ms more, with 8 bundles a second between it and an EVM ledger. Bundles of two healthy ledgers then came into the index seconds late, even with no single at all.

**Cause.** A part counted as late if anything had run in an `eth_` block before its own, even another bundle's part. So nearly every block had one. Their spans overlapped, and no cut could end until the 5 s of grace were over.

**A mend.** A part is late only if a single ran ahead of it, and one history lists both. An `eth_` block names the accounts, but does not tell a single from a part. So the reader leaves out strangers and the parts that it knows, and the signed blocks strike the rest as they come (`LatePart` in `late.rs`).

**Measured.** Seconds from an outcome until the index has it, as p50 and p90. Three indexers read one gateway at once. Each row is one run of about 30 probes, on a busy machine.

| 8 singles a second | before the fix of 145 | with it | with the mend |
| --- | --- | --- | --- |
| none | 0.9, 1.4 | 2.2, 4.5 | 0.9, 1.4 |
| of other accounts | 0.9, 1.3 | 2.5, 5.9 | 0.9, 1.3 |
| of the bundles' 20 payers | 0.9, 1.3 | 2.8, 4.4 | 1.2, 2.1 |

**Since then** the whole attempt [has been taken back](1084-a-seat-was-sold-before-its-return.md), with this mend and its test, so the index does not wait at all.

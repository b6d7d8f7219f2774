# The indexer lists an open part before the singles that ran ahead of it

**Found by** an independent test of the clients (known issue 145).

**How it showed.** The builder paused with a part open on an EVM ledger. Its `eth_` blocks had 6, 7, 8, 5, and the history had 5, 6, 7, 8. Holdings were right.

**Cause.** The index goes by the signed blocks, where a part has the place that was kept for it. An EVM ledger runs the part when it is settled, which can be blocks later.

**Why no order is always right.** Let a bundle be settled at once on ledger P, and ten seconds later on the EVM ledger E. One account spends its proceeds on P in the first
second, and sends a single on E in the fifth. P puts the bundle before the spending. "Newest first" puts the spending before the single. E's order of running puts the single before the bundle.
That is a circle, so one of the three must go. The signed blocks' order keeps the first two, and a single passes an open part only if both succeed in either order.

**An attempt, which was taken back.** The index already reads `eth_` blocks until it finds a part's logs, so it knows which singles ran ahead. It stores the blocks in between in one cut, and moves the bundle back in that (`late.rs`).
The bundle stops before anything else that names one of its accounts, which is where a circle can begin.

| other ways, only reasoned | why not |
| --- | --- |
| Store each block at once, and list the bundle with a later cut. | An answer would no longer be what the chains come to at its `asOf`. |
| Pull the singles forward, before the bundle. | They would pass every other ledger's older singles, and so misorder the histories of accounts that the bundle does not touch. |
| Go by each section's `settled_at_ms`, on all ledgers. | With rounds it is the time of the last part only. The others may have been spent long before. |

**Measured.** On real processes, the builder was paused twelve times amid one payer's bundles, while three of its singles landed. Before the fix, the history differed from the `eth_` blocks around two of those pauses. With it, all of about 280 entries agreed. That is one run each.

**Cost.** After such an outage the index reads further ahead, and waits up to 5 s for that. At first it [waited far too often](1080-the-index-lagged-beside-a-slow-ledger.md). The bundle's `timeMs` is older than those of the entries before it.

**Why it was taken back.** An independent test found [a worse misorder](1084-a-seat-was-sold-before-its-return.md). [The patch](history-order-on-evm-ledgers.patch) puts the attempt back.
A next one could let only the singles of the late ledger pass the bundle. That would seldom help, since a busy ledger beside it always has something in between.

**Test.** `a_part_that_stayed_open_is_listed_after_the_single_that_ran_ahead_of_it` is an expected failure.

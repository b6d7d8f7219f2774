# One failed read stopped the indexer for good

**Found by** an independent test of EVM ledgers and clients.

**How it showed.** An EVM block had parts of two builder groups, which settled in different `eth_` blocks. The indexer's line failed between those two, and it never moved again until a restart.

**Cause.** A read took what it had found out of its cached `eth_` block. The next try looked for those bundles in later blocks, for ever.

**Fix.** A read leaves the cached block as it is.

**Test.** `a_read_that_fails_between_two_eth_blocks_is_repeated_whole`.

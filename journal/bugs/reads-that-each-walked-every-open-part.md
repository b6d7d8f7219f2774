# Each read of a busy key walked every open part

**Found by** the first run of `cloud` on twelve machines with overlapping rounds. No release had it.

**How it showed.** Three seconds into the peak, the leader of the stadium's ledger began to have turns of 1.5 s, and later of up to 49 s. Each replica that took over did the same, and 150,000 bundles piled up.

**Cause.** A read then waited only for the parts that were open when it came, and found them by going through all of the ledger's. A profile had 98% of the thread there. The longer that took, the more parts and reads were waiting at the next turn.

**Fix.** The reads shared one index of each round's parts, and the next run had a p99 of 297 ms. That way of reading was then [found to be wrong](920-a-read-was-dated-before-a-slow-ledgers-hold.md), and is [only a patch](../reading-busy-keys.md) now, with this fix and its test.

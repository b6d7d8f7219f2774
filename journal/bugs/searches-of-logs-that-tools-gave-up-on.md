# Searches of logs that stock tools gave up on

**Found by** an independent test with Ponder, a stock indexer, and with a retention.

## A search that is too large

Ponder exited on a token with 24,000 transfers in twelve blocks. It asks for fewer blocks only if it knows the refusal's words, and ours were our own.

The refusal now has reth's words for too many blocks, and Infura's for too many logs. The code stays -32602: Infura's -32005 here means *call again*, which would never end.
The range that it suggests is the first half of what was asked. The ledger could name the exact block, but that needs a new answer, and so a new format, to save a few calls.

## A search from `earliest`

With a retention it failed for good, since the tag was taken for block 0. The gateway now asks for the oldest block that is kept, and searches from there. If that block is pruned meanwhile, it begins again.
`0x0` still fails as pruned: whoever names a block must not get a part of the range for all of it.

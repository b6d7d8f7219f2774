# One step of a bundle stopped a stock indexer for good

**Found by** an independent test with Ponder. It keeps a transaction's nonce in a 32-bit signed column, and a step's was 2^48 plus its number.

**Why the nonce was high.** A step's signature is a placeholder, but still recovers to some address. With a nonce of 0, anyone could fund that address and land the same bytes raw, under the same hash.
Any nonce above 0 prevents that, since nobody has the key to raise it. 2^48 was more than was needed.

| option | verdict |
| --- | --- |
| Show another nonce over JSON-RPC only | No. The hash and the block's roots cover it, and tools check those. |
| The step's number, from 1 | No. viem and ethers take a transaction with the same sender and nonce for the replacement of one that they wait for. |
| 2^30 plus the number | Chosen, from format 11. It fits, and no wallet gets there. |

A part that is open at the switch keeps its hashes, as it did when `s` changed: the head notes the first block with the new form. Older blocks cannot change, so an indexer must start after them.

**Test.** `steps_get_a_nonce_that_indexers_can_store_but_a_part_that_is_open_at_the_switch_keeps_its_hashes`.

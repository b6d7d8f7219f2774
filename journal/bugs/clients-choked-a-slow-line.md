# Both clients choked a slow line with copies of one call

**Found by** an independent test of the clients and the indexer. At 1 Mbit/s, the SDK never got a block of 1.1 MB, and one busy block stopped the indexer for good. Release 0.2.0 got both.

**Cause.** The fix of bug 308 took a call without a whole answer for a silent one, and repeated it. The copies shared the line, so that none ended in time.
The Rust client's ping waited behind the long answer.

**Fix.** Any byte that arrives counts as life. Neither client can see how far its request has got, so a long one gets the time that 128 kbit/s would need before it is repeated, up to 20 s in the SDK and 15 s in Rust.
The SDK drops the slower of two long copies, and does not cut short a block that is arriving. The indexer's patience with a block doubles after each failure, from 10 s to 40 s.

**Cost.** Behind a proxy, a long request gets past a frozen gateway later. A block that needs over 40 s still stops the indexer, as one of 10 s did before.

**Tests.** The last three of `e2e/sdk-outages.test.mjs`, `an_answer_that_is_arriving_is_not_asked_for_again`, and `a_block_that_takes_longer_than_the_first_patience_is_indexed`.

# A subscriber to blocks was not told that an override had forked the chain

Found by: an independent tester of the clients, by reading. It was then reproduced on real processes.

**How it showed.** A subscription that stayed open through an override of its ledger was silent until the new chain reached its height. It then got a block
whose parent it had never been sent. That takes an override within about 10 s of the outage, or a slow reader: otherwise the subscription has ended as *unavailable*.

**Cause.** A subscription counted heights, and remembered no hash.

**Fix.** It ends with the new error 2008, *forked*, if the next block's parent is not the last block sent, or if the ledger's head is below that block.
The head is read only after a wait of 5 s has reported such a height, so a healthy chain pays nothing.
*Unavailable* would have been the wrong error: it tells a client to carry on from the same height.

**Test.** `a_subscription_ends_once_an_override_has_lost_blocks_that_it_has_sent`. On a machine so slow that the override takes over 10 s, it passes by the older ending.
So the two tests `a_subscription_ends_as_forked_…` demand 2008 of a scripted gateway, at any speed.

**Cost.** One more error code. A client that subscribes again must still compare the first `parent` itself, since the gateway does not know what it has.
The Rust client's `Stream::next` does not tell why a subscription has ended, and says so.

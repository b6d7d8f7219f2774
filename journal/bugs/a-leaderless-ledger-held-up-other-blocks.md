# Subscriptions to a ledger with no leader held up a healthy ledger's blocks

Found by: an independent tester of the clients, on real processes.

**How it showed.** With 30 such subscriptions on a connection, a healthy ledger's blocks on it fell 9.6 s behind, and ever further.

**Cause.** Since `722213d` a wait for such a ledger's height fails at once. The subscription then read the block all the same, which held one of the connection's four places for 250 ms.
[The limit for blocks in doubt](doubts-held-up-other-blocks.md) did not cover that.

**Fix.** If the wait fails as *unavailable*, nothing is read. After that, and after a read that fails so, the next read keeps to the half of the room that is for blocks in doubt.

**Test.** `a_subscription_to_a_ledger_with_no_leader_leaves_room_for_other_blocks`, against a scripted gateway.

**Cost.** A subscription may get the first block of a new leader up to 100 ms later.

**What is left.** An independent tester opened 100 subscriptions to old blocks of a ledger with no leader. Their first reads held up a healthy ledger's blocks on that connection once, for 6 s. Before the fixes it was 23 s, and growing.

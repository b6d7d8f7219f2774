# Subscriptions to blocks in doubt held up those to a healthy ledger

Found by: an independent tester of the clients, by reading. It was then reproduced on real processes.

**How it showed.** The builder group was paused while a block was in doubt. On a connection with 11 subscriptions to that block, a healthy ledger's blocks
came about 1 s after their seal. With 30 they fell ever further behind: 3 of 15 came in 15 s.

**Cause.** A connection has four reads of blocks under way, and an address 32. A ledger keeps a read of a block in doubt for 700 ms, and the subscription asked again 100 ms later.

**Fix.** A subscription whose block was in doubt when it last asked may use only half of that room.

**Test.** `blocks_that_are_in_doubt_leave_room_for_those_of_a_healthy_ledger` tests the room. Run again by hand with 30, all 15 blocks came: the first 4 s late, and from the sixth within 0.1 s.

**Cost.** While many of a connection's subscriptions stay in doubt, one whose block has been settled finds that out later, once: by up to 350 ms for each of the others.
Each subscription's first read of a block in doubt still takes ordinary room.

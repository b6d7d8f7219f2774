# A poll made a sound leader report faulty memory

**Found by** an independent test of Ethereum's methods.

**How it showed.** After both followers of an EVM ledger had restarted, one poll of a filter made the leader hand over, and stay degraded.

**Cause.** Whether a follower must repeat a read was decided by the shape of its answer. A cursor is a word, like a balance, but only one replica remembers it. So two followers that had forgotten it outvoted the leader.

**Fix.** The engine says so where it makes the answer: `Reply::Unchecked` is never cross-checked.

**Cost.** Followers had learnt cursors only by that cross-check. So until the switch to format 12, which [logs them](812-filters-lost-logs.md), an election behind a proxy may repeat one poll.

**Test.** `a_cursor_that_restarted_followers_lack_does_not_blame_the_leaders_memory`.

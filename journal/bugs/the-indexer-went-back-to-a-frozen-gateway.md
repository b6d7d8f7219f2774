# The indexer kept going back to a frozen gateway

**Found by** an independent test of clients. [The fix for slow lines](clients-choked-a-slow-line.md) had brought it.

**How it showed.** With an EVM ledger, and one gateway of two paused, the index gained one block in 11 s.

**Cause.** The reader of logs made a new connection whenever its patience changed, so also after the first success. Each new connection went to the next gateway.

**Fix.** It keeps a connection that has patience enough, and takes the next gateway only when one has failed it.

**Cost.** Such a connection keeps its longer patience, so its own gateway's freeze is noticed after up to 40 s.

**Test.** `the_connection_that_has_worked_after_a_failure_is_kept`.

# The indexer kept going back to a frozen gateway

**Found by** an independent test of clients. [The fix for slow lines](clients-choked-a-slow-line.md) had brought it.

**How it showed.** With an EVM ledger, and one gateway of two paused, the index gained one block in 11 s.

**Cause.** The reader of logs made a new connection whenever its patience changed, so also after the first success. Each new connection went to the next gateway.

**Fix.** It keeps a connection that has patience enough, and takes the next gateway only when one has failed it.

Such a connection kept its longer patience, and a test of the fix found the index 42 s old when that gateway froze in turn. So the first call for each block now has the reader's present patience.

**Tests.** `the_connection_that_has_worked_after_a_failure_is_kept` and `a_patient_connection_does_not_keep_the_reader_on_a_frozen_gateway`.

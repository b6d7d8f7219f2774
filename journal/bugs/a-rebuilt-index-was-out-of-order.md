# An index that was built again listed history out of order

**Found by** an independent test of the clients and the indexer. Payments 1, 2, 3 on a first ledger and 4, 5, 6 on an added one were listed, newest first, as 3, 2, 1, 6, 5, 4.

**Cause.** Bundles are listed in the order of storing, and the ledgers were read abreast by height. An added ledger's first block was stored beside the others' first.

**Fix.** A block waits while another ledger may have one of an earlier slot to come (`pace.rs`). A ledger that is behind and is not catching up is waited for 5 s, once.
Sorting pages by time would have needed another schema, and would put new entries behind a client's `before`.

**Cost.** When a ledger stops, the index stands still for 5 s. Blocks that could not be read for longer are still listed where they were read.

**Test.** `an_index_that_is_built_later_lists_an_added_ledgers_bundles_in_order`.

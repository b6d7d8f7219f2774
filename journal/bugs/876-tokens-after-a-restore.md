# After a restore, an index named wrong owners of tokens

**Found by** an independent test of the operator's tools.

**How it showed.** A backup was taken while an EVM ledger had sealed purchases open. Singles minted three tokens, and the purchases then got the numbers after those.
After the restore, the same purchases landed under the same header with lower numbers. An index with a retention went back to just after that block, and kept the old numbers with no trouble.

**Cause.** The index reads a block again until a later header covers its outcomes, and compared only its header and its void parts. But a part's logs are made as it is settled, on the state of that moment.

**Fix.** On an EVM ledger, a block with committed parts has also changed if its `settledAtMs` has. That time is in the ledger's log, so every replica gives the same, and it stays unless the settling itself was given up.
The index has always stored it, so the file's form is unchanged, and an index of an earlier release is protected as soon as it is opened.

The index also reads `eth_` blocks ahead. It now drops those when their connection has ended, since a restore may have replaced them. That case was found by reading, and has no test.

**Another way.** A digest of the block's transfers would be exact. It needs a new column, which older indexes lack, and a second read of the logs of every block with parts.

**Cost.** The index also goes back over a block that was settled anew with the same logs. One restore can raise `replaced` twice: first for a header, and then for such a block before it.
Between the two, which takes one read of blocks, it answers as of an old cut with the old numbers. A settling in the very same millisecond, which takes a clock that was set back, would go unseen.
An index that went wrong under an earlier release stays wrong, until it is built again or an older copy is put back.

**Test.** `a_part_that_a_restore_settles_anew_under_the_same_header_has_its_new_logs`, with and without a retention, and across a restart.

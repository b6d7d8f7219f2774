# An index stopped for good

**Found by** independent tests of the operator's tools and of the known issues. Two of its ways were known issues 716 and 717.

## Without an owner's opening balances, or after a part that fails

**Cause.** Every cut needed the opening state of every ledger, even one that had left, and any error of one ledger's replay undid the whole cut.

**Fix.** Such a ledger is left out (`coverage.rs`). Its blocks are still stored and listed, answers name it in `notCovered`, and it has a trouble. Its blocks are also kept whole, and are replayed once the file comes, or a later release can run them.
To build the index again instead would need blocks that may be pruned by then.

**Cost.** A second copy of that ledger's blocks meanwhile. Their feed entries never get that ledger's changes, and say so. While a ledger is left out, 0.4.0 refuses the file, since it would answer from a state that lacks those blocks.

**Tests.** `tests/indexer/coverage.rs`. Its last test replaces the half of an older one which demanded that a block that cannot be replayed stops the whole index.

## After a split round

**Cause.** A ledger that a builder group has lied to takes no end of that link, so it never finalizes the block, and every later bundle of it waited.

**Fix.** When a block stays in doubt, the follower compares its rounds with those of the other ledgers. If two signed decisions contradict each other, it raises the `split` alarm, and the index goes on without that ledger. A timeout alone never does that.

**What is left.** The index reads no more of that ledger until it goes back or is built again. The ledger could instead take the false end and finalize its block. That was not tried: it changes what a finalized block proves.

**Test.** `the_index_goes_on_without_the_ledger_whose_block_a_thief_keeps_from_being_finalized`.

## After a restore of an old backup

**Cause.** The statements that undo each cut were dropped after a day, or after the retention.

**Fix.** They are kept for good. Old marks are thinned to one a minute, or eight in a retention, and the rows that every block changes are kept once between two marks. Otherwise an idle network would fill the disk.

**Other ways.** The index's own lists cannot give the old state: they lack split bundles, tokens' logs and the hashes of old blocks. One mark a day is too few, since the blocks after it must still be in the restored network.

**Cost.** With a retention, the record of a transfer between two accounts that are in no other takes about 220 bytes of statements, and now stays. Busy accounts take less. It took 520 until a replaced row was recorded once, and not twice.

**What is left.** An index cannot go back to what 0.4.0 has already dropped, and none can begin once the first blocks are pruned. No node gives out its whole state.

**Tests.** `tests/indexer/old_backups.rs`.

## With no temporary folder

**Cause.** SQLite opened its first temporary file while the index went back, outside its directory. The alarm was in the transaction that then failed.

**Fix.** Temporary files are in the index's directory. In memory, going back a long way could take all of that. If going back fails for any reason, the alarm is stored by itself, and the trouble says that the answers are of replaced chains.

**Test.** `temporary_files_are_beside_the_database`.

## Far from the network

**Cause.** Each block with linked parts was read a second time by itself, so the index gained one block in a round trip.

**Fix.** The follower takes all the blocks that have arrived, and reads them again together. Each second read still begins after the block that pins it has come. It now gains up to eight blocks in a round trip.

**Test.** `an_index_that_is_behind_reads_several_blocks_again_in_one_round_trip`.

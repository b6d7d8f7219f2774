# With a retention, the indexer was stranded for good

**Found by** reading, in an independent test of the clients and the indexer.

## After `replaced`

**Cause.** After a restore or an override the index began again from block 1, which had been pruned.

**Fix.** With a retention, each cut also stores the statements that undo it (`rewind.rs`). The index goes back to the last cut whose blocks are all still in their chains.

**Cost.** Only with a retention: one more row for each changed row, kept for the retention and for a day at least. It cannot go back further than that, nor to before the upgrade.

**Test.** `with_a_retention_the_index_goes_back_only_as_far_as_its_chains_were_replaced`.

## A retention that was set later, or lifted

An independent test of upgrades and storage showed this on real processes. The undo record went by the indexer's own copy of the network file, which need not be renewed for a retention.
It now goes by the gateways too, and stays on once it is on. Test: `the_index_goes_back_though_its_file_never_had_the_retention_…`.

## After a ledger's outage that is longer than the retention

This was known issue 123. If a ledger stopped before its part of a bundle had been read, the others' followers waited with eight blocks each, and their later blocks were pruned.

**Fix.** With a retention, a follower that is held up for 2 s copies its ledger's blocks to a file until it has caught up (`reserve.rs`). One is used only once the ledger has pruned it, so nothing else changes.
The stopped ledger's own block is still there, since its outage does not count towards the retention.

**Cost.** Disk for the outage's blocks, and those that are not yet pruned are read twice.

**Test.** `the_index_outlasts_a_ledgers_outage_that_is_longer_than_the_retention`, with and without a restart.

## On a slow or far line

These were the rest of known issue 123.

**A block that needs over 40 s** never came. That is the Rust client's timeout for any call, which also ends those that a proxy has lost, and its connection cannot tell which call's answer is arriving.
It need not: a WebSocket's answers come one after another. So when a call is overdue and bytes are coming, the client sends a ping, and gives up only once that is answered or the line falls silent.
To wait while any bytes come was rejected, since a busy connection would then never notice a lost call. An overdue call costs one more round trip, and a second if its gateway has only just frozen.
The first try took a second without a byte for silence, and gave up on a line that delivers in bursts. A long answer that has begun may now pause for 10 s.

**An EVM part that stayed open** for 60 s, with a retention of 20 s and the indexer 80 ms away, stranded the index. The search for its logs took three round trips for each block of the outage, and those blocks were pruned meanwhile.
Blocks of both sorts are now fetched eight at a time while the indexer catches up, and it no longer asks for the ledger's height, or reads an unpinned block again, before each. The search passes over a pruned `eth_` block, and fails if the part is in none that is kept.

A new index 80 ms from its gateway read 51 blocks of three ledgers, with a single and a bundle on an EVM ledger in each, in 41.5 s before and 11.0 s after. That was the same in three alternating runs of debug builds, with the same holdings.
The outage with a retention of 20 s was not run again on real processes.

**What is left.** A block with linked parts is still read a second time, by itself, so the indexer catches up by at most one such block in a round trip. One that needs longer than the retention to catch up is stranded as before.

**Tests.** `an_answer_comes_though_it_keeps_arriving_for_over_40_s`, `a_part_that_stayed_open_is_indexed_though_the_blocks_before_its_logs_are_pruned`.

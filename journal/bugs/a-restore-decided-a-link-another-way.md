# A restore decided a link another way, and readers of blocks did not notice

**Found by** an independent test of clients. A backup was taken while a link was sealed and undecided. The indexer read that it was void, all hosts died within that slot,
and the restored builders committed it. The ledgers then said 900 and the index 800, for good and with no alarm. By reading, the SDK's `blocks` had the same flaw,
and it also waited in silence on a chain that a restore had shortened.

**Cause.** Both compared only each header's `parent`. A header is signed before its linked parts are settled, so their outcomes are covered only by a header that is sealed later.

**Fix.** After each new block, both read again the blocks whose outcomes no earlier header covers, and compare. A difference is `replaced` or `forked`. The indexer stores that list
in a new table, which an old index gains when it is opened. The SDK also asks for the head when a wait brings a height below its own.
Reading again only after a trouble would be cheaper, but a client's retries can hide a short outage.

**Cost.** Each block with linked parts is fetched twice, and once more for each block that was sealed while its link was open. This was not measured.

**Left.** Which header came after a settlement is judged by the ledger's time, which can be wrong if that went back while the link was open.
`sb_subscribeBlocks` is unchanged, since a restore replaces the gateways and so ends it. The reference says what to compare when subscribing again.

**Tests.** `a_link_that_a_restore_decides_another_way_under_the_same_headers_is_indexed_again`, and the two tests of `blocks` in `e2e/sdk-outages.test.mjs`.

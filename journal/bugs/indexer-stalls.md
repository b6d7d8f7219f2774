# Three ways in which the indexer stopped for good

**Found by** reading. Each was then shown against a gateway that a test plays, and none on a real network.

| it stopped | cause | fix |
| --- | --- | --- |
| at a block whose logs do not fit in one answer | It repeated the same `eth_getLogs`. | It then reads the block's receipts one by one. |
| after a panic, with empty `troubles` | Nothing watched the writer's thread or the followers' tasks. | A panic is a trouble, and the writer starts again from the database. |
| at a gateway that lacks an `eth_` block, with empty `troubles` | It kept asking on the same connection. | Once the ledger is past that block, it reports a trouble and takes the next gateway. |

It also asks for logs by the block's hash, so that a server which lacks the block cannot answer with none.

**Cost.** The receipts take a call for each transaction.

**Tests.** `a_block_with_more_logs_than_fit_in_an_answer_is_indexed`, `after_a_panic_of_the_writer_or_a_follower_the_index_goes_on` and `a_gateway_that_lacks_a_block_is_left`.

# `eth_getLogs` answered for blocks that did not exist yet

**Found by** an independent test of what users of other systems have reported.

**How it showed.** The same numbered range gave one log, and later two. A reader that pages in fixed windows skipped logs for good. After a restore, a poller whose cursor was beyond the head got `[]` and no error.

**Cause.** An end beyond the head was read as `latest`, and a start beyond it gave no logs. Ethereum's execution API forbids both.

**Fix.** Either is -32602.

**Cost.** A program that asks up to a very high number must say `latest`. One that polls from the block after the head hears an error until that block exists.

**Test.** `logs_are_not_searched_for_in_blocks_that_do_not_exist_yet`. Three assertions of older tests had demanded the old answers.

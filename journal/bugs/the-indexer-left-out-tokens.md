# The indexer left out tokens, and said that it had covered their ledger

**Found by** an independent test. An account with five ERC-1155 tickets owned nothing, and `notCovered` was empty. So did one that got ERC-721 tokens by ERC-2309's batch mint.

**Cause.** Only `Transfer(address,address,uint256)` was read, and a log of another shape was passed over in silence.

**Fix.** `standards.rs` reads ERC-1155, ERC-2309 and ERC-6909 too. Whatever hints at a balance that is not counted names the ledger in that account's `notCovered`: a log of ERC-777 or wrapped ether, a malformed transfer, or a sum below zero.
ERC-777 and wrapped ether are not counted, because some contracts log a `Transfer` beside those logs and some do not.

| choice | taken | not taken, and why |
| --- | --- | --- |
| A run of ids | Two rows, where the count steps up and down. The answer sweeps over the rows in order. | A row for each id: one log can name 2^256. |
| Where the new rows go | A table of their own. | In `tokens`, where an older release would misread them. |
| An older index | It notes the last block up to which every block was counted, by its hash. If that is not the tip, the ledger is not covered, and the new table is not used. That also holds if an older release has run in between. | Searching the old blocks for the new logs: they may be pruned, and each log would have to be joined to its bundle's place in the history. |

**What is left.** After an upgrade, each EVM ledger is in `notCovered` until the index is built again. The older release's reserve lacks the new logs too, which goes unnoticed only if it had stored no block of that ledger.

**Tests.** `each_standards_tokens_are_counted_or_their_ledger_is_not_covered`, `a_ledger_whose_blocks_an_older_release_has_indexed_is_not_covered`.

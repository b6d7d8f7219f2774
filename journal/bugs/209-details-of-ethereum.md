# Details in which an EVM ledger differed from Ethereum

**Found by** an independent test of suspected bugs.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A genesis's `number` was dropped, which froze imported tokens. EIP-2935's contract gave zero. | Both were taken and ignored. | A new ledger refuses them by name. Existing ones still open. | `what_would_not_work_as_on_ethereum_is_refused_by_name_but_an_existing_ledger_still_opens` |
| Calls and estimates saw the fee cap as `tx.gasprice`. | A query had no tip. | It has, from format 10. | "a call sees the price of gas…" in `e2e/eth/methods.mjs` |
| Null topics matched logs that lack them. | Alloy drops a filter's length. | A query has it, from format 10. | "every way to a block…" there |
| A slot without `0x` was read as decimal. | Alloy's parser of numbers. | It is hexadecimal. | "a slot without 0x…" there |
| go-ethereum refused any block with a step. | A step's `s` was 0. | It is 1 from the second block of format 10, whose number the ledger stores. That changes steps' hashes. Old blocks stay as they are. | `steps_get_an_s_that_go_ethereum_takes_but_a_part_that_is_open_at_the_switch_keeps_its_hashes` |

`prevrandao` was zero, so a draw by it always picked the first entry. A ledger has no source of randomness, and a hash in its place would only look like one.
So on a ledger that is founded in format 10, a call that reads it fails by name. An older ledger still gives zero: a contract there may hold money that it could never pay out otherwise.
`randomness_is_refused_by_name_unless_the_ledger_has_blocks_of_format_9` shows both.

The script that showed EIP-2935's zero now stops as it sets up its network. That is right: its genesis has the contract, and is refused.

**Old blocks cannot be mended** (known issue 95). A step's `s` of 0 is in its hash, and so in its block's roots and in every later block's hash. go-ethereum works a transaction's hash out from its fields.
Served with any other signature, the step would decode to a hash that no receipt has, which is a wrong answer in place of an error. `go_ethereum_takes_the_steps_of_a_block_from_before_the_switch` is an expected failure.

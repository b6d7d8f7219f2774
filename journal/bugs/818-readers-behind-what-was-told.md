# A head, an `asOf` or a receipt disagreed with what had been told

**Found by** independent tests of the core, of clients, and of clients' records.

| how it showed | cause | fix |
| --- | --- | --- |
| Without rounds, `sb_getHead` ended below a single that had been told. | Only a block that took rounds counted as open. | The head is worked out from the same point as `asOf`. |
| A read after a bundle's outcome lacked `withParts`. | The flag counted settled parts, and the client can hear a decision before the ledger. | A place counts from the vote on. |
| A receipt proved a place that its block lists as void. | The proof took the id's first place, and the bundle had landed in a later round. | It takes the last. |
| A cart read as free at a block in which it was in force. | A cut had moved the time on and deferred all its singles, so `asOf` still named the block before. | A read that would show an ended cart waits for that cut. |

The predicates behind the head and `asOf` had each been written for one caller. They are now in [`frontier.rs`](../../crates/roles/ledger/src/state/frontier.rs).

**Choices.** To count only open and landed places would take `withParts` back when a round is void, and `asOf` must never go back. So void places count too.
To name the new block as soon as its cut begins would make every read of a deferred single's keys wait, and an EVM ledger's queries would name a point that they do not show.

**The upgrade.** Followers repeat their leader's reads, and `asOf` is part of what they compare. So in format 11 they compare the flag of 0.4.0, and only the answer has the new one. All four fixes work before the switch.

**Cost.** While a cut waits for a round, which is for 300 ms as a rule, so does a read of a seat whose cart has ended.
The independent check no longer lets a sealed `asOf` show the next block's time.

**Tests.** `without_rounds_the_head_names_the_block_of_a_single_that_has_been_told`, `a_read_comes_after_a_round_from_the_vote_on_and_never_goes_back`,
`a_receipt_proves_the_place_that_has_landed_and_not_an_earlier_void_one` and `a_cart_that_a_cut_under_way_has_ended_is_not_free_at_the_block_before`.

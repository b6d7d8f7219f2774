# A signed EVM block failed when it was replayed in order

**Found by** an independent check of clients' records against the promises.

**How it showed.** With no fault, a wallet sent nonce 1 before nonce 0, as the manual allows. Both landed, but `own` of `sb_getBlock` listed nonce 1 first.
A replay as the API describes it failed on that nonce, and then on a third party's payment that it had funded. Balances and the Ethereum block were right.

**Cause.** The engine ran singles by nonce and answered by arrival, and the chain built `own` from the answers. The audit replayed only the Ethereum
blocks, and matched their transactions to the signed blocks in any order.

**Fix.** An engine now gives each landed single's place, and from format 10 the chain lists them by that. A log of format 9 gives the blocks that it gave,
so their receipts verify. The audit and `checks/independent` require `own` to be in the order that they replay.

**The same elsewhere.** Built-in ledgers run singles as listed, and a part's effects are fixed when it is held, so its place does not matter.
On an EVM ledger a part runs when it is settled. That can be after a later block's singles, or before a part of an earlier link, and token numbers and fees follow that order.
Its section cannot show this, since it is signed before the part runs. The Ethereum blocks do, and the next header's `effects` signs each. The API now says
to take a part's place from there, and the audit checks that signature, which it had ignored.
Making the order immaterial was considered and not tried: a part would have to pin every slot that it writes, so that one sale a slot could land.

**Cost.** One sort in each cut, of a list that is nearly always sorted.

**Tests.** `the_signed_block_lists_singles_as_they_ran_but_a_log_of_format_9_replays_as_it_was`, and two more lies in `the_audit_catches_each_lie_about_an_evm_ledger`.

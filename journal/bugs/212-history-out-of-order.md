# The indexer listed a payment before the sale that funded it

**Found by** an independent test of a shop. A statement made from `sb_getHistory` showed a negative balance.

**Cause.** A bundle was numbered at its last part, and a slot's blocks were read in the order of their ledgers' names.

**Fix.** `order.rs` numbers a bundle after all that ran before it on any of its ledgers. Where two ledgers disagree about a pair, no order can keep both, and one of them wins.

**Cost.** What an earlier release has indexed keeps its order until the index is built again.

**Test.** `history_keeps_the_order_of_each_ledger`.

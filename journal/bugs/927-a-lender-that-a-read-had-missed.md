# 927. A chain of payments broke behind a lender that a read had missed

**Found by** the story for bug 922, once rounds overlapped, and then by reading. Neither case was in a release.

1. The losers of a round were judged when their ledger answered *any* decision. If that was an earlier round's, the look came before the ledger held the lender, and the borrower failed.
2. A bundle that was left behind was simulated on values from before its lender had landed. By then the lender was no longer pending, so the bundle seemed hopeless, and its own borrower failed.

**Cause.** With one round at a time, a read showed every bundle that was not in the round. Now it may miss any that was linked at about that time.

**Fix.** Losers are judged only on the answer to the newest round. A decided round is kept until all reads from before its decision are over, and its bundles count as lenders for those.

**Tests.** `a_chain_of_saved_bundles_lands_on_an_evm_ledger`, and `a_chain_lands_though_its_lender_has_come_and_gone_since_its_read`. Each failed without its half.

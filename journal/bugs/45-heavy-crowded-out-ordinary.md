# Heavy bundles seemed to crowd out an ordinary one

Found by: an independent check of the promises, in its `limits` trial with seed 70126.

**How it showed.** In two runs of the independent check's `limits`, two sends of a bundle "of weight 4" were refused, 2.0 to 2.5 s after its ledger had come back from a pause.
No other ordinary bundle was, though the check sends about a hundred a second.

**Cause.** Most likely the check's own. It left out the weight of signatures, which [the protocol](../../docs/reference/actions.md#weight) counts. About one of its bundles in 200, a gift of two numbered seats
for which the receiver pays, weighs 5 and not 4. That is heavy, and heavy bundles are refused for a ledger that has left many over for three slots.
`beside_heavy_bundles_for_a_ledger_that_was_paused_no_ordinary_one_is_refused` shows just that: four steps with two signers are refused until 2.4 s after the ledger is back, and with one signer never.
The records of those two runs are gone, so the refused bundles could not be weighed again. A third run refused none of either kind, and so decides nothing.

**Fix.** The check weighs as the protocol says. An independent reading compared the two, and found that they agree.

**The first attempt** blamed, by reading, the age of a ledger's queue for staging, which a backlog of heavy bundles could make too old for ordinary ones too. That flaw was real, but the check failed again once it was mended.
Heavy bundles now have a queue of their own, whose age counts only against heavy ones. Each call takes one of them, then the ordinary ones, then as many more as fit
(`an_ordinary_bundle_does_not_wait_behind_heavy_ones_for_a_ledger_that_is_back`). An independent reading found no flaw: both queues are swept and sent, so neither kind can starve the other.

**Cost.** Heavy bundles are staged later while ordinary ones wait.

**Left.** While a ledger catches up, a bundle of weight 5 is refused as soon as one of 200.

# A simulation missed the veto of a refund

**Found by** an independent test of the clients.

**How it showed.** At an event that accepts two families, `send --simulate` said that a refund without the holder's signature would succeed. It was then vetoed.

**Cause.** The rule is built in, but it stood beside the ledger's policy, which only its leader runs.

**Fix.** The rule has moved to the kinds of ledger (`review_refunds`), where the leader and the gateway both call it.

**Test.** `a_simulation_foresees_the_veto_of_a_refund_that_needs_its_holder`.

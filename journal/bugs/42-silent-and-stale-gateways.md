# Subscribers waited in silence, and clients stopped at a stale gateway

Found by: a review of the gateway and the clients. A subscriber's silence was already on the list of open issues, by reading.

## Subscribers

**How it showed.** A gateway had lost a bundle's home, or had missed its builder group. The bundle was applied, and the subscriber heard nothing. Nor did a subscriber to blocks.

**Cause.** Only outcome subscriptions were ever ended, and only when every group was lost.

**Fix.** After 2 s an outcome subscriber gets `{id, error}` for each id that its gateway cannot tell. The id stays watched, so a client that ignores this still hears the outcome
when the group is back. Ending the subscription was rejected: one ledger that is down would end everyone's. A subscription to blocks or headers is for one ledger, so it does end:
at once if the gateway hears no leader, and after 10 s if it cannot read the next block.

**Tests.** `a_subscriber_is_told_…` in `roles/gateway/tests/stuck_watches.rs`, and "is told when" in `e2e/edge/outcomes.test.mjs`.

**Cost.** `sb_outcomes` has a second kind of item, with no `status`. A subscriber to blocks must subscribe again after its ledger has been down for 10 s.

## Clients

**How it showed.** A gateway that had missed a ledger answered reads with -32602 and sends with 1004, and both clients gave up without asking the good gateway in their list.

**Cause.** They took both codes for final.

**Fix.** On those two codes each other gateway gets a turn. A gateway cannot always know that it is behind, so the cure is in the clients. An earlier attempt had
a gateway that knew it answer 2007 instead, which broke the simulator's seeds.

**Tests.** `it_gets_past_a_gateway_that_missed_a_ledger_…` in `core/client/tests/retries.rs`, and the first of `e2e/edge/claims.test.mjs`.

**Cost.** A call that is really invalid goes to every gateway. If one of them is frozen, it lasts for the client's whole patience, and a send then ends as *outcome unknown*.

**Left.** An item of `sb_sendBundles` with 1004 is not tried again, like any other item. `send` of that bundle gets past.

**An independent attempt to break it** read the warnings and the clients' turns, and found no warning that ends a watch, and no stale refusal that is believed after an unanswered attempt.
The rewritten tests demand more than the first ones. `checks/independent` resumes a subscription to blocks at the next height, and looks for gaps across the break too.

**An attempt on real processes.** A ledger and the builder group were killed or frozen 15 times, wholly or their leaders, for up to 12 s. A subscriber was warned 13 times, and heard all its 539 outcomes.
A subscription to headers was ended twice, and went on from the next height with no gap. Stale gateways were not tried again.

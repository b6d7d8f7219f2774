# 925. Later buyers on a quicker ledger got every seat

**Found by** an independent test of overlapping rounds. A single created an event of 20 seats, so all purchases waited for the cut. Twenty came through a ledger whose fsyncs took 30 ms longer, and 300 ms later twenty through another. The earlier ones got no seat in 8 sales of 8, and in 5 of 8 with 15 ms. In 0.4.0 they got all, and lost them at 100 ms. No document promises an order.

**Cause.** The first reads of a slot wait for each ledger's cut. The slower ledger's bundles are left behind, and nothing keeps a key for them meanwhile.

**Fix.** A bundle that waits for one ledger's answer keeps its place on the others (`slot/places.rs`). Each simulation sets aside, in their turns, what the earlier bundles of all unfinished reads would take.
Later bundles depend on that as on an open part. It lends nothing and makes nothing surely fail, so only rivals wait, and no outcome rests on it. The same goes for a bundle whose EVM ledger sits a round out.

A bundle keeps its place in the slot in which it was saved and in the next, and only while its read is out. So a ledger that is down keeps nothing, and one that never answers holds rivals up for under two slots.

**Not chosen.**

- Holds in the round's own simulation alone. That gives the earlier bundles one more beat, and a cut at 250 ms a write takes ten.
- Keeping rivals from being linked, as claims and carts do. Those are tried again in every round, and the losers of a sale would fill the rounds. Bundles that depend on others have a bound.
- Setting reads aside too, so that a change of an event waits for earlier buyers. Beside a far ledger the organizer then waited for 2.0 s, against 1.2.
- Waiting longer at each slot's start, which costs all bundles beside a slow ledger.

**What is left.** A bundle keeps no place before all its ledgers have it, so a far ledger's buyers are behind by that round trip, as in 0.4.0. An independent test of the fix saw no seat lost at 50 ms, and half of them at 100 ms (1062).
Such a bundle would have to be read on its other ledgers before it is staged. `…_is_far_away` is expected to fail.

**Tests.** The stories in `rounds/places.rs`.

# Weight, overload and the cap, in full

This is the fine print of [the protocol](../../docs/internals/protocol.md), as it stood when the manual was shortened. Where the two differ, the manual is right.

## Weight

A step weighs 1, and 1 more for each numbered seat, for every two names in `accepts`, and for every 256 bytes of `data`, rounded up. A reference weighs 1. A transaction weighs what its steps do,
and (signers − 1) × (ledgers − 1) more, since each of its ledgers checks every signature.
A unit of weight is at most 320 bytes, one signature and four keys (of which a step that needs a grant spends two on checking it), and a cell holds at most 256 bytes.

| | weighs at most |
| --- | --- |
| a transaction | 200 |
| a call to save or to stage | 4,096 |
| what queues in a gateway for one group | 262,144 |
| a block's own section | 320,000 |
| on an EVM ledger, a block's own section, and the bundles of its linked sections | 48,000 each |
| the new bundles of a link, and a block's linked sections | 262,144 |
| the bundles that depended on others in the last slot, and are tried again | 65,536 |
| a builder group's pending bundles, and those that a ledger keeps staged | 1,200,000 |

**The heavier a transaction is, the sooner a queue is full for it.** An ordinary single weighs 1 (up to 2 on an EVM ledger), and an ordinary bundle up to 4. One that weighs
*n* times that is taken while heavy ones fill less than 1/*n* of the queue. So a block has room for 1,250 singles of 16 steps, or 9 of 195, and
heavy transactions never crowd out ordinary ones. They can crowd out heavier ones.

**Bundles that wait for each other** take no room from new ones. Those with the most ahead of them from the same account are the first
to be beyond their bound. Such a bundle gets one more try, as if it were new. If it is beyond the bound again, the builder reads its keys while that slot's
link is open, and fails it as `held` if the ledger shows that it depends on an open part. The builder does not ask a ledger that has missed the link, or has yet
to settle an earlier one, where the open part could be the bundle's own.

A request beyond its bounds ([`bounds.rs`](../../crates/infra/group/src/overload/bounds.rs)) is rejected, and a message with more in it than any honest one is dropped while it is being decoded.

## Overload

[Admission now goes by the rate that is achieved](../admit-by-the-achieved-rate.md), and no longer by the link's size.

Five rules decide what is taken, queued or refused. The metrics `overloaded_by_…_total` say which rule has refused how much.

| rule | | applied to |
| --- | --- | --- |
| **Space** | Whatever is held has a total, and nobody holds more than they leave free. | a client's waits and pending bundles; a gateway's unacknowledged bundles at a leader; a block; the backlog of a ledger that is down |
| **Delay** | What would miss its deadline is refused: the weight ahead of it, over the measured rate. Time with no leader does not count. While more than an eighth is being refused, deadlines shrink to a quarter or less. | a gateway's queue: 0.4 s for a single, 3 s for a bundle. A single's cut, before and after its check. A builder's line, and each ledger that leaves bundles over: three slots |
| **Fair queue** | Work is served by weight: by address, then by connection, then ordinary or heavy. Those with the most queued are dropped first. A leader has only what it answers in 0.3 s, so the queue forms where the sender is known. | a gateway's sends, reads and waits; a leader's disk |
| **Waste** | Senders of whose work under a quarter is of use share 4,000 of weight a second at each gateway. A connection earns credit beyond that with each bundle that lands. A purchase that a contract reverts is of use if that function has sold through this gateway within the hour. | sends and cancellations |
| **Link size** | A link, and each ledger's candidate, holds what earlier slots have done in 85% of a slot. A builder takes in busy senders' bundles at that rate, so intake never makes a slot late. | the builder's slot |

**A burst is queued, and light senders go past it.** A sender is *light* while its connection has under 8,192 of weight pending. Its bundles go past a full window, and have their own queue of
signature checks and their own lane to the ledgers. For their first two slots they may overfill a link by a quarter. Otherwise the line keeps its order.

**An EVM ledger** whose last two cuts each took over half a slot saves only as many singles as it could have run in that time, and refuses the rest.

**Queries** on an EVM ledger share a quarter of its leader's thread, counted in fuel, and gateways take turns. Each first gets 150 µs, and those that need longer queue behind the rest. One that gets no turn within 700 ms is told to ask again. Look-ups that run no contract do not queue.

**A ledger that is down** has a backlog, and all such backlogs share 600,000 of weight. One ledger gets half of that at most, and one address a third.
Beyond 25,000, a bundle that surely fails on a ledger that is up is failed at once. One that a bundle ahead of it may bring its funds waits all the same, and once
another 25,000 wait so, more such bundles are refused. When the ledger is back, its backlog is staged in a lane of its own, so other bundles do not wait behind it.

## Open parts near the cap

Rule 2 holds for the size too. A part is admitted only if it fits whichever way the open parts go, so it keeps its room until it is settled.
A single that fits only if some of them go one way *depends*, and may fail as `held`. The builder does not know the size: a ledger vetoes a
part as *state full*, which fails the bundle, if it would not fit even as the first part on the base, and as *not now* if it only may not fit.
When not all of a link's parts fit, the offered order says which do in every other round of slots, and the policy's order in the rest. So ledgers that differ in their order cannot keep choosing different parts.

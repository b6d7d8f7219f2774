# A finalized block failed on replay

**Found by** an independent test of the core, with no fault.

**How it showed.** Within one slot an organizer lowered an event's limit from 4 to 2, gave Ann 2 tickets, and put the limit back. All three ran early. Ann then bought 2 in a bundle.
The chain has the bundle first, so the gift met 2 + 2 > 2 on replay. Every indexer stopped at that block.

**Cause.** The traces of early singles noted *that* a counter had met a ceiling, and not which. They counted on a part meeting the same one, since a part cannot read a cell that has changed.
A cell that is put back looks unchanged. The rules of a team's own kind had the same hole, and two more that only their documented contract kept shut: steps with ceilings of their own, and steps that go on after a failed debit.

**Fix.** From format 12, a single's `Reliance` records what its effects do not show. The traces keep the least ceiling for each counter, and a part that would pass it waits for the cut.
A single whose rules have gone on after a halt is not early. The contract of `allows_early_singles` is gone.

Format 11 must decide as 0.4.0 does. There the leader logs `AllowEarly` with 0 before it saves a `set-limit`, or any single of a team's own kind, and allows early singles again once none is waiting.

An indexer gets past a block that 0.4.0 has made. It runs a single again without the limit if that fails as `over_limit`, and its block's own section sets that event's limit at least twice. Any other failure is still a fault.

**Other ways.**

- To mark a cell that was put back as changed is simpler. It does nothing for a ceiling that comes from the step, and would keep every part off the event until the cut.
- In format 11 the leader could veto the part. It cannot see the singles that are on their way through the log, so it would have to guess.

**Cost.** A checkpoint has a few more bytes for each counter under a ceiling. In format 11, a `set-limit` makes its ledger's singles wait for the cut for up to two slots, and a team's own kind has no early singles.
A leader that still runs 0.4.0 gives no protection.

**Tests.** `every_fate/early.rs` runs early singles between rounds, on three built-in kinds and one of a team's own, and replays every fate in the chain's order. Without the fix 35 of its 200 histories fail: 10 by a limit that was put back, 13 by a step's own ceiling, and 12 by a step that went on.
`a_part_and_a_sale_under_a_limit_that_is_put_back_do_not_both_land` has the leader in both formats, and `a_sale_that_format_11_has_let_past_a_limit_that_was_put_back_is_indexed` the indexer.

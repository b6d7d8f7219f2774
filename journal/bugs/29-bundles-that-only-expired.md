# Networks in which bundles only ever expired

Found by: a review of the builder. The far ledger was already on the list of open issues; that review and one of the simulator each traced it.

A fourth such network is in [two voters](29-two-voters.md). The tests are stories, in `stalled_bundles.rs`, `passed_over.rs` and `far_ledger.rs`.

| network | cause | fix |
| --- | --- | --- |
| One ledger is 150 ms away, with slots of 250 ms. | The builder added `delayMs` to every ledger's time. So near ledgers seemed ahead, and its reads ran out before any had cut. | It adds half of the shortest round trip that it has measured. |
| Two ledgers limit their blocks' parts, and differ in their order. | Each took the half that the other vetoed. | In half of the slots, all leave out the last that were offered. |
| Slots of over 20 s. | Staging is renewed only by drafting, and was no longer trusted when the slot came. | The draft begins anew every 4 s. |

**Rerun.** On real processes with the far ledger, 420 of 420 bundles were applied, where all had expired.

**Tried, and failed.**

- Allowing for `delayMs` in the lower bound alone left a builder whose clock was 15 ms behind uncorrected, and with slots of 100 ms nothing landed.
- Leaving out the last in every slot took the last word from the policy, and an urgent bundle expired under `by_id`.
- Doing so in even slots starved the second of two builder groups, which comes first in a block only in odd ones. Now it goes by rounds in which each group comes first once
  (`both_builder_groups_land_bundles_on_ledgers_that_limit_their_blocks_and_differ_in_their_order`).

**Cost.** A policy's order chooses among too many parts in only half of the slots. With different orders, the other half may land nothing.
A ping carries its own time, which changed the wire.

**An independent reading** found no flaw. A ledger that answers pings late on purpose can add no more than `delayMs` to its time, and what a ledger leaves out is put off, never failed.

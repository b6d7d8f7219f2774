# Groups share no numbers

## The problem

Blocks, links and statuses were all named by their slot, so slot numbers had to rise and be the same in every group. A group's time may go back, so
[the way back](way-back.md) added an offset to the numbers, and builders passed the highest offset on to all. That made every group's numbering an input to
every other's. One message from a builder could cut a ledger off from all bundles for good. In one run with no fault at all, twelve ledgers took an offset,
most likely because a leader's time [fell by a millisecond](stories-and-stalls.md) between two turns.

## What was chosen (reasoned)

Nothing is kept under a slot's number any more. `docs/internals/protocol.md` has the names. Slot offsets, `Renumber`, `Skip`, the builder's numbering, a ledger's index from
height to slot, and `sb_getBlockBySlot` are gone.

| question | chosen | set aside |
| --- | --- | --- |
| When to cut after a step back | When the next slot begins, unless the last block is less than half a slot old. Blocks are then 0.5 to 1.5 slots apart, once. | Waiting for a whole slot since the last block. That keeps "one block a slot" to the letter, but the gap can reach two slots, and a single then misses its 2 s. |
| When a link may be pruned | The log keeps, for each ledger, its first link that may be unsettled and its last. The leader compares the last with that ledger's pulse one period later. | Keeping every link's heights, which grows for as long as one ledger is stuck. Comparing at once: with short slots a pulse can always be a little behind. |
| When a link that the group lacks is lost | If its number is of an earlier epoch, since no leader can open such a one now. | Logging a promise never to open it, as `Skip` did. |
| A pass for a slot that is not the next | It counts for nothing, so a builder whose time is far off makes the ledger wait out its grace. | Counting it for the next slot, which needs an order among slots. |

An override can keep a deposed leader's link in place of another with the same number, slot and heights. The ledger then refuses the certificate, and the
builder answers the refusal of a whole certificate, though not of an instalment, by calling the link lost. An independent check found this; it was there with slots as names too.

## What it costs

A client that wants a bundle's blocks now asks each ledger for its part's height. The audit can no longer tell from a status alone whether a bundle's block was
pruned. It goes by the order of the group's links in each chain, and by the time unless that ledger's clocks were wrong.

# A cart that had ended kept its seat after an outage

An independent test [suspected this by reading](../runs/independent-test-of-early-singles.md#findings), and thought that it might never happen. The first story that tried it showed it, in its first seed.

A ticketing ledger runs a single early, and goes down for longer than that single lives. By rule E6, the next block is then dated back. Carts end by their block's time, so that block still had a cart which had ended during the outage.
A reservation that was sent as the ledger came back failed as `seat_taken`, seconds after the cart's end.

| option | |
| --- | --- |
| Carts go by the true slot | A block would then sell a seat before its cart's end, by its own date. The manual, the audit and anyone who replays a chain go by that date. |
| No waiting single runs in such a block | All of them would wait one more slot after the outage. |
| **A single that would fail as `seat_taken` there waits for the next block** | Taken. No other outcome depends on the time. |

`a_block_that_is_dated_back_turns_nobody_away_from_a_cart_that_has_ended` failed before. It also sends a bundle, which lands: the ledger takes no round in that block.

## What is left

By reading: a builder that [screens a large backlog](../../crates/roles/builder/src/leader/staging/screening.rs) may look at the ledger before it has cut a block of the present slot. A bundle could then fail as `seat_taken` for such a cart.

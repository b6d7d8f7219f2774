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

## The same in a screened backlog

A builder that [screens a large backlog](../../crates/roles/builder/src/leader/staging/screening.rs) looks at a ledger without first reading it for a round, and so could see that block.
With 25,200 weight waiting for a payments ledger that was down, 24 of 200 purchases failed as `seat_taken` about 3 s after the cart's end, in one of four seeds.

| option | |
| --- | --- |
| Screen only on a ledger whose pulse shows the last slot | A far ledger's pulse might always come too late, and it would then never be screened on. |
| **Screening fails no bundle as `seat_taken`** | Taken. Such a bundle waits for its other ledger, like the first 25,000. That gives an empty key nothing, since it could as well ask for a free seat. |

`a_screened_backlog_fails_no_bundle_for_a_cart_that_has_ended` failed before.

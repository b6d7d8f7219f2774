# The repeat of an order failed as `seat_taken`

Found by: an independent test of the clients, on real processes.

## How it showed

On a network without rounds, an order landed with a reference. Its keeper then stalled for 3 s, and the buyer repeated the order. The repeat failed as `seat_taken`, for the very seat that the buyer owned, in 3 of 3 runs. The manual promises `reference_used`.

## Cause

The builder failed a bundle on the first of its ledgers that said no. A whole round does so even if another of them has not answered.

## Fix

A bundle's keeper is tried first. No later ledger fails the bundle while the keeper has not answered, or while an open part has its reference. Only the leader's choice changes, so it holds in format 11.

`send --reference` also asks whether the order has landed after any failure, and not only after `reference_used`. Its test is in `e2e/lookups.test.mjs`.

## Test

`a_repeat_is_called_a_repeat_though_another_ledger_would_fail_it`, with and without rounds, and with a keeper that stalls.

## Cost, and what is left

Without rounds, a hopeless bundle with a reference stays pending while its keeper is down, as it does with rounds.
Once a down keeper's backlog weighs over 25,000, further bundles are still run on their other ledgers alone, and can fail there. Otherwise a key without money could fill that backlog.

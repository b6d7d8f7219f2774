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

## Cost

Without rounds, a hopeless bundle with a reference stays pending while its keeper is down, as it does with rounds.

## Behind a large backlog

Once a down ledger's backlog weighs over 25,000, further bundles are run on their other ledgers alone, so that a key without money cannot fill it. A repeat failed there, which was known issue 871.

One that fails there now stays pending if its keeper is down. It counts towards the weight of 25,000 that is excused from that screening. Beyond that, new bundles with that keeper are refused as overloaded.
To excuse every bundle with a reference would have been simpler, and would have cut the backlog for good orders from 600,000 to 50,000.

The cost: while a keeper is down, a stranger needs no money to have its new orders refused. Bundles without a reference are still taken.

Tests: `orders_that_may_be_repeats_wait_for_their_down_keeper_…`, and `e2e/extremes.test.mjs`.

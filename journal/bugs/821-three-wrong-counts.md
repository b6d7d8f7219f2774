# Seats without a number, places that had moved, and sales that did not add up

**Found by** independent tests of sizes, of owners and of the shop, on real processes.

## Seats after 2^32 − 1

A step's first seat has 32 bits, and those that follow it had 64. So a sale of two from the last number sold a seat that no read or step could name.
Its home now refuses a new bundle that sells or reserves such a seat. No log runs differently, so this needs no format. Those that are sold already can still be handed on, redeemed or refunded together with the seat before.

Tests: `no_new_bundle_takes_a_seat_whose_number_has_over_32_bits`, and `e2e/extremes.test.mjs`.

## `fixedPlaces`

A ledger counted as added if the network file had its rights or its owner. One that was added with `--genesis` has neither. Every ledger with a genesis of its own now counts as one that may have moved.
An exact count needs a new field, which would not help the files that exist. The cost: in a restored network that was founded with such a ledger, clients wait for it and the later ones before they say `never`.

Test: `a_ledger_that_is_added_with_a_genesis_after_a_restore_has_no_fixed_place`.

## `sales`

A step with no payment was in no figure, so a paid seat that came back for nothing, or a free one that was refunded, left the counts unbalanced. Those steps are now counted as `free`, and all counts together give the seats that are out.
To count by what a seat had cost was rejected: unnumbered seats are alike, so nothing says whether the one that a holder returns was the free one.

A transfer beside a refund counted in any money, so points that went back showed as takings. It now counts only if the event accepts that money.
Both come from the review of the stored bundles, which is made again for what release 0.4.0 has reviewed.

Tests: `the_counts_add_up_to_the_seats_that_are_out_…`, `a_transfer_beside_a_refund_counts_only_in_money_that_the_event_accepts`.

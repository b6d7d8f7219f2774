# An unsettled link moved to the history store

An independent check of clients' records found it. A ledger crashed after its vote, its link moved, and the store then failed. The bundle was paid and had no ticket.

Pruning stopped at the first link that a ledger may lack, and moving did not. Now both stop at `first_needed_record`: the leader writes nothing beyond it, and no follower verifies it. That needs no new format. From format 10, a late ledger's links are also set aside, so that later ones can move. Until the switch they stay on the disks, which is the cost.

`move_unsettled_link_never_half` shows it, with the deliberate bug `move-unsettled-link`. An older story asserted the bug itself, that the part is in doubt while the store is down. It now requires the part to be included. No independent test has yet tried this fix.

Seeds with `--long-outage` keep a ledger down with a link open, while the store goes down, hangs, is emptied or rots. With the bug put back, 5 of the first 12 seeds of the row in `scripts/deliberate-bugs` fail, and so did 8 of the 12 that were tried of `no_fault_of_the_store_keeps_an_outage_a_retention_an_override_or_a_restore_from_ending`. In its seeds with a retention nothing moves, since that is set from the start.

`a_link_that_has_moved_is_certified_as_before_once_the_store_has_it_and_never_as_void` covers a link that 0.2.0 had moved already. Its ledger waits for the store, and then settles rightly.

# An unsettled link moved to the history store

An independent check of clients' records found it. A ledger crashed after its vote, its link moved, and the store then failed. The bundle was paid and had no ticket.

Pruning stopped at the first link that a ledger may lack, and moving did not. Now both stop at `first_needed_record`: the leader writes nothing beyond it, and no follower verifies it. That needs no new format. From format 10, a late ledger's links are also set aside, so that later ones can move. Until the switch they stay on the disks, which is the cost.

`move_unsettled_link_never_half` shows it, with the deliberate bug `move-unsettled-link`. An older story asserted the bug itself, that the part is in doubt while the store is down. It now requires the part to be included. No independent test has yet tried this fix, and no seed has a store that fails.

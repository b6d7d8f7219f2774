# By default the disks filled, and archives stopped

This was known issue 47, from [the design of old history](../old-history.md).

`init` now refuses a deployment with neither a store nor a retention, unless all its hosts are on loopback. An archive that is short of room tells its groups' replicas, with the message that a follower sends. A leader refuses new transactions once most of its archives say so. A node of 0.2.0 ignores that message, so no format is needed. The cost is that full archives now stop new singles too, which used to go on unprotected.

`a_group_whose_archives_are_nearly_full_does_the_same_but_takes_singles` and `a_deployment_on_several_machines_needs_a_retention_or_two_places_for_old_history` show it.

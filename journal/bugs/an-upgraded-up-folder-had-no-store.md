# An upgraded folder of `up` had no history store

**Found by** an independent test of upgrades. Its disk would fill, though the manual says that `up` uses `host/store`.

**Cause.** The store was named only when a network was founded.

**Fix.** `up` names it in any folder that has neither a store nor a retention, in the step that adds a missing archive.

**Cost.** That start takes one more restart of the nodes.

**Tests.** `up_gives_a_history_store_to_a_network_that_has_none`.

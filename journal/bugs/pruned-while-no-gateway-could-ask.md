# An outcome was pruned while no gateway could ask for it

An independent test of storage found it. With `retention_s = 15`, a bundle was acknowledged, and the gateways were then cut off from the builder group for 45 s. Its sender heard only errors, and then *pruned*. The tester suspected the same of a pause of the whole group.

The fix of [bug 111](111-pruned-before-it-was-told.md) logged `Untold` only while the archives lagged. A leader now also logs it for each gap of over a second in which no gateway has called it, or has said in a ping that it is being answered. That covers gateways that are down, a cut in either direction, and a pause.

History stays longer by the length of such an outage. If every gateway reaches a leader only through relays, the retention runs only while calls come. It still runs for a client whose own gateway is away while another is served.

`an_outcome_is_kept_for_the_retention_from_when_a_gateway_can_hear_it` and `an_outcome_is_kept_for_the_retention_after_a_pause_of_its_whole_group` show it.

# The loss of a city could cost bundles one more slot

**Found by** the story `the_city_with_every_leader_goes_dark_…`, once other fixes had changed its draws. It showed in one seed of 24.

**How it showed.** Bundles took 2.26 s, where the story allows 1.8 s.

**Cause.** A ledger's new leader needed one round trip more than usual for its first cut, probably to bring a follower up to date. Its base came 2 ms after the builder's new leader had stopped waiting.

**Fix.** A new leader waits for one more delay between nodes, up to a fiftieth of a slot. That is slack, and no guarantee.

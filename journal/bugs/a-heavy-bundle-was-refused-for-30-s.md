# One of a sender's heavy bundles was refused for 30 s

**Found by** `bench/shop.mjs`, twice. With eight bundles of the greatest weight in flight, one was refused as overloaded until its client gave up, while the others landed.

**Cause,** by reading. Heavy bundles get a share of each slot. A sender that signs the next bundle as soon as one has landed uses that up early in the slot. A refused one comes again after 1 to 3 s, and so mostly after that.

**Fix.** The builder's leader remembers the last 64 heavy bundles that it has refused. One that comes again in a later slot may use a second share, as a burst already could. A flood of more than 64 is treated as before.

**Test.** `a_refused_heavy_bundle_gets_in_though_new_ones_use_up_the_share_as_each_slot_begins`.

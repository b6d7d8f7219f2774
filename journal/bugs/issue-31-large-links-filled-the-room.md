# A lying ledger with large links stopped the pruning of all links

Found by: [the tests of an earlier fix](43-pruning-of-links.md). It is known issue 31.

**How it showed.** A ledger took links of 16,000 bundles, and never showed them as settled. The links of other ledgers were then kept for ever.

**Cause.** Its arrears were counted in links, but the room for links that are set aside is counted in bundles. So the room was full before the ledger was slowed.

**Fix.** A link that is set aside counts for as many small ones as would take the same room (`kept_for`). Only a leader goes by that, so no format changes.

**Cost.** An honest ledger that went down under links of several thousand bundles takes few new ones until it is next asked for its open links, up to 5 s after it is back.

**Test.** `a_ledger_that_takes_very_large_links_and_never_shows_their_blocks_…`, which was an expected failure.

**What is left.** A ledger is seen to be late only after 10 to 15 s, and until then an honest one has as much kept for it. With 100,000 bundles waiting for each link, that fills the room.
Expected failure: `a_ledger_that_hides_the_blocks_of_the_largest_links_keeps_only_its_own_from_being_pruned`.

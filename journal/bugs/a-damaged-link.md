# An overridden ledger never served again if an old link was damaged for good

Found by: an independent tester of the ledgers' fixes, on real processes.

**How it showed.** A ledger changed its leader once. Later its builder group was overridden on a disk whose oldest links were damaged, and landed bundles again. Then the ledger was overridden on a sound disk.
It had not served 40 s later, and none of its lost parts came back, though all were in sound links. Without the change of leader it served after 0.9 s.

**Cause.** [The search for lost parts](a-ledgers-lost-parts.md) reads the last link before each change of the ledger's leader, however old. It waited for a damaged link to be mended, and after an override no peer has it.

**Fix.** The search waits only until every other member of the group has said that it lacks those bytes too. Then it treats the link as one that the group has lost:

- It goes on with the link before it on the shelf, also across the gap that an override leaves in the numbers.
- The other ledgers show what they have settled of the damaged links, and the ledger gets what it lacks of that. If one still has a part open that touches this ledger, the search waits, since that may be committed.
- It ends with the error *it may have lost more parts*, and never calls itself complete. A bundle that all its ledgers have lost is on no record then.

A replica asks its peers for 1,024 damaged ranges at most. When that is full, it now drops one that all of them lack, so that it can still ask about the next.

**Tests**, in `lost_parts`: `an_overridden_ledger_serves_again_though_an_old_link_is_damaged_…`, `lost_parts_come_back_though_their_links_are_damaged_on_every_replica`, `lost_parts_come_back_from_damaged_links_on_both_sides_…`,
and `the_search_waits_for_a_replica_that_can_mend_a_link`. No test has a part that is open on another ledger, or the 1,024 ranges. One that is open on the overridden ledger [needed another fix](a-damaged-link-that-is-open.md).

**Cost.** Only after such damage: the search needs every other ledger, and goes through all the damaged links that adjoin the one that it wanted, at some tens of milliseconds each. Their bundles have no receipt, as before.

**What was not done.** To give up after some time would have been simpler. But a replica that is only down may have the link, and only the link names the bundles that all their ledgers have lost.

# Huge singles made a leader panic

**Found by** an independent test of the core, with valid transactions only.

**How it showed.** A holder of 4e15 tickets, with bundles open on them, sent 6,000 singles that each gave them all away. When a bundle failed, the leader panicked with an overflow, and so did its successor.

**Cause.** `Ahead` kept what the saved singles may do as `Holds`. Those assume that all which is held fits in the counter together. Singles that compete for one balance do not.

**Fix.** `Ahead` has sums of its own, which saturate, and shows no counter above the largest amount. Only the leader keeps it, so no format changes.

It had two more habits of holds, by which a bundle could fail that a saved single would have helped. It kept only the last value written to a cell, though that single might not land. And it dropped a single that failed
only for lack of what an earlier one, with unknown effects, would bring. Both now make the keys unsure, so the bundle waits for the cut.

A cell that *early* singles have put back still counts as unchanged here, and rightly: a bundle that waited would come after all of them.

**Cost.** None was seen.

**Tests.** `a_leader_looks_ahead_beside_thousands_of_huge_singles_that_depend_on_a_part` and `a_cell_that_a_saved_single_may_not_put_back_counts_as_changed`.

## Other panics of a ledger

A reading listed these. No way into any of them is known, so they have no test.

- A request for a receipt whose status and block disagree now gets an error, and the node logs it.
- The open places of a link of rounds, and the room that void ones give back, are now counted from the places themselves. No place can be subtracted twice.
- **A settled debit that is not covered still stops the ledger.** By then the bundle is committed on other ledgers, so it cannot be refused, and to go on would make money from nothing. `every_fate/early.rs` now searches for a way there.

The deliberate bug `pack-afresh-after-restart` had been caught by the panic on a receipt whose block lacks its bundle. That is now an error, so the bug must show as replicas that disagree.

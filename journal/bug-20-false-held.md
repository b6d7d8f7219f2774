# A single failed as `held` though it succeeds whichever way the open parts go

**How it showed.** Bob has 100, is paid 100, and pays 101 chained to that. While the link was open, his single for 1 failed as `held`. And with room for ten more accounts,
a payment to a new one failed as `held` after some singles had passed through an account that an open part might empty. The audit accepted both, since it asked only for a shared key.

**Cause.** A chained debit is held less only what it has borrowed, though it lands only with all of its lenders' credits, and theirs in turn. And each single widened the bounds
on the state's size as if it might be void.

**Fix.** A single that *depends* while a chain is open is run again on the exact range of its counters (`crates/execution/src/fates.rs`). The ends of that range are the heaviest
sets of open parts that include their lenders, which a maximum flow finds. Seals, votes and reads keep the sums of the holds. Near the cap, a single moves each bound by
its own change of that bound. More can now be held of a counter than is there, so the size's bounds are worked out from the settled value.

The audit now believes a single's `held` only if, during one cut, an open part and the single contend for a cell, or the open parts' fates change what a step does on a counter,
or the cap is within their reach.

**Tests.** `crates/ledger/tests/false_held.rs` and `crates/sim/tests/held_by_a_chain.rs` have the cases that first showed it, and a longer chain. `every_fate.rs` now demands a cause for each `held`
by the true range of each counter. `fates.rs` compares the flow with all subsets, for every order among five parts. For the audit, `a_single_is_held_on_a_counter_only_if_…`.
The stricter audit accepted all 352 `held` of 850 simulator seeds.

**Cost.** A cut at which a chain is open and a single depends walks the open parts once more, and searches for 262,144 steps at most. A log leads to other outcomes than before,
so replicas of different versions cannot be mixed.

## Attempts that failed

- Borrowing whole credits while admitting changes the lenders, and broke three tests of chains.
- Lending each credit's rest at the end of the seal was safe in 600 histories of `every_fate.rs`, but not exact: it covers only the last lender, on one key.

## What is left

- **Very near the cap.** Each key's size is bounded by itself, so a part that moves a whole balance to a new account counts as adding one. The exact bound is the most counters that any
  fate leaves above zero, and that is MAX-SAT: let each part be a variable and each counter a clause, which the part credits or debits by 1 where it is a positive or a negative literal,
  and which starts at its number of negative ones. So no bound that fits in a slot is always exact. Expected failure: `a_single_that_just_fits_is_not_held`.
- **Cells.** By rule 2, a single that overwrites a listing, a programme, a grant, a seat or the cap waits for the open parts that read or write it. An open write is applied when it is settled,
  and would undo the single's. That was not changed. Expected failure: `a_single_that_overwrites_what_an_open_part_writes_is_not_held`.
- A search that runs out of steps falls back towards the sums, as with thousands of parts in one chain.
- A single of several steps is `held` at the first that depends, even if a later one fails in every fate.

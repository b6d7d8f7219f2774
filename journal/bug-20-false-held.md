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

## An independent attempt to break it

It read the flow and the holds for a range that is too narrow, also after a single has taken more than the sums leave, and ran 1,200 histories of `every_fate.rs`. It found no wrong yes.

It also mended a third false `held`: a single that overwrote a listing, a programme, a grant or the cap waited for the open parts that read or wrote it. They come before it in the chain, and their
effects are recorded, so it need not. Their writes to that cell now take the single's value, so that settling undoes nothing. Dropping those writes would be wrong: a listing goes with its last
settled item, and an open part may bring more. The tests are `a_single_that_overwrites_…`, `an_open_part_that_lands_does_not_undo_…` and `every_fate.rs`, in which an open read is no cause for `held` any more.
A cut in which a single overwrites an open write walks the open parts once more. The audit still accepts such a `held`.

A second independent attempt, on that change alone, found no flaw. It played 5,000 histories of `every_fate.rs` with the odds moved towards cells, in which singles overwrote a held listing, programme,
grant, seat or cap about 30,000 times. But that test still accepted a `held` for overwriting an open *write*, and passed with such a fault planted. It now fails with it, and passes 1,500 histories without.

A second reader of that change to the test found it stricter in the code as it stands, but less strict against one fault. Its judge of `held` had begun to call `run_single`, and to take open reads from the ledger.
With `may_overwrite` planted as false in `run_single`, it passed all 200 histories. The judge denies open reads again, as it did before. It then fails in history 4 with that fault, and passes 200 without.

## Attempts that failed

- Borrowing whole credits while admitting changes the lenders, and broke three tests of chains.
- Lending each credit's rest at the end of the seal was safe in 600 histories of `every_fate.rs`, but not exact: it covers only the last lender, on one key.

## What is left

- **Very near the cap.** Each key's size is bounded by itself, so a part that moves a whole balance to a new account counts as adding one. The exact bound is the most counters that any
  fate leaves above zero, and that is MAX-SAT: let each part be a variable and each counter a clause, which the part credits or debits by 1 where it is a positive or a negative literal,
  and which starts at its number of negative ones. So no bound that fits in a slot is always exact. Expected failure: `a_single_that_just_fits_is_not_held`.
- **Very long chains.** A search that runs out of steps falls back towards the sums, for every later single of that cut. A chain of 1,600 parts is enough. Some bound is needed, since anyone can build
  such a chain and the cut must end in its slot. Expected failure: `a_single_is_not_held_for_the_length_of_another_chain`.
- A single that *reads* a cell which an open part writes is `held`, even if either value would let it succeed. It does need what that part holds. Expected failure: `a_single_that_reads_what_an_open_part_writes_…`.
- A single of several steps is `held` at the first that depends, even if a later one fails in every fate.

**A second reader** judged `every_fate.rs` stricter now that its oracle denies open reads: a single that is held for one fails the test.

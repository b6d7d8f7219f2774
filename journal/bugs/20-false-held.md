# A single failed as `held` though it succeeds whichever way the open parts go

Found by: a review of the ledger, and separately a review of the simulator. The case of a chain was already on the list of open issues.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

**How it showed.** Bob has 100, is paid 100, and pays 101 chained to that. While the link was open, his single for 1 failed as `held`. And with room for ten more accounts,
a payment to a new one failed as `held` after some singles had passed through an account that an open part might empty. The audit accepted both, since it asked only for a shared key.

**Cause.** A chained debit is held less only what it has borrowed, though it lands only with all of its lenders' credits, and theirs in turn. And each single widened the bounds
on the state's size as if it might be void.

**Fix.** A single that *depends* while a chain is open is run again on the exact range of its counters (`crates/core/execution/src/fates/mod.rs`). The ends of that range are the heaviest
sets of open parts that include their lenders, which a maximum flow finds. Seals, votes and reads keep the sums of the holds. Near the cap, a single moves each bound by
its own change of that bound. More can now be held of a counter than is there, so the size's bounds are worked out from the settled value.

The audit now believes a single's `held` only if, during one cut, an open part and the single contend for a cell, or the open parts' fates change what a step does on a counter,
or the cap is within their reach.

**Tests.** `crates/roles/ledger/tests/false_held.rs` and `crates/verify/sim/tests/held_by_a_chain.rs` have the cases that first showed it, and a longer chain. `every_fate.rs` now demands a cause for each `held`
by the true range of each counter. `fates/mod.rs` compares the flow with all subsets, for every order among five parts. For the audit, `a_single_is_held_on_a_counter_only_if_…`.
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

**A second reader** judged `every_fate.rs` stricter now that its oracle denies open reads: a single that is held for one fails the test.

## Trying the fates

Three false `held` were left. Near the cap, each key's size was bounded by itself, so a part that moves a whole balance to a new account counted as adding one. A search that ran out of steps fell back
towards the sums, for every later single of that cut. And a single that read a cell which an open part writes was held, though either value would do.

**The missing principle** was that a failure needs a witness. A single is now `held` only if there is a fate in which it fails, or does something else. An end of an exact range is such a fate.
Any other doubt is put to a trial (`crates/core/execution/src/fates/trial.rs`): the single is run on each fate of the parts that bear on it. If it does the same in all, it lands.
Of more than ten parts, only four fates are tried. If those show nothing, or the cut's steps are used up, the single is *undecided*. At first it then waited for the link to be settled.

**Tests.** The three expected failures in `false_held.rs` pass as they were written.
`every_fate.rs` now also demands, for each `held`, a fate in which the single fails or has other effects.

A first version counted all parts that may change the state's size as bearing on a single near the cap. One simulator seed in about a hundred fresh ones then had a single wait past its 2 s
(`superbuilder sim --seed 772800005 --liar builder --changes override,add-ledger`). Those parts are now split into groups that share no key, and the largest fate of each is found by itself:
`a_single_that_fits_beside_many_unrelated_parts_does_not_wait`.

**Cost.** The open parts are now listed in each cut in which a single depends, with or without a chain. Trials take about 262,144 steps in a cut at most.

## Waiting let a stranger fill the block

An independent attempt on the trials found that the waiting broke promise 5, for singles that have nothing to do with the link.

**How it showed.** Alice has a chain of 1,600 parts open when the builder group goes down. In each slot she sends singles that want what the chain holds, a third of a block of them.
A cut's steps decide about two thirds of those. The rest waited, and piled up. Within ten slots other people's singles were refused as overloaded. She needs no grant, and the ledger need not be near its cap.

**Fix.** An undecided single waits only as long as one that depends. It then fails as `too_busy`, a new reason, which says just what happened. `held` stays true, and every single is final in 2 s again.
The audit and the independent check believe `too_busy` only of a single, and only where they would believe `held`.

**Tests**, in `false_held.rs`. `singles_that_there_is_no_time_to_try_do_not_pile_up_while_the_builder_is_down` failed before the fix. `a_single_with_too_many_fates_to_try_is_final_while_the_link_is_open` was expected to fail, and passes.
`every_fate.rs` did not notice a single that waited for good. It accepts no `too_busy`, so it now demands that each single beside up to eight open parts is decided.

**Cost.** Clients meet one more reason. A single that would have landed once the link was settled now fails, and must be signed again.

**What held.** No single landed that overdraws, passes the cap or fails in any fate. That was tried with `every_fate.rs`, with the odds moved towards caps, grants and open links: 2,500 histories with up to eight open parts, and 300 with up to twelve.
In 1,300 more the trials' bounds were cut to two or three parts and a few hundred steps, and 1,262 singles were `too_busy`. A second reader found the changes to `every_fate.rs` stricter than before.

A later reading found that the audit and the independent check believe `too_busy` beside even one open part, where the ledger has time. The ledger's `every_fate.rs` is what keeps it from being given too freely.

## A single that would fail anyway was told `held`

**How it showed.** A single that fits under the cap in no fate was told `held`, and not `state_full`.
So was one that asks for more than any fate of a long chain leaves.

**Cause.** A run stopped at the first key that depends. One fate in which the single fails was taken as a witness, with no second fate in which it ends otherwise.

**Fix.** Just before a single fails as `held`, `Fates::try_failure` asks whether it fails alike in every fate. If so, it gets that failure. If there is no time to tell, it is `too_busy`.
This comes last and has its own steps, so it changes only the reason: the same singles land, in the same blocks.

**Tests**, in `false_held.rs`: `a_single_that_fits_in_no_fate_…` and `a_single_that_no_fate_of_a_long_chain_pays_for_…`.
`every_fate.rs` now refuses a `held` for a single that fails alike in every fate. It failed in history 35 without the fix, and passes 6,200 histories with it.
An independent check passed 600 more, from 900,000 on, and `scripts/deliberate-bugs singles-ignore-holds` still catches its bug. It found that `a_single_that_wants_a_held_seat_and_a_lost_one_…` passes without the fix too, since the rules for seats already look past a held one.

**Cost.** A cut in which a single is held lists the open parts once more, and may take as many steps again. Near the cap, or beside a long chain, some that were `held` are now `too_busy`.
No format changes, but a replica that replays a log from before the fix can give such a failed single the new reason. So replicas from before and after it cannot be mixed.

## What is left

- **Some singles fail as `too_busy`, though they would succeed.** No trial that fits in a slot always decides. Near the cap, the question is the most counters that any fate leaves above zero, and that is MAX-SAT: let each part be a variable and each counter a clause,
  which the part credits or debits by 1 where it is a positive or a negative literal, and which starts at its number of negative ones. Expected failure: `a_single_with_too_many_fates_to_try_lands_while_the_link_is_open`.
- A single that succeeds in every fate but with other effects, such as an `earn` whose programme an open part changes, is `held`. What it does depends on that part, as rule 7 asks.
- A single that fails in every fate, but not at the same step or for the same reason, is `held` too. No other reason is sure to be true, since the link may be committed already: `a_single_is_held_if_an_open_part_decides_which_of_its_steps_fails`.

An independent attempt asked whether `too_busy`, which hangs on a count of steps, comes out the same on replicas that restart from a checkpoint or fetch their state (`replicas_agree_on_which_singles_are_too_busy_…` in `stories/random_faults.rs`).
In 12 stories, with 2,500 bundles offered and 1,200 singles each, no replica diverged and no single stayed pending.

## Others' searches failed a payment that was plainly covered

**How it showed.** An independent check ran 14,000 trades a second among 5,000 wallets. With 41,611 parts open, 12,419 singles ended as `too_busy`, and the audit found two that succeed in every fate.
One paid 10 from a balance of 628, beside open changes of -443, +502 and -370, the last of which spends the second.

**Cause.** One step would have shown that. But all searches of a cut shared their steps, and earlier singles had used them up.

**Fix.** The search from each open part has 8 steps of its own first. That is about what listing the part costs, so the bound on a cut's time keeps its order. A cut from a log of format 8 gets none.
`a_single_that_its_own_short_chain_leaves_enough_for_lands_though_others_have_used_up_the_steps` fails without it.

**What is left.** A part with more than about three lenders, or whose credit lies further back, can still need the shared steps.

## More and cheaper steps

Under the defaults, busy wallets could still fail a covered payment. The shared steps went on searches that cannot help one.

- A payment hangs only on how far its payer's balance can *fall*. Those searches now have steps of their own, 16 times as many.
- A search ends at once if its counter has no unmatched credit, and leaves out all parts before the first. By itself, that cut the shared steps of the first row below from 125,786 to 22,588.
- Searches mark parts in one array, and not in a new hash map each. This was not timed by itself.
- A range is known to be exact or not by itself, so one long search no longer makes every other single undecided.
- The search for a failure's reason uses the same ranges, and does not find them again.

The table is for one link of random trades (`trades` in `fates/mod.rs`), in which every wallet's lower end is asked for. Each was run once, on a busy machine.
The former code is the new one with the rules of format 8, so it lacks the 8 steps of each part, and no upper end was asked for.

| wallets | parts | exact before | exact now | steps now | ms now |
| --- | --- | --- | --- | --- | --- |
| 5,000 | 41,611 | 5,000 | all | 22,588 | 17 |
| 5,000 | 65,000 | 4,367 | all | 91,212 | 26 |
| 5,000 | 130,000 | 550 | all | 1,474,678 | 168 |
| 1,000 | 41,611 | 84 | all | 2,907,071 | 74 |
| 100 | 41,611 | 12 | all | 2,156,638 | 88 |

**Cost.** Such a cut takes up to about 120 ms longer than one that gave up. Cuts from a log of format 8 count their steps as before.

**What is left.** Someone can still build chains that use up the steps: 2,000 credits followed by 2,000 debits, each after the last, do. Then only a part's own 8 steps remain for others.
Deciding by reachability in bit sets would cost the square of the parts in every such cut, and was not built. The cases near the cap are as before.

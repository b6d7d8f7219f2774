# A transaction failed for funds that a saved one was about to bring

Found by: an independent test of known issues 705, 23 and 703, on real processes.

| case | how it showed | cause |
| --- | --- | --- |
| single, bundle, bundle | The last failed in 58 of 60 chains. Release 0.3.0 failed none. | A lender that seemed to fail kept no borrower waiting, although it only waited for the cut. |
| bundle, single, bundle | The last failed in 29 of 60. | The ledger foresees each single once. One that lacked its funds just then counted as no help. |
| a lender on a paused ledger | The borrower failed after five slots. | The wait had a fixed length. |
| a lender that is put off, or often void | The borrower failed. | Only lenders that waited for a down ledger counted. |
| a single just after `admin lead` | It failed as `held` in 10 of 10 tries, with over 1.5 s left. | For a whole slot, a new leader gave deferred singles no time, since some might have been sent again. |

## Fix

**A bundle waits while a lender is pending.** Every parked bundle counts as a lender, as does each that is left for the next round, or waits for a cut. Only a lender that was saved when the borrower began to wait counts. That ends each wait without a count of slots, even on an account that is paid all the time.

**A lender that seems to fail counts until its ledger has been asked.** Its borrowers are asked about in the same round, by a look that fails nothing. In the next round, each is known either to be helped by a single or to need its lender. So a hopeless chain or ring fails in two rounds.

**A saved single that lacks funds is foreseen as if it had them.** What it would credit or write counts as unknown until the cut.

**A new leader goes by each deferred single's age.** One that was saved in the leader's first 20 ms is taken to have waited through an election before. The wait begins when the leader took over, if that is after the slot's start.

All of this is a leader's choice, so it holds in format 11.

An independent test of this fix found that later lenders did prolong the wait, until the borrower expired. The line kept the earliest turn that had ever been among an account's parked lenders. It now keeps each one's (`a_lender_that_came_during_the_wait_does_not_take_over_from_one_that_has_ended`).

## Not chosen

- Counting every earlier pending lender, even one that fails. It needs no extra look, but a hopeless chain of 30 takes 30 rounds, or 30 slots without rounds.
- One round of grace for each borrower. That fails a chain in which a hopeless bundle comes before one that a single tops up.
- An index of the credits of all pending bundles. Every bundle would pay for it, where now only parked ones do.
- Ordering lenders by their present turns. That was tried, and broke the chain behind a ledger that misses votes, whose bundles go to the back of the line.
- Never chaining a bundle again after three void lenders, as before. Without rounds, a chain that had outlasted its late ledger then landed one bundle in each slot.
- Doubting failing lenders without rounds too. With three groups and busy wallets, 86 bundles were still pending two slots later, where the test allows 50. There the cut has already run the earlier singles.
- Taking a single's true age from its gateway. That leaves out the time without a leader.

## Tests

The stories in `rounds/funding.rs`, and `a_new_leader_lets_a_single_wait_for_the_round_that_funds_it`. Three expected failures now pass: `a_chain_outlasts_a_ledger_that_is_late_for_twelve_slots`, `without_rounds_a_chain_outlasts_a_ledger_that_is_late_for_four_slots` and `a_chain_outlasts_blocks_that_are_too_small_for_its_lenders`.

Four tests demanded that a borrower fails while its lender is pending, which is the bug itself. Until the pause ends, a lender that never comes looks like one that does. They now demand that it waits until the lender has ended, and then fails, or lands if the lender has. A fifth demanded that a new leader fails a deferred single at once, and now gives it the usual 300 ms.

## Cost

A stranger can keep a bundle without funds pending, by naming its account in a bundle for a down ledger. It may then end as `expired`. Such waits are bounded by weight. After five slots they have a bound of their own, and are tried once in a slot, so they take nothing from new chains.

## Two more cases

**A single that waits through a cut.** A bundle waited for one cut, and failed if its single was deferred at that one. A single waits through one cut at most, and only if that cut has waited for it in vain. So after a late cut the bundle now waits for one more, if its ledger still says that a single may help (`a_bundle_waits_for_a_single_that_waits_through_a_cut`).

**A lender in the same round (1000).** An independent test found that on an EVM ledger, "top up, pay, pay on" failed its last bundle in 26 of 39 chains. The round's own linked bundles were no lenders, since a chain covers those. But a verdict lends nothing, and neither does a numbered seat.
They now count (`a_chain_that_begins_with_a_single_lands_on_an_evm_ledger`, and the refund in `a_refund_waits_only_for_a_sale_to_the_holder`).

## What is left

The bound of 8,192 on the weight that waits stays (23). Without it, keys with no money could fill the line with bundles that name one stranded lender. Refusing such bundles instead would let a stranger get any account's bundles refused, by naming it.
A single does not wait for a bundle that no round has offered by the cut, as in all earlier releases. The EVM ledger's guess at which singles may help is unchanged.

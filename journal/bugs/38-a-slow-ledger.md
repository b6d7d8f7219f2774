# One slow ledger stalled bundles that do not touch it

Found by: a review of the builder, in stories and tests. The chain that fails after one missed slot: a review of the documents against the code's history.

The tests are in the stories `stalled_bundles.rs` and `passed_over.rs`, in `admitted.rs`, and in the builder's `isolation.rs`. They are also where each case first showed.

| the ledger | what came of it | fix |
| --- | --- | --- |
| answers its reads late | The builder waited, and the others sealed before its offers came, in every slot. | When an offer is missed, that slot's late readers are not waited for in the next. |
| votes late | Its bundles held the last seats in each slot, and other buyers expired. | After two misses in a row its bundles are run last, until four slots after the last miss. |
| stages nothing | Its backlog filled the others' candidates, and was sent to them again in each slot. | What a ledger has lacked for a slot is passed over, and sent again only to it. |
| says that all is held, and does not show it | Bundles beyond the bound on those that are tried again counted as new for ever. | After a third such slot they are *stuck* on it, and a draft takes 8,192 of their weight. The rest closes that ledger to new bundles. |
| votes last, and late | The link was late, so the builder took fewer bundles from everyone: up to 1,004 of 6,000 were refused. | The wait for the last vote does not count, unless that ledger had the largest candidate. |
| misses one read | 20 of a chain of 30 failed for lack of funds, 19 of them with no part on it. | A bundle that may be paid by one which was left untried is not failed, for up to five slots (`leader/slot/deferrals.rs`). |

**Cost.** A bundle without funds may hear of its failure five slots later, if a bundle for a silent ledger names its account. The bundles of a ledger that keeps missing lose their place in line.

**Tried, and failed.** Running such bundles last until their ledger voted again: with no bundle it never voted, and was still last a minute later.

**An independent attempt to break it** had a stranger name a lender that never comes, for 6,000 bundles that each seem to pay for the next. Only 8,192 of their weight waited, and for five slots
(`a_lender_that_never_comes_…`). A stranger who takes that room does make an honest chain fail, as it did before the fix.

**Left.**

- A late voter that has the largest candidate still shrinks everyone's quota (`the_busiest_ledger_of_a_link_has_none_of_the_others_refused_by_voting_late`, an expected failure), and by reading so do two late voters.
  The builder cannot tell that from a hub that is overloaded. A quota for each ledger would cure it, and was not tried.
- A chain still fails if a ledger answers its reads and misses three links in a row, or is silent for more than five slots. Waiting for longer would be the very stall that this is about.
  Expected failure: `a_chain_outlasts_a_ledger_that_is_late_for_four_slots`.

**A second attempt** made one ledger slow or silent in another way every few seconds: for its reads, votes, offers, certificates or staging (`a_ledger_that_is_faulty_in_ever_new_ways_…` in `stories/random_faults.rs`).
In 200 stories each of 4,000 bundles of the other ledgers landed within 2.5 s, though it spent from the same account. The load was light.

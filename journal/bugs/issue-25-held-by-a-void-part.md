# A bundle failed as `held` by one that never landed

**Found** while [`held` was first made true](../held-for-real.md). That was known issue 25, part of which stays.

**How it showed.** 200 buyers wanted the same seats, while the ledger on which they paid missed every link. About half of those that were saved failed as `held`, and nobody got the seats.

**Cause.** A rival beyond the bound failed as soon as its ledger showed an open part in its way. Whether that part would land was not known yet.

**Fix.** The failure waits for the link's decision (`leader/slot/last_tries.rs`). If parts were void, the leader runs the rival again on the base, beside only those that have landed. If it is not held there, it stays pending.
Such bundles are bounded as other stuck ones are, by refusing new bundles before their acknowledgement. They count against one of their ledgers that keeps missing links, if there is one, so that the healthy ledger stays open.
An EVM ledger does not say what a part depends on. There a rival is spared if parts that call its contract were linked, and none has landed. No format changes.

**Cost.** A `held` comes about one entry of the log later. A link with void parts and such rivals runs their ledger's parts once more. Spared rivals can get a ledger's busy senders refused.

**Tests.** `no_rival_fails_as_held_by_a_bundle_that_never_lands` was expected to fail, and passes. `a_flood_of_rivals_is_cut_down_even_if_another_ledger_misses_every_link` was the same story, and demanded the bug.
Two tests in the builder's `starvation.rs` replace it. In `a_flood_of_them_whose_other_ledger_misses_every_link_…`, which failed before, the flood is bounded by refusals and nobody else waits.
`a_flood_of_them_is_cut_down_beside_another_bundle_that_is_void_in_every_link` shows that an unrelated void part does not switch the bound off.

## What is left

Rivals beyond the bound still fail as `held` if the holder lands, or belongs to another builder group. That is load shed after the acknowledgement.

Whether two bundles are rivals depends on the state at a later cut: the same payments all land together if a single has brought the funds, and one at a time if their funds come one at a time. So no refusal can foresee it.
They could all be kept, and others refused instead. [That was tried](../held-for-real.md#never-failing-a-bundle-as-held), and one sender's flood stayed in line. By reasoning, it would let a stranger with free keys get everyone's bundles refused for their ten minutes of life.

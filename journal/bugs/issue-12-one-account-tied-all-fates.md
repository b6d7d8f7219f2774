# Near the cap, one shared account made a good single `too_busy`

**Found** while [the trials of fates](20-false-held.md) were tested. It was the expected failure of known issue 12, part of which stays.

**How it showed.** Twelve open parts each moved a balance to a new account, and also paid one more new account. A single that fitted under the cap in every fate failed as `too_busy`.

**Cause.** The shared account joined the twelve in one group, and all fates are tried only of ten parts.

**Fix.** From format 10, an undecided single gets a second trial, `Fates::has_room_at_worst`. Keys are grouped only if just the same parts bear on them, and each group counts at its largest.
The sum is at least the size in any fate, so a single that fits then may land. It shows no failure, since no fate need be that large.

**Cost.** Such a single uses about twice as many of its cut's steps, whose total is unchanged.

**Tests**, in `false_held.rs`. `a_single_with_too_many_fates_to_try_lands_while_the_link_is_open` was expected to fail, and passes. `…_lands_only_if_it_fits_in_the_largest` tries both sides of the cap.
`every_fate.rs` has too few open parts to reach the second trial, so it was run once with that trial put first: 800 histories passed, in which it let 40 singles land.

## What is left

A single whose own keys have over ten parts, or that meets very long chains, can still be `too_busy`. The expected failure is now `a_single_whose_own_keys_have_too_many_fates_lands_while_the_link_is_open`.
More such cases could be mended one by one, but not all: [the exact question is MAX-SAT](20-false-held.md#what-is-left).

Nor can such a single be refused in time. Take two runs in which it is acknowledged just after a cut. In one the builder then offers the twelve parts and goes down, and in the other it offers nothing.
The ledger has seen the same in both. In the first it cannot wait for the decision, by promise 5, nor land what it has not shown to succeed, by promise 3.

# Chains within a link

## The problem

Rule 2 admits only what succeeds whichever way the open parts go. So a bundle that spent what another had just brought waited a whole slot, and the next
behind it another. In `busy-wallets.toml` that line grew without end, at only 8,000 tx/s. `docs/internals/protocol.md` has the rules that replace this.

## Choices (reasoned)

| question | chosen | set aside |
| --- | --- | --- |
| What a part comes after | Only the credits that cover its own shortfall, earliest first. Each unit is lent once. A link then has no more loans than credits and shortfalls. | Every earlier part on its keys. One veto would then void all that follows on a busy wallet. |
| Where chained bundles go | In a tail, after all that rule 2 admits. | At their turn. A policy could then reorder next to nothing, and an ordinary link would pay for finding lenders. |
| Who finds the lenders | The ledger, and only when a part needs to borrow. The builder keeps one more number for each key. | The builder. The ledger would have to check them anyway. |
| What is chained | Counters. | Cells too. A hold would need a list of values, and no scenario has a bundle that waits on a cell. |
| How often to try again | Until nothing more gets in, or the tries have cost twice the first pass. | Without a bound, which a sender could make quadratic. |

## Measured

8c0f706 and the new build alternately, on a quiet EPYC of 32 cores with `libsecp256k1`. All runs are shown, and none had a violation.

| | 8c0f706 | with chains |
| --- | --- | --- |
| `busy-wallets.toml`, bundles' p99, ms | 19,989 / 16,597 / 16,972 | 1,018 / 1,016 / 1,018 |
| its bundles that failed for lack of funds | 15,168 / 14,394 / 14,452 | 10,993 / 10,972 / 11,169 |
| its singles that did (**worse**) | 4,527 / 4,229 / 4,413 | 8,577 / 8,388 / 8,674 |
| `on-sale.toml`, bundles' p99, ms | 1,630 / 1,284 / 1,298 | 1,366 / 1,283 / 1,291 |
| its CPU for a transaction, µs | 310 / 283 / 291 | 292 / 286 / 290 |

As many transactions fail as before. Reasoned: bundles now get money that used to be left for the next slot's singles. A sale gains nothing and pays nothing.

## What went wrong

- **Trying again only what *depends* was not enough.** The third bundle of a chain *surely fails* in the first pass, since the second's credit has not been counted. Of a chain of thirty, two landed.
  The failures were true, so no check of the promises minded. A story did.
- **A lender that never lands kept its borrower pending until it expired**, on a ledger that the borrower did not touch. An independent check found this. Now a bundle is chained to void lenders three times at most.
  The first limit was two, and a second check showed its price: a ledger that was late for two slots failed 18 of a chain of 30. Any limit has such a threshold.
- **"The low bound stops at zero" froze new income.** The first version held a chained debit whole. A wallet that had borrowed 50 and was then paid 20 could not spend those, and its single failed as `held`.
  The same check found this. Now what is borrowed is held only once it has landed, so the low bound never needs stopping. It was still not exact, until [singles got the minimum cut](bugs/20-false-held.md).
- **The simulator's traffic made few chains**: 41 in 48 seeds. With three traders in a third of the seeds, 600 seeds made 5,677.

## Several builder groups (measured)

`busy-wallets.toml` with three builder groups, 200,000 users and 25 s. One run each, on a busy machine, and before the fixes for the void lender and the low bound. (The finished code gives 6,472 at full size.)

| a bundle's group is chosen by | bundles' p99, ms | chained | vetoed parts |
| --- | --- | --- | --- |
| its digest, as now | 6,351 | 10,719 | 14,547 |
| its first signer (a prototype of four lines, with 15 bits of the address in the id's home) | 10,636 | 5,018 | 0 |

**The first signer was expected to cure this, and made it worse.** It does end the vetoes. Reasoned, for the rest: with one group a busy wallet ends the link empty, so all that is left fails in that slot.
With several, the other groups' credits are in it by then, so each bundle that is left could succeed alone, none fails, and the line grows. A cure must let a group borrow from the others' links,
or give a bundle only so many tries. The prototype was not kept. [Groups now take turns.](several-builder-groups.md)

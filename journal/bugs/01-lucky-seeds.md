# Checks that passed by a lucky seed

Found by: CI, where `scripts/deliberate-bugs` failed; a review of the documents against the code's history then counted the seeds.

**How it showed.** `scripts/deliberate-bugs` missed `decide-by-own-file` after a change that had nothing to do with it.

**Cause.** Any change to the nodes redraws the seeds. Two rows were caught by 4 seeds of 2,400 and by 3 of 1,680, and the script gives up after 2,400.

**Fix.** Those two rows have stories in `crates/verify/sim/tests/deliberate_bugs.rs`, which the same check of the record judges. Each passes without its bug, and names the
promise with it, in about half a second. The other rows stay with seeds.

Later fixes hid two rows, and the checks were mended, not the planted bugs:

- A replica without a leader now asks its peers for a newer revision, so the story's replica no longer missed it. The story loses that answer.
- A ping now always holds a list, and pings come first. So the liar spent both of its long messages on them, and `look-without-bound` went unseen.
  It now inflates one message on each of three subjects.

**An attempt that was undone.** After the miss, `decide-by-own-file` was given a second fault, the old release of links. That hid the fact that the first alone no longer splits
a bundle. It is as it was again, and breaks two other promises. The two faults together are `release-by-own-file`.

**Cost.** Nothing shows any more that random seeds reach those two stories. A seed whose liar inflates takes about a second longer.

## Rare paths

`seeds.rs` requires its seeds to reach every rare path. Of 400 seeds, 10 met a bad certificate. Of 45 disasters, 2 were overridden after a fork, so its 100 could miss that about once in a hundred changes.
It now runs further seeds for as long as a path is unreached, up to five times as many, and all of them must pass.

## A planted bug that stopped every founding

Once the first election waited for every founder to begin, no group was founded with `vote-on-old-disk`: its founders skipped that step. The bug is about a replica that restarts, and now leaves founders alone.

## How often seeds catch the others

Measured on 40 to 400 seeds each, as the nodes changed. At one seed in a hundred, 2,400 seeds miss less than once in a billion runs.

| row | caught by |
| --- | --- |
| `link-open-bundle` | 3 of 240 |
| `look-without-bound`, `singles-ignore-holds` | 1 of 48, and 1 of 40 |
| `ignore-lost-disks` | 13 of 408 |
| `divide-by-any-price` | 1 of 168. The liar now shows a price of zero more often: 2 of 72 |
| `move-replica`, as replicas that disagree | 4 of 408. It now gets four tries in a seed, and must show as two chains: 4 of 64. `vote-on-old-disk` makes replicas disagree instead: 4 of 64 |
| the rest | 2 of 40, or more |

**An independent attempt to break it** read the changes to the planted bugs, and found none stronger. The seeds that are added to reach a rare path must pass like the others.

# The final check of 0.4.0

The full record was on a branch that was never merged, and is lost. This is written again from its summary, so it has no reports behind it. The check was incomplete.

## Figures

Waits are bundles' p99, in ms, and all runs took 526 core-hours. No audit found a loss or a split, and a power cut of all hosts lost nothing.

| scenario | result | |
| --- | --- | --- |
| `tidewell` | 92, 103, and 2,879 on a contended host | missed in two |
| `on-sale` | 142, 160 and 3,303 | missed in one |
| `hot-seats` | 80 to 87 | met three times |
| `busy-wallets` | 299 to 321 | met three times |
| `slow-ledger`, `builder-crash` | 79 to 90, and none over 600 | met three times |
| `capacity` | 102,000 tx/s held. At 119,000 some singles were refused, and so they were in `hot-ledger` | missed |
| `evm-hot-mint` | 64 to 74 alone, and 206 to 432 beside other networks | |
| slow disks | the longest wait was 2,686 | |
| `cloud`, for ten minutes | 1,471 to 5,657, with singles of up to 65 s after the zone's loss | missed three times |
| `nation` | 37,000 tx/s held. At 250,000 it served 185,000 and refused 27%, in a run that was not audited | missed |
| PostgreSQL with two-phase commit | 37 at 8,000 tx/s, which is faster. Superbuilder carried four to six times its rate within 250 | |

The refusals at 119,000 tx/s were new, and `5a80dbde` was suspected. They were not traced.

`cloud` had had 836 ms once, so a regression was feared. [Later runs on the same hosts](cloud-of-0.4.0.md) ruled that out for runs of 90 s.

## Checks

They ran on `3144a521`, two one-condition fixes before the release.

- **The independent check** had 770,000 transactions, with three and five replicas, and kept safety. Nine of its 32 runs were late on shared cores. Four failed: one by a panic, which was then fixed, two by faults of the check, and one probably by starvation.
- **Seeds:** 2,724 of the planned 5,000 ran, and 14 failed. Three were not traced, one of them a disputed `held`.
- **The scripts of known bugs:** 17 of 18 passed. A leader that drops large packets kept the lead in about one run of five (bug 601, now known issue 836).
- **Installs** from a package and from git passed.
- **Not run:** `soak`, `hundred-ledgers` and `growth`.

## Left open then

- The branch added known issues 724 and 725. 725 is a false line in the log, that a group has stopped, which had become rarer. What 724 was is not known any more, and its number stays unused.
- Early singles stayed on: `tidewell`'s bundles took 80 ms with them and 81 without. `busy-wallets` may lose about 40 ms by them.
- Several new tests were not seen to fail first. The simulator's excuse for an overtaken single was too wide, and the changed planted lie in `simulations.py` had no second reader.
- The last changes were not each measured alone at full size, nor tried with overrides, restores and the upgrade.

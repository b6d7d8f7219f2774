# The final independent check

[The whole check](../../checks/independent/README.md) ran on release builds of `ecd6d12e`, with three replicas and with five. Its author wrote none of the product.

**No run found a bundle that was lost, split, landed twice or told in two ways**, but for what an operator had given up. Of 77 runs, 63 passed, 12 missed only a bound on time, and 2 failed a check of safety.
One of those two is a new known issue, and the other was an error of the check. Of eight repeats, six passed, one was late, and one showed a second new issue.

## Every run

Three replicas had seed 730102, and two builder groups in the trials. Five had seed 730105, and one. The 72 runs of trials made 2.6 million transactions and 12.9 million calls, noted 2,880 faults, and caught all 514 planted lies.

| | three replicas | five replicas |
| --- | --- | --- |
| `aftershocks`, `batches.toml`, `backups`, `batches`, `changes`, `disks`, `divergence`, `framing`, `fsyncs`, `homes`, `liars`, `limits`, `losses`, `orders`, `overrides`, `panics`, `pileups`, `replacements`, `restores`, `retention`, `rush`, `sites`, `storm`, `strangers`, `upgrade`, `waiters`, `wallets`, `wipeouts` | passed | passed |
| `answers`, `old_history`, `outages` | **late** | passed |
| `commands`, `evm.py`, `mixes` | passed | **late** |
| `archives`, `unprotected` | **late** | **failed** |
| `clocks`, `hosts` | **late** | **late** |
| `evm.py --old-history` | passed | not run |

## What failed

- **`unprotected`, five: 110 ids ended *in doubt* though they were not alive in any time that was given up.** One of the same ledger's ids also got that answer to a send. None of the 110 had been acknowledged, and none landed.
  Their ledger had later gone on from old disks. It cannot tell since when, so it doubts on purpose every earlier id of which it has no trace. That is cautious and not false, but no document said so. It is now known issue 73, and the check still fails on it.
- **`archives`, five: an error of the check.** A bundle that was meant to be refused, with its expiry 900 s ahead, was sent again 397 s later. It was then valid, and was saved.
  The record passes when it is judged as valid. Such a bundle is no longer sent so late.
- **The repeat of `old_history`, three: one send got *in doubt* instead of *expired*.** The bundle had never been saved, and had expired 139 s before. Its gateway had taken a new network file about 10 ms before the answer.
  By reading, a gateway doubts a builder group's denials until that reports the same revision, and a send that needs the history store passes through this rule. The next read said *never saved*. It is now known issue 74.
- **`clocks`, both: known issue 20.** One and five ids that were saved while all clocks were behind stayed pending for minutes after their expiry.

## The waits

Eight to ten networks ran at once on 32 cores, beside builds and a sweep of seeds, at a load average of 62 to 286. **So this run does not settle the bounds on time.**
Some of the late runs were repeated with the same seed, five at once, to test whether the load was the cause. The first results stand.

| run | what was late, and the longest | the checker itself woke late by | load | repeated |
| --- | --- | --- | --- | --- |
| `answers`, 3 | 1 swap, 2.07 s | 0.60 s | 179 | not run |
| `archives`, 3 | 5 swaps, 2.55 s | 0.08 s | 267 | not run |
| `archives`, 5 | 58 singles, 2.58 s | 1.72 to 2.03 s | 127 to 262 | **late** |
| `commands`, 5 | 2 swaps, 2.46 s | 0.97 s | 259 | passed |
| `evm.py`, 5 | 11 singles, 2.42 s | not recorded | not recorded | passed |
| `hosts`, 3 | 2 singles, 2.14 s | 0.74 s | 228 | passed |
| `hosts`, 5 | 77 singles, 3.20 s | 0.46 to 1.49 s | 212 to 257 | passed |
| `mixes`, 5 | 2 singles, 2.20 s; 6 swaps, 2.75 s | 0.90 s; 0.34 s | 202; 267 | passed |
| `old_history`, 3 | 32 singles, 2.34 s | 1.34 s | 157 | **failed** |
| `outages`, 3 | 1 single, 2.05 s | 0.91 s | 212 | not run |
| `unprotected`, 3 | 9 swaps, 3.50 s | 0.12 s | 277 | passed |
| `unprotected`, 5 | 1 single, 2.03 s | 0.83 s | 230 | not run |

Separate networks were late in the same second twice: the swaps of `archives` and `mixes`, and singles of `evm.py` and `unprotected`. For the nine swaps of `unprotected`, only the load and the repeat speak for starvation.

## The new features

[The promises](../../checks/independent/PROMISES.md) gained U2, G1 and H1 to H4, and A23 gained a check. Only issue 74 was found in these.

| trial | over both sizes |
| --- | --- |
| `old_history` | 4,668 objects moved. Of 48,465 reads of old things, 7,899 got `unavailable`, all in or just after a fault. None got another error. |
| `orders` | 26,949 attempts at 7,535 orders, of which 3,928 were tried at several homes. None landed twice. |
| `sites` | Six sites were lost, and all 15 leads went home. Twelve early switches of format were refused, and two in time succeeded. |

## Found before the freeze

One run of `commands` on `195c0f6f` showed two bugs. Both were fixed. A second run on that build passed, so a pass of this trial says little about the fixes.

- A builder group was withdrawn and added again. All three archives then stayed *catching up* with it, and its share of the bundles was refused for the rest of the run.
- `add-builder-group` said *Done* although that group had not been confirmed.

Two faults of the check no longer took place, and it said so. `evm.py` missed the 10 ms in which a link is open, and now homes in on them. `framing` once overloaded nothing, and now starves the ledger harder.

Trial runs of `waiters` and `answers` with five replicas also failed then, at a load of up to 382, with waits of 30 s in both networks at once. They were not traced further.

## Not run

- `full_size.py` and `killed_commands.py`.
- Nearly full disks (H4), a folder or a real S3 service as the history store, and a change of stores. That history moves in `evm.py --old-history` is not asserted.
- A reference's whole day, its cap, and references beside EVM steps or while a builder group is added.
- Delays between sites, and all that [the check itself leaves out](../../checks/independent/README.md#not-tested-here).

# An independent reading

A model that wrote none of the code read the changes from 8637c16d to ecd6d12e, the tests that changed with them, and the manual. It compiled nothing, and ran no tests.

## The new code

It looked for lost data and wrong answers in old history, the switch of formats, references, builder groups' turns, measured delays, and the archives' repairs. All four findings were in old history.

| found | outcome |
| --- | --- |
| **An object could be lost.** A node made the store's folder if it was missing. With no mount, two leaders in turn write the same object to their own disks, and the first then verifies the second's. That is a majority, so all let go of it. Mounting the store hides both copies. | Fixed: no node makes that folder. |
| A ledger that was nearly full refused singles, but still took bundles. | Fixed: it stages nothing. |
| A client that waits for scattered old ids holds up its gateway's other waits on that group. | Known issue 48. |
| While the store is down, an override's list of lost singles can be incomplete. | In the manual. |

These suspicions came to nothing:

- **Two histories overwrite each other's objects.** An object is named by its contents, and the catalog goes back with a checkpoint.
- **A stored id reads as unknown, or lands twice.** Every reader passes the store's errors on, and saving never reads history.
- **A replica's state depends on the store, or on a measured delay.** Applying the log reads neither.
- **A bundle fails on a rival group's holds.** Those only widen the ranges that it is shown.
- **A bundle fails on an unconfirmed base, after the measured delay has changed.** The choice is made once for each slot, and travels with the read.

## The changed tests

No test was removed or ignored. The audit, the simulator's monitor and the scenarios' bounds are at least as strict as before.

| change | verdict |
| --- | --- |
| `deadlines_follow_the_distance_both_ways`, itself new, lost its bound of 3 s on bundles at 80 ms. | Kinder. The bound is back, and the final code meets it. On earlier code bundles took 2.5 or 3.5 s there, and [the cause is not traced](../measured-delays.md). |
| `a_search_that_is_cut_short_errs_on_the_wide_side` no longer asserted the bound on a cut's steps. | Kinder. It now asserts both new bounds. |
| The upgrade's tests repeat `switch-format` while it refuses because a running node is late or unready. | Acceptable: such a refusal is right, and all other outcomes are judged as before. |
| The simulator's operator stops withholding revisions after a restore. | Acceptable: a restore has reached every node. |
| Seeds need not reach `too_many_references`. | Acceptable: a story does. |
| The simulator does not check again a signature that it has made. | As strict: the key, the digest and the signature must all match. |
| Two faults of the independent check are aimed better, and one expected failure must now pass. | Stricter. |
| Shared set-up, new fields, and the new words of a refusal. | As strict. |

No seed of CI has a history store. Stories, tests of real processes and one mode of `scripts/sweep` do.

## The manual

The documents were enough to follow a bundle to each file that they name. They did not define *bulk*, *draft*, *pulse* or *book*, and the protocol's page had nothing on old history.
Several pages still spoke as if there were no references and no history store. The changelog named a wrong config key, and lacked the step of naming a store. All that is mended.

These worked as printed, on three to five hosts at loopback addresses. The first two lines ran on a build from shortly before the last, and the third on the last.

- `admin add-host`, `set-site`, `grow`, `replace-host`, `withdraw-ledger`, `withdraw-builder-group`, `spread-leaders`, `backup`, and `restore` as a check.
- The standalone indexer and its five commands. A repeated reference. Naming a store, losing it, and getting it back. An override on empty disks, after which a moved block, a receipt and a reference all stood.
- A store whose folder is missing. An upgrade host by host with `switch-format`, and the old program's refusal after it. `vouch` for an archive.

`rebuild` was only seen to refuse a healthy replica. `archive seed` and `vouch` for a ledger ran only where they had nothing to do. No S3 store was tried.

Two rough edges are only documented. While the store is down, the error for an old block blames the leader. And `restore` exits with 2 when it has only checked an intact backup.

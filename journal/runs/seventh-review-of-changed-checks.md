# A seventh review of the checks that changed

An independent review of `6a933769`, `39a73065` and `905e1b75`, which [deleted batches](../one-way-to-make-a-link.md) and [gave the stories rounds](../the-stories-have-rounds.md). It found no wrong answer and no lost data.

## Weaker, and mended

The largest loss was in scenes that had **not** changed. They send a bundle, and then set up a fault that needs it pending. With rounds it had landed by then, so they passed with no fault at all.

| check | what it let through | now |
| --- | --- | --- |
| `second_decisions`, `late_calls`, the backups of `two_histories`, two EVM stories of a slow check, and about 20 more scenes | Their override, old disk or pause met nothing in flight, or might not. | They close their slot first, and pass. CI also tells those three files and `snapshots` without rounds. |
| `pruned_parts` and `medley` | They withheld a round's decision, but the link's end brought it anyway. | They withhold both. |
| `no_offer_vote_or_certificate_…` | Any end that commits nothing could leave unarchived, at any distance. | Only at 100 ms, and only a void from before the round that was voted on. |
| Bundles through two relays | 6 s and not 3, and one case was pinned as failing. | [A fault of the builder](../bugs/rounds-through-relays.md), which is fixed. All three cases get 3 s. |
| 5,000 rivals, of which 4,700 must be left | Dozens could fail unnoticed. | None may fail. |
| The last of a short line of rivals | It needed no receipt, since the builder seemed not to give one. | It needs one. The builder had answered: a proof of 26 hashes is over 1 KiB, so it came as a piece, which the test's stage did not read. |
| The share of heavy bundles | It ran only without rounds. | It passes both ways, with its old bounds. |
| A crowd of 14,000 whose leader dies | It was deleted with batches. | It is back, with rounds. |
| `cut_in` in the tests of backups, from [the sixth review](sixth-review-of-changed-checks.md) | A cut at the founding demanded nothing. | Those tests wait for a real cut, and refuse one at the founding. |

The fix of the panic "a late ledger is left out" had no test. It now has a story, which panics without it.

## Looser, because rounds do worse

Each of these records a cost of the product. None is mended, and each still has its old bound without rounds.

- At 100 ms each way, a bundle whose builder's leader is deposed gets 6 s and not 4.
- Under load, a lead goes home 10 s later.
- A bundle with no funds stays pending while one of its ledgers is down.
- A ledger's leader that runs another rule can fail a checkout that a saved top-up would have paid for. That is pinned as a known issue.

## Changed as the design needs

- Earlier cuts and snapshots follow a round's earlier deadline. Their stories still assert that the fault struck.
- A ledger must be 1.6 s ahead to miss links, since one that is 600 ms ahead takes rounds.
- `a_bundle_within_a_region_…` sends before the cut, because the batch for near ledgers is gone. That is a lost feature, not a lost check.
- `905e1b75` only tightens. Its Python was read, and not run.

## Still thin

- A light sender goes past a burst only in a test without rounds.
- Stories whose singles were pending are now mostly told with early singles. Only those that failed, and one in `snapshots`, were made to wait for the cut.
- No check in CI runs a real builder of 0.3.0 that dies between two batches. A scripted leader and offers that are cut in two stand in for it.

## Deliberate bugs

Three had been rewired and never run. All that a story catches were run too.

| bug | as it was found | now |
| --- | --- | --- |
| `commit-beyond-vote` | Seed 0 catches it. | Unchanged. |
| `link-open-bundle` | It no longer logged the first link's late vote, so it stranded links and landed nothing twice. | It logs that vote again, and a story shows the id twice in both chains. |
| `forget-held-batches` | The first 16 seeds missed it, and the hunt was stopped. | A story of batches shows the replica diverge. |
| `release-by-own-file` | With rounds, the bug made the new leader panic before it could split anything, so its story showed no breach. | The story lets the link end first, and shows the split. |

The other bugs that seeds must catch were not hunted.

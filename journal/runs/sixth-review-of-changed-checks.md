# A sixth review of the checks that changed

An independent review of the changes from `f5a4744f` to `f68a6dde` that nobody but their authors had read. It went by reading alone: nothing was built or run.

## Weaker, and not mended

| check | what it now lets through | remedy |
| --- | --- | --- |
| `cut_in` in the tests of backups | It reads "the founding of" as 1970 for every caller. `Buyers::check` then demands nothing of what was told or saved before the cut, though it still demands one ticket and exact totals. Six callers set no other bound on the cut: one each in `interruptions.rs`, `liars.rs` and `s3.rs`, and three in `disasters.rs`. `of_backups_with_one_number_…` could compare 1970 with itself. A command that always said so would still fail other tests. | Have `Buyers::check` refuse 1970, and wait for a real cut before those backups. |
| `given_up.py` | A receipt that was served during a loss is dropped, so not even its signatures and proofs are checked. | Skip only its comparison with the chain. |
| Reads with `withParts`, and an id that is void and then committed | The independent check allows both in a network without rounds too. A simulation with `withParts` may match any point of its block, whatever its time. | Allow them only in slots with rounds. |

`restores.py` is not weaker but broken: on "cut: the founding of" its `cut_in` raises `ValueError`, so a trial would end with a false failure. Returning 0 would be wrong for a restore, since all earlier answers would then count as given up.

## Changed as the design needs

- **`given_up.py`** also sets aside the items of `sb_getStatuses` from a lost time, for the lost group's ids, unless an outcome was told at a time that was kept. That is narrower than its old rule for `sb_getStatus`, and a later denial of such an id still fails.
- **A read with `withParts`** must show some first writes of its block, and the same writes must fit its time. Other reads are judged as before. `what_was_read_stays` is new and stricter.
- **A certificate** may commit an id with an earlier void place, but not one whose last place is void. It may no longer list an id twice.
- **The trial `releases`** judges no waits. It is new, so nothing was lost, but it proves only safety, and it runs only when named.
- **`only_a_key_from_a_later_revision_is_unknown`** now calls a genuine signature valid whichever revision it names, where two such cases were forged and unknown. The revision is only an unsigned hint. A stranger's key is judged as before.

## As strict as before

- **The ledger tests' `certificate`** leaves out the ledger's own vote, as the builder does. Only a round's vote has a share for its voter, so older tests get the same certificates.
- **The seven commits on admission** changed no assertion or bound of an existing test. `admission_tests.rs` no longer tells admission the rate, which is harder.
- **After `1b8e8b7d`,** the sources of the audit and the simulator did not change. One test of the audit expects a longer message, and two stories are new.

## Three changes to the product

No wrong answer or lost data was found.

- **Reads ahead of the last round's decision** (`020321aa`). They leave only once every vote is in, without a veto, and proposed. So the next round's entry or the link's end follows the votes in the log, and the state refuses both while a round is open. Decisions still wait to be confirmed. No bundle fails on such a read: a loser is judged again by its ledger, under the holds.
- **Refusals.** A refused bundle never joins the entry. The API promises only that *this call* saved nothing. An earlier call's copy may be saved, as before. Where the gateway itself has repeated a call, a refusal that depends on the moment becomes *outcome unknown*.
- **Copies.** One skips its check only if its whole bundle and all its signatures equal those that have just passed under this leader. The hash only finds the candidate. Home, expiry, the rules for new bundles and the role's admission are judged again.
- **Spread writes.** A checkpoint still syncs every stream, then writes its manifest, and only then removes segments. Pauses come before a sync and replace none. The log's fsyncs run on another lane.

## Not reviewed

From `4470c09c` a gateway keeps a ledger's tail whose mark names a revision that the gateway lacks, on the word of its route. What a faulty replica could do with that was not traced.

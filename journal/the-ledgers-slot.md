# The ledger's slot: batches that are held as they come

## The problem

A ledger ran a whole link at its seal, after the builder's last admission. At half of `on-sale.toml` that was 34 ms of CPU on the path to every notice, and
the builder could not [close its link late](the-new-slot.md) without it. The leader's phase was spread over `cutting`, `sealing`, `cut_slot` and the replicated base.

## What is built

The leader is `Closed`, `Cutting` or `Open` (`leader/slot/mod.rs`), and a cut is logged only from `Closed`. The replicated block takes `Hold` entries and then one `Seal`
(`state/hold.rs`). Both carry the same `Batch`, so a lone batch is one entry as before, and a seal of format 8 is converted to batches and runs through the same code.
The roots of the block and of each share grow with the batches. The seal signs, and walks only its own batch and the vetoes.

What batches gain is the late close, which [the builder's entry](the-new-slot.md) measures. By themselves they cost nothing that could be measured:
holding and sealing 25,200 parts took 33 to 49 ms in one batch, and 43 to 45 ms in three (`examples/hot_thread`, on a busy machine).

## Decisions

Those without figures were reasoned, and the option that lost was not built.

| question | chosen | instead of, and why not |
| --- | --- | --- |
| Where does a vote say what it covers? | Beside it, in the answer. Every part has a peer, so the signed shares fit only one number. | A field of `Vote`. That type is in logs, heads and shelved links of format 8 on both sides, and in what replicas compare. |
| In which order do several groups' batches run? | In the slot's rotation. Only the last section grows, and a later group's batches wait in the leader's memory. | By arrival. The block lists parts by section, but they are admitted in order of time, and near the state's cap those two replay differently. Two rivals could also each win one ledger in every slot. The price: only one group a slot gains from batches. |
| Who keeps the block to its size? | The leader logs, with each batch, the totals that the block may reach. They leave each later group its share. | Working shares out when applying. The replicated state cannot know who has yet to offer. |
| What does a reader see of an unsealed hold? | Nothing. No vote has been given, so no such part can be committed. The engine keeps a copy of the sealed holds, which is usually empty. | Waiting, as for an open part. A hot key would be in doubt from the first batch to the settling, which is about all of a reader's 700 ms. |
| May a ledger drop an unsealed hold? | No. It seals all that it holds. | Dropping them when the builder is silent. It would save a void certificate, and add a way to end a hold. |
| How does a new leader know the close? | It need not. If batches come and it has heard no read, it waits as long as it ever does. | Putting the close in each offer and entry. It would only shorten a wait for a builder that has died too. |
| What is in a checkpoint? | The sections, their roots, and the room under the state's cap. Holds and credits are rebuilt from the parts. | Working the room out again. It depends on when earlier links were settled between the batches. |

## Wrong guesses

- **`Held` was first answered at once**, as a mere hint. The builder times its next batch by that answer, so it now waits until the batch has run.
- **Batches that waited were first kept apart.** Near the state's cap, under a policy that reorders, a batch is run three times and each run may measure all holds.
  A builder could have sent thousands of tiny ones. They are now joined, so a candidate runs as 17 batches at most.
- **The seal's assertion that each place is held or vetoed** would have let one garbled entry stop every replica for good. Such a batch is now left out before it runs.

## Tests

`tests/ledger/batches.rs` has the leader's side. `every_fate.rs` now splits its candidates into random batches, repeats some, and settles earlier links and restores a twin between them.
The logs of format 8 give their old digest after every entry. [The model and the simulator](proving-the-new-slot.md) check both sides together.

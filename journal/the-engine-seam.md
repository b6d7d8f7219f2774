# One trait between a ledger's chain and its execution

## The problem

`Rules` is too low a seam for an EVM: it needs keys in advance, and has 24-byte keys and 64-bit counters. And the chain used `Holds`, `Fates`, `Credits` and the state's `Room` directly,
in its cut, its seal and its settling. A prototype kept all that in place and put an optional second engine beside it, with a branch at each of those places.

## What is built

`sb_ledger::engine::Engine`, with the built-in kinds as one engine behind it. Nothing in `state/` but `migrate.rs` names an effect, a loan or a fate.
A second engine in `tests/ledger/engine.rs` runs a part only when it is settled, as an EVM would, and is restored from a checkpoint after every command.

| question | chosen | instead of |
| --- | --- | --- |
| How much of a cut does the engine get? | All singles that are due, in one call. An EVM must sort them by nonce. | `begin_cut`, one call for each single, and `end_cut` |
| Who refuses a repeated part, or one too many? | The chain. It gives the engine runs of 256, and ends a run early where the next part's turn hangs on it. | Each engine doing so again |
| Where are holds kept? | Where the engine likes: in the store, or in its own bytes of the checkpoint's head. | Empty `effects` and `loans` in the chain's parts |
| What does the chain know of chains? | Each part's lenders, for the vote and to check certificates. | The loans |

`start_batch_over` is the least pleasant method. Near the state's cap, [the offered order says who gets the last room](bugs/the-last-room-and-two-orders.md), which takes a second run.
An engine that never answers `MayNotFit` is never asked. `retry_owed` and `Cut::is_of_format_8` serve format 8 alone.

The seam costs nothing that could be measured: 3.7 to 4.6 µs a single or part before it, and 3.4 to 4.9 after ([the same benchmark](the-hot-ledgers-thread.md)).

## What came later

[Verdicts in place of values](verdicts.md), queries, and an engine for each kind came with EVM ledgers. Until then they would have been untested code on the wire.

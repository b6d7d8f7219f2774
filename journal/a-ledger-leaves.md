# A ledger leaves

## The problem

A ledger could be added and never removed. One that was switched off for good held up every change of a key, and after a power cut every bundle, since a builder group must then hear all ledgers (rule 17).
Its links stayed in the builder group's checkpoints, and `status` was never content again.

## The design

Leaving is two revisions of the network file, as a change of keys is three. There is no new entry, message or head.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who stops new work? | Each home's replicated state leaves out a bundle that names a closed ledger. The leader also refuses it, to give the cause. | The leader alone: it may check a bundle before the closing entry and log it afterwards, and "nothing is pending" would then not be final. |
| What becomes of saved bundles? | They end as usual. | The ledger vetoes them: that needs a rule in the ledger's state, and fails bundles that were about to land. |
| When is it safe to go? | Every builder group has no pending bundle and no unended link on it, and has archived that. After that, one leader of the ledger seals two more blocks, has no open link, and has archived that. | Waiting one lifetime: ten minutes, and no proof that the last parts are settled. A last block in the ledger's state: a field in its head, for blocks that are empty anyway. |
| What stays? | Its name, place and public keys, with no members. `Network::groups` skips it, so witnesses, archives, backups and `status` needed almost no change. | Removing it: ids name a ledger by its place, and old receipts need its keys. |
| Who serves its history? | Nobody. `--only-close` keeps it readable for as long as is wanted. | The archives: they keep logs, and cannot answer a read. |

The builder group lets go of the links that it has kept for the ledger by the usual `LetGo`, as if the ledger had shown none open.
The indexer stops waiting for its parts. Otherwise a new index would stop for good at the first bundle that touched it.

The first ledger of a built-in kind keeps every reference that names no ledger. Handing those to another ledger would let each be used twice, so that ledger cannot leave.

## How it was checked

`operations/departures.rs` has a ledger leave real hosts under load, with a host down and the command killed, and compares its takings with the tickets that were sold for its money.
It then cuts the power, changes a key, adds a ledger, backs up, restores, and builds a new index. In the simulator, one seed in ten that has three ledgers and no disaster draws `leave`, and the audit checks the leaver's whole chain.

## What is open

- The archives keep their last copy of the ledger for good. It does not grow.
- Archives from before the closing can be restored with an operator's folder from after it. The others then go back and the leaver does not.
- An owner's key is [not retired when its ledger leaves](bugs/962-a-leavers-key-had-no-bound.md).

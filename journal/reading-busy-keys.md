# Reading a key that every round changes

## The problem

A read waits until no open part may change its keys. With one round at a time, the gap between two rounds brought that moment. [Overlapping rounds](rounds-that-do-not-wait.md) have no gap, so a busy seller's balance could be in doubt for ever.

## The options

| | what came of it |
| --- | --- |
| **A snapshot.** The read waits only for the parts that were open when it came, and shows that moment with those that land. | Built, checked in the model, and taken out: [it is not linearizable](bugs/920-a-read-was-dated-before-a-slow-ledgers-hold.md). [The patch](reading-busy-keys-snapshots.patch) puts it back. |
| The same for EVM ledgers, on the present state, without the parts that nothing has overtaken | Built and taken out. Beside a ledger with fsyncs of 150 ms, a fifth of the reads were in doubt (921). Reasoned: it is unsound too, if a later round's decision arrives after an earlier one's though it was made first. |
| Ask the builder group which open parts it has decided | Not tried. It is the only way that we know to a read that does not wait, and costs a call to another group. |
| Veto the parts that touch the keys, or show the builder those keys as unknown | Reasoned: only those bundles would wait, but the builder would take it for contention. |
| **A pause.** The ledger holds back the builder's reads until its open parts are settled. | Chosen. The rule for answering stays as it was, so no promise rests on the pause. |

The snapshot had a second fault. Each read walked all open parts, and at 1,500 reads a second of one event's seats, that took the whole thread of its ledger's leader on twelve machines. No test of it had both many reads and many parts.

## The pause

It is rule R11 of [the protocol](../docs/internals/protocol.md). The builder takes a held read for a late one, so only that ledger's bundles wait, and they then share one round.

- Bundles are the main job, so a pause begins as late as a read's patience of 700 ms allows. One at the cut comes sooner, since rounds have a gap there anyway.
- None is made for a read that hangs on a slow round. The next such round would outlast the pause, and that ledger's quick bundles would wait in vain.

Two ledgers took 4,000 bundles and 4,000 reads a second, and one had fsyncs of 60 ms. All shared four cores of a busy machine. Waits are in ms.

| | bundles: half / p99 | reads: half / p99 | reads in doubt, of 56,000 | pauses in 14 s |
| --- | --- | --- | --- | --- |
| the snapshot | 160 / 303 | 8 / 137 | 0 | |
| the pause | 178 / 438 | 7 / 565 | 0 | 21 |
| the pause, in a noisier run | 248 / 507 | 14 / 591 | 58 | 23 |

## What is left

That is known issue 890. Any client that keeps reading a busy key makes its ledger pause about once a slot.
A pause does not help a search of a busy contract's logs up to `latest`, or a read of a busy word at `finalized`. Those need a cut at which no round is open, as they did before. How often that comes under load was not measured.

# Reading a key that every round changes

## The problem

A read waits until no open part may change its keys. With one round at a time, the gap between two rounds brought that moment. [Overlapping rounds](rounds-that-do-not-wait.md) have no gap, so a busy seller's balance could be in doubt for ever.

## The options

| | what came of it |
| --- | --- |
| **A snapshot.** The read waits only for the parts that were open when it came, and shows that moment with those that land. | Built, checked in the model, and taken out: [it is not linearizable](bugs/920-a-read-was-dated-before-a-slow-ledgers-hold.md). [The patch](reading-busy-keys-snapshots.patch) puts it back. |
| The same for EVM ledgers, on the present state, without the parts that nothing has overtaken | Built and taken out. Beside a ledger with fsyncs of 150 ms, a fifth of the reads were in doubt (921). Reasoned: it is unsound too, if a later round's decision arrives after an earlier one's though it was made first. |
| Veto the parts that touch the keys, or show the builder those keys as unknown | Reasoned: only those bundles would wait, but the builder would take it for contention. |
| **A pause.** The ledger holds back the builder's reads until its open parts are settled. | Built first. No promise rests on it, but any reader slowed the bundles, and beside a slow ledger reads were [in doubt](bugs/890-a-busy-key-was-slow-to-read.md). It stays for the reads that a tally cannot serve. |
| Ask the builder group whether any open part is committed, and answer if none is | Reasoned: sound, and the simplest. But with slow disks some decision is always on its way. |
| Ask which are committed, and add their effects to the settled values | Reasoned: it takes the builder's unsigned word for a commit, and an EVM ledger would have to run those parts for each answer. |
| Ask which are committed, and answer once all those have landed | Unsound. More may have landed by then, or a single, and the answer then has those without a bundle that was told before them. |
| **A tally.** Ask which are committed, and answer at the entry after which exactly those have landed. | Chosen. The answer is the plain settled state, so one rule serves both kinds of ledger, and only signed decisions land. |

The snapshot had a second fault. Each read walked all open parts, and at 1,500 reads a second of one event's seats, that took the whole thread of its ledger's leader on twelve machines. No test of it had both many reads and many parts.

## The tally

[The protocol](../docs/internals/protocol.md#reads-of-busy-keys) has the rule. This is why it holds.

**A bundle has one instant.** Until its last vote a slow peer may deny it, and from its commit on a client may know of it. So it takes effect with the builder's entry that commits it, and a single with its ledger's entry.
A read is linearizable if it shows the true state of some instant of its wait.

1. The tally is an entry of the builder's log, proposed after the question came. So its instant lies within the wait of each read that came before the question. A deposed leader commits no entry, the replicas compare it, and it is sent only once it is archived.
2. A round's commits only grow, so a count says which they are. When the ledger's counts are the tally's, it has landed exactly the bundles of that instant. The same entry signs the instalments that this needs.
3. The ledger cannot tell whether a single since the question came before that instant. So a read whose keys one has changed gets no answer from that tally. A built-in engine follows the keys of waiting reads for that. An EVM ledger runs singles only at a cut, and a cut ends all questions.
4. If the ledger's leader has been deposed, its state is that of the last entry which it has applied. All that has landed there was committed before that entry, and is all that was committed even later. So the answer was true at that entry.
5. A later read on the bundle's other ledger finds the part open. It waits for it, or gets a later tally, which counts it.

**An answer is also a point of the chain,** since `asOf` says so, and both checkers hold a read to it. That is a second demand, and it is why a read waits for open parts that come before something that it shows, or before something that had been told.

One question serves all waiting reads, and they share one walk through the open parts. None is asked until a round has come since a waiting read did, so a read that only meets its own purchase costs the builder group nothing.

### The model

[The model](../crates/verify/model/tests/busy_reads.rs) has real time, which that of rounds lacks: it keeps every true state since the read came. It has three bundles in two rounds, instalments in any order, a single, a cut, and a leader that lags.
It visits 2.8 million states in 3 s. Each of nine parts of the rule, left out, breaks linearizability or the point of the chain.

A tenth was guessed to be needed, and is not: a question could outlast a cut, since a read passes no part of a sealed block. The nodes still drop it. The model has one question and one read, and neither liars nor the nodes' code.

### What it gains

Real processes on four cores of a busy machine had 200 bundles a second that all paid one account, and 100 reads a second of it. Each figure is the range of three alternating runs of 7 s. Waits are in ms.

| | bundles: half / p99 | reads: half / p99 | pauses |
| --- | --- | --- | --- |
| the peer's fsyncs take 60 ms, and nobody reads | 130 / 230 to 260 | | 0 |
| the same with reads, by pauses | 140 to 150 / 350 to 360 | 190 to 210 / 550 | 14 |
| by tallies | 130 to 140 / 270 to 330 | 30 / 80 to 90 | 0 |
| all fsyncs take 10 ms, by pauses | 150 / 230 to 240 | 200 to 230 / 550 to 570 | 12 to 14 |
| by tallies | 140 to 170 / 210 to 250 | 70 to 80 / 120 to 150 | 0 |

| reads in doubt, in one run each | by pauses | by tallies |
| --- | --- | --- |
| an EVM shop's balance, beside fsyncs of 150 ms | 33 of 159 | 0 of 143 |
| a sale's seats and takings, all fsyncs 40 ms | 53 of 690 | 0 of 717 |
| the same at 80 ms | 46 of 709 | 5 of 676 |

It costs the builder group up to 25 small entries a second for a ledger with such reads, and 100 for all. A round that is partly decided then also gets instalments. That was not measured with many ledgers, or on a full machine.

## The pause

The builder takes a held read for a late one, so only that ledger's bundles wait, and they then share one round.

- Bundles are the main job, so a pause begins as late as a read's patience of 700 ms allows. One at the cut comes sooner, since rounds have a gap there anyway.
- None is made for a read that hangs on a slow round. The next such round would outlast the pause, and that ledger's quick bundles would wait in vain.

Two ledgers took 4,000 bundles and 4,000 reads a second, and one had fsyncs of 60 ms. All shared four cores of a busy machine. Waits are in ms.

| | bundles: half / p99 | reads: half / p99 | reads in doubt, of 56,000 | pauses in 14 s |
| --- | --- | --- | --- | --- |
| the snapshot | 160 / 303 | 8 / 137 | 0 | |
| the pause | 178 / 438 | 7 / 565 | 0 | 21 |
| the pause, in a noisier run | 248 / 507 | 14 / 591 | 58 | 23 |

## What is left

That is known issue 890. These reads fall back on the pause, and so are in doubt if their bundles are slow.

- **A built-in key that slow and quick bundles both keep changing.** Its true state then lacks an earlier part of the chain and has a later one, at every instant. No answer is both linearizable and a point of the chain, until the quick ones wait. With fsyncs of 150 ms on one of two peers, 149 of 767 reads were in doubt.
  `asOf` could allow any set of an open block's parts, but no checker could then tell a right sum from a wrong one.
- **Keys that singles change more often than a tally takes.** With 100 singles a second and fsyncs of 10 ms, tallies served a tenth of the reads, and the rest waited as before. A sound cure must hold those singles back.
- **An EVM estimate,** which must leave room for what the open parts may do.

Neither a tally nor a pause helps a search of a busy contract's logs up to `latest`, or a read of a busy word at `finalized`. Those need a cut at which no round is open. How often that comes under load was not measured.

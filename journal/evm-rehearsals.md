# Run an EVM transaction once, ahead of time

## The problem

In [`cloud`](runs/cloud.md) two EVM ledgers set the pace of every round. One's cut kept its thread for 137 ms, and the other had ten turns of 24 ms a second.
[A network of just those two](evm-rehearsals.toml), at their real rates, showed the same on four cores of a busy machine.

A profile of the leaders' threads gave two causes. Seven tenths of the cut was running singles that had been lying there for half a second on average. And each part was run three times: for its check, its hold and its settling.

## The options

| | what decided it |
| --- | --- |
| Make each run quicker | Reasoned: a single is [1.6 times stock revm](evm-guards.md#speed), so a third is the most to gain. |
| Run the cut on several threads | Reasoned: payments to one seller follow each other, and the cut would wait for whichever worker had lost its core. |
| Early singles, as on the built-in ledgers | Reasoned: the only way to no cut at all. But it changes what blocks hold, and the time that contracts see. |
| Run ahead, and keep a run while all that it read is unchanged | Reasoned: most payments go to a seller whom a part or another single pays first. |
| **The same, but a balance may have moved** | The tracker already finds the range in which a run keeps its path. A little more finds that in which it keeps its gas and logs too. |
| Rehearse on workers | Reasoned: they would need a lock on the state, which a worker without a core could hold against the ledger's thread. |

[The manual](../docs/internals/evm.md#rehearsals) has the rule. Three things keep it safe:

- **Whatever a run looks up must be unchanged, unless the tracker says otherwise.** The look-ups are noted where the state is read, so nothing can be forgotten.
- **A replay can only say yes.** On any doubt the transaction runs as before. The cap, the right to mint and the fit beside the holds are judged anew.
- **The fuzzer gives every command to a copy without rehearsals too**, and compares answers and claims. It rehearses on the states of other fates. 120,000 histories had 839,000 replays and no difference, and it catches both new planted bugs.

The price is that a flaw in the tracker could now give a wrong state, where before it gave half a bundle and an alarm. Replicas that had rehearsed differently would diverge and say so, but as a rule all rehearse the same.

## What each change gains

These are ms of the leader's thread in each second, under `perf`, from one profile of 5 s each. A second has 5,800 transfers on one ledger, and 1,000 mints that are paid there. Other work on the machine kept emptying its caches.

| | before | singles ahead; a part's run is kept | and keys fetched in batches; parts ahead |
| --- | --- | --- | --- |
| **the cut** | **105** | 51 | **42** |
| of which running or replaying | 73 | 26 | 22 |
| of which writing the state | 16 | 14 | 9 |
| the mints' checks | 63 | 66 | 29 |
| their holds | 68 | 27 | 25 |
| their settling | 37 | 25 | 26 |
| **the mints, in the rounds' way** | **168** | 118 | **80** |
| between turns, for the transfers | 0 | 117 | 106 |
| between turns, for the mints | 0 | 0 | 52 |

The middle column leaves out a blunder of that build: it compared the ledger's whole settings, with 10,000 creators, for each part. That took 14 µs each time.

Whole runs of 14 s, in turn. All 13 nodes and the driver shared four cores, so the waits are mostly for a core.

| | before | after |
| --- | --- | --- |
| the mints' median, ms | 104, 194, 119 | 165, 57, 56 |
| their p99 | 470, 592, 477 | 561, 316, 331 |
| a round's mean | 41, 60, 45 | 52, 26, 26 |
| µs of CPU a transaction, on all nodes | 445, 464, 455 | 484, 417, 414 |
| the payments ledger's leader, percent busy | 26, 29, 28 | 33, 30, 30 |
| its follower | 17, 19, 17 | 24, 21, 20 |

**A transfer now costs more CPU in all.** In `evm_blocks`, with 5,800 a block, the cut fell from 80 ms to 30, but rehearsing took 91. A rehearsal is a tracked run, and has its result to keep.
A thread rehearses for a third of a millisecond after each turn, so one whose turns are long does little of it. A mint on one hot counter is rehearsed in vain.

`evm-transfers` at half its rate ran once on each build. The cut ended 201 ms into its slot before, and 94 after. The p99 fell from 1,404 ms to 1,233, at 262 and 257 µs a transaction. Its full rate does not fit on four cores.

## What failed

| tried | result |
| --- | --- |
| Fetch the shards of the index of hashes in batches | That step stayed at about 3 ms. |
| Hash blocks at a niceness of 10, set from outside | The mints' p99 was 182, 375 and 215, in turn with the runs above. |
| The same at 5 | 245, 497 and 560, and some receipts took 2.5 s. |

So hashing does take cores from rounds just after the cut. But the next cut waits for it, and these runs are too noisy to show that a lower priority is safe. It was left alone.

## The floor, and what stands in the way

A cut of 5,800 transfers changes up to 17,000 words and indexes 5,800 hashes. Each is three misses of the cache away. At 30 ns a miss when fetched in batches, that is about 2 ms, and about 6 with the journal, the undo, the record and the statuses.
**The cut is still seven times that, and as long as a beat.** Its profile is flat: each key is looked up to be compared, entered in a map, sorted, looked up again to be written, and entered in the undo.

Replicas compare what they write, so every write must stay in its command. Only early singles would spread them. A follower still runs each part once, as it holds it.

History 26599 of the fuzzer fails, and not by a replay: a verdict keeps 256 bytes of revert data, and the judge expects all of it.

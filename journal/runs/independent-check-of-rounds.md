# An independent test of rounds

The tester wrote none of the nodes' code. It used [the independent check](../../checks/independent/README.md), on real processes.

## What the check had to learn

| what rounds change | what the check now does |
| --- | --- |
| A read's `asOf` is only a lower bound. | That holds only if the answer says `withParts`. Its value must then be that after so many first writes of the open block, and the same writes must fit the time of the call. Any other read is judged exactly, as before. |
| A read can show a bundle long before its block is served. | A value now counts as news of the write that it shows, so no later read of any of that bundle's ledgers may lack it. This is new, and holds without rounds too. |
| Promise 2 rests on a new argument. | Once one block of a link is served, nothing that is sent later may be in any block of that link. This is new too. |
| A link is open for its whole slot, which would excuse far more singles that fail as `held`. | A part now counts as open only from its first send until its ledger has shown it as included. |
| An id can be void and then committed in one block. | A certificate must list it once, and its last place must be the one that landed. |
| A link is no longer open only at a slot's start. | Half of the faults come at any moment, and half at the slot's turn. A link is stranded by keeping its last rounds and its end from one ledger. |

The new trial, `rounds`, also checks the proofs of singles' places, and has 0.3.0 verify receipts.
The trial `keys` changes groups' keys and the authority beside rounds, and `evm.py` now changes `round_ms` and can upgrade from 0.3.0.

## What did not hold

**A restarted gateway let a forked ledger call an acknowledged single unknown.** It is a wrong answer, is older than rounds, and [is mended](../bugs/a-restarted-gateways-first-calls-showed-no-marks.md).

**Turning rounds on or off while a group was down stopped bundles.** `finish` recorded the change and gave up. When the group returned it was ready, but it and its peers answered *missed* to each other's kind of offer.
Every bundle on that ledger, or every bundle if it was the builder group, stayed pending until `finish` was run again. `finish` now refuses that change unless every group is ready. A group that fails during the command can still miss it, and `status` then says to run `finish`.

**`pileups` still fails `what_waits_can_be_cancelled`,** 15 times, as it did with 0.3.0. The clocks had just leapt forward while a ledger was frozen, which is known issue 10. Those bundles were all cancelled in the end.

## What was run

The builds were development builds from the hour in which rounds were written, some with changes that were not yet committed. Two networks shared four cores, at 40 to 200 new bundles a second beside each trial's own traffic, with their data in memory.
Each trial had one builder group, three replicas and rounds of 40 ms unless its row says otherwise.

| trials | bundles | result |
| --- | --- | --- |
| `rounds`, three times | 114,363 | The last run passed. The first two had mistakes of the new trial's own: it never started the second builder group, and it ran 0.3.0's indexer. So the first could not judge the bundles' last statuses. |
| `releases`: `across_the_switch`, from 0.3.0 to rounds | 23,149 | Passed. |
| `keys`, twice | 23,678 | Passed. |
| `evm.py`: all 37 earlier stories, and three shorter runs, of which two began on 0.3.0 and two had old history |  | No safety check broke. One run was late, as described below. |
| `wipeouts`, `overrides`, `archives`, `fsyncs`, and 8 of the 15 stories of `restores` | 135,942 | Passed. |
| `old_history`, `retention`, `changes`, `homes` | 72,871 | Passed. |
| `outages`, `clocks`, `liars`, `wallets`, `rush`, `orders`, `limits` | 163,080 | Passed. |
| `storm` with two builder groups, and so with no rounds | 25,461 | Passed. |
| `storm` with five replicas, and `divergence` | 39,060 | No safety check broke. Both were late, as described below. |
| `unprotected` | 29,262 | One wrong answer, as described above. That story and two others passed after the fix. |
| `pileups` | 44,750 | It failed only as described above. |

- In the last run of `rounds`, 3,494 of 5,715 bundles on one ledger were told while their block was open, and 9,684 reads showed parts of an open block. Part of that run has no rounds.
- 0.3.0 verified all 300 receipts that it was given. Bundles that had been void in an earlier round of their link were chosen first. Its indexer refuses a network of format 11, as the manual says.
- Swaps that met no failover had a p99 of 0.2 to 0.4 s in most trials. That includes the checker's proxies and its own delays.
- Four runs missed bounds on time while compilers or other tests shared their cores, and the checker itself woke up to 1.3 s late. `limits` and the EVM stories whose late singles were printed were run again without those, and kept every bound.
  `divergence` and the `storm` with five replicas were not. Their singles took up to 2.8 and 2.3 s.

## What reading found

The ledger's and the builder's code was read against [the rules](../rounds-in-the-model.md), for a way to split a bundle, to tell a wrong outcome or to leave a hold for ever. None was found. Of the changes that followed, only the larger ones were read.

## The checks that others changed

- The audit is stricter about reads, about the start of a failure's window and about the order of told parts. It newly lets a *bundle* fail as `held` by a part of the open block, only with rounds, and still not by a void part of its own group.
- The simulator lets a certificate commit an id with a void place only if that id has landed in the same section. Its excuse for paused archives now ends, which is stricter.
- Four tests of real networks changed. The test of metrics accepts one from either of two networks, with rounds and without. The paused ledger is tested both ways. The test of pruning waits for the link's slot to end before its old assertions.
  The test that kills leaders between batches now runs only without rounds, and the simulator's stories do that for rounds. None has lost an assertion.

## Not run

- With rounds: `disks`, `hosts`, `backups`, `replacements`, `answers`, `strangers`, `commands`, `mixes`, `panics`, `framing`, `losses`, `aftershocks`, `waiters`, `sites`, `upgrade`, `full_size.py` and `killed_commands.py`.
- `batches`, which now turns rounds off, and `mixed_and_back` on a build that has the code of rounds.
- Most trials ran before the last changes to the nodes. Only `fsyncs`, `orders`, `homes`, five stories of `restores` and one run of `evm.py` had rounds together with a ledger's shorter entries for decisions.

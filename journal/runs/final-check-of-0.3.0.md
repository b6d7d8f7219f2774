# The final check of 0.3.0

It is incomplete. The long parts ran on `28c42830`, before the last twenty or so fixes, and several shared their cores. Nodes last changed in `62efc971`, which only adds a refusal at their start.

| what | code | result |
| --- | --- | --- |
| An independent tester's record of clients, checked under 71 rules, with three and with five replicas | `01424cb8` | 288,000 calls and 209 faults, and no rule was broken. The longest timed single took 1.24 s. The nodes' data was in memory. |
| Data, backups, stores, indexes and checkout examples of 0.1.0 and 0.2.0, upgraded one node at a time, taken back and switched | `62efc971`, a debug build | All held. It leaves out known issue 160 and the parking example. |
| `demo` | `01424cb8` | Passed. |
| The README's other commands, and both guides | `28c42830` | They worked. |
| `total-loss`, `builder-crash`, `builder-outage`, `bad-disks`, `busy-wallets`, `long-outage`, `rough-weather` | `01424cb8` | Met their bounds, three at a time and beside other tests. |
| `hot-seats`, `slow-ledger`, `three-regions` | `01424cb8` | Missed bounds on waits there, the last with singles of 4.4 s. All three then met them, together on a machine that ran nothing else. |
| `tidewell`, `on-sale`, `crowd`, `evm-checkout`, alternately with 0.2.0 | `22e968cf` | See [the figures](figures-of-0.4.0.md#030-against-020). `crowd` now misses a bound that 0.2.0 meets. |
| `burst`, three times | `28c42830` | Met its bounds. |
| `checks/independent`: all 36 trials, `evm.py` and `killed_commands.py`, with three replicas | `28c42830` | Of about 2 million transactions, none was lost, split or doubled, but for what an operator gave up. See below. |
| The scripts that first showed the bugs of 0.2.0 | `28c42830` | All passed but five. One shows the case of known issue 2 that has no fix. Four no longer get through their set-up: those for block hashes, `PREVRANDAO`, long lists of lost singles and revert data. |

**Not run:** `federation`, `failover-at-peak`, `phones`, `evm-flood` and the other scenarios; the floods together; and the independent check on the last code, with five replicas or at full size.

## The independent check

Three or four trials shared eight cores. 9 passed, 23 missed only bounds on time, and 6 failed. So it does not settle those bounds.
The failures were [a needless `unknown_home`](../bugs/a-late-ledger-made-homes-unknown.md), [a refused node's notes](../bugs/a-refused-node-wrote-its-notes.md), two checks that were out of date, a time-out while the machine stalled, and `pileups`.
That one still fails: it shows known issue 10, after a leap of the archives' clocks.

## Fresh seeds

[2,715 ran before the last fixes](last-sweep.md), and two failed. 2,221 more ran on `aae62663`, in the first 14 mixes of `scripts/sweep`. Seven of those failed, all with wrong clocks, and none by lost data or a wrong answer.
All but 5001200045 fail on `28c42830` too. Only their faults were read, so these causes are guesses.

| seeds | failure | likely cause |
| --- | --- | --- |
| 5000700048, 5001200047, 5001300022, 5001300045 | A bundle was late. | Most archives' clocks had just leapt forward, which counts as their restart: known issue 10. |
| 5001000033 | A new builder group's turn never came. | It was added while the clocks were 300 s ahead: known issue 18. |
| 5000800053 | A single was late. | Archives were on old or empty disks, the builder group was down, and replicas had restarted: known issue 10. |
| 5001200045 | A single was late. | Two gateways' clocks were 8 s ahead: perhaps known issue 18. |

## A starved crowd

While the host withheld about nine cores, one run of `crowd` served a fifth of its load, with waits of up to 158 s. Its audit counted 31,377 breaches of *saved*, and its report called 30,461 bundles lost.
The load waits 120 s after its traffic ends, and a saved bundle that it has not seen final by then counts as both. That explains the 30,461 if they were only late, which was not checked. The other 916 are not explained: the run's record was not kept.

One more run, held to eight cores, was overloaded too, and 110,000 bundles expired. Its audit checked 924,843 transactions and found no violation.

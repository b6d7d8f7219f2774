# An order's reference

**The problem.** A shop that lost a signed bundle, and built it again, paid twice. Two bundles of one signer with the same reference must never both land within a day.
They may touch different ledgers, have different builder groups, or be singles.

Two singles on different ledgers must each be final while everything else is down, so neither can learn of the other. Every design must therefore make rivals meet at some group, and depend on that group.

| option | why, or why not |
| --- | --- |
| **A step, on a ledger that the reference's text fixes** (taken) | Holds, votes, failovers, overrides, restores and receipts need no change, nor do the typed data, the ids or any message. The step is a counter that goes up to 1. |
| A field of the bundle, which a builder group remembers | It needs no further ledger, and would serve a network of EVM ledgers. But singles would need a way through the builder, every encoding of a bundle would change, and adding a builder group moves the ids between groups. |
| The ledger that a hash of the reference picks | Adding a ledger would move references, so the network would need a history of its sizes. Every order would also depend on a random ledger. |
| Any ledger that the signer names in the step | A retry that pays on another ledger, and names that, would land too. With the ledger's name in the text, another keeper is visibly another reference. |
| Only the indexer looks for repeats | It lags, so it can report a double payment and not prevent one. |

Only the first was built.

- **It is the first step.** A retry often lacks the money or the seat that the first attempt took. It should hear `reference_used`, and the first step to fail is the one that is blamed.
- **It cannot stand alone**, so a key that owns nothing takes no room. A key with one unit of money still can (known issue 53).
- **It has room of its own.** Under the state's cap, a flood of references would stop new accounts. The size would also change with no block saying so, and the audit could not judge `state_full`.
- **Forgetting goes by running time**, in steps of a minute at most. By the group's time, clocks that leap a day would free every reference. Without the bound, a leader that wakes from a long pause would date a reference before that pause.
- **A sweep finds the old ones.** It looks at a five-hundredth of the table each second. A queue in order of age would cost another 24 bytes for each.

## A sale with a limit, and what references cost

`scenarios/limited-sale.toml` offers 22,000 purchases a second for 20 s, beside 6,400 payments. Each buyer may hold four seats, and 4% of purchases fail.
These are all the runs, alternated on 32 idle cores of an AMD EPYC. None had a refusal or an election, and each passed the audit.

    bench/measure.py limited-sale,traffic.1.references=0.0 limited-sale

| | without references | with one on every purchase |
| --- | --- | --- |
| seats sold a second | 21,056, 21,139, 21,125 | 21,185, 21,127, 21,135 |
| bundles' p99, in ms | 1,224, 1,194, 1,212 | 1,219, 1,221, 1,224 |
| all nodes' CPU for a transaction, in µs | 259, 247, 241 | 283, 266, 280 |
| the busiest ledger's thread | 28%, 26%, 26% | 32%, 31%, 32% |
| the builder's thread | 34%, 33%, 35% | 36%, 35%, 38% |

So a reference costs about 35 µs on all nodes together, and 2.5 µs on its keeper's thread. Neither thread is near its limit at this rate. Here the keeper is the paying ledger. A keeper that the bundle would not otherwise touch was not measured.

The p99 is above the on-sale's target of 1,100 ms either way. A likely cause, which was not confirmed, is that a keen buyer's later purchases wait for the outcome of the earlier ones.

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

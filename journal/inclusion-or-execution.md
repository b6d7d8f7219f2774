# Inclusion or execution: what a bundle is promised

## The problem

A shared sequencer can cheaply promise that all of a bundle's parts are *included* in the same slot. A buyer needs more: that all of them
*succeed*, or none. The two differ whenever a part can fail, and at an on-sale most ticket parts do, while the payments beside them do not.

## Options (reasoned)

| design | what is wrong with it |
| --- | --- |
| Atomic inclusion only | Both halves are included, and one reverts. Measured below |
| Wait for the decision, then seal | A dead builder stalls every ledger, and for a moment one chain has a part that another lacks |
| Lock the keys, and land the part in some later block | For seconds one chain has the part and another, still growing, does not |
| Committed when all votes exist, with no deciding log | A ledger that dies after voting leaves the others' keys held until it returns |
| The whole link or nothing | Every slot ties all ledgers together, so one late vote voids everyone's bundles. Measured in [`commit-rule.md`](commit-rule.md) |
| Linked parts at the top of the block | A single that loses to a part which is then void waits a second block, past 2 s |
| The builder mirrors every ledger | It saves a round trip, but each group's cost grows with all traffic and all accounts, and a mirror can be stale |
| **Read, simulate, seal, vote, and decide each bundle in the builder's log** | It costs a read and a vote in each slot, and holds between seal and settle |

We chose the last. Simulation alone would not do: a ledger has the final say, and another builder group may take the seat first, so
only a vote on a sealed block says that a part will succeed.

## Measured

The deliberate bug `inclusion-only` is the plain shared sequencer: the builder links every bundle whatever the simulation says, and commits
it whatever the ledgers vote. Each ledger applies the parts that succeed on it. One run each of `hot-seats.toml`, with the same binary
(commit `cac08b2`) and seed, so with the same 387,840 transactions and no faults:

    cargo build --profile sabotage --features sabotage --package superbuilder
    SUPERBUILDER_BUG=inclusion-only target/sabotage/superbuilder run scenarios/hot-seats.toml \
        --set network.accounts=2000000 --set network.users=150000 --set seed=47667163

| | inclusion only | execution |
| --- | --- | --- |
| **half-applied bundles** | **20,630** | **0** |
| `cup-final`, 7,000 seats: sold, paid for | 7,000, 17,421 | 7,000, 7,000 |
| `opera`, 400 seats: sold, paid for | 400, 10,603 | 400, 400 |
| buyers told that they had failed, at no cost | 0 | 20,624 |
| violations found by the check | 20,642 | 0 |

Of the 28,024 who tried for those seats, 20,624 (74%) paid and got nothing. The other six halves were underpaid on purpose.

This does not measure how much faster a plain sequencer would be: the bug ignores the simulation and the votes, but still waits for them.
The runs also shared their machine with other work, so their waits are left out.

# A model check on the real state machines

**The problem.** The commit rule had been checked exhaustively only on an abstract model of two ledgers. Cells, instalments and
several builder groups were reasoned about, and nothing tied that model to the code. The simulator runs the code, but only samples.

    cargo test -p sb-model --test commit_rule -- --nocapture
    cargo test -p sb-model --test bugs --features sabotage -- --nocapture

Batches [came later](proving-the-new-slot.md).

## How

`crates/verify/model` searches breadth first over three ledgers, two builder groups and two slots. Every step is a command applied by the
real `GroupMachine<Chain>` or `GroupMachine<Queue>`, with real votes, and certificates that pass through `Chain::check_certificate`.

| choice | why |
| --- | --- |
| A machine's successor is made by replaying its log, and each group's steps are remembered | The machines own a store and cannot be copied. Groups meet only through messages, so a few thousand real steps serve millions of states, each of which is five numbers. That is also why it is not `stateright`, which wants states that can be cloned and hashed (reasoned, not tried). |
| A message stays in its inbox until it has been seen to change nothing | That gives loss, repeats and any order with no further moves. |
| Leaders are replaced by free choice | A builder links any subset of its bundles with no simulation, and closes, fails, expires or is sent bundles again at any moment. So safety is shown not to rest on the simulation or on any timer. |
| Two states of a ledger are one if they differ only in their blocks' hashes | The hashes record the order of past settlements, and no later step depends on them. A builder's state is its whole head. |

## Measured

No promise is broken. Each test also lists the endings that must be reachable, so that a model in which nothing lands fails.

| scenario | states | transitions | steps on real machines |
| --- | --- | --- | --- |
| `refund`: a bundle and a single both spend an open credit; the ledger may reorder | 139,086 | 1,077,670 | 4,627 |
| `instalments`: bundles over three and two ledgers in one link; both vetoes | 291,259 | 2,058,179 | 9,204 |
| `rivals`: two groups want one numbered seat, and a single wants the same money | 1,459,120 | 11,981,394 | 2,208 |
| `rivals_in_instalments`: two groups, one seat, and a link of two bundles | 7,050,611 | 62,724,284 | 9,673 |

The four take 17 s side by side, on a machine that was busy with other work. One scenario with everything at once (`rivals`, and a
second bundle in the first link) had not ended after 100 s, which is why there are four.
`chained_refund` and `chain_of_three` came with [chains](chains.md). `instalments` and `refund` also run [with a time that goes back](runs/review-of-changed-checks.md).

| deliberate bug | breaks | moves in the shortest trace |
| --- | --- | --- |
| `spend-open-credit` | no reader sees half | 2 |
| `singles-ignore-holds` | no reverts | 3 |
| `commit-on-any-vote` | never half | 3 |
| `inclusion-only` | never half | 4 |
| `link-open-bundle` | once | 4 |
| `ledger-times-out-link` | never half | 6 |
| `commit-without-credit` | no reverts | |
| `expire-open-bundle` | the status agrees with the chains | 7 |

The check found no bug in the machines. Its own first version blamed `ledger-times-out-link` on *once*: it took a part that was
voided and sealed again within one move for two open parts.

## What it does not cover

Whatever is in a leader and not in its machine: timing, the comparison of bases, whether a failure's reason was true, and the
answer to a read (so not `absent-for-open-part`). Nor Raft, nor a builder that lies. Those are for the ledger's transcripts in
`crates/roles/ledger/tests`, and for the simulator.

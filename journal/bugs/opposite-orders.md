# Two ledgers list two builder groups in opposite orders

**The problem.** Rule B5 said that all ledgers take the builder groups in one order. An independent test on real processes found
slots in which two did not. A builder group came back from 1.4 s without a majority just as a slot began. One ledger had not heard it,
so did not wait for it, and held the other group's first batch. The other ledger had a new leader, which counts every group as alive, and waited.

The code meant to do that, and a ledger's test said so. The rule claimed more than the code, and nothing checked what the rule was for.

## The options

| | cost | |
| --- | --- | --- |
| Wait for every group, heard or not | While one group is down, the others' batches wait for the grace in half of all slots. | No |
| Turn down a group that comes out of turn | It loses all its bundles on that ledger for a slot. Opposite orders cost only the rivals among them that same slot. | No |
| List a late group first, though it was held second | The block would replay in another order than it ran in, against rule B4. That can revert a part near the cap, or one that pays its own account. | No |
| Restate the rule, and check what makes it harmless | Nothing at run time. | **Chosen** |

None of the first three would give users one order either. A policy may reverse a batch, and promise 6 gives each ledger the last word on its order.

## What rests on the order

- **No promise does.** Both groups' parts are open when the later one is held, so by rule 2 it does the same whether or not the earlier one lands.
- **Progress does.** Two rivals that each win on one ledger are both void, until the next slot, when both groups have been heard. Even that is rare: a group that comes late also reads late, sees the other's holds, and leaves its rival out.
- **The indexer** merges the ledgers' orders, and already breaks such a cycle. Its page now says so.

## The checks

| check | what it holds |
| --- | --- |
| The audit, in every run | Each group's section is replayed again without those before it. It must succeed and make the same changes. Before, a part that spent another group's credit of the same block passed. |
| The model check | Each ledger now seals two groups in either order. Before, links of one batch were always sorted by the rotation. |
| A story in `batches.rs` | It makes two ledgers differ. Bundles that fit together land in that slot, and so does one of two rivals. |
| The ledger's tests, as before | Groups that are expected come in turn however late they are. |

The audit does this for the built-in kinds. For EVM ledgers, the fuzzer of their holds already runs the open parts in each subset and order.

**A wrong guess.** The audit was first to replay the sections in reverse. But a transfer to oneself needs funds and holds none, so it can fail
after a part that it rightly came before. What holds is that a later section does not need an earlier one, and not that they commute.

# Several builder groups

## Busy wallets: the problem

With three groups, `busy-wallets.toml` had a p99 of 5,148 ms, and the target is 2,000. There are two causes.

1. All groups read the same base and count on the same funds. Only the first in the block gets them. Each veto of a later group's part voids all that is chained on it, so a group does well only in every third slot.
2. A group cannot borrow the others' credits. They are in the wallet once the slot is settled, and would pay for any one bundle that was left out. So none fails, and all wait.

## The options

A model of 40 lines ran the scenario's traffic through each rule, with 50 ms for a slot's work. It is in [a patch](several-builder-groups-models.patch), with the two stories that measured the real code in the simulator.

| in the model | p99, ms | in a third slot | failed |
| --- | --- | --- | --- |
| one group | 1,041 | 0 | 12.9% |
| three groups that **take turns** to read | 2,248 | 1.5% | 14.2% |
| and a group is **not shown the others' credits** | 2,061 | 1.0% | 14.9% |
| and a bundle **fails on the base alone** if the credits that are left cannot save it | 1,940 to 2,005 | 0.6 to 0.8% | 15.0% |
| and the rotation runs the other way | 2,021 | 0.9% | |
| or each group is shown an equal share of a wallet that several read | 2,014 to 2,070 | 0.9 to 1.0% | |
| or a waiting bundle's wallets are kept from the groups ahead | 2,458 | 1.8% | |
| or just the amounts that it needs are | 1,826 to 1,892 | 0.3 to 0.4% | |

The three in bold are built. A blocked bundle is also judged on all its ledgers once the link is settled, and not only where it stopped, which gains 28 ms in the model.

A ledger makes groups take turns only for eight blocks after one with vetoes or loans, and only for the slot's first 150 ms. So other traffic pays nothing, and a slow group delays the others no more than it delays the seal.
There are no turns for blocks of over 8,192 parts, or where nodes are over 5 ms apart, since a turn would not fit.

Not built:

- **Keeping the amounts** is the next step, and should meet the target. It needs a new request, and lets one group's stuck bundle keep funds from the others in every slot.
- **Borrowing between links** would give one group's waits. A bundle's fate would then hang on another group's log, which rules 1 and 4 forbid.
- **A home by the first signer** [made it worse](chains.md#several-builder-groups-measured). Any new rule for homes would also change the ids that clients work out.

## Measured

One run of 20 s each on 32 vCPUs, before the judging on all ledgers: **5,148 ms became 2,103, which misses the target.** The longest wait fell from 14.7 to 4.0 s, and CPU from 429 to 407 µs a transaction.
In the simulator the finished code has no veto after the first slot. Over 45 slots 8% of bundles need a second slot and 0.8% a third, which would be a p99 of about 2,030 ms.
More groups do worse: the model gives 3,400 ms for six.
If the traders all choose one home, as below, the problem is gone: 1,076 ms against 2,072, in one small run each of a test build with one replica, on a busy machine.

A wrong guess on the way: the simulator first showed lines that lasted for 15 slots, and we blamed the rule for failing. A harsher rule changed nothing. That story let traders pay themselves, which the scenario does not, and without that the lines were gone.

## Regions: the problem

With three regions 80 ms apart and a group in each, a checkout whose gateway and ledgers are in one region had a p99 of 1,274 ms. Two of three had a far home.
The third waited too, since no ledger seals before the far groups have read and offered, which takes three crossings.

| option | |
| --- | --- |
| **The client chooses the home**, by drawing salts | Ids, homes and statuses stay as they are. It costs as many hashes as there are groups. |
| **A second batch for the near ledgers**, as the far offers arrive | The seal is no sooner, but the last admission is 120 ms later, and a wait runs from that. The far ledgers get their last offer with the first batch. |
| A vote before the seal | One ledger could finalize a part while its partner's block is still open, which weakens *never half*. |
| Far groups offer for the next block | They would simulate on a state from before its cut. Not tried. |

Together they gave **1,066 ms**, in one run of `regional-groups.toml` for 10 s each. The median fell from 742 to 577 ms, and the acknowledgement's p99 from 126 to 45. All bundles' p99 stayed at 1,280, and CPU rose by 4%.
Reasoned: the second batch gives about 110 ms of the 208, and the home the rest. A client that does not choose has a near home a third of the time.
A far group that is slow or electing still delays the seal, up to the ledger's grace.

# One replica's faulty memory gave wrong reads, failed good bundles and passed bad signatures

Found by: a reading of what a leader does alone. It was known issue 6.

**How it showed.** A ledger's leader whose engine misreads a balance told it to a gateway, and to a builder group, which failed a good bundle on it.
And a single landed that its payer had never signed, once one replica's check had passed it.

**Cause.** Replicas compare only what they write. Reads, and the check of a single's signature, happened on one machine.

## The fix

- **Cross-checks**, from format 10. A leader sends each read to the other voters, with the index of its state, and answers once one of them has found the same. That covers values, parts, final and unknown statuses,
  an EVM ledger's state and calls, and its verdicts. A follower that is further on may differ for that reason, and then the leader reads again, four times at most.
  A leader that two followers contradict at the same index passes the lead on, and reports a trouble.
- **No bundle fails on a base.** The builder group looks again, and that read is cross-checked. Far networks did so already. Reads of bases stay as they were, so a bundle that lands waits for nothing new.
- **A second check of singles**, from format 10. Every replica checks the signatures and the id as it applies the entry, so a body that has changed since the first check is caught too. Such a single is refused, with a time to retry.
  Bundles were already checked by their builder group and by each ledger.

| other designs | why not |
| --- | --- |
| Reads through the log. | [Tried earlier](a-leader-that-diverges.md#reads-through-the-log). Any stranger's read would be written to six disks. |
| The gateway asks two replicas. | Only reasoned. A gateway that reaches one replica of a group could then read nothing. |
| A follower's verdict on each single before it is logged. | Only reasoned. It adds a round trip before the cut, for which failovers leave no slack (known issue 38). It is the likeliest cure for the singles beyond the budget. |
| No budget for the second check. | Only reasoned. The check takes the node's own thread, which about 20,000 singles a second would fill. |

## Cost

A read takes one more round trip within its group, and runs on every voter. A bundle that fails takes one more read of its ledger. An EVM ledger runs such a part again, on three replicas.
Statuses and the notices behind them wait while cross-checks are lost, for 2 s at most.
A single's signature is checked four times, within the budget. It is checked again whenever that log is replayed. [The measured cost](the-second-check-overloaded-an-on-sale.md) is nearly twice what arithmetic gave.

## Tests

`faulty_memory.rs` of the ledger has three replicas, of which each in turn misreads. Its tests of wrong answers and forgeries fail with the fixes taken out.
`no_value_that_a_ledgers_own_leader_has_misread_fails_a_good_bundle` was expected to fail. No test flips a bit in a real process.

## What a leader foresees

With rounds, a bundle that lacks funds fails at once unless the ledger's leader foresees that a saved single will help it. Followers confirmed the lack, and not the foresight. So a leader with another rule failed a checkout that came right behind its top-up.

| option | |
| --- | --- |
| A foresight may only defer a bundle | That is already all that it does. The wrong answer comes from *not* deferring. To defer whenever a saved single names the key gives up the net effect, which took [`busy-wallets` from 484 ms to about 330](../early-singles.md#figures). Not built. |
| Followers repeat the foresight in the cross-check | The leader builds it bit by bit, on earlier states, so a follower would often differ though both are right. It would also run all saved singles for each question. Not built. |
| **Each replica tries a single that waits, as it is saved, and the effects enter the digest** | Taken. The odd leader is then outvoted before its answer may leave. It costs one more run of each single that does not run early. |

`a_far_ledgers_leader_with_another_rule_foresees_nothing_that_fails_a_good_bundle` was an expected failure, and now passes.

## What is left

- **While a ledger gets over 2,000 signatures a second, and beyond 512 at once**, one replica checks them. `no_single_lands_whose_bad_signature_one_replica_of_a_very_busy_ledger_has_passed` is expected to fail.
- **A bit that flips after the last check**, in the leader's outgoing message or in the gateway. In one run the ledger said 5, and in the other it said 7 and a bit flipped. Whatever checks last can err after its check.
- By reading, these still rest on one replica, and no fix was tried: a refusal, the signature of a cancellation, an outcome that a follower tells in answer to a poll, what is read from the disk once its checksum has passed,
  the newest header and the summaries of blocks, an EVM ledger's `pending` nonces and answers about blocks, and its verdict once a builder group's leader holds it.
- By reading: a bit that flips in the leader's sum of what it foresees, or a rule that differs only on the state that another waiting single leaves.
- [The bookkeeping in a checkpoint's head](a-bad-checkpoint-spread.md) is one replica's word too.
- So is [old EVM state that all healthy followers have forgotten](a-restarted-follower-hides-state.md).

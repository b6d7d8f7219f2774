# A third review of the checks that changed

An independent reader read each change to an existing test, harness or excuse from `4ed32687` to `a428703a`, and the earlier ones that are named here. Nothing was run.

## Kinder

| check | what it would now miss | the smallest way to be as strict |
| --- | --- | --- |
| `a_transaction_that_has_landed_in_another_wrapper_…` leaves out `not_found`. | A payment that has landed is told as failed. The gateway now does that, and the test was not wrong. | Have the gateway search unless the nonce is still unused, and put the case back. That is done. |
| The monitor's `disagree_on` applies once any clock has moved in a seed, or any group lies. | A single near its expiry is told to come again without end, though most clocks are right. | Ask that its ledger or its witnesses were wrong during that call. |
| The audit takes every *overloaded* as true, and that now also means that clocks disagree. | A false refusal of a transaction that is not timed. As *expired*, it was caught. | Give that refusal a wait of its own, and judge each one. |
| Three expected failures of expiring singles pass on a refusal, where they asked for an outcome in 2 s. | Nothing that was acknowledged. The sender has no final answer, though. | None: the refusal is the fix. |
| The audit accepts a new wrapper of a client's raw transaction (`4ed32687`). | An honest node that alters a wrapper, or wraps a failed transaction again. | Allow it only if a node lies, and test that other bytes or another sender still fail. |
| A cut that a new leader finds has 160 ms in format 10, and had 120. | One round trip, which the followers' second read costs. Format 9 keeps 120. | None while that fix stays. |
| `the_busy_seconds_…` lets gateways write 5 bytes a transaction, and allowed none. | 3 needless bytes a transaction, which is less than any id. | None: marks must be written. |
| The story of a flood whose other ledger misses every link is gone. It demanded the false `held` of known issue 25. | Its successor lets about twice as many rivals wait before they are refused. | Assert the number that are taken. |
| Heavy bundles: up to 12,000 are taken, then 7,000 a slot, where it was 5,800. | A fifth more in each slot. 12,000 is the test's first bound. | 5,800 for the second slot. |
| Two expected failures pass in format 10 only: a single with too many fates, and `finalized` after a restart. | No test shows them in format 9, where they are known issue 78. | Keep each as an expected failure there. |
| The expected failure of a single that snapshots of memory have forgotten is gone. | That case of known issue 2. The one with copied disks stays. | Put it back. |
| Six tests of overrides send the order of 0.2.0, which needs no command. | A fault between today's confirmation and the revoking of the others. | Prepare, confirm, and only then strike. |
| After a restore that gave up history, a backup first needs a folder and a replica's write. Another test spares that write's subfolder. | Nothing: both had relied on [a bug](../bugs/a-restore-made-a-false-store.md). | None. |

## As strict, or stricter

| verdict | checks |
| --- | --- |
| stricter | Two excuses of the audit and two of the monitor are gone. `a31f640a` narrows two, and `0b0ea2c6` runs both formats. The gateway's bursts and the builder's flood have their bounds back. |
| stricter | An override at its last step, cut tails, the mirror, the indexer's outage, both clients' `never`, and the lying archive. |
| as strict | The other expected failures that now pass, or are expected to fail again. The slack at 20 ms, which `20cf84ec` excused for a while, and its wait for a gateway's port. |
| as strict | Refusals that now say that clocks disagree. The stray store, the later disk, the builder's mock ledgers, and the ledger's three replicas. |

## Races in tests of real processes

- `the_busy_seconds_…` divides marks, which grow with time, by the transactions that ended in time. It fails if under 40% do. A bound on the total would not.
- The receipt through a freeze needs a leader within the 7.5 s for which the gateway waits. Only a starved machine would miss that.
- Four more were changed after this review: the overheard newcomer, the mirror, the former store, and the ledger that is newer than the copies. The last has only got a wider margin: archives compare indexes, so by reading, a builder group that outgrows what it has lost before any reminder makes them warn nobody.

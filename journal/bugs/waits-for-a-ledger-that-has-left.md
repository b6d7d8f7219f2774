# Waits for a ledger that had left never ended

Seed 554 with `--keep-bytes 1000` ended with a client still waiting for a single, and called another single lost. Nothing was lost. The fault was never released.

## The cause

A restore left a single in doubt, so its client was still waiting when its ledger left the network. `sb_getStatus` then answers `pruned`. But `sb_waitForOutcome` first asked whether the ledger could be reached, and answered `unavailable`, which tells a client to try again. It did so for ever. Subscriptions said `unavailable` too.

The "lost" single was on another ledger. The same restore had taken back the outcome that its client had seen, and the run gave up before the step in which clients ask for every status again.

It is rare, since a ledger leaves only once nothing is pending on it.

## The fix

Waits and subscriptions answer `pruned` for a single whose ledger has left. The gateway's test is `those_who_wait_for_a_single_of_a_ledger_that_has_left_hear_that_it_is_pruned`.

## A second fault, in the simulator

With that fix the seed called a single of the departed ledger lost. It had been applied, and the restore had taken that answer back. Clients ask for every status again at the end of a run, but by then its ledger was gone.

The check is unchanged, and excuses nothing more. After a restore or a recovery, clients now read the singles of a leaving ledger again before it leaves. Only seeds with both are redrawn.

## Two more, from fresh seeds with `--changes restore,leave`

- 553265350 and 553265372 said "applied in block N, but in no block". The last probe was an early single, in the block after the last that the check fetched. The check now fetches that block too, and finds the single in it.
- In 553265395 a client saw block 87 of the leaving ledger, and the check's fetch never got that far. The simulated operator waited only for the last block that can hold anything. It now also waits until every block that a client has seen is fetched. The check is unchanged.

# Waits for a ledger that had left never ended

Seed 554 with `--keep-bytes 1000` ended with a client still waiting for a single, and called another single lost. Nothing was lost. The fault was never released.

## The cause

A restore left a single in doubt, so its client was still waiting when its ledger left the network. `sb_getStatus` then answers `pruned`. But `sb_waitForOutcome` first asked whether the ledger could be reached, and answered `unavailable`, which tells a client to try again. It did so for ever. Subscriptions said `unavailable` too.

The "lost" single was on another ledger. The same restore had taken back the outcome that its client had seen, and the run gave up before the step in which clients ask for every status again.

It is rare, since a ledger leaves only once nothing is pending on it.

## The fix

Waits and subscriptions answer `pruned` for a single whose ledger has left. The simulator's checks are unchanged. The gateway's test is `those_who_wait_for_a_single_of_a_ledger_that_has_left_hear_that_it_is_pruned`.

# A take-back that crossed an `accept` left two replicas, and all was said to be well

**Found by** an independent test of the operator's tools, after the fix of 852 had brought it.

**How it showed.** An owner sent `replace-replica`, and took it back with `grow --replicas 3`. The operator accepted both. Every command said "Done." or "All is well.", and the ledger had two replicas.

**Cause.** The first charter revoked a replica, and the second wanted that one and dropped its successor. Nothing compared the replicas with the charter.

**Fix.** `owner finish` and both parties' `status` fail while the accepted charter wants a revoked replica, and name the `grow` that mends it. An override and a leave are exempt.

**What is open.** The ledger is one replica short until the owner acts. A revoked number never comes back, and only the owner can sign for a new one, so refusing the second charter would not bring the third replica either.

**Test.** `a_change_that_is_taken_back_too_late_is_reported_until_the_ledger_has_grown`. The test of pairs of commands follows the new advice too. `a_change_that_is_taken_back_too_late_costs_no_replica` is expected to fail.

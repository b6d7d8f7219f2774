# A ledger on old disks answered a gateway that had seen more, just after a change of leader

Found by: an independent tester of [the fix for ledgers on snapshots](snapshots.md), on real processes.

**How it showed.** A gateway missed a change of leader, and then had a single acknowledged. The ledger went back to backups while that gateway was cut off. For up to half a second after the cut, the gateway called the id *unknown*, and took another single.

**Cause.** A gateway's call showed the ledger only its oldest unchecked mark. That was the old leader's, which the backups had too.

**Fix.** Each call is preceded by the gateway's other unchecked marks, the three that have come furthest.

**Test.** `a_ledger_on_old_disks_calls_no_payment_unknown_to_a_gateway_that_has_missed_a_change_of_leader`.

**Cost.** Up to three small messages more for each call, for about two round trips after a change of leader.

**What is left.** Those marks are messages of their own. If one is lost and the call is not, that call is answered as before. That is part of known issue 1, since it takes old disks and a gateway that cannot be heard.

# `replace-host` revoked the last copy of applied singles

**Found by** an independent test of the operator's changes. An unprotected ledger lost its disks, and a gateway's host was moved before the override. The command said *Done*, and the singles were lost.

**Cause.** Every gateway counted as spare, which was true until [gateways kept tails](109-lost-single.md).

**Fix.** While a ledger does not serve, a gateway that answers and has notes is not revoked. One that does not answer still is: the operator has called its machine lost. An independent test lost singles in that way with a gateway that was only paused, which is part of known issue 1.

**Test.** `a_gateway_that_has_the_last_copy_of_a_single_is_not_revoked`.

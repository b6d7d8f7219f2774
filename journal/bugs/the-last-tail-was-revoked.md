# `replace-host` revoked the last copy of applied singles

**Found by** an independent test of the operator's changes. An unprotected ledger lost its disks, and a gateway's host was moved before the override. The command said *Done*, and the singles were lost.

**Cause.** Every gateway counted as spare, which was true until [gateways kept tails](109-lost-single.md).

**Fix.** While a ledger does not serve, a gateway that answers and has notes is not revoked.

**Test.** `a_gateway_that_has_the_last_copy_of_a_single_is_not_revoked`.

## A gateway that was only paused

An independent test of that fix lost 3 of 3 singles, because silence was taken for an empty disk.

While a ledger does not serve, a silent gateway now stays in the network file, as that ledger's replicas do. The new machine gets its gateway at once, and the first command after every ledger serves revokes the old one.
The cost: `replace-host` then exits with 2, or is refused if it has no `--address`. A stolen gateway's certificate stays valid for that long.

`replace_host_keeps_a_silent_gateway_until_every_ledger_serves` shows it.

An independent test of this found that an override which had been tried on a dead machine kept that from being replaced. For a silent gateway, only a confirmed override now counts, and only from format 10: `an_override_that_was_tried_on_a_dead_machine_does_not_keep_that_from_being_replaced`.

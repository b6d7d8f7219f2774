# Changes could be neither finished nor taken back

**Found by** independent tests of ledgers of other owners, and of the known issues.

| how it showed | cause | fix |
| --- | --- | --- |
| The machine of an owner's new replica never started, and neither party could drop that replica. | The owner could sign nothing until its last charter was carried out. | `replace-replica` and `grow` need only a ready majority. `grow` with a lower number takes back replicas that have yet to vote, for the operator too. |
| `change-key authority --without LEDGER` was refused while that ledger was down, and so was the change of any group's key. | Every group had to be ready, whoever ran it. | An owner's ledger with no majority need not hear first. See [the design](../one-standing-for-each-group.md). |

**Cost.** A ledger that has missed a change of keys or of rounds may take no bundle until `admin finish` has told it. `status` says so.

**Tests.** `a_charter_that_is_refused_or_cannot_be_carried_out_is_replaced`, `a_replica_that_never_starts_is_taken_back_and_one_that_recovers_is_not_counted_twice`,
and `keys_change_while_an_owner_is_away_and_its_ledger_serves_once_it_is_told`.

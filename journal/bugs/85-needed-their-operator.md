# Three faults that needed their operator

**Found by** an independent test of recoveries.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A replica that had lost its marker and log, and kept its store, exited at every start. | A store names no owner, so it was refused. | It is renamed to `stray-*`, and the replica starts as on an empty disk. It is not erased, since nobody knows whether it is a last copy. | `a_replica_that_has_lost_all_but_its_store_is_filled_by_its_peers` |
| `admin vouch` stopped at the first silent replica. | It returned the first error. | It asks every node, names the silent ones, and fails if none answers or one refuses. | `vouching_reaches_the_replicas_after_a_silent_one` |

**Cost.** The stray files take room until the operator deletes them.

**Still open.** A declined override keeps the ledger down when its lost disks return. The list of losses is sure only once the archives are fenced, so the fence comes before the question, and a fence cannot be taken back.
Repeating the override on a returned replica loses nothing. A fix would ask before the fence too, or let the chosen replica hand its recovery to a peer with a longer log. Neither has been tried.
`a_ledger_whose_disks_return_after_a_declined_override_goes_on_by_itself` is expected to fail.

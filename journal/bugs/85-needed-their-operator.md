# Three faults that needed their operator

**Found by** an independent test of recoveries.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `admin vouch` stopped at the first silent replica. | It returned the first error. | It asks every node, names the silent ones, and fails if none answers or one refuses. | `vouching_reaches_the_replicas_after_a_silent_one` |

**Taken back.** A replica that has lost its marker and log, and kept its store, exits at every start and says to empty it. [A patch](85-needed-their-operator.patch) sets that store aside. But `a_disk_with_a_history_that_an_override_gave_up_never_serves_again` demands the refusal, and no test as strict has been written in its place.

**Still open.** A declined override keeps the ledger down when its lost disks return. The list of losses is sure only once the archives are fenced, so the fence comes before the question, and a fence cannot be taken back.
Repeating the override on a returned replica loses nothing. A fix would ask before the fence too, or let the chosen replica hand its recovery to a peer with a longer log. Neither has been tried.
`a_ledger_whose_disks_return_after_a_declined_override_goes_on_by_itself` is expected to fail.

# Three faults that needed their operator

**Found by** an independent test of recoveries.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `admin vouch` stopped at the first silent replica. | It returned the first error. | It asks every node, names the silent ones, and fails if none answers or one refuses. | `vouching_reaches_the_replicas_after_a_silent_one` |
| A replica that had lost its marker and log, and kept its store, exited at every start. | Frames name no owner, so they may be of a history that was given up. | It renames them to `stray-*`, and starts as on an empty disk. `host --no-start` renames nothing. | `a_replica_that_has_lost_all_but_its_store_is_filled_by_its_peers` |
| A declined override kept the ledger down when its lost disks returned. | The list of losses is sure only once the archives are fenced, and a fence cannot be taken back. | The ledger *resumes*, as below. | A story in `prepared_overrides.rs` |

`a_disk_with_a_history_that_an_override_gave_up_never_serves_again` demanded that exit. It now demands that no such frame is left where the replica could read it, and that none is altered.

## Resuming

The declined attempt [lapses](122-an-abandoned-override.md), and its replica answers its peers again. From format 10, once all replicas answer and only the fence stops them, the one with the newest log begins a recovery by itself.
That keeps every member, and logs no loss and no doubt. So it goes on only if an override would need no consent, and nobody has heard of an entry that the log lacks.
It ends if it finds a later generation, and an operator's override takes it over or outbids it.

| option | why not |
| --- | --- |
| Ask for consent before the fence. | The list cannot be made before it, so the operator would consent without seeing it. |
| Lift the fence. | An archive cannot know that no replica has used the generation that it granted. |
| Let the waiting replica go on alone once it has heard its peers. | It would revoke sound replicas after the operator had declined. |

**Taken back.** At first it also went on after a gateway's restart, as a ledger does after any restart. An independent test then put the gateways and two replicas on old copies, and four singles were lost although the operator had declined.
No node can tell that run from one in which the true disks return, and only the operator may accept that risk.

**What is left.** The ledger still needs its operator if a gateway has restarted, which is the usual reason for the question. `a_ledger_whose_disks_return_after_a_declined_override_goes_on_by_itself` is expected to fail.
The same test found that a former leader commits its own last entries before the question. If its peers had committed others, all then stop as forked. A second override mended that, and lost nothing.
`a_declined_override_of_a_former_leader_leaves_one_history` shows it, and is expected to fail. No fix was tried: the list of losses is made from a state that has applied those entries, and the disk does not record that only an override committed them.
The operator is also needed while a replica or a gateway stays away, and in format 9. So is one for a builder group whose override was abandoned after its fence.

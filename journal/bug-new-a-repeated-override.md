# A repeated override threw away a newer log that had come back

Found by: an independent tester of the operator's tools, on real processes.

**How it showed.** Two replicas applied three singles while the third was down, and then died. An override of the third was interrupted with Ctrl-C, and the other two came back on their own disks.
The operator repeated the override, as the documents say. It said "Done.", and the three singles were gone. No command could have kept them: `finish` gave up, and the other replicas were no longer in the network file, so neither could be chosen.

**Cause.** An override revokes the others first, so that the group never has two histories that both serve. The repeat asked only the replicas in the network file, which was the survivor alone.

**Fix.** The command notes in `deployment.toml` how the group was, and the survivor's epoch. If a later command hears from the survivor that it has not gone on alone in a later epoch, it puts the group back as it was (`deploy/take_back.rs`).
A repeat then makes every check again, and `finish` lets the true disks rejoin. If the survivor does not answer, only another override takes the revocations back. The revoked replicas keep their files in `hosts/` until the matter is settled.

**Tests.** `operations`: `an_override_that_is_repeated_is_refused_if_a_newer_log_has_come_back_meanwhile`, `finish_takes_back_an_override_that_was_cut_short…` and `another_replica_can_be_chosen_if_the_survivor_dies…`.
`an_override_that_was_carried_out_is_not_taken_back` guards the other side. `a_group_that_comes_back_after_its_override_was_cut_short…` used to expect the survivor alone after `finish`, and now expects all three.

**Cost.** One more revision after an interrupted override, and a replica's status has its `epoch`. The others are let in again until the override is repeated.

**What was not done.** Overriding first and revoking afterwards needs no taking back. But a command that is killed in between would leave a survivor that serves, and an old majority that is still let in.

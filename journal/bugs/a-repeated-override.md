# A repeated override threw away a newer log that had come back

Found by: an independent tester of the operator's tools, on real processes.

**How it showed.** Two replicas applied three singles while the third was down, and then died. An override of the third was interrupted with Ctrl-C, and the other two came back on their own disks.
The operator repeated the override, as the documents say. It said "Done.", and the three singles were gone. No command could have kept them: `finish` gave up, and the other replicas were no longer in the network file, so neither could be chosen.

**Cause.** An override revokes the others first, so that the group never has two histories that both serve. The repeat asked only the replicas in the network file, which was the survivor alone.

**Fix.** The command notes in `deployment.toml` how the group was, and drops that record just before it tells the survivor to go on alone. It writes the record again if the survivor refuses.
A later command that finds the record first puts the group back as it was, and tells the nodes (`deploy/take_back.rs`). A repeat then makes every check again, and `finish` lets the true disks rejoin.
`hosts/` is left alone while there is a record, so the revoked replicas keep their files and their edited ports. Each node is sent the ports that its host's folder has.

**The first fix asked the survivor** whether it had been overridden, and an independent tester broke it in four ways.

- The survivor had died, and the other two served. `finish` took nothing back, and spread the file that revoked them. No command could start or choose them again.
- The survivor had been overridden, and then answered from an empty disk. The override was taken back, and the group could never grow again.
- The survivor had been overridden, and then died. Another replica could be chosen, took the same epoch, and stopped.
- The replicas came back with the operator's ports, and not with those that the hosts had edited.

**Tests.** `operations`: `an_override_that_is_repeated_is_refused_if_a_newer_log_has_come_back_meanwhile`, `finish_takes_back_an_override_that_was_cut_short…` and `another_replica_can_be_chosen_if_the_survivor_dies…`.
`an_override_that_was_carried_out_is_not_taken_back` guards the other side. The second fix added `…though_its_survivor_has_died`, `…though_the_survivor_answers_from_an_empty_disk` and `an_override_that_is_taken_back_keeps_the_ports_that_were_edited`.
`a_group_that_comes_back_after_its_override_was_cut_short…` used to expect the survivor alone after `finish`, and now expects all three.

**Cost.** One more revision after an interrupted override, and a replica's status has its `epoch`. The others are let in again until the override is repeated, and the command that lets them in waits up to 3 s for them.
A command that is killed between dropping the record and telling the survivor is treated like [a write that failed](#the-survivor-could-not-write-its-override). A host that runs on `hosts/` itself, and has heard of the revocation, still loses its edit of those replicas' ports.

**What was not done.** Overriding first and revoking afterwards needs no taking back. But a command that is killed in between would leave a survivor that serves, and an old majority that is still let in.

## The survivor could not write its override

An independent tester failed the survivor's disk at the override's own write. The record was gone, so the others stayed revoked, though nothing had been overridden. The repeat lost an applied single, and if the survivor stayed dead no replica could be chosen.

The record is now only put aside when the survivor is told, until a command sees the group serve. The override is taken back if the survivor answers with its old epoch and the log that it had.
`an_override_that_its_survivor_could_not_write_is_taken_back` shows that.
The others' keys and configs stay in `hosts/` meanwhile. At first they did not, and a tester whose hosts ran on that folder lost a single at the repeat: `the_others_keep_their_files_while_an_override_may_yet_be_taken_back`.
Another tester then found that those files kept new nodes on the same hosts from being written, and that a new node took such a replica's ports, which lost a single too. They now keep their ports and block nothing:
`a_new_node_leaves_room_for_a_replica_whose_override_may_yet_be_taken_back`.

**Choosing another replica while the survivor is silent was tried, and undone.** An independent tester let the first survivor write its override and die, and interrupted the second override. Taking that back let the first survivor in again.
When it booted, it led alone, and singles that had been confirmed meanwhile were gone. That is worse than a group that cannot go on.

**What is left.** If the survivor stays silent or gets another disk, the others can be neither asked nor chosen. To let them in may let in two histories.
`another_replica_can_be_chosen_if_the_survivor_dies_as_it_writes_its_override` is expected to fail (known issue 3).

## A host had missed the taking back

The same tester had a host hear of the revocation, and be off while it was taken back. It kept its replica stopped, and the repeated override passed over that newer log, since it asked first and gave out the file afterwards.
Now it first gives the file to the nodes that are behind, if one of them shares a host with a silent replica of the group, and waits up to 3 s for that replica. A host that runs no other node must still be given its folder by hand.
The test is `an_override_asks_a_replica_whose_host_has_missed_that_it_is_no_longer_revoked`.

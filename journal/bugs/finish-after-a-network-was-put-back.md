# After a network was put back, `finish` revoked the voters of a serving group

Found by: an independent tester of the operator's tools, on real processes.

**How it showed.** All hosts were backed up, two replicas of a ledger were replaced, and all hosts were put back. The network served with the old replicas, and `status` said that it ran on an old revision.
`finish` gave the hosts the newest file, so they stopped both. The group had no leader for good. The only replica that an override could still choose had missed a single, which was then lost.

With a backup from before `add-builder-group`, `finish` confirmed the new group's share, though the old group had saved bundles of it since the restore. Six of twelve applied bundles read as *unknown*, and failed as `expired` when they were sent again.

**Cause.** A replica is revoked only once its group has removed it, but these logs had gone back to before the removal. Commands refused nodes that were ahead of the operator's folder, and took any that were behind to have missed a change.

**Fix.** `deployment.toml` notes the last revision that each group was seen to commit, and those that revoked one of its replicas, put it into service or took a share from it (`deploy/put_back.rs`).
A group that serves on an older one than it had committed has been put back. Every change is then refused if it lost such a revision in between, unless the group concerned shows that it still has it.
That was not enough: an independent tester ran `finish` while two hosts of three were down, so that no group served, and lost the single again. So a change is also refused if replicas answer, and none has heard of the last such revision.
The same tester then got through twice more: while only gateways answered, which passed the file on to their hosts, and with one later disk that ran alone beside the restored groups. So the gateways count if no replica answers, and only a ready replica shows that its group still has a change.
The refusal and the documents say to put the operator's folders back too.

**Tests.** `operations`: `finish_does_not_revoke_the_voters_of_a_network_that_was_put_back`, `finish_revokes_no_voter_during_an_outage…`, `…through_the_gateways…`, `one_later_disk_does_not_hide…`, `finish_does_not_announce_a_ledger…` and `finish_does_not_give_a_second_home…`. `finish_brings_a_network_that_was_put_back_up_to_date…` guards the other side.

**Cost.** An operator who has no folder of the backup's time can make no change, short of copying the newest file to the hosts, `reload`, and overriding.
If the only replicas that are left have merely missed such a change, they too must be given the newest file by hand before an override.
While one group serves on an old backup and a group that has changed since is down, the former must be stopped, or overridden, before any other change.

## What is left

Nothing can stop an operator who copies a later file to the restored hosts by hand: a host cannot tell it from a change that it has missed, and must stop what it revokes.
An override then loses what only those replicas had. `a_later_network_file_that_is_copied_to_restored_hosts_loses_no_payment` is expected to fail (known issue 2).
While no restored group serves, one replica with a later file or disk also lets a command through. That looks like the override of one group on an old backup, which must stay possible. So does a group that serves on later disks.
Nor do commands look for voters that the file lacks: in the run above, no replica of that group that the file named was up.

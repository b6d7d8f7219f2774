# Archives as nodes, and an override that revokes last

## The problem

The old `admin override` revoked the other replicas first and told the survivor second, because nothing else kept an old majority from going on.
A command that was killed in between had to be taken back. That took two kinds of record in `deployment.toml` and special cases in placement and in the hosts' folders.
It still had two holes. A survivor that died while it wrote its override left the group out of reach. And `replace-host` in that state lost an applied single, or gave one number to two machines.

## The order of an override

With archives, the fence stops the old replicas. So the override now follows the rule of every other change of members: the log decides, and the file follows.

| option | result |
| --- | --- |
| Revoke first, and keep the taking back | Keeps both holes. |
| Revoke last and save nothing; any command revokes the peers of a replica that says it leads alone | A stolen replica could say so, and have its honest peers revoked. |
| Revoke last, and save only which replicas the operator chose | Taken. A killed command has changed no file, and `finish` or a repeat on any replica completes it. |

The command lets go of the operator's folder while it waits, so several groups can be recovered at once.

A test that kills the command ever later, and repeats it on another replica each time, found two gaps. An earlier command's replica could finish while the next command waited for its own. And a command could be killed after saving the file that lists the new replicas and before sending it. Both times the repeat said that no override was needed, and now it finishes the work.

The old command refused while a peer with a longer log answered. That guard now prevents a loss in one case only, when singles were told unprotected, so it is checked only when the recovery asks for consent.
The replica has the list of those singles only in memory, so the command saves and prints it before it consents.

No command could give a new replica to a group with no majority, since only a majority was sure to know every number in use. A group whose machines were all gone could therefore not be recovered, although its log was safe.
Archives get each network file first, so a majority of them gives the same assurance. Hence `override GROUP --on HOST`.

## The guard that was to be deleted

The plan was to delete the check that refuses changes after a whole network has been put back. It stays, as `milestones.rs`.
If machines are put back together with their archives, no node can notice. A later file would then revoke the archives that hold the new history, or move saved bundles to a builder group that never had them. Both lose acknowledged data.
Only its exception for one builder group went, since such a group now stops by itself.

## Replacing an archive

The old archive is revoked at once. The new one gets its certificate only when the other archives have that file and every led group has committed it. Otherwise a leader on the old file and one on the new could count majorities with no archive in common.

A first rule allowed a replacement only while both other archives served. That made two dead archives, or a dead lone one, impossible to replace, although every group still had its whole log. It is now also allowed while all the set's groups serve.

A second first rule refused a whole `replace-host` if its archive could not be spared. An older test showed that this held up the host's other nodes, so such an archive is now left behind, as a replica is.

One cost remains. While a new archive is awaited, a restart of another stops bundles until the new one runs or the operator vouches. Replicas do not wait in that case, because a new replica cannot vote until the file lists it.

## Placement

Archives are placed after all other nodes, so a description from before them gives the other nodes the same hosts and ports. Such a description may list each host's roles, and then no host has `archive`. So where fewer than three have it, the hosts that run replicas are used.

## Advice

A replica used to name the override in its own error. It cannot know whether one would succeed, since that depends on what the archives hold and what the other groups have heard. Only `status` sees all three, so the advice moved there.

The days left on a disk come from the fall of the volume's free room, and not from the archive's own growth. By default an archive shares its volume with one replica of each of its groups, so by arithmetic its own growth would promise twice the true time.

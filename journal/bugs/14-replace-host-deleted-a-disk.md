# `replace-host` deleted the disk that a stopped group was waiting for

Found by: a review of the nodes and the operator's tools, on real processes.

**How it showed.** Where a host ran on `hosts/NAME` itself, the command advised starting the group's replicas on their own disks, and deleted one of those disks.

**Cause.** It removed the whole folder of each node that the new machine was not to run.

**Fix.** Only a node's config and keys are removed, and those of a node that has run on that folder only once it is revoked. The command is refused if it would have to
leave such a replica behind, since the folder is to be copied to the new machine. The removal is part of every save, so `finish` completes it after a kill.

**Tests.** `operations`: `replace_host_deletes_neither_the_disk_nor_the_keys…` and `a_replica_that_runs_on_the_operators_copy_keeps_its_keys…`.

**Cost.** The operator deletes old data directories by hand.

**What failed.** Removing the keys when the change is recorded. That stopped a running voter before its group had removed it, which is [another bug](22-revoked-before-removed.md).

**An independent attempt to break it** read which files each save removes, and found no way to a data directory.

**An attempt on real processes.** [Commands that were killed at random](what-killed-commands-left.md) deleted no data directory in 230 rounds, in which one host ran on `hosts/h0` itself. No group was stopped at a `replace-host` there: only the two tests show that case.

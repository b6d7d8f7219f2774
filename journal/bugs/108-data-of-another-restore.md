# A node started on data that a restore had given up

**Found by** an independent test of restores. A backup was restored twice, and a replica replaced each time. Both new replicas had number 6, so the second started on the first one's directory under `hosts.data`, and stopped its ledger.
The runbook had a like trap: unless the operator deleted the data in `restored/hosts` by hand, the next copy of a folder overwrote live data.

**Cause.** A directory was named and owned by a node's number, which a restore gives out again. And a restore wrote to the very path that the node then used.

**Fix.**

- Each data directory notes the authority under which it is used. A node refuses that of its namesake under another. In a restored network, directories under `hosts.data` have the authority in their names.
- A restore lays data out in `restored`, beside the data directory. The node takes it in once, and notes that outside the directory. So a later copy changes nothing, even for a node that has lost its disk.
- `status` and each change remove the operator's copy for the nodes that serve, so that a new machine does not get it as an old disk.

Having the commands delete `data` in place would have kept the old layout. But folders are also copied with no command before, as after an edit of a policy.

**Cost.** Hosts need this release to start on the folders that it restores. A script that moved `data` to a volume now only edits `node.toml`. A directory that only earlier releases have used has no note, and is taken on trust once.

**Tests.** The four in `operations/backups/data_directories.rs`.

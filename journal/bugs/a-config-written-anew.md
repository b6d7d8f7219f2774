# Commands wrote a node's config anew, without its policy

Found by: an independent tester of the operator's tools, on real processes.

**How it showed.** A step to an account that the ledger denies landed, in two ways.

- `operator/` was put back from a backup without `hosts/`. `grow gateway` made all of `hosts/` again with bare configs, and said to copy one folder to its host. That copy lifted the policy.
- A host ran on `hosts/` itself, and a node was stopped by renaming its `node.toml`. Any command wrote a new one, so the node started again by itself, with no policy.

**Cause.** A node counted as new whenever its `node.toml` was missing.

**Fix.** `deployment.toml` notes the nodes whose files have been written, and no command writes them again. Each change names the configs that are missing.
The documents now say to back up `hosts/` too.

**Tests.** `operations`: `a_command_writes_only_its_new_node_when_the_hosts_folders_are_lost` and `a_command_does_not_start_a_node_that_was_stopped_by_renaming_its_config`.

**Cost.** Deleting a node's files from `hosts/` no longer gets it new ones. If its host has lost them too, `admin write-node` writes them, and warns that they have no policy.

**The fix first had no such command.** An independent tester lost a ledger's machines together with `hosts/`. A group with no majority cannot replace a replica, so the backup of its data could not be used.
`a_ledger_comes_back_from_a_backup_of_its_data_though_its_machines_and_their_folders_are_lost` shows that.

**The command first refused a replica that `replace-host` had left behind**, whose files that had taken out of `hosts/`. The same tester had only a backup of that replica's data, and could not use it.
Such a replica now gets a folder of its own, in `left-behind/`, to be run at its old address. The test is `a_replica_that_was_left_behind_can_be_chosen_though_only_its_data_is_left`.

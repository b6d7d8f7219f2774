# Commands said "Done." with their work undone

Found by: a review of the nodes and the operator's tools, on real processes. The last row: an independent attempt to break the fixes.

| how it showed | cause | fix | test in `operations` |
| --- | --- | --- | --- |
| After a full disk, `replace-host` and `finish` revoked nothing | `deployment.toml` was saved and `network.toml` was not, so the old nodes belonged to no host | The next file is written first, saving `deployment.toml` decides, and each command completes the rest | `replace_host_revokes_the_old_machine_after…` |
| `replace-host` left a replica behind | It only warned | It fails | `replace_host_fails_if_it_leaves…` |
| `restart` from an old folder passed over newer nodes | It asked no node for its revision | `restart` and `reload` are refused if a node has a later one | `an_upgrade_from_an_old_copy…` |
| `restart` restarted nothing | Any error counted as "does not run" | Only a group that is still being added, and whose ports are closed, is excused | `a_restart_that_every_node_turns_away…`, `a_restart_that_reaches_no_node…` |
| `add-ledger` succeeded after another command had withdrawn the ledger | It had nothing left to wait for | It fails | `add_ledger_is_not_called_done…` |
| `grow` or a replacement succeeded after an override had revoked its new replica, or had chosen the old one | The same | It fails | `a_change_that_an_override_has_undone…` |

An independent attempt to break these found the last row. It also ran some 200 random commands under load, most of them killed at a random moment. Each could be finished,
and none that ran alone exited with 0 while its change was open.

**Cost.** Scripts now see a failure in these cases: status 1 from a `restart` that passed a group over, and otherwise 2.

**What failed.** Excusing every group whose ports are closed: a firewall, or a folder with other addresses, looks the same.
Asking for revisions before `lead` too: one stolen gateway could veto it.

**What is left.** `finish` and the changes exit with 0 while some node is down. They name it, and `status` complains until a later `finish` reaches it.

**A later attempt.** [Commands that were killed at random](what-killed-commands-left.md) at their system calls could all be finished. None that exited with 0 had left its work undone.

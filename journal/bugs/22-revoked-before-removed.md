# A replacement revoked a voter before its group had removed it

Found by: three separate reviews (of the operator's tools, of the replicas and of the simulator) and an independent check of the promises, on real processes.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

**How it showed.** `replace-replica` or `replace-host` of a running machine, and one restart of another replica meanwhile: the group waited for good for
the revoked replica, with every disk intact. Commands that ran at once, or a typo in another ledger's policy, held the window open.

**Cause.** The file that revokes was published first, and the removal came only once every node had taken it.

**Fix.** The log decides first. A replica that is being replaced is noted as `leaving` in `deployment.toml`, and *stays in the network file* until a majority
of the remaining voters know of its removal. So every saved file is safe to give to any node. Gateways are revoked at once.
A replica that is not removed within 3 s and two slots may lead, and be a thief's or out of reach. If its peers could elect alone, the command tells them to ignore it, and any other that is leaving or does not answer
(`Operation::Ignore`), and they elect another leader, which removes it. To the group that is a cut link, which is always safe. It is kept in memory only and ends after 3 s unless the command repeats it,
so a peer that restarts still gets that replica's answer.
An override now asks a leaving replica for its log, and may choose it, also if its log ends with its own uncommitted removal.
An override must revoke first. If it is cut short and the others come back, `finish` now has the group remove them in turn, where it used to stop the group again. (Such an override is [now taken back](a-repeated-override.md).)

**Tests.** `operations`: all of `leaving`, and `a_group_outlasts_a_restart_while_a_running_replica_is_being_replaced`.
`group`: `a_leader_that_is_ignored_can_be_removed`, `a_group_that_ignores_its_leader_outlasts…` and `an_override_keeps_a_survivor_whose_log_ends_with_its_own_removal`.
Random commands under load, alone and in pairs, most of them killed at a random moment: 393 with three and five replicas, and 51,790 transactions, with no violation and no group stopped.
One more run waited for a new machine, because the script had given it a network file from before its nodes were written, and never copied that again.

**Cost.** One more revision for each replacement, and the revocation waits for the removals and any hand-over. A replica whose group has stopped is not revoked
until that group serves again or is overridden. Nor is one that leads peers which cannot reach each other, and that group has no leader while they ignore it.

**What failed.**
- Removing the voter before anything is saved: a kill then left `finish` stuck.
- Taking it out of the file at once, and holding the file back. The file still reached nodes through the hosts' folders, and through a command that gave up on
  a builder group. One stopped group held up every other change, and an override did not ask the leaving replica.
- Revoking a replica that could not be removed, in order to depose it. A restart of a peer between that and the removal stopped a group of three until an override:
  `a_group_outlasts_a_restart_after_a_replica_that_could_not_be_removed_is_revoked`. Not waiting for the revoked replica would break rule 9.

**What is left.** A replica that is dead, or a thief's that will not answer, counts as failed until it is removed. A restart of a peer before then is a second failure, and a group of three waits, as rule 9 says.

**An independent attempt to break it**, before `Ignore` was added, ran random commands under load with 30,190 transactions, and no group stopped. With the old order put back, `a_group_outlasts_a_restart_while…`,
`hosts_that_are_given_their_folders…` and `a_replaced_machine_that_comes_back…` fail. An override that chose the leaving replica let the waiting command [say "Done."](18-done-with-work-undone.md).

**A second attempt**, on `Ignore`, found that another replica which led and did not answer the operator put the revocation off for ever, in a group of five. It is now ignored too:
`a_leader_that_does_not_answer_the_operator_cannot_keep_another…`. By reading, `Ignore` cannot lose data or give two leaders, since it only drops messages, and only the operator can ask for it.
With `Ignore` switched off, `a_leader_that_is_ignored_can_be_removed` and `a_group_outlasts_a_restart_after…` fail. The second now waits as long as other tests do, not 5 s: the group that it catches never recovers.

**A third attempt** ran that under load, behind a firewall that drops the operator's calls. A peer restarted meanwhile, and every host just after the revocation, which took 13 to 22 s. No transaction was lost.
One run of three never served again, probably since the test itself held the leader's port; that did not recur once it let go. [The medley](../medley.md) sends `Ignore` at random, and no answer was wrong.

**The run that never served again** was repeated 36 times on the present code. The leader's admin port was moved, and the script listened on the true one and answered nothing. In half of the runs it let go before every host restarted.
All those served. Of the others one did not: its hosts restarted just before the old leader was removed. That one had been sent the operator's file, with the true port, and ended with *Address already in use*.
Its peers waited for it, as rule 9 says, and went on as soon as the port was free. With the same seed and a free port it served. So a held port does have that effect, though the first run's logs are gone.
The commands could [cause the same themselves](what-killed-commands-left.md), which is fixed.

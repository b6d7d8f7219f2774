# A postponed archive blocked `finish`

**Found by** an independent test of the operator's tools. Another archive was moved to the host for which one had been put off. `finish` then failed, and that host's groups stayed one replica short.

**Cause.** `replace_postponed` insisted on the recorded host, and its error came before all other steps.

**Fix.** If that host has no place, the archive goes to the roomiest host that answers. A first fix took any host, and so chose the very one that had never come up. If there is none, the other steps go on, and `finish` names the command that gives it a host.

**Cost.** The archive may end on another host than `replace-host` named.

**Tests.** `a_postponed_archive_is_replaced_though_another_has_moved_to_its_host`.

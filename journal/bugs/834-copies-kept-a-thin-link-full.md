# Copies kept a thin link full

**Found by** an independent test of the system's limits.

**How it showed.** A site's replicas were restarted after 20 s behind a link of 40 Mbit/s, of which they need 11. They never caught up, and their peers grew by over 1 GB in 27 s.
A ledger on a link with five times its need never recovered from a pause: no bundle landed, and its lead moved up to nine times.

**Cause.** Five mechanisms took lateness for loss, and each added copies to a link that was late because it was full. See [the design](../lateness-is-not-loss.md) for those and their fixes.

**Now.** The site catches up within 3 s, and its peers grow by 43 MB. The ledger keeps its leader. Its singles take under 1.2 s from the moment it wakes, and its new bundles under 1.3 s from 4 s later.

**Cost.** One system call for each busy connection every 20 ms. A detour can come up to 250 ms later if a link fails while it has a backlog. Followers do not help a leader whose own link to the archives is slow but works.

**Open.** With twice its usual traffic, a ledger's link still does not recover within 12 s. An archive still gives up a checkpoint's source after 2 s without a piece. A message that nobody wants any more stays in its queue. Seeds draw no rates.

**Tests.** `a_restarted_replica_is_sent_little_more_than_it_lacks`, `a_ledger_whose_line_has_five_times_its_need_recovers_from_a_pause`, and `a_connection_carries_a_long_message_while_its_peer_reads_and_not_once_that_stops_or_has_it`.
`a_ledger_whose_line_has_twice_its_need_recovers_from_a_pause` is expected to fail.

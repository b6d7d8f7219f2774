# Copies kept a thin link full

**Found by** an independent test of the system's limits.

**How it showed.** A site's replicas were restarted after 20 s behind a link of 40 Mbit/s, of which they need 11. They never caught up, and their peers grew by over 1 GB in 27 s.
A ledger on a link with five times its need never recovered from a pause: no bundle landed, and its lead moved up to nine times.

**Cause.** Many mechanisms took lateness for loss, and each added copies to a link that was late because it was full. And a backlog, or a checkpoint, was put on the link all at once, which made everything else late.
See [the design](../lateness-is-not-loss.md) for those and their fixes.

**Now.** On 40 Mbit/s the site catches up within 3 s. On 15, for a traffic of 8.3 between checkpoints, a site that was down for a minute has its replicas back in 40 s and its archive in 60 s. No single takes over 0.5 s meanwhile, and the other sites' 15 processes grow by 230 MB at most, with their ordinary growth.
A ledger on 10 Mbit/s, for a traffic of about 6 with checkpoints, works off a pause of 8 s in 4 s. It keeps its leader, and its singles take under 0.3 s from the moment it wakes. These are single runs of a development build.

**Cost.** One system call for each busy connection every 20 ms. A detour can come 250 ms and a round trip later if a link fails while it has a backlog. Followers do not help a leader whose own link to the archives is slow but works,
and its singles then wait for the archives for 400 ms, where they waited 100. A routine fetch of a checkpoint takes about seven more round trips.

**Tests.** The stories in `thin_lines.rs`, and the transport's tests of a long message that is carried, one that arrives slowly, and one that is given up.

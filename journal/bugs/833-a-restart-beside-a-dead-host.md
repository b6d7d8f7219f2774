# With one host dead, any restart stopped the network

Found by: an independent test of the known issues, on real processes. It was known issue 10d.

**How it showed.** Of three hosts, one was dead. A crash of one archive then stopped all bundles. A reboot stopped everything, `admin vouch` said "Done." and changed nothing, and each ledger's override demanded `--accept-data-loss`.

**Cause.** A restarted replica or archive waits for every peer, since its disk may be a copy. It had no way to know otherwise, and the operator's word stood in for a replica's witnesses but not for its peers.

**Fix.** A node that knows its own disk needs only a majority.

- **After a crash** it knows from a memento. Before it acknowledges a write, a node notes how far its disk has come, in a file in memory that `superbuilder host` holds. Only the very next process gets it.
  A replica whose disk has that much takes its floor from a majority. An archive goes on as after a pause. A disk that has less waits as before.
- **After a reboot** it knows from the operator. `admin vouch` now stands in for dead replicas too, covers all that waits if no group is named, and returns only once that serves.

**Tests.** `beside_a_dead_host_a_crash_of_any_process_needs_no_operator` and the stories after it in `dead_host.rs`, and on real processes `beside_a_dead_host_a_new_process_needs_no_operator_and_a_reboot_needs_one_command`.
The model check is `a_replica_that_knows_its_own_disk_needs_only_a_majority`, which runs the nodes' own rule.

**Cost.** Each write of a log is followed by one small write to memory. That was not measured. A false `vouch` can now lose what only the old disk and the dead replica had, which is known issue 2c.

**Left.** A reboot beside a dead host needs the command, and [no rule can spare it](../a-doubt-stops-only-what-it-bears-on.md#why-a-reboot-needs-the-operator). Expected failure: `a_reboot_beside_a_dead_host_needs_no_operator`.

**Two crashes in a row.** An independent test of this fix killed the next process before it had written, or filled its disk for a moment. The memento was dropped, and the node waited as after a reboot, in 7 of 7 runs.
The host dropped it because the process might have been of an older release, which writes and leaves none. A process of this release now marks the memento as its own before it opens any file, and the memento stays in force until it is replaced.
That is safe, since a process replaces it before it tells of any write. A replica writes the entries that have no receipt again in its first batch, and acknowledges nothing before that. An archive leaves one before it takes its first message.
An independent test (1083) showed that a process which is killed within about 20 ms still loses it, and so does one whose config is missing for a moment. The tests are `beside_a_dead_host_a_process_that_ends_before_it_has_written_needs_no_operator`, and a start that fails in the test on real processes. No random seed uses a memento.

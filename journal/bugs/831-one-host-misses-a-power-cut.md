# After a power cut, one host that stayed down stopped every ledger's singles

Found by: an independent test of the known issues, on real processes. Known issue 10a described a far narrower case.

**How it showed.** Five hosts, laid out by `init`, lost power. One stayed down, with an archive and a replica of the builder group. A ledger that had all three of its replicas refused 40 of 40 singles.

**Cause.** A starting ledger needs a witness. The two archives served nobody until they had heard the third, the two builder replicas vouched for nobody until they had heard theirs, and the gateways had restarted.

**Fix.** From format 12, an archive that has waited half a second for a peer answers with `FromArchive::Starting`, which shows its disk and grants nothing. A ledger starts if its log reaches those of two archives, and no builder's replica objects.
It then serves in doubt and unprotected, as it does when its archives go down later. Two more things were needed:

- A builder's replica that was behind at the power cut objected for ever, since it had heard of an entry that no archive had shown it. It now counts what starting archives show.
- A starting archive warned nobody. It now does, and it shows its disk to nobody while it lacks a mark. Otherwise a ledger that was put back would have started although a running ledger knew better.

**Tests.** `after_a_power_cut_singles_go_on_without_a_host_that_has_an_archive_and_a_replica_of_the_builder`, and the four stories after it in `dead_host.rs`. The model check is `starting_archives.rs`.

**Given up.** A ledger on old disks goes on if one running archive is old too, the other is old or was behind, the third is down, and no running witness has the mark. That is known issue 2a. [The decision](../a-doubt-stops-only-what-it-bears-on.md) has more.

**Left.** A ledger that had a replica on the missing host needs [one command](833-a-restart-beside-a-dead-host.md).

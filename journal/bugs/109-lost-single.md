# An applied single became `lost`

**Found by** the design itself, as known issue 1. An independent test of the clients' record showed it on real processes.

**How it showed.** The archives were out for about a second. A single was told as applied meanwhile, and its ledger then lost its disks.
After `admin override --accept-data-loss` the single read as `lost`, although the gateway that told it had never stopped.

**Cause.** The gateway wrote a note of the answer. A note says what was told, but the ledger's blocks cannot be made again from it.

**Fix.** Nothing is told until it is outside its group in a form from which a recovery rebuilds it. From format 10:

- A gateway holds an unprotected answer until it has the ledger's *tail* on its disk: the committed entries from the last archived one up to the answer's mark.
  It asks the replica that answered, and then the others. It also follows the tail while it is idle, so its next answer does not wait for all of it.
- A recovery fences the gateways, and extends the archives' log by their tails. It takes only entries that lead from its own hash to one that the group signed.
- The chosen replica's own uncommitted entries come last, since the group may have committed others in their place. If a late gateway shows that it has, the replica begins again without them.
- A gateway drops nothing that is not archived. At 16 GiB, or with a nearly full disk, it refuses the singles of unprotected ledgers.

In every format, a recovery no longer calls its list complete if a gateway has restarted since the log's end. That gateway could be on a copy of its disk.

**What was weighed.**

| option | why not |
| --- | --- |
| Singles wait for the archives, as bundles do. | Archives share the ledgers' hosts, so the loss of other ledgers' machines would stop a healthy one. |
| The leader pushes entries to the gateways. | It saves a round trip, but needs state for each gateway, and questions all the same for what is lost. |
| A gateway asks the replicas strictly in turn. | This was tried. After a failover it asked the dead leader twice, and a single missed 2 s in one seed at 20 ms each way. It now asks a new leader at once. |
| Tails replace the notes. | A ledger that has gone on from old disks cannot take the tail back. Only notes can then list what was told. |
| After a restart with no archives, the tail begins where the replica's log does. | This was tried. A replica that had been refilled from a peer's checkpoint gave a tail with a gap, and the single was lost. Now the log says how far it is archived, at least every 3 s, and a replica keeps all entries since. One that lacks them stays silent. |

**Cost.** None of this was measured under load.

- An unprotected answer takes one more round trip. Each gateway receives and writes every unprotected ledger's log, and so can read it.
- A tail of over 256 KiB is handed out only after 400 ms, so that archives which are merely slow do not set off a flood. Answers wait for the archives until then.
- A full gateway serves no unprotected ledger, and nor does a new one once the replicas have dropped the start of the tail, at 1 GiB.
- A recovered ledger told nothing until its new generation was archived. [That is mended](99-a-generation-that-no-archive-has.md).
- An override after a restart of any gateway needs `--accept-data-loss`, and leaves the unknown ids of that time in doubt. It waits 2 s longer for a gateway that is down.

[A later fix](gateways-that-cannot-keep-a-tail.md) lifted the limits of 16 GiB and 1 GiB.

**What is left.** A single is gone if its ledger's disks and those of all gateways that had the tail are destroyed together. It then reads as in doubt.
It is still listed as `lost` if its ledger goes on from old disks while no gateway that has it can be heard, or if the only tail is damaged.

**Tests.** The stories in `tails.rs`, and `a_single_that_the_archives_never_got_comes_back_from_the_gateways` on real processes.
The older stories in `unprotected.rs` that expect `lost` now run in format 9, where the same steps still lose the single.
`the_list_is_incomplete_though_only_the_gateways_that_are_put_back_had_heard_the_ledger` was an expected failure.
The simulator no longer excuses any answer after an override in format 10 that heard every gateway whole, unless its group had stopped by itself.

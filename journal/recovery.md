# Shipping a log, and recovering a group from it

## The problem

The old override declared one replica's log to be the group's, and so lost whatever the other replicas had committed
since. Other groups had acted on those entries. Now a group tells other groups only what two archives hold, and a
recovery takes the log from there. It must work on a replica that is old, damaged, diverged or empty, survive a kill at
any point, and keep out replicas of the old group that are still running.

## Decisions

**A recovery logs one entry.** The generation, the new members and the role's commands (such as the list of lost
singles) are all in `Payload::Generation`. As separate entries, a kill between them could have left a generation
archived without its list.

**Terms jump with the generation**, to at least `generation << 32`. The old override raised `Membership::epoch`, which
other groups saw. Without either, a mark of a lost tail can have a later position than the recovered log, and stops the
group at its next restart: the rejoin model finds that with `Weakness::OverrideKeepsTerms`. The jump also lets a fence be
stored in the existing `Evidence::witnessed`, as the position before the generation's first entry. So it lasts through
restarts and spreads to peers with no new field. The archives still fence by generation, since a term can be forged.

**It asks before it fences.** A fence cannot be taken back. So the recovery first refuses for what it can see with no
change: the archives hold no log, or another group has heard more than any log holds. It is also called off if the
group gets a leader meanwhile. Otherwise an order given during an outage of the archives would, hours later, fence a
healthy group. After the fence, a refusal leaves the group stopped until the next recovery, which can be on any replica.

**It builds on its own state, or erases it.** An incremental fetch keeps any frame with a good checksum, and a frame
does not say which history wrote it. So a replica that needs an archive's checkpoint erases its store first. Its own log
stays on the disk as a claim, as after damage, unless it is of another history or no longer than the archives'. It is
joined on afterwards, which saves singles that were told unprotected.

**Checkpoints are signed.** The first design signed only ends and fences. One archive could then have supplied any
balances under a true end. The signature covers the manifest, the head and the live frames. Hashes of ranges are kept
from one checkpoint to the next, so each frame is read once. History is too long to read and is not covered.

**Hashes before the checkpoint are rebuilt from the archive's end.** After a restart a replica has unarchived entries
from before its checkpoint, but no hashes for them. It folds them forward from the archive's signed end, and checks that
they lead to its own. Storing a hash with each entry would have changed a stored struct.

**Followers ship only when the leader asks.** In the prototype a follower helped for 3 s after it saw an overdue entry,
so a cut-off leader would stall again every 3 s. Now the leader asks for as long as its own reports are overdue. Such a
leader's reads pass when a later entry is archived.

## What the tests found

- **Retirement is no longer for good.** A second recovery can choose a replica that the first retired. A new member
  that fetched a checkpoint from between the two told the leader that it was retired, and the leader stepped down: 46 of
  100 seeds of `a_recovery_can_be_killed_at_any_point_and_repeated_on_any_replica`. A replica now makes a checkpoint right
  after a recovery, and offers peers none from an earlier generation.
- **A new member took its state from a retired replica** that was still running, in 3 of 600 seeds. Retired replicas
  are no longer sources.
- **A replica on a snapshot ignored its archives.** Rounds are numbered by uptime, which goes back with a snapshot, and
  archives repeated the highest round that they had seen. The replica dropped those reports, went unprotected, and
  called an applied payment unknown. It now judges what they hold all the same, and a plain question sets the round back.
- **Archives that had been put back vouched for both halves of a split.** An independent check restored the archives and
  the builder group from one moment, and two ledgers from two later ones. The builder group stopped, but each ledger's
  log reached its archives', so both served: 49 payments and 64 tickets. A leader now logs the archived index beside the
  marks that it has heard, and archives that end before it cannot vouch. Nor can a witness whose log ends before what the
  asker has heard of it. So the newest ledger waits, unless its voucher is new enough to stop the older ones.
- **Two emptied archives, filled from a third that lagged, looked intact.** In the same check an override then lost 244
  acknowledged bundles with no warning. An archive that copies a log without sure logs on both others now marks it as
  unsure, on its disk, until a leader's append brings it up to that leader's commit. A recovery counts only sure logs.
- **Old replicas served on through a gateway that the recovery could not reach.** The doubted time ended at the
  override, so 63 singles that they told later were then called never saved. Extending the doubt when that gateway
  returns would still deny them until then. So the recovery logs the silent gateways, and the doubt stays open until a
  leader has fenced each, or the network file has dropped it.
- **Old reports looked like a need for seeding** to a leader that was cut off while its followers shipped.
- **An old bug:** a manifest with a good checksum that sent the load outside its live state was loaded and mended in
  turn for ever. The fuzzer met it once its samples changed. The node now stops.

## Figures

All are from the development build, on a machine of 32 cores with a load average of 45 to 165, so they are rough.

A ledger of 4 million accounts lost all three disks under 1,600 transactions a second.
From the fence to the new leader took 1.3 s, and the whole command, with growing back to three, 4.5 s. That was one
run. Seeding the same ledger at its founding took 1.5 s.

The cost of shipping is in wakes and fsyncs, not in bytes: all Ed25519 and BLAKE3 together were 2% of the nodes' CPU, and
the kernel 38%. So a ledger's saves now gather until the next multiple of 25 ms on the wall clock, at which all ledgers'
runs share one fsync. The role's own commands, and whatever a group or an outcome waits for, leave at once. With three
groups and 1,600 transactions a second, in three alternating pairs of runs:

| | archives' CPU, as a share of the other nodes' | singles' acknowledgements, p99 |
| --- | --- | --- |
| every commit at once | 21.1%, 20.8%, 20.5% | 119, 54, 53 ms |
| gathered for 25 ms | 17.0%, 15.7%, 17.1% | 193, 74, 109 ms |

The first try gained half as much (19.0%, 18.6%, 18.2%): the leader took its own gathering for a lost message, and asked
each archive once a period. Those runs hurried a command only once it was applied, and bundles' p99 rose by 7 and 9 ms in
the two calm pairs, so commands are now hurried when they are proposed. On `tidewell` with 3 million accounts the
archives took 8 to 11% with periods of 0, 25 and 40 ms, and the noise hid any difference.

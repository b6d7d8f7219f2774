# Archives, losses and recovery, in full

This is the fine print of [the protocol](../../docs/internals/protocol.md), as it stood when the manual was shortened. Where the two differ, the manual is right.

## Archives

An archive keeps the logs and checkpoints of its groups, with all history that has not moved to [a store](../old-history.md). A **set** has three archives, or one under `superbuilder up`, where
"two archives" below means that one. A network can have several sets, and each group has one.

12. **An archive holds only committed entries.** A leader sends them with a signed running hash of its log. An archive appends only what extends
    its own hash, and answers once that is on its disk. An entry is **archived** once two archives have it, and an entry of the group's present generation.
13. **Other groups hear only what is archived**, and what a majority of replicas have applied with the same result. So do a builder group's clients.
    There is no timeout: without two archives, saved bundles wait, and after a second new ones are refused as overloaded.
14. **A single does not wait long for the archives.** After 100 ms and a round trip, a ledger answers its gateways all the same, and flags the answer
    as **unprotected**. The gateway writes those singles and their statuses to its disk before it tells a client.
    It drops these **notes** once the archives have caught up. It keeps about 1 GiB of them at most, and beyond that drops the oldest.
15. **A starting archive does not trust its disk.** It serves a group only once it has heard both other archives, taken their highest generation, and
    copied the log that a recovery would choose. None takes a group's first log until all three have recorded that there was none, so that a new disk is told from an emptied one. Two archives' answers count together only if neither archive has restarted between them.
16. **Each log says what it depends on.** Before each command, a leader logs how far it has heard each other group's log to go.

A checkpoint has the root of a hash tree over all its frames, history included, and its group signs that. A node takes frames from an archive only if they fit it.
Frames from before the network had archives have no hash, and need a second archive's word unless no other copy is left.

Three kinds of message are exempt from rule 13, since a wrong one costs at most a slot:

| message | if a recovery takes it back |
| --- | --- |
| a bundle that is staged while it is being saved | The ledger drops it after 30 s. |
| a ledger's word that it has staged a bundle | The ledger vetoes the part as *not now*, and the builder sends it again. |
| a base, where the delay is over a fortieth of a slot, or over 10 ms for a large link | The ledger refuses the offer. No bundle fails on such a base. |

A network that was upgraded from format 8 runs without these rules until `admin add-archives`. It reports that as a trouble, and cannot be recovered.

## Noticing a loss

- **Peers.** A restarted replica waits until every other member has answered a fresh probe, or a leader has committed its return. It then votes only in later terms, and
  for logs as new as any that it heard of. The answers do not count if half of the voters or more are known to be on empty or old disks.
- **Archives.** Two archives **vouch** for a restarted group whose log reaches theirs. If one shows entries that the group lacks, or a later generation, the group stops.
  A replica believes only the ends and generations that its own group has signed.
- **Witnesses.** Gateways and other groups keep a **mark** of how far a group's log goes. Its leader signs one twice a second, and for every answer and every call to another group.
  Witnesses show their marks to starting replicas and new leaders, and a mark that the log lacks stops the group.
- **A witness can vouch too**, so that a ledger can restart while the archives are down. That takes a gateway which has heard a mark since it started, or a replica of another group that is up to date.
  Archives cannot vouch if they end before what the group logged as archived, nor can a replica whose log ends before what the group has heard of it.
- **Snapshots.** A leader whose uptime or wall clock leaps forward by over 2 s may be on a snapshot. It first logs a new number for its lead, so that its marks cannot pass for the lost ones.
  Each mark also holds a **fingerprint** of the log, and one that differs from the group's own stops it. A group keeps the fingerprint of every entry on disk, back to long before the most silent group was last heard, so a mark of any age is judged.
- **Founding.** Only an operator founds a group. An added group waits for the oldest witness group, and a new network for all of them.
- **Replicas compare a digest of their states.** Nothing is committed between two that differ, and one that differs from a majority stops. Two whose committed logs are of different histories stop their group.
  Every replica checks each vote and each certificate, and makes each certificate's signature.

## Recovery

`admin override` makes one replica the whole group. Its disk may be old or empty. [`recover.md`](../../docs/operating/recover.md) has the operator's steps.

1. **It fences two archives** with a new **generation**. An archive grants each generation once, and then refuses earlier ones. So the old replicas can archive nothing more, and by rule 13 can tell other groups nothing new.
2. **It takes the longest log of the newest generation.** Any two archives include one that has all that was archived. If their logs fork, it takes the branch that two archives share, or waits.
3. **It fences the gateways, and collects their notes** of unprotected singles.
4. **It refuses if any group or archive has heard of more than that log holds.** The archives have then gone back too, and only a restore is safe. The one exception is a mark that the operator calls forged.
   It waits 2 s for gateways and groups that are silent. A group that returns later takes nothing from the new generation until that has checked its marks, and a mark that the log lacks stops the recovered group.
5. **It logs the generation**, with itself as the only voter. A noted single that the log does not bear out is listed, and fails for good as `lost`. If the ledger has run it again on old disks and it has landed, it is listed apart. The list is complete only if every gateway has answered with intact notes.
   If any gateway or builder has heard the ledger go on unprotected beyond that log, no gateway may have restarted since, because an old disk looks intact.
   If a single is lost or the list is incomplete, this step waits for `--accept-data-loss`.
6. **The old replicas are revoked last.** So the command can be repeated, on any replica.

## Backup and restore

`backup` copies the archives' logs and checkpoints, and the operator's folder. `restore` lays a whole network out from a backup, or from one surviving archive.

- **All groups go back to one cut.** A cut is an index in each group's log. It is *consistent* if no group keeps an entry that depends on one which another gives up (rule 16).
  The network could have stopped there, so going on from it splits no bundle. `restore` takes the greatest such cut.
- **No old node can join.** A restored network has a new certificate authority.
- **No old mark counts.** Groups keep their keys, so a restore begins a generation beyond all earlier ones, and no mark from before it can stop a group.
- **What was given up is never denied.** An id that was alive in that time, and of which its home has no trace, reads as `in_doubt`. So does one after a recovery whose list is incomplete.
  Old replicas may serve on through a gateway that the recovery did not reach, so that time lasts until each such gateway has been fenced or removed.
  Sending it again before its expiry runs it as new, so it takes effect at most once in the history that is kept. After its expiry a send answers `in_doubt` too, and the id has no effect.

## Backups under faults

| if | then |
| --- | --- |
| the command is killed, or two run at once | The newest complete backup stays intact. A repeat keeps what was written. |
| there are more than `--keep` backups (3) | The older ones are removed. So history that `retentionS` has pruned leaves the destination too: to keep it, use a new destination once in each retention. |
| one archive of a set is down, or lies | The backup is whole. Logs and checkpoints are checked against the groups' signatures, and state against a second archive. |
| only one archive of a set answers | The backup is taken from it, with a warning. |
| the cut is over a minute behind the longest log | The backup is taken, and the exit status is 1. |
| the archives hold less than the last backup | The command refuses, since they may have been put back in time. |
| their logs have taken another course than the last backup's | It takes a full backup, and keeps the last one of the old course until you remove its manifest. |

## When a list of lost singles stays incomplete

It stays incomplete if a gateway has lost its disk or has restarted since those singles, if a read may have shown an outcome that is not listed, or if a status that it must compare is pruned or unreadable.

## What no design can do

Each argument gives two runs that look the same to the nodes, although the right action differs. The nodes act alike in both, so one of the runs goes wrong.

**P1. Every copy is destroyed.** Promise 5 makes a single final while everything but two replicas and a gateway is down, so only those three can have it.
Destroy their disks. What remains is the same, byte for byte, as in a run where the single was never sent, so nothing can bring it back.
*What the product does:* a recovery lists what the gateways have noted, and says when the list may be incomplete.

**P2. Everything within reach is put back together.** Copy all the disks at one moment, archives included. In one run the power fails at that moment. In the other the network goes on, and is later started from
the copies. The nodes see the same in both. They must serve after a power cut, so they also serve from the copies. Emptying every disk looks like a first start in the same way.
*What the product does:* a group stops as soon as anyone shows it a later mark. Bundles and denials [wait until every ledger is within reach](../bugs/110-old-machines.md).

**P3. A trusted party lies.** A ledger holds a part while the bundle's other ledger is silent. If that ledger is dead, the hold must end on the builder's word that the bundle is void. If it is only cut off, a lying builder can
send the same word here and a commit there. The first ledger receives the same messages in both runs. Likewise, only a ledger writes its own chain, so nobody can make it apply what it has voted for.
*What the product does:* such a bundle gets no receipt, and each ledger keeps the signed certificate that shows who lied.

**P4. All clocks are wrong alike.** An outage of an hour, after which every clock is an hour behind, looks like no outage. A step of every clock by an hour forward looks like such an outage.
So the nodes cannot know the true time, and a bundle can land after its true expiry, or fail before it.
*What the product does:* it promises expiry by the network's time, and shows each group's time in its health.

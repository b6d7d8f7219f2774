# Archives

## The problem

A group could lose the end of its log while other groups kept what it had told them. Restoring an ordinary backup of
one ledger left 89 payments with 63 tickets. The old recovery guessed the lost entries from their effects on other
groups, and each review of it found another case that it missed.

So the log itself is now kept outside the group before anyone may depend on it. This page is about the node that
keeps it, `crates/infra/archive`. Its rules are on that crate's front page.

## Three archives that execute nothing

A small exhaustive model of one group and its archives ruled out these simpler designs. Each lets a group tell two
histories:

- Either of two archives is enough.
- Logs are compared by term and index, with no hash. A group that is put back uses both again.
- A fork goes to the longer log. The first prototype did that.
- A restarted archive answers at once, or copies no fence from the others.
- Answers name no incarnations, so one from before a restart counts with one from after it.

Archives get only committed entries. They could have been Raft learners, which would save a round trip, but terms
and truncations would then reach them. The round trip overlaps the one in which followers confirm the leader's state.

## Every log begins at a checkpoint

A new group's log could begin at its founding, since the genesis can be computed. But a group of format 8 needs a
checkpoint anyway, and so does an archive that was emptied or fell behind. With one way to begin, every start of a
test network exercises the path that a disaster needs. The price is that a new group holds its bundles until two
archives have its genesis.

## One journal

A file for each group would make reading and pruning trivial, but 13 groups would need 13 fsyncs where one journal
needs one.

An index entry for each record would grow by about 2 GB a day at 1,000 records a second, if pruning stood still. So
the index has one *span* for each group and 2 MiB of journal, with the hashes at both ends. A read scans the span and
skips other groups' records. The hash at any other index takes a read too. Appends need none, since they are compared
only with the log's end.

Each segment begins by restating every group's fence and end. Any segment without live entries can then go, so a
group that is down pins only the segments that it wrote to.

A start drops the last batch unless it is whole, and copies the last segment to a new file. After a failed fsync its
bytes can be read but are never written, and writing them in place could tear what was durable.

## What an append costs

Measured in the test profile on a busy machine, with entries of 8 KiB and a disk in memory:

| step | time |
| --- | --- |
| decode, hash and queue one append | 9 µs |
| the same with its record, its report and the test's own work | 28 µs |
| one copy of the entry | 0.2 µs |
| one Ed25519 signature | 29 µs |
| one Ed25519 check | 65 µs |
| reading 171 MB of journal at a start | 164 ms |
| reading the same back as runs, hashes checked | 234 ms |

A check of every append would more than triple the archive's own work: 0.2 of a core for three archives at 1,000
appends a second. It would stop no thief, since any replica that can connect also has the group's key. It can only
find a faulty replica. So an archive checks one append a second from each sender, and all of them for a minute after
a failure. It checks every end, fence and run from another archive before it acts on them.

The first plan kept entries as opaque bytes, to save copies. Copies cost too little for that to matter, and the
archive must read the entries anyway, for their generations and for what they have heard.

## Damage leaves a hole

The simple answer to a bad record is to cut the log back to it and copy the rest again. But three archives with damage
in three places would then lose entries that two of them still had. So damage leaves a hole, and the archive goes on
serving. It fills the hole from its far end, where the hash is known, so it need not trust the supplier. If no other
archive has the entries, the next checkpoint makes them needless.

## Incarnations

A number that only rises cannot name an incarnation, since the disk may be old. With random numbers, a late hello
could make an archive name a dead incarnation again, whose last report would then count again. So a new incarnation is
named only once it echoes a hello that was sent after the last change. That adds a round trip to a start.

A pause of two seconds may be a return to a snapshot. Treating it as a restart would stop all bundles whenever one
archive stalled while another was down. Ignoring it would let a recovery trust a log that had gone back. So a paused
archive compares its log with those it can hear, takes appends again after a second, and grants no fence until it has
heard both others.

## Checkpoints

Archives ask for checkpoints, so the replicas need no schedule for them. They ask followers first, and fetch only the
frames beyond their last checkpoint. Replicas keep any intact frame that they find on their disk. An archive must not,
since a seed that was given up leaves frames of another history in the same places. It writes over them.

A checkpoint is kept only if its signature holds for the manifest and the live state. Otherwise a bad one would lie
unseen until a recovery refused it.

## Pruning

An old checkpoint goes once the consistent cut has passed a newer one, and nobody has asked for it for a minute.

With several sets, each could tell the others only its own cut. But that moves one causal step for each exchange, and
a slot has several, so the cut would fall ever further behind. Each archive therefore sends the marks that its logs
have heard beyond its cut, and computes the whole network's cut itself.

Leaders log marks without checking their signatures. One forged mark with a high index would hold the cut back for
good, and fill the disks. So a mark that holds the cut back is checked, and is dropped if it is unsigned or the operator
has called it forged.

## What the tests found

- An archive compared logs only when another was ahead of it. One that had the *longer* branch of a fork never
  noticed. It now also compares when another has stood still behind it for two seconds.
- An archive whose only manifest was damaged asked only replicas for another, so it stayed useless while the group was
  down. It now asks the other archives too.
- In 2 of 2,500 random runs, a damaged frame was repaired from a replica of a history that had been given up. The test
  gave all replicas one number, which made that easy, but the archive did go on trusting the last sender after a new
  fence. It no longer does, and it hashes the live state afresh after any repair. 3,000 runs then passed, but with a number
  for each history. [That had hidden the rest of the bug](runs/changed-checks-with-archives.md).
- Of five safeguards that were taken out on purpose, the tests missed one: the copy of the last segment at a start.
  The test of failed writes cut the power at once after every other write, and those were the fsyncs. It now tries
  both ways at each write.

## What is left

- Frames of history have checksums and no signature. An archive that lies can give false old blocks and statuses to
  one that is copying its checkpoint. It cannot alter live state or the log.
- An archive that lies counts as a dead one. If another restarts meanwhile, bundles may wait until the operator vouches
  for that one or replaces the liar.
- A group cannot move from one set to another.

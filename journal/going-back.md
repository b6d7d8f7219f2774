# A group never goes back in silence

## The problem

Two forks were reproduced on real processes, and then as failing tests in `crates/infra/replica/tests/group/loss.rs`.

- One replica of three is cut off. The other two commit without it, and come back on empty disks. All three answered the probe, the stale log was the
  newest, and it was elected.
- A group grows from three to five. The first three come back on a disk from before that and two empty ones, while the new two are off. No disk named
  the new two, so nobody waited for them.

The probe asked "what is the newest log?", and never "could a newer one have existed?".

## What was chosen (reasoned, then checked)

**A majority must remember.** A replica that starts empty, or that a peer has seen hold more, has *forgotten*. That is on its disk until its log has reached
a floor, since a restart, or a checkpoint fetched from the stale replica, would otherwise hide it. The answers count only if the voters that have not
forgotten are a majority. The first idea was to stop only when the forgetful *are* a majority, which would let a group of two or four get over the loss of
half. But entries just after a change of members are committed by the old majority, which only a full majority of the new members is sure to meet.

**The network file's members are awaited**, by anyone's copy of the file. The price: a group that restarts whole while a listed replica has never been
started waits for it. That cannot be told from the second fork.

**Witnesses for old disks.** What a peer remembers is the end of the log that the other had *both committed and synced*. A count of writes would show more,
but starts again after a wipe, so a peer that had been cut off would accuse a replica that had long since recovered.

For outsiders, three kinds of evidence were weighed.

| evidence | against it |
| --- | --- |
| block heights and votes, which others have anyway | Nothing for builder groups. A forked ledger reaches the same height again, and the block to compare may be pruned. |
| a signed log index | Blind once the fork has passed that index. Terms repeat too. |
| a signed index, with a random number for each lead | One more entry for each election, and the last 128 leads in each checkpoint. Chosen. |

A witness gives a mark up only when a leader has checked that very mark, or the fork would talk over it. A leader believes a strange mark only after a read
barrier, since it may be its successor's. Groups log the marks that they hold once a second, so that restoring one group while everything is off is caught too.

**At first nobody waited for a witness**, because a ledger may not wait for a builder. So a group could sign blocks before it was shown the mark, and a balance was
spent twice. Now [one witness must vouch](bugs/05-old-disks.md), at a cost to promise 5, and a fork takes a wrong word from that witness or from the operator. I first promised that a group which had forked
would go on by itself once all its true disks were back. The test failed, because the peers remembered the fork's progress, and the test was right: going
back to the true disks loses what the fork acknowledged. After a fork only an override goes on.

**An override begins an epoch**, and marks of earlier epochs no longer count. A builder group that was overridden may have lost a link that ledgers hold open,
whose holds would never end. It answers with a certificate of a special form, which voids the link. It first logs that it will open no link in that slot, or a deposed
leader could void a link that its successor had opened.

## The model (measured)

`crates/verify/model/src/rejoin` calls the production `Probe` for every decision. Each scope is in CI; all but the last two have no witness.

| scope | states |
| --- | --- |
| three replicas, three restarts on any disks, a write, an election | 1,047,304 |
| three, two restarts, two elections | 311,321 |
| three, three restarts, two writes, a ping | 836,920 |
| five, three restarts on any disks, a write | 1,179,782 |
| three that grow to four, three restarts on any disks | 147,531 |
| three that grow to five, two restarts on empty or old disks | 1,175,660 |
| four that shrink to three, two restarts on empty disks, an election | 1,747,782 |
| three of which one is replaced, two restarts on any disks | 1,411,683 |
| three with a witness, three restarts | 17,368 |
| the same with two restarts, an override and a new replica | 513,434 |

Eight weakened rules each fail, among them the two that allowed the forks above. Larger scopes (two elections with three restarts, or a growth to five with three
restarts) did not end within a minute, and have not been checked.

**It found one more hole.** A replica whose removal is committed, unknown to it and to two others, can still be elected. A follower acknowledges its entry, is wiped,
and rejoins by a probe that does not ask the retired leader, which goes on counting that acknowledgement. Now a replica follows nobody that any peer knows to be
retired, and a probe needs every voter to say so. This is shown in the model only.

Three other counterexamples were the model's own mistakes: a fetched checkpoint did not raise the term, voters listened to a replica that they knew was retired,
and a minority was counted by the new members before any survivor knew of them.

## The simulator (measured)

These runs, like the model, are from before a witness had to vouch.

300 seeds with `--disaster`, each after its own faults and changes: in 81 the group lost nothing and went on by itself, in 130 it stopped and went on when its disks came
back, in 62 it was overridden, and in 16 it was overridden after a fork. In 11 it went on without its last moments, which nothing could have shown. None failed.

Of 300 more, seed 5154 did: a builder group lost its last link unnoticed, and a ledger held it open for ever. Voiding such a link without an override was rejected, since the
right disks could still decide it. The operator overrides, as the documents now say. And 7 of 3,000 storms on one group raised the alarm for a moment within the fault
model, over an uncommitted entry that had vanished. An entry now counts as missing only if the latest answers still claim it, and it may have been committed.

It found that a group whose only copy of some state is damaged said merely that it waited for bytes. It now says what to do if no peer has them, but raises no
alarm of its own, since it cannot tell that from a slow repair.

Three of 16,000 ordinary seeds failed in one way. Old disks took a group back to just before it grew, which no witness could yet show. It went on with its
former members, rightly. The new replicas said for ever that they waited for a majority, which was false, and fetched a checkpoint every few seconds: each mark
was newer than their last answers, so they probed again, and then made for the new floor. A replica that is no member now fetches no log, and names
`admin finish`. The simulator's operator runs that only if a replica says so. Having the leader add whatever its network file lists was rejected (reasoned): after an
override, an old file can list a replica of the history that was given up.

## What is left

- Old disks on half of a group or more lose what no witness has seen: the last moments, or anything if the whole network goes back together.
- A mark from more than 128 terms ago cannot be checked, and is let pass. So is one of a leader whose clock has [leapt more than 128 times since](bugs/leaps-hid-old-disks.md).
- After a ledger's override, nothing lists the parts that it has lost.
- The model's probes and elections are single steps. Answers that cross a restart are covered only by the random fault tests.

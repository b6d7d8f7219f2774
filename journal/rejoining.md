# Rejoining on a disk that cannot be trusted

## The problem

Raft assumes that a replica remembers its votes and its entries. A disk that was wiped, restored from a backup or damaged breaks that, and an old disk looks
like a good one. With the rule switched off (`vote-on-old-disk`), 44 of the 200 default seeds of the replica's fault test fail.

## What is built (reasoned, then tested)

**Incarnations.** Each start draws a random number, and Raft messages pass only between the incarnations that they name. A peer's new number is believed only
from the answer to a ping sent after its last one was adopted. Believing any message would let a delayed one bring a dead incarnation back.

**The floor.** A starting replica ignores Raft until it has a term and a log position that bound all that it may have forgotten: the newest among fresh answers from
every other voter, or an entry that a leader appended after seeing the new incarnation and committed without it. In a group of three both need both peers, and the
probe is quicker; a leader's admission matters in a group of five with one dead.

Details that the plain rule does not show:

- **A probe starts again whenever any peer turns out to have restarted.** Otherwise: F answers without entry X; the leader then commits X with F and with our old
  incarnation's acknowledgement, loses power before its own fsync, restarts, and answers without X too. Found by reasoning, not by a test.
- **The floor can be lowered** by later answers, or an uncommitted entry that has vanished from its only holder would be awaited for ever. Never below an index that
  anyone has heard was committed: then the group waits for an operator.
- **Whose answer is needed** comes from the newest committed membership that anyone reports, plus the voters of any uncommitted one and the members in the network file. A replica syncs its commit index
  when the members change, or a restart would wait for a member that had been removed.
- **Good standing needs the floor on disk**, not just in memory, so that it is safe to take the next replica down.

**Damage.** A replica with a hole in its log still answers probes with its true last position. While there is no leader, anyone short of the floor asks every peer for
entries by position, so replicas damaged in different places mend each other. A lost entry is given up only if no peer has it and too few can ever have held it for it to have been
committed. The store is mended by range in the same way, and read through slowly after each load, since loading skips old history.

**The override** makes one replica the only voter and retires all other numbers for good. Their logs may have forked, and a number that can never return is simpler
than telling a forked replica from a lagging one.

## What was tested

`crates/infra/replica/tests/group/storm.rs` strikes a group of 3 or 5 sixty times in about 23 simulated seconds: kills and power loss part of the way through jobs, whole-group restarts,
wiped, old and damaged disks on a minority, pauses, one-way cuts, loss up to 30%, repeats, reordering, slow disks, hand-overs and changes of members.
Seeds 0 to 19,999 pass; what they found on the way is in `bugs-found.md`.
With three bytes flipped on each of three replicas at once, all 5,000 seeds tried recovered in full.

A surprise: acknowledging before the fsync on *followers alone* passed every power-loss test, because the probe finds the entry on the leader. The planted bug therefore makes the leader count itself early too.

## What is left

- Half of a group or more on empty or old disks is the subject of [`going-back.md`](going-back.md). This page once said that no protocol can tell. Mostly one can.
- Members change when the entry commits. For one round trip after that, followers still need a majority of the old voters to elect.
- A group of one that was later grown, restored to a backup of when it was alone *with its network file*, believes itself alone. It [waits for a witness](bugs/06-restored-machine.md), and learns of its peers only from the operator.

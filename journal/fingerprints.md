# Marks that pin the log

## The problem

Whole machines that are put back, archives included, must end in a stop and a restore. Two stories ended in a split
bundle. A builder group went on from snapshots of its memory with unset clocks, beside archives on old disks, while the
one ledger that had its commit was down. It voided the link, in the same lead and at the same index.

A mark named a lead and a position, so the ledger's mark of the commit passed for one of the void. If the group had
forgotten nothing else, nobody noticed. Otherwise it stopped, but a restore kept both decisions.

## Options

| option | result |
| --- | --- |
| Draw a new lead when most archives restart | It was there already. The leader learns of the restart from the answer to its first entry, which has the old lead. Archives on snapshots do not restart at all. |
| Also tell nothing until the new lead is archived, and disown the old lead's untold entries | Reasoned only. A follower that has just started sees no restart, and could sign a true mark of such an entry. That would stop a healthy group. |
| A new lead for every decision | Reasoned only. A group remembers 128 renewed leads, which would be two minutes. |
| A hash beside the mark, on the wire only | Reasoned only. Unsigned, it lets any witness stop a group. Signed, it must be stored wherever the signature is. |
| Four bytes of the running hash inside the mark | Chosen. |

A mark of the group's own log always has the group's own fingerprint, however late it is shown. Only the group's key can
sign another. So neither a slow witness nor a lying one gains a way to stop it. Two pasts share a fingerprint once in
2³² times.

## Details

**The encoding is that of format 8.** The fingerprint is stored and signed as the upper half of the epoch, which counted
overrides and no longer rises. An old mark reads as having none, and its signature holds. A new one is up to 9 bytes longer.

**The group must know its own fingerprint at that index.** It has those of the log in memory. Keeping all would cost four
bytes an entry for ever, and a read from disk for each check. So checkpoints keep those of the last 64 entries of the last
16 leads, about 5 KB. A leader that sees its archives restart ends its lead a few entries after the fork, so those
are the ones that matter. A restore also computes all since its checkpoint.

**A witness must show the mark.** It used to drop a mark for any later one of the same lead. If the archives are on
snapshots too, the lead never changes, so the evidence would be gone at the first message. A leader now keeps the last mark
from before a silence of a second, or from before its own lead, and shows it until the group has checked it. Nothing waits
for that, since it would add a round trip to every failover. So a ledger can act on the second history for up to half a
second. The restore gives that up too.

## Result

Both stories passed at the first try, and so did the 559 others. Two new ones have the archives on snapshots of their
memory too, and the ledger down for ten minutes. The three parts were not tried one by one, and their cost was not measured.

## What is left

The first and the third have since been [fixed](late-marks.md).

- A fork goes unnoticed if the lead goes on for over 64 entries after it, and the log there has left memory before any
  witness of the first past returns. That takes archives on snapshots of their memory, unset clocks, and 128 MiB of log.
  It is an expected failure.
- The mark from before a silence is only in its leader's memory, so a failover within that half second can lose it.
  Gateways keep no such mark. This too matters only if the lead has not changed, and no story shows it.
- A group remembers the leads of 128 terms. A mark from before them is too old to judge, whatever its fingerprint.
- The second decision itself cannot be prevented while every ledger that knows the first is down.

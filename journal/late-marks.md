# A mark that is shown late

## The problem

A builder group that is put back with all its archives can decide its open link again while the ledger that knows better is down. The ledger's mark must stop the group when it returns.
It did not if the group had had 128 leads since, or, in the same lead, if checkpoints had replaced that log: a mark that was too old to judge was taken for the group's own.
`status` then said that all was well beside a split bundle.

## It cannot be prevented

It [has been since](bugs/110-old-machines.md), by letting that bundle wait. What follows still holds for an operator's false word, and for archives that go on from snapshots of their memory.

In one run the power fails while a link is open, and one ledger stays down. In the other that ledger has heard a commit, and all else is then put back to that moment.
Every running node sees the same. In the first run the bundle must become final soon after its expiry, and its other ledgers must release their holds. So the group voids it in both.

## No short memory can notice it

A group can have forked at any entry, and two pasts differ from there on by chance alone. The witness holds one fingerprint, at an index that the group cannot know.
So the group must be able to tell its own fingerprint at every index that it may have shown that witness.

| option (reasoned) | what it misses |
| --- | --- |
| More leads in the checkpoint. | A fork within one lead. |
| Keep a window of fingerprints from when each witness was last heard. | A witness that went on hearing the group, or was down at the snapshot and up in the lost past. |
| Draw a new lead when a witness falls silent or returns. | The same witness, in its first messages. |
| Raise an alarm for a mark that is too old. | Nothing, but it fires for honest gateways too, and nobody could clear it. |
| **Keep every fingerprint on disk.** | Chosen. |

## What is built

The store has four bytes for each entry, in a stream of history. A fingerprint covers the leads too, so one rule serves both stories.
A leader that cannot judge a mark from memory reads it, and answers the witness only then, so the witness keeps the evidence until it is judged.
The mark from before a silence is logged, ahead of any later one. In a leader's memory it could be gone by the time that an override asked for it, and the override then ended the stop.
A recovery waits for such reads before it goes on. A restore and a backup read them from the checkpoint's frames, or their cut would keep both decisions.

The stream is pruned 1 GiB before the entry at which the most silent group was last heard, and by two values an entry at most, so that the return of that group does not drop what it is about to ask for.
At 200 entries a second that is 70 MB a day, and the GiB lasts 15 days.

Both expected failures passed unchanged, and both now also end in a restore that leaves nothing split.

## What is left

- If no replica or archive within reach has the frame, the mark is presumed to be the group's own, and an error is logged. The witness would otherwise wait, and with a gateway its singles.
- Marks of format 8 have no fingerprint.

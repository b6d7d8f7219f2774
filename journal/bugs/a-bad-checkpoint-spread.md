# One follower's faulty memory spread through its checkpoint, and changed a balance for good

Found by: an independent test of the promises, which flipped a bit in a real process.

**How it showed.** A builder group crashed with a link open. One follower's copy of a held credit changed by one, and it made a checkpoint. Another follower started on an empty disk, and was filled from that.
When the link settled, those two outvoted the sound leader. The archives took the same checkpoint, so after an override every replica had the wrong balance, and `status` said that all was well.

**Cause.** Replicas compare what they write and decide. Each encodes a checkpoint's head from its own memory, and that head carries the running digest, so a wrong one looks sound.

**Fix.** What waits in a head has a checksum from the moment when it was made or decoded: each saved, staged or sealed bundle, the effects and loans of each held part, and an EVM part's claims.
Encoding it for a checkpoint checks that. A node that finds it wrong stops before the checkpoint is written, and says to check its memory. At its next start it makes the value again from its last checkpoint and its log.
The checksums are never stored or sent, so no format changes, and they work while the other replicas are down.

| other designs, only reasoned | why not |
| --- | --- |
| Fold a hash of the whole head into the digest at each housekeeping. | A backlog makes a head hundreds of megabytes, which the node's own thread would encode every second. |
| Checkpoint at indexes that the log names, and offer a head only once a second replica has the same hash. | It would cover all of a head, and is the next thing to try. It needs heads to be equal byte for byte on replicas that were restored or upgraded at different points, which nothing checks today. |

**Cost.** Eight bytes and one hash for each bundle in memory, and one encoding for each held part. That was not timed.

**Tests.** `no_checkpoint_is_made_of_a_bundle_that_has_changed_in_memory`, and `it_is_encoded_as_its_value_until_a_bit_of_that_flips`. Only the tester's script flips a bit of a held part itself. Both of its cases showed the wrong balance before the fix, and the right one after it. The faulty follower now stops, so the first case has to start it again.

**What is left.** The rest of a head has no checksum: the order and the decisions of open parts, a builder group's open link, the last votes and header, the group's time and network file, and an EVM ledger's newest blocks.
By reading, a bit that flips there can spread in the same way. That is part of known issue 6.

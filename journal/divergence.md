# Comparing replicas' states

## The problem

With one replica on a build whose rule differed, a balance was 777 or 500 by who led, and `status` said that all was well. Nothing
compared replicas. It also undermined repair, which takes any peer's frames for right if their checksum holds.

## What is compared

| option | why, or why not (reasoned) |
| --- | --- |
| The block's hash | A builder has no blocks, a failed single is in none, and it comes only at the seal, after the cut's outcomes are told. |
| A hash of the whole state | Its cost follows the state. |
| **A running checksum of each stream of the store** | Chosen. Every write, outcome, block and link goes through a stream, for any machine, and identical streams are just what repair relies on. Its cost follows what is appended. |

It is a CRC-32 for each stream, since replicas are trusted not to lie: a difference escapes once in 2^32, and two streams that have differed keep
different checksums whatever is appended to both. What is only in a machine's head, such as the order of pending bundles, shows when it first has an effect.

## Who stops

Counting the peers that differ is not enough, for all three may. Each replica instead tells up to where a majority has had its own state, and one
that differs from such a peer within that stretch has diverged. Short of that, two that differ only refuse each other's Raft messages. So one against
one needs no rule of its own: the leader loses its majority, and the third replica decides by applying the log. No checkpoint is made or served in a
dispute, or the third would copy one side, and a corrected program could not apply the log again.

## A leader that is the odd one

To tell nothing wrong, a leader would have to wait for a follower to apply each entry: one more round trip, and the follower's time, at each of
the slot's steps. Instead digests ride on the messages that pass anyway, and the acknowledgement of the next entry bears the follower's digest.
Measured, in simulated time with a command each millisecond: after the command on which it differs, an odd leader acknowledged at most one more, in 20 seeds.
Followers' answers to polls are not on the slot's path, so they do wait for a majority.
[Leaders now wait too](bugs/a-leader-that-diverges.md).

## What failed

The first version always sent the newest digest. On real processes a replica that diverged while catching up then hung, with no alarm: its leader
had seen the difference and refused it, and it never got as far as the leader's digests. A peer that differs is now sent the digest of the entry at which it does.

## Known limits

- Two replicas with the same fault outvote a sound one.
- A value that is corrupted in memory shows only when it leads to a different write.
- A replica that diverges, makes a checkpoint and dies within the few milliseconds before a comparison, and stays away until it needs a peer's
  checkpoint, keeps its own frames from that moment.

# The hub, between cities

## The problem

`nation.toml` puts 125,000 tx/s on one ledger, of which 50,000 are parts, with five replicas in three cities. Bundles' p99 is to stay within 1,500 ms.
[The runs](runs/nation.md) have the machines and every figure. In the first one at the full rate, no part landed on the hub for ten seconds, though its thread was only 60% busy.

## Each change by itself

| change | gain |
| --- | --- |
| A large link's bases are not confirmed if the delay is over 10 ms | The hub's base reached a builder of its own city 7 ms after the cut, at half the rate. Confirmed, it cannot take less than the 30 ms of a round trip and a follower's own cut. The stall at the full rate was gone in the next run, which also had half as many builder groups, so that its cause is not proven. |
| A leader does not decode its own entries of staged bundles | They were 7% of its thread in a profile. |
| Holding and settling look up a batch of parts in short loops | Removing staged bundles fell from 6% of a follower's profile to under 1.3%, and finding them from 3% to 1.9%. The two profiles are of different runs, and the total was not timed by itself. |
| An archive fetches four large checkpoints at a time | See below. |

Unconfirmed bases were first used at any load. Two stories then failed: one rests on confirmed bases at 20 ms, and in the other a slow leader was no longer late. An idle network has time for the round trip, so it keeps it.

## An archive that never filled

A new archive needs a checkpoint of each of its 34 groups, 150 MB each. Each fetch kept 4 MiB asked for, and repeated a request after 200 ms. On a slow host with two archives, one had only 23 of its 34 logs after three minutes.
`status` said that all was well, since the two others had them. Then the first city was lost, eleven ledgers were left with one archive, and 70,641 bundles expired.
That the repeats choked the fetches is reasoned from the code, and was not traced. Now four groups fetch at a time, and an archive that is still fetching a large first checkpoint is degraded.

The five large networks of the released build that had all their hosts were well after 70 to 99 s. But they had one archive to a host, and so had an earlier one that took 79 s, so the change's own gain is not known.

## What is left

**Distance from the roofline.** With the leaders in one city, a bundle that just misses a link waits for a slot, eight round trips (save, cut, and a commit and an archive for each of link, seal and decision) and the ways between groups and gateways: about 1,300 ms.
At 50,000 tx/s an ordinary second's p99 is 1,400. At 125,000 it was 1,450 to 1,570 once the noisy city was gone.

**The hub still executes on one thread, and has no room at the full rate.** On these machines a part costs 2.5 to 5 µs to hold and 3 to 5 to settle, mostly in waits for memory. Its slot is a chain: cut, read, hold, settle.
At the full rate that took about 1,500 ms, so builders kept passing slots, while the thread was about 80% busy. Nearly all refused singles were the hub's.
Running the rules is under a fifth of that thread. The rest is tables of ids, decoding, encoding and packing, so executing by key in parallel would not be enough, and was not built.
What would shorten the chain is holding each group's batches while the others are still being built, as one builder group already can. Cheaper steps that were seen and not taken:

- Followers decode each entry on their core thread, which is 11 to 15% of it.
- A cut measures all open holds again when the last link is not yet settled. That was 10% of a follower in overload.
- A ledger's leader checks each certificate's votes twice. Those checks are about a third of a small ledger's thread.

## Wrong guesses

- **That the hub's thread was the first limit.** It was the wait for its reads, and then the round trips.
- **That more builder groups would shorten the slot.** Each adds a signature for each pair of ledgers on five replicas, and a new leader that must find 100 ledgers. Two groups on hosts of their own did best.
- **That the hub could be profiled on one machine first.** All four heavy runs there passed their 90 s on a contended host, and gave nothing.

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

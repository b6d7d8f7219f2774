# A leader that nobody can replace

## The problem

Nearly all refusals of [the last run of `cloud`](runs/cloud.md) fell in five seconds. A ledger had lost one replica with its zone, and had a second on a host that we rob of a third of its time.

The logs show what happened. The robbed follower was silent for half a second. That was just after a slot began, so it was most likely running its cut. The sound leader heard no majority and stepped down.
A leader that steps down calls on its best follower to take over, in case it is only deaf. **Its best follower was the one that had been silent**, and was elected 23 ms later. It then kept the lead for the 3 s that every leader must.

## The principle

Stepping down is for the sake of a successor, and others can elect one as soon as the leader is *quiet*. Its vote is needed only if they have no majority without it, and then a successor could do no better.

| change | |
| --- | --- |
| If too few voters were left to elect another, the leader only falls quiet. It goes on when a majority answers anything, and steps down after 2 s. | It cannot know whether a replica is lost or only cut off from it. Being quiet is right in both cases. |
| A follower takes the offered lead only if it hears a majority without the leader. | Only it knows whether the leader is deaf, or it was silent itself. |
| A leader that is outdone by its machine's stalls alone need not keep the lead for 3 s. | The starved replica must win if it has the longer log. Stalls do not change with the lead, so it cannot go round. |

No message has changed. Safety never rested on this timer: there are no leases, each read is confirmed by a majority's answers, and [rule 17](bugs/one-paused-archive-stopped-all-bundles.md) has its own limit of a second's silence.

## Set aside, by reasoning

| | |
| --- | --- |
| A longer timeout while a replica is lost | The heartbeats would keep a follower loyal that could elect a leader with the "lost" one. |
| Step down, and only drop the offer | The same replica would mostly win again, 200 to 400 ms later and without the calls that were under way. |
| Fall quiet whenever no majority answers | It is simpler, and would also cover two followers that stall at once. But every leader that is cut off would then run its role for 2 s beside its successor. |

## Measured

Five ledgers and a builder group share three cores, at 4,000 tx/s. One site of three is silent. A second is frozen for a third of the time, in bursts of 150 ms on average, so that some last a second.
Each figure covers 20 s. The three columns are three series of freezes, each the same for both builds.

| | before | after |
| --- | --- | --- |
| elections | 12; 24; 30 | 0; 0; 0 |
| seconds for which a group was not led from the sound site, of 126 | 18; 40; 76 | 0; 0; 0 |
| refused | 0; 0; 1,141 | 0; 0; 0 |
| bundles' p99, ms | 680; 2,010; 1,790 | 710; 1,930; 1,280 |
| the longest bundle | 870; 2,240; 2,930 | 920; 2,130; 1,980 |
| singles' p99 | 680; 1,000; 1,580 | 720; 860; 1,690 |
| singles over 2 s | 0; 0; 18 | 0; 0; 87 |

**So the elections and the refusals are gone, and the waits have hardly changed.** Every commit still needs the frozen replica. The longest single of the third series took 2,100 and 2,120 ms, and more passed 2 s once none was refused.
All of this is the first two changes, since no starved replica won.

In one simulated group, commits go on within 4 ms of the end of a follower's stall of 250 to 1,800 ms. If the leader is wrong, and is only cut off from those that it takes for lost, its successor commits within 665 ms.

## What is left

- After a stall of over 2.3 s there is an election. The old leader wins if it has the longer log, as it does under load.
- Gateways still fail calls for the group after 0.4 s without a majority, so clients send again.
- Two followers that stall at once still cost an election.

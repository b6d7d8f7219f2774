# Lateness is not loss

**The problem.** Each protocol repeated by a timer of its own, and none could tell a full link from a broken one ([bug 834](bugs/834-copies-kept-a-thin-link-full.md)).
Once the simulator had a line with a rate, a restarted replica that lacked 1.2 MB was sent 175 MB.

## Where the knowledge comes from

| option | why, or why not |
| --- | --- |
| The length of the node's own queue | The kernel and the routers hold megabytes, which is seconds of a thin link, before that queue has anything. |
| Longer timers, learned from earlier answers | The first long answer comes before anything is learned, and one short answer undoes it. With only this, a gateway still got each long tail from all three replicas. |
| The answer to a later ping on the same connection | It proves a loss, and log repair uses it. But it cannot tell a slow way from a dead one, which a detour needs to know. |
| **TCP's acknowledgements** | The sender knows what has not arrived, and whether anything still does. No message changes, so it also protects a node against the questions of release 0.4.0. |

So `Host::is_carrying` says whether what was sent by some time is still on its way, on a connection that moves.

## Who asks it

- A leader, before it repeats entries.
- A replica, before it answers the same question for entries or for a tail again.
- A caller, before it takes a detour, sends a call again by another way, or complains through a relay.
- A leader, before it asks its followers to ship to the archives.

Copies from *different* senders need a rule besides, since neither sees the other's connection. A replica that mends its log asks one peer at a time.
A follower leaves a member's missing entries, and any tail over 16 KiB, to a leader that has them. An answer that goes through a relay is taken to travel at 4 Mbit/s.

## What failed

- **The asker was to hold back while a peer says that it leads.** That peer's reports wait behind the very entries that it sends, so they went stale. The replica was still sent 4.8 MB for its 1.2. The rule moved to the peer that answers, and the figure fell to 1.4 MB.
- **Detours were allowed, and only their copies withheld.** A pong says what the leader lacked when the ping arrived. By the time it comes back, the call has often been delivered, so it looked lost. On real processes the builder still sent 9.1 Mbit/s for a need of 2.3, the lead moved six times, and every bundle was late. A caller now stays on a way that moves. With that and the rule for followers' tails it sent 2.2, and none was late.
- **The first simulated line fixed each message's share when it was sent.** A long message then kept a tenth of the line after its rivals had gone. The line now shares each millisecond among the busy connections.
- **A line with three times the usual traffic** did not recover in 12 s before the rule for followers' tails, and was not tried again. The usual traffic leaves out the checkpoints, which bring the archives the same history again, and the gateways' tails, which flow only while the archives are behind.

## The timers that stay

They still find a loss on an idle connection, but none can add a copy to one that is carrying the first. A leader's allowance of 20 MB a second now stands for the follower's disk, and not for its link.

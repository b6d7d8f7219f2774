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

The receiver sees the same from its side: `Host::is_bringing` says that a message has lately taken 20 ms or more to arrive. Only that can keep it from asking *another* source.

## The rules

| rule | where |
| --- | --- |
| A connection drops a copy of a long message that it still carries. | `SentLately`, in each host's `send`. It covers entries, frames, heads and pages, and no protocol knows of it. |
| A message that waits leaves the queue once its sender drops its `Interest`. | Calls that are answered, cancelled or sent again, and the entries of a lead that has ended. |
| No request's timer runs while the link from its source is behind. | `Tries::wait_for_link`, for log repair, downloads, recoveries' entries and the archives' questions. |
| What is not sent as the same bytes asks `is_carrying` itself. | A leader's entries, tails, a caller's detours, and the call for followers' help. |

A replica that mends its log asks one peer at a time. A follower leaves a member's missing entries, and any tail over 16 KiB, to a leader that has them. An answer that goes through a relay is taken to travel at 4 Mbit/s.

## Keeping the queue off the link

Without any copies, a ledger with twice its need still did not recover. Whatever is put on a link at once makes all else late, and the tails for three gateways then take all that is spare. So work waits at its source.

| step | result |
| --- | --- |
| The four rules above | The story still failed. The builder's queue grew to 9 s, by three ways. |
| Piled-up pings get four answers, a pong of over 2 s chooses no way, a ledger answers `Stage` only as its full link to the archives drains, and waits 400 ms before it calls on the gateways. The backlog's least window is 128. | The story passed, and the backlog was gone in 7 s. On real processes at 10 Mbit/s no bundle landed for 28 s: the last 2 s of bundles had no window, and went at once. |
| All lanes share one window while a ledger catches up, and the backlog's own is as it was. An archive's routine fetch begins with 32 KiB, and goes evenly once the link is seen to be thin. | Real processes did well for 6 s, until the next checkpoint. Its head was one message of 0.5 to 1 MB, and after 500 ms the archive asked the next replica for it. |
| A head goes in 64 pieces, which count towards the pace, and no fetch is given up while its link is behind. | The backlog was gone in 4 s, and the checkpoints then cost bundles under 0.4 s. |

The steps within a row were not measured apart. The simulated line shares itself fairly, and real ones do not: behind a queue of 300 ms, BBR left each connection that had been idle 0.1 Mbit/s. That is why the story passed two steps too early.

## What failed

- **The asker was to hold back while a peer says that it leads.** That peer's reports wait behind the very entries that it sends, so they went stale. The replica was still sent 4.8 MB for its 1.2. The rule moved to the peer that answers, and the figure fell to 1.4 MB.
- **Detours were allowed, and only their copies withheld.** A pong says what the leader lacked when the ping arrived. By the time it comes back, the call has often been delivered, so it looked lost. On real processes the builder still sent 9.1 Mbit/s for a need of 2.3, the lead moved six times, and every bundle was late. A caller now stays on a way that moves. With that and the rule for followers' tails it sent 2.2, and none was late.
- **The first simulated line fixed each message's share when it was sent.** A long message then kept a tenth of the line after its rivals had gone. The line now shares each millisecond among the busy connections.

## What is left

- **The timers are not deleted.** A question or its answer is lost whenever a connection is made again, and only a timer finds that. None can add a copy to a connection that carries the first. The gateway's timers for tails and a recovery's for pages do not ask `is_bringing`.
- **What the kernel has taken cannot be withdrawn,** and that can be megabytes. `TCP_NOTSENT_LOWAT` would keep it in the node, but a busy core thread would then starve fast links. It was not tried. Nor can a caller withdraw a call from its relay.
- **Seeds drew no rates,** which [has since changed](runs/the-weakened-checks.md#seeds). With `--line-bytes-per-ms 2000`, 40 seeds of 40 passed. With 500, 5 of the first 20 failed, and were not traced. Four were late. Seed 3227916487, with 13 nodes behind the line, never came to rest,
  and its audit then missed blocks that clients had seen. The audit runs on whatever part of the chains could be fetched, which probably explains that. What a seed needs of a line has not been measured.
- **One bundle took 70 s, or got no answer,** in one run of a wrong MTU on full cores, in which the builder's lead moved too. Its record was not kept, and three more runs did not show it.

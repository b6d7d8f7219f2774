# A leader that is cut off from its callers

## The problem

Raft replaces a leader that its followers cannot hear. One that has lost only the builders, one ledger or a gateway keeps the lead, and its
bundles waited for as long as the cut lasted. The simulator hid the gateways' case: it counted a gateway that had lost a leader as at fault itself.

## Options (reasoned)

| option | why not |
| --- | --- |
| Followers tell the leader that a caller is searching, and it hands over | When two callers reach different members, no leader suits both, and the lead goes round. Any one gateway with a bad link could move it. It does nothing for a builder's leader that has lost one ledger, unless that hands over too. |
| Callers always send through every member | Three to five times the traffic, for a rare fault. |
| **Followers relay, when a pong is missed** | Chosen. Each caller has its own way, so callers cannot fight, and the lead never moves. |

## What is built

[`route.rs`](../crates/infra/group/src/rpc/route.rs). A message carries its route, of at most one follower at each end, and relays keep no state. The caller
alone chooses the way. In a one-way cut the leader still hears direct pings that it cannot answer, so it goes by the caller's last *call*, not its last message.
A caller on a relayed way also pings directly, and goes back at the first direct pong.

## Measured

| | without relays | with |
| --- | --- | --- |
| `sim --seeds 24 --from 0 --faults cut-leader --changes --delay-ms 0`: seeds that fail | 23 | 0 |
| its probes that took more than one slot | 463 of 751, up to 13.9 s | 2 of 751, up to 2.0 s |
| `cut-off-leaders.toml` on real processes, one run each: bundles' p99 and longest | 7,420 and 8,062 ms | 1,034 and 1,281 ms |

## What is left

Finding the way takes 225 to 300 ms, so a cut that strikes in the middle of a slot's steps can cost that slot. A gateway that has lost a whole group has nobody
to relay for it; its clients go to another. Relaying was not measured near capacity, where a follower would carry its leader's traffic.

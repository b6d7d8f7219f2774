# A gateway that is cut off lets go

**Problem.** A gateway could not tell an election from a partition, since only leaders answered it. So it kept every call for 2 s, an outcome's
wait for up to 30 s, and answered `sb_ping` throughout. A client that tries the next gateway on an error had singles on healthy ledgers take up to
6.9 s. Our own clients and the load driver hid this, by asking a second gateway after 500 ms.

| option (reasoned) | |
| --- | --- |
| less patience for every call | An election may take 600 ms, and a single has about 900 to spare. No one number serves both. |
| let go when no group at all is heard | Misses a gateway that has lost only some groups. |
| let go when no replica of the group is heard | Misses the usual partition, which leaves a gateway beside one replica of each group. |
| let go when neither a leader nor a majority is heard | **Chosen.** It is the condition under which no election can help. It needs one new message, `NotLeading`. |

The gateway cannot tell a group that is down from one that it is cut off from, and need not: failing at once is right for both. It stays *ready* while
it hears any leader, since otherwise one team's outage would take every gateway out of its load balancer.

The errors are the existing 2001 and 2002, on which every client already moves on. Ours now do so without a pause until each gateway has had its turn.

An outcome subscription is ended only when every group is lost. Ending it for one group would let a ledger that is down disturb those who wait for the others.

**Measured** once, on real processes and a busy machine, with a throwaway client that sends 110 singles a second and tries the other gateway on any error.
There were five partitions of each sort. The longest single took 1.39 s with its gateway cut off from everything, 1.02 s with it cut off from that ledger alone,
1.38 s with it left beside one follower, and 1.45 s with it left beside the leader. Nothing was measured under overload, where a starved follower may look like a lost one.

# A leader that its callers cannot use

## The problem

Three faults had one shape: Raft is content, and the callers are not.

- A link that drops large packets. The leader's own entries stay small, because no call reaches it, so it kept the lead and no bundle of its ledger landed. `status` was content.
- With nodes 20 ms apart, a leader that was [90 ms slower](bugs/a-leader-that-is-not-slow-enough.md) voted too late for ever.
- From 50 ms each way, a leader that was cut from its callers was [reached through followers](relaying.md), too late.

## Options

| option | verdict |
| --- | --- |
| Pad the replicas' pings. | Reasoned. It finds a wrong MTU on the replicas' links alone, and none of the rest. |
| The leader goes whenever it misses a vote. | Reasoned. Overload looks the same, and elections make it worse. |
| **The caller complains, and the leader goes if there is reason to think that a follower would do better.** | Chosen. |

| complaint | when | the lead goes to |
| --- | --- | --- |
| failing | More calls are lost than answered for 200 ms, by a relay too. | the next replica by number, so that all are tried |
| detour | The way leads through followers, and a slot has no time for that. | the follower that relays |
| late | A base or a vote has missed its deadline. | that follower, or one whose commits are 30 ms quicker. Among nodes under 10 ms apart, nobody. |

The fault may be the caller's own, so more callers of one kind must complain than are served. A replica that has gone waits 3 s before it goes again, doubling up to 96 s.
A builder group cannot move a leader of less than two slots, so that it cannot cost a single several elections.

## What each step gained

The stories are in `lossy_leader.rs` and `stories/failover.rs`.

| step | result |
| --- | --- |
| The three complaints | Large calls dropped, the slow leader and two relays at 80 ms passed. Two old stories broke: each new leader began the gateway's patience anew. |
| That patience goes on across such a hand-over | Both passed again. |
| A gateway's detour moves the lead only just after a cut's outcomes, and *failing* needs a relay to have been tried | Longest singles under repeated cuts at 80 ms, at five phases: 2,058, 2,057, 2,406, 2,078 and 2,057 ms before; 1,986, 2,562, 2,407, 1,484 and 1,913 after. |
| A far builder leaves a way that loses calls, as gateways do | The cut that comes and goes at 50 ms still failed. The ledger's lead went round, and each new leader was first tried by the direct way. |
| It keeps its own relay for a new leader, and complains of a detour only if the slot has no time for it | Still failed: after 3 s it went back to the direct way in the middle of a slot. |
| A direct way that comes and goes must first answer every ping for 3 s | Passed. |

## Hand-overs that mended nothing

`nation` at 250,000 tx/s, which overloaded it, had 670 elections. Lateness was the reason for 356, and a gateway's detour for 79. The machines' samples cover 295 of the first kind:

| | for lateness | by the leader's own lag |
| --- | --- | --- |
| hand-overs | 295 | 63 |
| with a relayed call in that second | 216 | 30 |
| median share that neighbours took in the next 10 s: the host that was left, the new one | 6%, 3% | 17%, 5% |

Under load, a pong on a busy connection is now and then overtaken by one through an idle follower. The caller then keeps that detour for 3 s, and any complaint in that time moved the lead to the follower.
**So a caller on a detour now complains only once the direct way has been silent** for 225 ms and a round trip. A way that still answers was slow, and will be again from the next leader.
This has been seen in a story, and **not on those machines**. It puts off the hand-over after a real cut by that time.

Moves by lag were left as they are. At 75,000 tx/s there were two a second, from hosts that then lost a median of 23% to hosts that lost 9%.

## A leader that commits nothing

A machine that is heard for 25 ms in every 50 gets each ping through, and no entry together with its acknowledgement. [An earlier attempt](bugs/39-failure-detectors.md) could not tell that from slow disks.
The pongs can: they say how far the follower's log goes, and that its disk is idle. Over a sound link the acknowledgement is ahead of such a pong. So a leader goes once a majority's pongs have said so for 200 ms.
That was not enough: at one phase of five no entry reached a follower at all, for the fault's whole 30 s. So a pong also counts if the follower lacks 16 KiB at most, which would have come as quickly as the ping.
Singles now take under 2 s at all five, and `a_leader_stays_while_all_disks_of_its_group_stall` still has no election.

## A way that loses pings

A far caller left a way only when that had lost a call, or had been silent for 225 ms and a round trip. A cut that comes and goes can stay under that, and then costs the first call its slot.
It now also leaves a prompt way that has lost two pings in a row. The longest singles under repeated cuts at 80 ms, at five phases of three seeds, took 1,288 to 1,392 ms in 13 tries, and 1,846 and 2,264 ms in two.

It did little for a builder at 50 ms that has only one sound way, through two relays. Its first bundle took over 3 s in 3 seeds of 20, against 4 of 20 before. The caller takes the quickest way that answers, which is another that comes and goes.
Each way through one relay shares an end with the direct way. So once such a detour has failed too, a far builder now searches on for 3 s, and takes the first prompt way through two relays.
With rounds and without, the first bundle took over 3 s in 10 stories of 80 before, and in none of 120 since. `bundles_land_while_a_cut_comes_and_goes_at_50_ms_each_way` now runs 14 seeds, of which four failed.
Remembering each failed way by itself was not tried: there are five such ways, and each takes half a second to fail.

## What is left

A single that meets the fault before the lead has moved can still be late, as in the expected failure. At 80 ms each way a search takes 700 ms, and a save and a status 400 ms each.
A builder's leader that alone is cut from a ledger stays, since one ledger must not be able to depose it.

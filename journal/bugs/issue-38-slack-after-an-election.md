# A new leader's first outcomes took two round trips too many

**Found by** `failing_leaders_leave_slack_under_two_seconds_at_20_ms_each_way`, which passed or failed by the draw of its seeds. That was known issue 38.

**How it showed.** With replicas 20 ms apart, a single that just missed a cut, and whose leader failed at the next, took about 1,500 ms. The eight longest waits of 400 seeds were traced, message by message.

| cause | fix | test, in `stories/failover.rs` |
| --- | --- | --- |
| A gateway drops a new lead's notices until that lead has checked the old lead's mark. The gateway's calls had shown that mark already, but the leader answered only a later `Show`. So the first notice was dropped, and the gateway asked again. | A leader also answers an earlier lead's mark that comes with a call. If it has no mark of its own yet, it answers as soon as it has one. | `a_new_leaders_first_cut_is_told_within_four_and_a_half_round_trips`: 191 to 242 ms after the election before, and now under 180 |
| Nothing is told until the entry that names the lead is archived. `raft` sent its own blank entry alone, and that one a round trip later. | Both go in the first message. | `a_cut_that_a_new_leader_finds_is_told_within_three_round_trips_and_its_cross_check`: 145 to 148 ms before, and now under 120 |
| A single could wait on a hold for 1,300 ms from its saving, at any distance. Its way to the leader and back then came out of the time that is kept for an election. | Eight delays between nodes are kept back too. | the seeds |

| seeds 0 to 400 of that test | singles | from 1,400 ms | from 1,500 ms | the test allows | longest, ms |
| --- | --- | --- | --- | --- | --- |
| a build from shortly before | 34,974 | 56 | 8 | 16 | 1,607 |
| after | 34,663 | 21 | 4 | 16 | 1,575 |

**Cost.** On a far ledger fewer singles wait for a second cut, so more fail as `held`: from 38 ms each way, none waits.

**A wrong guess.** The wait was first blamed on the new leader's confirming its lead before it answers a read. That overlaps the cut, and costs nothing.

## What is left

The waits from 1,500 ms now have no common cause: a leader whose link is slow or loses packets, or a full block just after an election. Each also fetched a tail, since the archives were late.

**Known issues 14 to 16 gain those round trips, and stay.**

- *Many failovers (16).* Let each leader die just before it would commit the cut. Until then, the run is the same as one in which it lives, so nobody can avoid it. A successor needs a vote and a commit, which is two round trips at least, so enough failovers pass any bound.
- *A flapping leader (14), and a far leader that is cut from the gateways (15).* Until a timeout, a lost message looks like a late one. A fault that strikes again on each way that is tried costs a timeout each time, as above. For one or two such faults this is no proof: shorter timeouts would help, and would cost elections on sound links. None was tried here.

# Singles were late when a link flapped, lost much or turned slow

Found by: a review of the simulator, with stories and seed 770001255. The cut that strikes again was already on the list of open issues.

**How it showed.** In the simulator, with a sound majority and sound gateways, a single took up to 30 s: when its leader heard for 10 ms in every 100, or when the way from the gateways
to the leader took 1.1 s. A cut that healed and struck again cost 2.2 s. Over real TCP, which turns such faults into silence, five hosts in namespaces showed none of it.

**Cause.** Three failure detectors began anew at any one message: the followers', the gateway's, and the caller's choice of a way to the leader.

**Fix.**

- A follower doubts a leader that it still hears 100 ms after a ping that went unanswered (`fitness.rs`). Raft's messages say for how long their sender has not read, so a busy leader is not doubted.
- A gateway that misses one pong pings every member until it has missed none for 500 ms (`caller.rs`, `reach.rs`).
- A pong repeats its ping's time. A way that is late or loses calls is left, and the next is kept for 3 s.

**What the first form of the fix broke.** Each was reproduced, and has a test that fails without its mend.

| what | cause | test |
| --- | --- | --- |
| Needless elections under load | A busy leader sends without reading its pings | `sb-replica`: `a_leader_keeps_the_lead_through_…` |
| At 50 ms each way a gateway went from relay to relay for seconds after a cut had healed, and sent its calls twice. Refusals then read as *outcome unknown* | Pongs that came the short way overtook calls on the long one, which passed for lost | `a_gateway_goes_back_to_the_direct_way_…` |
| A gateway that was further off than `delayMs` says kept to a cut way for the whole cut | Only a prompt pong could change the way | `a_way_that_is_late_is_better_than_one_that_is_cut` |
| A gateway that was held up twice for 200 ms failed its clients' waits on healthy groups | Its own pause counted as the group's silence | `a_gateway_that_is_held_up_twice_…` |

The other tests are in `crates/verify/sim/tests/lossy_leader.rs` too, and the cut that strikes again is in `stories/partitions.rs`.

**Cost.** One more field in Raft's messages, and more pings for 500 ms after a stall. By reading: a cut of a leader of about 150 ms can now cost an election; with a follower down, a leader that stalls twice
for 150 ms has its gateways fail their calls; and a gateway that is 50 ms further off than `delayMs` pings every member all the time.

**An independent reading** of the caller and of the gateway's detector found no way to a wrong answer: they choose only where and when a call is sent again, or given up.

**A gateway that got its pongs and no answers.** On a machine that is heard for 30 ms in every 150, a client's wait for an outcome lasted 30 s. Pongs say which calls were lost, so a gateway now
fails what waits for a group once it has lost calls for 500 ms and had no answer at all (`CallEvent::CallsLost`). Later calls are tried as ever, so that something still gets through when every gateway's link is bad.
`a_client_leaves_a_gateway_whose_machine_is_heard_for_30_ms_in_every_150` was an expected failure, and passes as it was written. Of 55 rhythms and phases, 13 took a single past 2 s before, and 5 do now.
The cost is that a send over such a link ends as *outcome unknown* sooner. With 50 to 90% of all gateways' messages lost, the waits were as long as before, within the spread of eight seeds.
An independent attempt to break that failed. A single that is saved, and whose answers are all lost, ends as *outcome unknown* (`a_single_whose_answers_are_all_lost_…`).
No call fails at 80 ms each way, or on disks that take 600 ms (`a_far_ledger_with_slow_disks_…`).

**What is left.** Each has a story in `lossy_leader.rs` that is expected to fail. None gives a wrong answer.

- A leader whose machine is heard for 25 ms in every 50 kept the lead at one phase of five, and committed nothing for the whole 30 s. Its clients get errors. Two other rhythms, and a loss of 70%, cost up to 2.06 s.
  On the branch `waits-attempts`, a leader steps down if it has committed nothing for 200 ms longer than it may hear nobody. That passes the story, and the tests of `sb-replica`.
  But it fails `a_leader_stays_while_all_disks_of_its_group_stall`. When a quiet group's disks all turn slow, at 500 ms to 2 s for a write, it has 3 to 6 elections in 10 s where there were none.
  To the leader, followers that are still writing look like followers whose answers are lost. Slow disks are the more common fault, and no other leader would do better, so it is not merged.
- With `--faults cut-leader --changes --delay-ms 50`, 4 seeds of 144 fail. In three, two cuts struck within one single's wait. In the fourth a bundle was late while several leaders were cut. With a new cut every 250 ms, bundles took up to 12 slots.
  A cut of a ledger's leader from the builders for 250 ms of every 500 held a bundle for the whole 15 s that it was watched, at each of four phases.
  No story shows the late singles at 50 ms: in 110 regular patterns of cuts the longest took 1.8 s. The story at 80 ms shows the same cause.
- From 65 ms each way, no bundle of a ledger lands while both its leader and the builder's are reached through followers. The grace is at its cap of 85% of the slot, so longer deadlines
  cannot help. The lead would have to move, which [was set aside](../relaying.md).

**An attempt in the simulator** cut a ledger's leader off for any share of any period up to 1.2 s, one way or both, from its peers, the gateways or everyone (`a_single_is_in_time_however_the_link_…` in `stories/random_faults.rs`).
In 400 stories each of 6,400 singles took under 2 s. The nodes were 1 ms apart.

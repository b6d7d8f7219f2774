# Singles and bundles were refused after a builder outage

Found by: a report of `builder-outage.toml`. Reviews of the builder and of the documents, and an independent check of the promises, then each reproduced it.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

**How it showed.** In `scenarios/builder-outage.toml` on five to seven busy cores, up to 1,097 singles of healthy ledgers and 31,321 bundles were refused as
overloaded just after the builder came back.

**Causes, and fixes.**

| cause | fix | test |
| --- | --- | --- |
| A ledger checked staged bundles and singles in one queue, and shed singles by that queue's delay. | Singles have their own queue and threads, on the leader and on the followers that help it. | `crowded_checks` in `crates/roles/ledger`; `the_bundles_that_piled_up_in_a_builders_outage_cost_no_single_a_refusal` |
| Retries have no credit at their gateway, and probation let 2,048 of weight through, a third as many bundles as singles. | Three times that for a builder group. | `bursts` in `crates/roles/gateway` |
| A bundle whose deadline ran out while there was no leader was refused, and counted as overload, which cut everyone's patience. | It is answered *unavailable*. | `retries` in the stories |

The ledger's test bench now lets the two queues take turns on its one core, as threads of one priority do.

**Rerun.** `superbuilder run scenarios/builder-outage.toml`, which now has `"bundles.refused" = 0`, met every bound in three runs of three on a quiet 32-core EPYC, with a
longest single of 1,034 ms. That says less than it seems to: there the old code refused no single either, and 0, 0 and 37 bundles. It was not rerun on a few busy cores.

**Cost.** Up to eight more threads in a ledger's node. An unfunded flood gets three times as much to a builder before it is known.

**Tried, and failed.** Feeding the one queue a single batch of staged bundles at a time still put 4,096 of weight ahead of singles, and the story still failed. By reading, it also made
each batch wait out the singles' whole queue in an overload, which may be why bundles then took up to 18 s.

**Left.** The 225 singles that were once refused at 60,000 tx/s, when a third of all replicas came back, were not traced.

**An independent attempt to break it** read whether a follower's verdict could reach the wrong one of the two queues, and whether *unavailable* could be said of something that was sent. Neither can happen.
But `crowded_checks` still passed with singles on the bundles' threads, since it counted only refusals. It now also bounds their wait, and fails that way.

## A new leader's first second

**How it showed.** The scenario went on refusing bundles now and then: 71 to 8,639 in four runs on busy hosts. A builder that needs 200 ms to answer had 3,129 of a burst of 16,000 refused.

**Cause.** Builds that logged the place of each refusal were run in turn. `3a80c9f` refused 95, 0 and 0 bundles, and `81a320e` 0, 0 and 245, so the fixes between them were not the cause. Every refusal was a gateway's forecast.
The new leader had only just begun to answer, so its pace seemed to be 500 to 4,000 bundles a second, and the oldest bundle had waited for more than a pause. That looks like overload.

**Fix.** A pace is measured over a second. So waits for a builder group's new leader count only after its first second. Until then the bounds on weight hold, and so does the leader's own admission.
Ledgers get no such time, since singles have none to spare.

**Tests.** `a_burst_of_bundles_is_not_refused_while_a_new_leader_takes_office` and `a_burst_of_bundles_is_not_refused_at_a_round_trip_of_200_ms` fail without it.

**Rerun**, in turn, on a 32-core EPYC: without the fix 210, 120 and 0 bundles were refused, and with it none in three runs.

**Cost.** If a new leader really is overloaded, a bundle can wait a second longer for its refusal. `overload.toml`, in the same runs, applied 163,000 to 172,000 bundles with the fix, and 112,000 to 193,000 without.

**An attempt in the simulator** sent bursts of 4,000 bundles just as the builder group came back, three times over (`no_single_is_refused_or_late_as_a_builder_group_comes_and_goes_…` in `stories/random_faults.rs`). In four stories no single was refused or took over 2 s.
The simulator does not count CPU time, so busy cores are still untried.

**An independent attempt to break it** found that the second began anew whenever the gateway had not heard the leader for 350 ms, even if the same leader came back. An overloaded leader can be that silent in every slot, and was then never timed.
On the gateway's test bench, with twice the load that the leader could save and a pause of 400 ms in each second, 12,100 bundles waited at once. With pauses of 300 ms it was 2,450. A leader that kept changing would have had the same effect.
The second is now given only after a second or more without any leader. `a_leader_that_falls_silent_in_every_slot_of_an_overload_has_bundles_refused_in_time` shows it. A quick failover is timed as it was before the fix. The scenario was not run again.

**A second attempt** measured the two edges of that rule on the same bench, with those tests' numbers changed.
A burst of 16,000 met a new leader that answered nothing for 500 ms. After an outage of 1.4 s none was refused. After one of 0.1 to 1.2 s, 11,899 were, so that is what timing a quick failover costs.
An overloaded leader that was silent for 1.5 s at a time still got the second each time. If it was so in every 2 s, 13,250 bundles waited at once; with 1.2 s in every 2 s it was 6,300.

**That is fixed.** A leader that comes back gets the second again only if its group had been back for 2 s, so that it was timed. Another replica gets it as before, since that one really takes office.
Now 9,150 wait, of which 7,500 are sent during the silence. The test is `a_leader_that_is_silent_for_most_of_an_overload_has_bundles_refused_whenever_it_is_back`, and `a_burst_of_bundles_is_not_refused_after_two_outages_in_a_row` guards the other side.
The cost: if two outages are under 2 s apart, the second is under 3.4 s, and one replica leads after both, the second is timed like a quick failover (the expected failure `…_when_one_leader_is_back_for_the_second_time`).
An independent attack found that this had at first held for a second outage of any length, and for the first one that a gateway met within 2 s of its own start. A silence of 3 s now always earns the second:
`a_burst_of_bundles_is_not_refused_after_a_long_outage_of_a_leader_that_had_only_just_begun`. So a leader that is silent for that long each time is still not timed in its first second back.
Giving the second again once nothing old was waiting was tried first, and 11,400 still waited.

**The last rerun**, at `bbc6b44`. On 32 cores the scenario met every bound in three runs of three. Under `taskset -c 0-6`, as when the bug first showed, no single was refused and the longest took 1,399 ms.
But 16,885, 18,121 and 15,061 bundles were refused, and blocks were up to 1,745 ms apart, against a bound of 1,500. Those refusals were not traced; the ordinary load alone needs about four of the seven cores.
The refusals after a short failover are the expected failure `a_burst_of_bundles_is_not_refused_after_a_short_failover`.

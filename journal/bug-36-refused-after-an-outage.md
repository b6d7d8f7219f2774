# Singles and bundles were refused after a builder outage

**How it showed.** In `scenarios/builder-outage.toml` on five to seven busy cores, up to 1,097 singles of healthy ledgers and 31,321 bundles were refused as
overloaded just after the builder came back.

**Causes, and fixes.**

| cause | fix | test |
| --- | --- | --- |
| A ledger checked staged bundles and singles in one queue, and shed singles by that queue's delay. | Singles have their own queue and threads, on the leader and on the followers that help it. | `crowded_checks` in `crates/ledger`; `the_bundles_that_piled_up_in_a_builders_outage_cost_no_single_a_refusal` |
| Retries have no credit at their gateway, and probation let 2,048 of weight through, a third as many bundles as singles. | Three times that for a builder group. | `bursts` in `crates/gateway` |
| A bundle whose deadline ran out while there was no leader was refused, and counted as overload, which cut everyone's patience. | It is answered *unavailable*. | `retries` in the stories |

The ledger's test bench now lets the two queues take turns on its one core, as threads of one priority do.

**Rerun.** `superbuilder run scenarios/builder-outage.toml`, which now has `"bundles.refused" = 0`, met every bound in three runs of three on a quiet 32-core EPYC, with a
longest single of 1,034 ms. That says less than it seems to: there the old code refused no single either, and 0, 0 and 37 bundles. It was not rerun on a few busy cores.

**Cost.** Up to eight more threads in a ledger's node. An unfunded flood gets three times as much to a builder before it is known.

**Tried, and failed.** Feeding the one queue a single batch of staged bundles at a time still put 4,096 of weight ahead of singles, and the story still failed. By reading, it also made
each batch wait out the singles' whole queue in an overload, which may be why bundles then took up to 18 s.

**Left.** A builder that needs 200 ms or more to answer still has part of such a burst refused: 3,129 of 16,000 in the expected failure `a_burst_of_bundles_is_not_refused_at_a_round_trip_of_200_ms`. The 225 singles that were once refused at 60,000 tx/s, when a third of all replicas came back, were not traced.

**An independent attempt to break it** read whether a follower's verdict could reach the wrong one of the two queues, and whether *unavailable* could be said of something that was sent. Neither can happen.
But `crowded_checks` still passed with singles on the bundles' threads, since it counted only refusals. It now also bounds their wait, and fails that way.

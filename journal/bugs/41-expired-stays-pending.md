# What had expired stayed pending, and clocks that were ahead closed future expiries

Found by: [an earlier independent check](../runs/independent-check.md), with seeds 701 and 703. A review of the documents and an independent check of the promises reproduced it.
Where an attempt to break the fix, a later check or a seed found a further case, the text says so.

**How it showed.** After a builder outage of 20 s, bundles were pending 11 s past their expiry. What a builder group saved while it was 550 s behind stayed pending for 516 s
after the correction. A ledger that was founded five minutes ahead refused every good single for 60 s, minutes after its clocks were right.

**Cause.** By itself a group cannot tell an outage from wrong clocks, so it let each bundle have the life that it had left. And it had no earlier time by which to doubt
that of its founding, so it retired ids, which closes their seconds of expiry.

**Fix.** The [witnesses' time](21-wrong-clocks-and-expiry.md). A bundle fails at once when it has expired by its home, by most gateways, and by most witness groups less the
steps that those doubt themselves: groups that ran through the outage know that it was real. A group that has stepped back refuses what has expired. And no id is retired
ahead of the witnesses' time, until a million are in memory.

Asking only for the witnesses' present time would be wrong. When all clocks go ahead together, everything that is pending would fail falsely
(`witnesses_whose_clocks_went_ahead_too_make_no_bundle_fail`).

**Tests.** In `crates/verify/sim/tests/admitted.rs`, `what_a_builder_saved_on_slow_clocks_…` and `a_ledger_that_was_founded_on_clocks_ahead_…`, which first showed it.
In `stories/clocks.rs`, `what_expired_during_one_groups_outage_fails_as_soon_as_it_is_back`.
On real processes, the trial `outages` kept `final_soon_after_its_expiry` through six builder outages of 20 s.

**Cost.** None beyond that of the witnesses' time.

**An independent attempt to break it** found that witnesses which were behind also kept retiring from going *back*. A ledger that had been founded ahead then refused every single,
though its clocks were right again. Retiring now always goes back with the time (`witnesses_that_are_behind_do_not_keep_…`).

And a group that was founded ahead, and so retired nothing, still noted its wrong time as the point that history had come to. One retention later that note pruned every status
that had left memory, however young. Seed 77000078 with `--disaster` showed it. The note now stops where retiring has (`a_ledger_that_was_founded_ahead_keeps_later_statuses_…`).

The other findings are [with the witnesses' time](21-wrong-clocks-and-expiry.md).

## A correction of running clocks

**How it showed.** All clocks were an hour behind, and were set right. What was acknowledged in the last second before the groups stepped then stayed pending, since it could neither land nor fail.

**Fix.** A clock that is set takes 20 s to step, so the step can be foreseen. In its last 5 s a leader refuses what has expired by most gateways, and by the time that most voters' clocks will then show.
What it saved before that lands before the step, unless something else holds it up. The fix only refuses, and only what would be refused 5 s later anyway.

**Tests.** `a_correction_of_all_clocks_leaves_nothing_pending_that_has_expired`, which failed before, and `a_glitch_of_all_clocks_costs_no_refusal`.

**Cost.** When most clocks and the gateways' go wrongly ahead, good transactions are refused after 15 s, and not after 20 s.

**An independent check** broke the first version, which went by the leader's own wall clock whenever most voters' clocks were leaning. With the leader and the gateways an hour ahead, a correction
of 2 s to the other two clocks got good singles refused. Each replica now tells its peers the step that it foresees, in one more field of its pong.
Test: `a_leader_that_is_ahead_with_the_gateways_foresees_no_step_to_its_own_time`.

Another check put the first version back, and that test failed. It found no flaw in the second. A replica that dies after it has told of a step costs no refusal (`a_step_that_a_dead_replica_has_foreseen_…`).

## What is left

After an outage of the whole network, or a restart that corrects all its clocks, what has expired stays pending for the life that it had left. Every node then sees what it sees when all
clocks go ahead, where failing the bundle would be a wrong answer; so one of the two must give way. Expected failure: `what_expired_during_an_outage_of_the_whole_network_fails_within_30_s`.
The independent check's `expired_within_30_s` has such an episode, with every node 400 s behind, and still fails there if the nodes are then restarted, as with `--seed 70126`.
To fail it for another reason than `expired` would be honest, but would still end a good bundle in the other history, which `witnesses_whose_clocks_went_ahead_too_make_no_bundle_fail` forbids. No design passes both tests.
Such a transaction can be cancelled: `what_expired_during_an_outage_of_the_whole_network_can_be_cancelled`.

For a day after an outage of its own, a group vouches only for a time that is behind by that outage.

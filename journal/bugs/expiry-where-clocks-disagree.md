# Wrong answers about expiry where some clocks were right

Found by: a review of known issues 8 and 17 to 20, whose expected failures showed them. The stories are in `crates/verify/sim/tests/stories/`:
`disputed_expiry.rs`, `clocks.rs`, `clock_steps.rs` and `two_voters.rs`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A good transaction was refused as *expired* while its home, or its home's witnesses, were ahead. | Whatever was left out for its expiry got that one reason. | *Expired* needs the home's own time, and neither most gateways nor most witness groups may deny it. Otherwise the refusal is 1013, to send again in a second. | `a_good_transaction_is_told_to_come_again_…` |
| A saved single landed late on a ledger that came back behind, though gateways and archives were right. | The archives' time only refused new transactions. | It also vetoes parts, and from format 10 is logged with the cut (`Command::OwnAfter`). | `a_saved_single_does_not_land_once_…` |
| A new single landed late there, with builder groups and archives down. | The gateways' wall clocks alone are not believed. | From format 10 a gateway carries a time that it once had in common with the group forward by its uptime. No step of its clock can raise that. | `nothing_lands_…_while_the_archives_are_down_too` |
| So it did after a step back, with the gateways as wrong or unheard. | Every rule needed the gateways. | The group's own past counts together with most witness groups and most archives. | `a_ledger_that_has_stepped_back_…` |
| With all clocks 280 s ahead, a bundle failed as `expired` 280 s early. | Its life was counted from the group's time. | From format 10 it is counted from the time less the steps in doubt, if those are over 10 s and the result is a lifetime that is allowed. | `nothing_fails_as_expired_early_though_all_clocks_are_ahead` |
| A single that expired by its ledger's time, and not by its witnesses', stayed pending. | It could neither land nor fail. | While they deny its time, a ledger refuses a single that expires before its second cut. | `a_single_is_refused_or_final_within_2_s_though_it_expires_…`, `a_single_that_expires_before_its_cut_is_refused_…` |
| Two voters kept to the wrong clock while gateways and witness groups disagreed or were silent. | The archives' clocks went unused. | Any two of the three kinds choose between the two clocks, or the archives if nobody else has been heard. | four in `two_voters.rs` |

**Cost.** While clocks disagree, a transaction that has truly expired is told to come again too, and a gateway does not count it as waste.
With right clocks: for a day after a builder group was down for 10 s to 10 minutes, unless most ledgers that ran through that have been heard since, a bundle that cannot land fails as `expired` that much late.

**A first version** went by the gateways' time as it was first heard. Gateways that had stepped back and were then corrected held up saved singles,
and `a_correction_of_all_clocks_leaves_nothing_pending_that_has_expired` failed. Their step back is now followed.

**The checks.** The check of the record no longer excuses a refusal as expired because witnesses were ahead, a liar told a wrong time, or a second was closed.
In those cases the simulator's client now sends again, and the monitor does not time a single that got the new refusal. The old one ended its timing too.
It also does not time one that got that refusal within two slots of its expiry by its ledger's time.

## What the fixes first missed

| found by | how it showed | fix | test |
| --- | --- | --- | --- |
| An independent test of the fixes | After an outage of the builder group alone, a bundle for a down ledger expired 29 s late. | A step that witnesses have once borne out lengthens no life. | `a_bundle_expires_on_time_after_a_builder_outage_…` |
| Seed 153 of `failing_leaders_leave_slack_…` | With right clocks, a single was told to come again. A follower woke from a pause, and passed on old readings. | A reading that is passed on does not replace a recent one that is well ahead of it. | that seed |
| Seed 54 | Archives that were ahead with the gateways were silent at a single's saving, and back for its cut. The single stayed pending. | They count only after that cut. | that seed |
| Reading, for that seed | A builder group that was ahead was first heard between a single's saving and its cut, and the single stayed pending. | A leader that has just cut without its witnesses does so once more, as if their word had come a slot later. | `a_single_is_final_…_first_heard_after_its_saving` |
| Reading, for that seed | The same with a gateway that was silent at the saving. | Its last word counts for refusals. | `no_single_is_saved_that_a_gateway_…` |

## A single that was too late, until its witnesses fell silent

**How it showed.** A ledger came back 160 s behind, with a saved single that had expired meanwhile. The gateways' and archives' time kept it from landing, but could not fail it, since witnesses alone take nothing off a life.
The archives then stopped. The next cut heard no such time, and the single landed 80 s after its expiry.

**Fix.** From format 11, a cut records each single that has expired by the time that it has heard from outside. No later cut runs it. It fails as `expired` when it would have anyway. The record is in the ledger's checkpoints.

| option (reasoned) | why not |
| --- | --- |
| Fail it at once. | Witnesses that are ahead would get a good single called `expired` early. |
| Remember the witnesses' latest time, and not the singles. | One wrong reading would stop all singles until that time came. |
| Record it also if it has expired only by the ledger's own time. | A step forward that is taken back would then cost good singles, which land today. |

**Cost.** If two kinds of witness are wrongly ahead at one cut, a single that was saved before stays pending until its expiry, or until it is cancelled. It used to land once they were corrected.

Test: `a_saved_single_that_was_too_late_by_its_witnesses_does_not_land_once_they_fall_silent`, with and without a restart from a checkpoint. Both cases failed before the fix.

## Three attempts that failed

Each made expected failures pass, and broke a story that now stays in the tests.

| attempt | what passed | what broke |
| --- | --- | --- |
| [Witness groups and archives count together, without the group's own past](expiry-where-clocks-disagree-any-two-sources.patch) | `a_ledger_that_comes_back_behind_together_with_the_gateways_…` (8) | `a_builder_group_that_was_founded_ahead_with_the_archives_costs_a_ledger_no_single`. Those can share hosts, and stopped a ledger that was right, like all its gateways. |
| [A ledger that is up to 2 s off begins its slots by its witnesses' time, and judges expiry by its own too](expiry-where-clocks-disagree-slots-by-witnesses.patch) | `a_ledger_whose_clocks_are_600_ms_off_takes_bundles` and `right_ledgers_take_bundles_though_…_and_the_gateways` (17) | `witnesses_that_are_a_little_off_make_no_single_fail_…`. Witnesses that were 500 ms behind put a right ledger's cut off, and a good single failed. To refuse such singles beforehand was not tried. |
| [A group's time runs a third slow to absorb a step back of up to 6 s](expiry-where-clocks-disagree-slower-time.patch) | `no_ledger_has_two_blocks_for_one_slot` (22) | `a_ledger_takes_bundles_30_s_after_clocks_that_were_6_s_ahead_are_corrected`. Larger steps would repeat slots all the same. |

## Two runs that the home cannot tell apart

| expected failures | one run | the other | what gives way |
| --- | --- | --- | --- |
| `nothing_lands_after_its_expiry_though_all_clocks_are_behind` (8) | All restart at once. | All are off for a minute, and boot a minute behind. | A single lands late. |
| `no_single_fails_as_expired_early_though_all_clocks_are_ahead` (8) | All stand still for 2.5 s, and their clocks are then corrected. The single has expired, and must be final in 2 s. | All clocks go 2.5 s ahead. | It fails early. So does a bundle, by up to 10 s, or by the whole error if the network was founded ahead or has been so for a day. |
| `a_ledger_that_boots_an_hour_ahead_takes_good_singles` (17) | It boots an hour ahead. | It was off for an hour, while its witnesses' machines stood still. The single has expired. | A refusal, to retry. |
| The three `…_have_always_been_ahead`, and `…_lies_that_the_gateways_are_right` (18) | Its witnesses are an hour ahead. | Its machines and the archives' were founded an hour behind, or stood still for that long. | The same. |
| `a_ledger_that_was_founded_ahead_with_the_gateways_…` (18) | It is put right. | It was right, and now goes as far behind as the builder group and archives always were. | The same. |
| The two `…_when_the_true_time_catches_up` (18) | All were two minutes ahead, and are put right. | All were right, and go two minutes behind. An id of a closed second has then expired, and may have been called *never*. | The same. |
| `one_fast_clock_of_two_…_builder_group_and_archives_are_as_fast` (19) | Those are a minute fast. | They were slow and are put right, and the other clock and the gateways are still slow. | A refusal, to retry. |
| `what_expired_during_an_outage_of_the_whole_network_…` (20) | All are off for an hour. | All boot an hour ahead, and `expired` is false. | It stays pending. |

## Not tried

- `a_builder_group_can_be_added_once_clocks_that_were_far_ahead_are_corrected` (18) needs [shares with gaps](07-second-home.md).
- A group that is behind still refuses a long life with 1011, *too far ahead*, though its witnesses know better.

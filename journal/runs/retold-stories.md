# Telling the stories again, with archives

## The problem

The simulator had about 500 stories, each a bug that was found once. With the first prototype of archives, 113 of them
failed, and about 35 expected failures passed. Most of the 113 asserted how the old recovery worked: a log line of a search,
an answer of `in_doubt`, or a failure as `overridden`. Some asserted the very loss that archives prevent.

Deleting them would have thrown their faults away, and those were hard to find. So each story of an override, a backup or a
snapshot was read, whether it failed or not. It keeps its faults, and now demands that nothing is lost, split or told
differently. Only 14 are deleted. The tables at the end list those, and the 191 that changed. Among them are 37
expected failures that now pass. Three more pass through fixes of their own: one of far offers, and two of clocks.

## What changed for many stories at once

- **Every story checks that no outcome changes.** `Story::status` and `Story::tally` remember each outcome, and panic at
  another. Only `pruned` and `lost` may follow one.
- **`override_on` does what the command does.** It waits for the recovery and then revokes the other replicas, within the
  5 or 8 s that the story waited before. It fails if the recovery asks for consent. A story that later uses another replica
  only begins the recovery.
- **Stories of witnesses have the archives down.** With archives up, most of `witnesses` passed without any witness being
  needed, and so tested nothing. Its helpers `lose_a_payment` and `stops_on` now switch the archives off too. A story with
  an override starts them again first.
- **A second history needs a cut from the archives.** Otherwise the group stops at once. The old stories sold seats in that
  history. Now the same orders must have no effect until the override.
- **Lies about a search have become one lie about everything.** The ledger answers every call of the builder group with
  "not found" or "pruned". Where the old story allowed a hold or a doubt, the new one demands the true outcome.
- **Shared helpers** are in `machines`, `messages`, `chance`, `purchases` and `sale`. The two files of 2,300 and 1,800 lines
  are split by subject, in a commit that only moves code. `STORY_SEEDS` replaces five other variables.

## Do they still catch anything?

Two bugs were planted in the replica, one at a time, and 259 stories of losses were run.

| planted bug | stories that fail |
| --- | --- |
| A recovery keeps the replica's own log, and fetches none | 172 |
| Other groups hear what is not yet archived | 23 |

Beyond their usual seeds, 11 random stories passed 25 seeds each, and the medley passed 64.

## The five that were not traced

| story | cause |
| --- | --- |
| `rivals_are_not_held_by_a_part_whose_offer_was_lost` | The story. Its cut was written as "the builder group from all but gateways", and so caught the archives. |
| `a_survivor_that_is_cut_off_from_the_ledgers…` | The same. And a recovery gives silent witnesses 2 s, where the story allowed 1 s. |
| `forgeries_do_not_keep_a_leader…` | The prototype, to judge by its code. A leader with nothing archived sent no mark, so no witness answered with its own. The product passes within the story's 3 s, with the archives down, so that only relayed marks can stop it. |
| `an_override_gets_past_an_epoch_that_a_thief_has_signed` | The design. A signed mark that the archives lack looks like archives that went back. The override is refused until the operator calls that mark forged. |
| `a_commit_that_takes_back_a_void…` | The design, and it costs something. A thief's void reaches one ledger while the group's log has a commit. The old override lost that log, and followed the thief, which happened to leave the bundle whole. Now the log stands, and the bundle is split, as it is with no override. That is the known issue of a builder group that signs two decisions. |

## Bugs that the stories found in the product

- **A replica on a snapshot ignored its archives.** Its questions are numbered by its uptime, which had gone back, and
  archives repeated the highest number. It went on unprotected, and called an applied payment unknown.
- **Witnesses could not stop a ledger on snapshots while its archives were down.**
- **A single took 5.7 s after its ledger restarted with the archives down.** The gateway dropped a new lead's notice and asked
  again, while the answer that begins the watch still waited for its note. One run showed it, and the next change hid it. So
  the story is now told at 20 moments of a slot, of which 7 failed.
- **A call overtook the mark that should have stopped its ledger**, by 1 ms. The marks now travel in the call.
- **Snapshots with unset clocks were never stopped if all archives went back too.** See below.

## With the archives struck too

`struck_archives` tells a client one of each thing that an override used to lose. Then five choices of groups go back in six
ways each, the gateways restart, and the archives are struck at the same moment.

| archives | demanded |
| --- | --- |
| one destroyed, put back or emptied; two put back | No status meanwhile. After the override all is as told, and the audit passes. |
| two down | The override waits and says for what. It then loses nothing. |
| all put back or emptied, and another group has heard more | No status, and the override is refused with the advice to restore. |
| all put back, and only gateways have heard more | A single that was told unprotected is listed as lost. Otherwise the override is refused. |
| everything goes back | All groups stop at the first later mark. |

Five cases beyond the promise failed, and the first three stay open as expected failures. In each, all three archives have gone back.

1. A single of which every copy is gone reads as unknown. Nothing is left that could tell.
2. A builder group decides its open link again if each ledger that knows better is down. It sees just what it would after a
   power cut. It stops when that ledger returns, and a restore leaves nothing split. The old recovery held such a link, at the
   price of holding it after every restart.
3. A ledger on snapshots answers from its old state until it next hears a witness, which took under 1 s.
4. Snapshots whose clocks are not set go unnoticed if the second decision is all that they have forgotten.
5. If they have forgotten more they are stopped, but a restore leaves that bundle split.

The last two have one cause. A mark names a lead and an index, and two pasts of one snapshot share the lead. A leader now draws
a new lead once most archives have restarted. We expected that to close the case. It stops the group in case 5, but the leader
learns of the restart only from the answer to its first entry, and that entry has the old lead. A hash of the log in each mark
has closed both: see [Marks that pin the log](../fingerprints.md).

## Deleted

| story | why |
| --- | --- |
| `lost_parts::a_builder_group_cannot_have_a_part_restored_without_its_signatures_and_the_other_votes` | It forged `Request::Restore`, which is gone. No other group can put a part into a ledger but by a link. |
| `lost_parts::a_builder_group_cannot_have_a_part_restored_that_the_ledgers_rules_call_invalid` | It forged `Request::Restore`, which is gone. No other group can put a part into a ledger but by a link. |
| `lost_parts::a_builder_group_cannot_have_a_part_restored_by_a_ledger_that_does_not_wait_for_it` | It forged `Request::Restore`, which is gone. No other group can put a part into a ledger but by a link. |
| `lost_parts::a_builder_group_cannot_have_a_part_restored_that_has_landed_nowhere` | It forged `Request::Restore`, which is gone. No other group can put a part into a ledger but by a link. |
| `lost_parts::a_ledger_says_that_a_part_has_landed_only_if_it_has` | It tested the answer to `Request::Vouch`, which is gone. |
| `lost_parts::no_wrong_byte_in_the_certificate_of_a_lost_link_keeps_a_part_from_coming_back` | It garbled answers to a search. Without those, it is `lost_parts_come_back_though_the_builder_group_has_lost_their_links_too`. |
| `lost_parts::no_wrong_byte_in_the_certificate_of_a_restored_part_loses_its_bundle` | It garbled answers to a search. Without those, it is `a_lost_part_comes_back_from_a_ledger_that_has_had_its_own_restored`. |
| `lost_parts::a_bundle_that_all_its_ledgers_have_lost_is_named` | It demanded the loss that `a_bundle_that_all_its_ledgers_have_lost_comes_back` forbids, with the same faults. |
| `lost_parts::a_list_is_not_called_complete_if_the_links_are_pruned` | No part is listed. `lost_parts_come_back_after_the_retention` has the same faults. |
| `lost_links::no_wrong_byte_in_a_link_that_a_leader_signs_alone_voids_a_committed_bundle` | It garbled a search. Its other faults are in `no_wrong_answer_of_a_ledger_splits_a_bundle_whose_link_the_survivor_never_had`. |
| `lost_links::no_wrong_byte_in_where_a_search_goes_on_splits_a_bundle` | It garbled a search. Its other faults are in `no_wrong_answer_of_a_ledger_splits_a_bundle_whose_link_the_survivor_never_had`. |
| `lost_links::no_error_that_a_leader_repeats_in_both_searches_splits_a_bundle` | It garbled a search. Its other faults are in `no_wrong_answer_of_a_ledger_splits_a_bundle_whose_link_the_survivor_never_had`. |
| `lost_links::no_certificate_of_a_lost_link_has_a_height_that_json_cannot_hold` | No certificate is made from what a ledger shows. Without that lie, it is `what_an_applied_bundle_comes_after_is_committed_with_it`. |
| `after_overrides::an_unsigned_epoch_in_a_question_for_restored_parts_leaves_no_link_open` | Its request is gone. `an_unsigned_epoch_in_any_call_leaves_no_link_open` has the same faults. |

## Changed

They are listed by their old file. A story that has moved or has a new name shows that too.

### `after_overrides`

| story | change |
| --- | --- |
| `a_ledger_that_answers_all_but_the_inquiry_gets_no_larger_backlog_than_one_that_is_down` | There is no inquiry to lose, so the ledger loses every call and answers only pings. Now `after_overrides::a_ledger_that_answers_only_pings_after_an_override_gets_no_larger_backlog_than_one_that_is_down`. |
| `a_bundle_from_before_an_override_is_final_soon_after_its_expiry_though_a_ledger_is_down` | Was an expected failure, and now passes. |
| `a_bundle_is_final_soon_after_its_expiry_though_one_ledger_is_down_and_the_other_was_overridden` | Was an expected failure, and now passes. |
| `a_bundle_that_a_silent_ledger_has_applied_does_not_fail_when_it_is_sent_again` | Demands the true answer, not `in_doubt` or an early `pruned`. |
| `a_bundle_that_no_ledger_has_staged_expires_while_they_are_all_down` | A cancellation no longer waits for a ledger. So a second bundle is cancelled, and the first must still expire. |
| `an_epoch_that_the_group_has_not_signed_shuts_nobody_out` | The false mark comes with `Request::Recall`, since its old request is gone. |
| `an_unsigned_epoch_in_any_other_call_leaves_no_link_open` | Three of its requests are gone. Now `after_overrides::an_unsigned_epoch_in_any_call_leaves_no_link_open`. |
| `an_override_gets_past_an_epoch_that_a_thief_has_signed` | The override must now refuse, since a ledger holds a mark that the archives lack. It goes on once the operator calls that mark forged. |
| `a_cancelled_bundle_does_not_land_after_a_second_override_on_a_replica_that_the_first_had_retired` | Demands the true outcome, not `overridden` or `pruned`. |
| `a_cancelled_bundle_does_not_land_after_its_ledgers_are_overridden_without_a_loss` | Demands the true outcome, not `overridden` or `pruned`. |
| `a_cancelled_bundle_does_not_land_though_the_only_ledger_that_had_staged_it_loses_that` | Was an expected failure, and now passes. |
| `a_bundle_that_one_ledger_has_applied_is_not_called_unknown_on_the_word_of_one_that_was_overridden` | Demands the true answer, not `in_doubt` or an early `pruned`. |
| `a_bundle_that_was_told_as_applied_lands_though_no_ledger_has_settled_it_and_one_has_lost_it` | Was an expected failure, and now passes. |
| `a_part_whose_void_an_override_has_overturned_comes_back_when_its_ledger_loses_it` | Only renamed. Now `after_overrides::a_part_that_only_a_deposed_leader_had_voided_comes_back_when_its_ledger_loses_it`. |

### `clock_steps`

| story | change |
| --- | --- |
| `a_ledger_that_was_overridden_on_slow_clocks_vouches_for_a_part_that_it_has_had_restored` | Only renamed. Now `clock_steps::a_bundle_stays_whole_though_a_ledger_is_overridden_on_slow_clocks_before_its_builder_group`. |
| `a_new_bundle_fails_as_ever_after_such_an_override_though_the_retention_is_shorter_than_a_lifetime` | Was an expected failure, and now passes. |
| `a_bundle_that_has_landed_is_not_unknown_after_an_override_though_its_ledgers_pruned_it_on_slow_clocks` | Demands the true answer, not `in_doubt` or an early `pruned`. |
| `a_bundle_that_has_landed_does_not_fail_after_an_override_though_its_ledgers_and_others_are_behind` | Demands the true answer, not `in_doubt` or an early `pruned`. |

### `empty_builder`

| story | change |
| --- | --- |
| `a_group_that_uses_an_epoch_again_tells_nothing_before_its_witnesses_stop_it` | The archives grant each generation once, so the second override must keep the status without a stop and a third. Now `empty_builder::a_second_override_on_nothing_loses_nothing_though_no_witness_is_heard`. |
| `a_group_that_uses_an_epoch_again_tells_nothing_when_the_ledgers_come_back` | The archives grant each generation once, so the second override must keep the status without a stop and a third. Now `empty_builder::a_second_override_on_nothing_loses_nothing_though_the_ledgers_come_back_later`. |
| `the_opening_state_alone_founds_no_group` | `Operation::Blank` is gone. The empty replica must still not lead, even on the operator's word. Now `empty_builder::an_empty_replica_founds_no_group_without_an_override`. |
| `a_bundle_that_had_failed_as_expired_is_still_known_when_it_is_sent_again_after_an_override` | Was an expected failure, and now passes. |

### `false_commits`

| story | change |
| --- | --- |
| `a_commit_that_takes_back_a_void_is_not_believed_after_an_override` | See "The five that were not traced". The ledger must still keep its void. That the bundle stays whole is now an expected failure. Now `false_commits::a_ledger_does_not_believe_a_commit_that_takes_back_a_void_even_after_an_override`. |

### `held`

| story | change |
| --- | --- |
| `rivals_are_not_held_by_a_part_whose_offer_was_lost` | Its cut between the builder group and the ledgers also caught the archives, by how it was written. It now names the ledgers. |

### `late_calls`

| story | change |
| --- | --- |
| `late_calls_of_a_forgotten_leader_split_no_bundle_however_the_ledgers_fail_over` | What gets through now and then is the question to witnesses, since `Request::Marks` is gone. |

### `late_statuses`

| story | change |
| --- | --- |
| `a_commit_that_was_long_in_doubt_is_told_for_the_retention_and_holds_up_no_pruning` | Demands the true answer, not `in_doubt` or an early `pruned`. Now `late_statuses::a_commit_just_before_a_long_outage_is_told_for_the_retention_and_holds_up_no_pruning`. |
| `a_bundle_that_was_pending_long_after_its_expiry_is_told_as_expired_for_the_retention` | With its old faults the bundle now expires on time. So it is also told with the builder group down, which still makes the outcome late. Now `late_statuses::a_bundle_that_expires_in_a_long_outage_is_told_as_expired_for_the_retention`. |
| `a_commit_in_doubt_is_told_for_a_retention_that_is_first_set_meanwhile` | Demands the true answer, not `in_doubt` or an early `pruned`. Now `late_statuses::a_commit_just_before_a_long_outage_is_told_until_a_retention_is_first_set`. |

### `lost_decisions`

| story | change |
| --- | --- |
| `holds_end_after_an_override_and_what_was_applied_stays` | Demands the true outcome, not `overridden` or `pruned`. |

### `lost_links`

| story | change |
| --- | --- |
| `a_deposed_leaders_commit_is_not_told_after_an_override_if_the_ledgers_have_voided_it` | Demands the true answer, not `in_doubt` or an early `pruned`. |
| `a_deposed_leaders_failure_is_not_told_after_an_override_if_the_ledgers_have_applied_the_bundle` | Demands the true answer, not `in_doubt` or an early `pruned`. |
| `a_bundle_that_the_survivor_never_had_is_never_unknown_and_has_its_receipt` | Demands the true answer, not `in_doubt` or an early `pruned`. |
| `a_lost_leaders_certificate_that_comes_after_the_inquiry_splits_nothing` | Only renamed. Now `lost_links::a_lost_leaders_certificate_that_comes_after_the_override_splits_nothing`. |
| `a_ledger_that_refuses_to_vouch_splits_no_bundle` | The ledger now denies everything. Now `lying_ledgers::a_ledger_that_denies_what_it_has_applied_splits_no_bundle`. |
| `a_ledger_cannot_make_up_that_a_bundle_has_landed` | The ledger now denies everything. Now `lying_ledgers::a_lying_ledger_changes_no_outcome_that_the_survivor_has_missed`. |
| `a_ledger_that_denies_a_lost_link_splits_no_bundle_that_does_not_touch_it` | The ledger now denies everything. Now in `lying_ledgers`. |
| `a_lie_voids_nothing_of_a_link_that_the_survivor_is_sure_of` | The ledger now denies everything. Now in `lying_ledgers`. |
| `a_link_that_a_ledger_lacks_is_held_until_that_ledger_is_overridden` | The ledger now denies everything. Now `lying_ledgers::a_link_stays_whole_though_a_ledger_denies_it_before_and_after_its_own_override`. |
| `an_overridden_ledger_vouches_for_no_part_of_a_later_slot_that_it_lacks` | The ledger now denies everything. Now `lying_ledgers::a_link_stays_whole_though_a_ledger_denies_it_that_was_overridden_earlier`. |
| `a_void_bundle_does_not_fail_until_one_of_its_ledgers_has_settled_it` | An override can no longer overturn a void, so the failure need not wait. It must be told, and stay. Now `lost_failures::a_void_bundle_stays_failed_after_an_override_whether_or_not_a_ledger_had_settled_it`. |
| `a_bundle_that_has_failed_since_the_override_does_not_land_though_all_its_ledgers_have_it_open` | It demanded that two lies fail a committed bundle. Now it must stay applied, and land. Now `lying_ledgers::a_committed_bundle_lands_though_all_its_ledgers_deny_it_after_an_override`. |
| `a_bundle_from_before_an_override_has_no_status_on_the_word_of_one_ledger_that_denies_it` | The ledger now denies everything. Now `lying_ledgers::a_bundle_stays_applied_after_an_override_though_one_ledger_denies_it_and_the_other_is_down`. |
| `a_bundle_that_one_ledger_has_applied_is_not_called_overridden_on_the_word_of_another` | Demands the true answer, not `in_doubt` or an early `pruned`. |
| `a_void_bundle_expires_while_a_lost_link_stays_open_on_its_ledgers` | Demands the true answer, not `in_doubt` or an early `pruned`. Now `lost_failures::a_void_bundle_expires_after_an_override_while_an_earlier_link_stays_open`. |
| `the_survivors_own_certificate_from_before_the_override_splits_nothing` | The void stands, so the purchase lands in a later link. It no longer demands that the void be overturned. |
| `a_bundle_that_a_lost_leader_has_cancelled_does_not_land_after_an_override` | Demands the true outcome, not `overridden` or `pruned`. Now in `lost_failures`. |
| `thousands_of_bundles_that_the_survivor_never_had_read_as_failed` | Demands the true outcome, not `overridden` or `pruned`. Now `lost_failures::thousands_of_bundles_that_the_survivor_never_had_end_as_they_would_have`. |
| `a_bundle_that_the_survivor_never_had_is_in_doubt_until_every_ledger_is_heard` | Demands the true answer, not `in_doubt` or an early `pruned`. Now `lost_links::a_bundle_that_the_survivor_never_had_lands_though_another_ledger_is_down`. |
| `a_ledger_that_lists_what_it_never_staged_fails_no_bundle_that_has_landed` | The ledger now denies everything. Now `lying_ledgers::a_bundle_stays_applied_though_its_only_settled_ledger_is_down_and_a_third_one_lies`. |
| `a_bundle_that_neither_the_survivor_nor_a_ledger_had_is_not_called_unknown` | Was an expected failure, and now passes. Now in `lost_failures`. |
| `a_cancelled_bundle_that_has_expired_by_the_override_still_reads_as_failed` | Was an expected failure, and now passes. Now in `lost_failures`. |
| `a_cancelled_bundle_that_the_survivor_never_had_does_not_land_when_it_is_sent_again` | Demands the true outcome, not `overridden` or `pruned`. |
| `a_failed_bundle_that_the_survivor_never_had_does_not_land_when_it_is_sent_again` | Demands the true outcome, not `overridden` or `pruned`. Now in `lost_failures`. |
| `a_bundle_that_no_ledger_has_staged_neither_fails_nor_is_cancelled_until_one_has` | The wait kept a trace of the failure on a ledger. The archives have that now, so it demands the failures after an override instead. Now `lost_failures::a_bundle_that_no_ledger_has_staged_stays_cancelled_after_an_override`. |
| `no_wrong_byte_in_a_certificate_that_a_ledger_shows_splits_its_bundle` | It garbled answers to a search. It keeps the other faults of all the garbled searches, while the ledger denies everything. Now `lying_ledgers::no_wrong_answer_of_a_ledger_splits_a_bundle_whose_link_the_survivor_never_had`. |
| `a_landed_bundle_is_not_failed_after_an_override_though_the_retention_has_been_shortened` | Demands the true answer, not `in_doubt` or an early `pruned`. Now in `pruned_links`. |
| `a_bundle_whose_parts_were_restored_and_pruned_is_not_failed_after_an_override` | Demands the true answer, not `in_doubt` or an early `pruned`. Now in `pruned_links`. |
| `a_wait_ends_as_soon_as_its_bundle_has_ended_as_pruned` | Demands the true outcome, not `overridden` or `pruned`. Now `pruned_links::a_wait_ends_with_its_true_failure_after_an_override_though_the_ledgers_have_pruned_ahead`. |
| `a_new_bundle_does_not_read_as_pruned_and_then_land` | Demands the true answer, not `in_doubt` or an early `pruned`. Now in `pruned_links`. |
| `one_ledgers_lie_about_pruning_does_not_outlast_the_bundles_that_an_override_can_have_lost` | The ledger now denies everything. Now `lying_ledgers::one_ledgers_lie_about_pruning_at_an_override_changes_no_later_status`. |
| `a_bundle_that_one_ledger_has_pruned_and_the_other_has_lost_is_not_unknown_though_all_other_clocks_are_slow` | Was an expected failure, and now passes. Now in `pruned_links`. |
| `a_link_that_is_open_when_the_retention_is_first_set_holds_up_pruning_only_until_it_is_settled` | A ledger kept the block as proof for a search. Now it must prune on time, and the ticket must still land. Now `pruned_links::a_link_that_is_open_when_the_retention_is_first_set_holds_up_no_other_ledgers_pruning`. |
| `a_first_retention_prunes_the_links_that_an_override_has_lost` | Was an expected failure, and now passes. Now in `pruned_links`. |
| `a_bundle_that_one_ledger_has_pruned_and_the_other_has_open_is_not_failed_after_an_override` | The ledger now denies everything. Now in `lying_ledgers`. |

### `lost_parts`

| story | change |
| --- | --- |
| `an_overridden_ledger_gets_back_the_parts_that_have_landed_elsewhere` | No longer reads the log lines of a search. |
| `many_lost_parts_come_back_after_their_expiry` | No longer reads the log lines of a search. |
| `an_override_that_loses_nothing_names_no_bundle` | It reads the recovery's status in place of a log line. Now `lost_parts::an_override_that_loses_nothing_says_so`. |
| `a_lost_seat_comes_back_before_a_rival_in_line_can_take_it` | The parts now come from the archives, so those are what is slow. The ledger must not answer meanwhile. |
| `the_buyer_cannot_spend_a_lost_payment_again_or_see_it_missing` | The ledger needs no builder group to serve, so it must give the true answers where it used to give none. |
| `the_ledger_waits_for_a_builder_group_that_is_down` | It must now have every seat at once. The statuses are pruned on time, so it reads the seats. Now `pruned_parts::the_ledger_does_not_wait_for_a_builder_group_that_is_down`. |
| `the_lost_parts_of_several_builder_groups_come_back_in_their_old_order` | No longer reads the log lines of a search. Now in `lost_order`. |
| `a_lost_part_comes_back_only_once` | No call restores a part, so none is replayed. The resends and the second override stay. |
| `lost_parts_come_back_once_though_the_ledger_is_overridden_again` | A delivery has no middle now. The three disks are from before the first override, just after it, and later. |
| `a_bundle_that_all_its_ledgers_have_lost_comes_back` | Was an expected failure, and now passes. Now in `several_overrides`. |
| `the_receipt_of_a_bundle_that_all_its_ledgers_have_lost_is_not_called_pruned` | It demanded a loss. Now the bundle must be whole, with its receipt. Now in `several_overrides`. |
| `a_lost_part_comes_back_though_a_lost_single_paid_for_it` | Was an expected failure, and now passes. Now in `lost_order`. |
| `a_lost_part_that_fails_is_named_and_lands_as_soon_as_it_can` | The part is never owed, so the second gift must stay whole. Now `lost_order::a_part_that_a_lost_single_paid_for_takes_nothing_of_a_later_gift`. |
| `a_builder_group_that_was_overridden_too_restores_what_it_has_and_says_that_there_may_be_more` | No longer reads the log lines of a search. Now `several_overrides::lost_parts_come_back_though_the_builder_group_was_overridden_just_after_a_link`. |
| `a_list_is_not_called_complete_if_a_link_that_the_survivor_has_open_is_pruned` | It demanded a lost ticket. Now the ticket must be there. Now `pruned_parts::a_part_that_the_survivor_has_open_lands_though_its_link_is_pruned`. |
| `lost_parts_come_back_after_the_retention` | Was an expected failure, and now passes. Now in `pruned_parts`. |
| `the_links_of_lost_blocks_are_kept_until_their_parts_are_back_and_no_longer` | It loses the same messages, but for `Request::Restore`. Now in `pruned_parts`. |
| `a_second_override_on_the_history_that_was_given_up_settles_its_open_part` | Was an expected failure, and now passes. Now in `pruned_parts`. |
| `nothing_is_left_to_say_how_a_part_has_ended_that_a_disk_has_open_from_before_the_retention` | It showed that no other group could know the outcome. The archives do, so it also demands the right seat. Now `pruned_parts::a_part_that_a_disk_has_open_from_before_the_retention_ends_as_it_did`. |
| `a_lost_ticket_comes_back_though_a_lost_single_made_its_event` | Was an expected failure, and now passes. Now in `lost_order`. |
| `a_bundle_has_no_receipt_until_its_owed_part_lands_whether_or_not_its_link_is_lost` | The part is never owed, so the receipt must be there at once. Now `lost_order::a_ticket_for_an_event_that_the_survivor_lacks_has_its_receipt_whether_or_not_its_link_is_lost`. |
| `an_owed_part_lands_once_though_its_id_is_pruned` | The part stays in its own block, which is pruned. It demands the seat, and that no later block has the part. Now `pruned_parts::a_lost_ticket_lands_once_though_its_id_is_pruned`. |
| `lost_parts_come_back_in_blocks_of_the_ledgers_own_size` | The parts stay in their linked sections, so only the single may be in an own section. Now in `lost_order`. |
| `an_owed_part_lands_in_a_block_of_the_ledgers_own_size` | No longer reads the log lines of a search. Now `lost_order::a_lost_ticket_keeps_its_seat_though_its_event_is_made_again_beside_a_rival`. |
| `an_overridden_ledger_takes_singles_while_the_builder_is_down` | Was an expected failure, and now passes. |
| `lost_parts_come_back_from_a_builder_group_that_was_on_old_disks` | The archives stop the builder group at once, so the bundles that it made meanwhile must be refused. Now `lost_parts::lost_parts_come_back_beside_a_builder_group_that_is_on_old_disks`. |
| `a_ledger_whose_only_copy_of_old_statuses_is_damaged_gets_its_lost_parts_back` | In place of a log line, it demands the old statuses, blocks and receipts too, since the archives can repair them. Now in `damaged_history`. |
| `a_ledger_whose_only_copy_of_old_statuses_and_of_their_block_is_damaged_serves_again` | Was an expected failure, and now passes. Now in `damaged_history`. |
| `a_ledger_serves_again_on_a_survivor_that_has_just_fetched_its_history` | In place of a log line, it demands every old block, status and receipt, and a new sale. Now in `damaged_history`. |
| `a_ledger_serves_again_on_a_survivor_that_had_yet_to_fetch_its_history` | Was an expected failure, and now passes. Now in `damaged_history`. |
| `a_ledger_serves_again_after_a_second_override_long_after_the_first` | In place of a log line, it demands the old statuses, blocks and receipts too, since the archives can repair them. Now in `damaged_history`. |
| `a_ledger_whose_only_copy_of_the_status_of_a_restored_part_is_damaged_serves_again` | In place of a log line, it demands the old statuses, blocks and receipts too, since the archives can repair them. Now in `damaged_history`. |
| `an_overridden_ledger_serves_again_though_an_old_link_is_damaged_on_an_overridden_builder_group` | No longer reads the log lines of a search. Now in `damaged_history`. |
| `lost_parts_come_back_from_damaged_links_on_both_sides_of_an_override_of_the_builder_group` | No longer reads the log lines of a search. Now in `damaged_history`. |
| `a_damaged_link_that_is_open_on_an_overridden_ledger_ends_as_it_has_on_the_others` | No longer reads the log lines of a search. Now in `damaged_history`. |
| `an_overridden_ledger_serves_again_though_it_alone_has_sealed_a_part_of_a_damaged_link` | Was an expected failure, and now passes. Now in `damaged_history`. |
| `the_search_waits_for_a_replica_that_can_mend_a_link` | No longer reads the log lines of a search. Now `damaged_history::lost_parts_have_their_receipts_once_a_replica_is_back_that_can_repair_their_links`. |
| `lost_parts_come_back_though_their_links_are_damaged_on_every_replica` | No longer reads the log lines of a search. Now in `damaged_history`. |
| `a_search_that_has_waited_for_another_ledger_does_not_wait_for_the_next_slot_too` | It timed the end of a wait. Now there may be no wait. Now `lost_parts::lost_parts_come_back_while_a_restarted_builder_group_has_yet_to_hear_another_ledger`. |
| `lost_parts_come_back_though_a_group_was_added_and_begins_only_after_the_override` | The added group must begin without the operator's word. |
| `lost_parts_come_back_in_small_blocks_through_restarts` | The parts stay in their linked sections, so no own section may have one. Now in `lost_order`. |
| `a_chained_part_of_a_lost_link_comes_back_before_a_later_part_can_spend_its_credit` | No longer reads the log lines of a search. Now in `lost_order`. |
| `the_parts_of_a_lost_link_come_back_in_their_old_order` | Was an expected failure, and now passes. Now in `lost_order`. |
| `a_saved_single_that_has_failed_does_not_land_after_an_override` | Was an expected failure, and now passes. Now in `lost_order`. |
| `an_owed_part_gets_what_the_last_lost_part_brings_before_a_saved_single_can_spend_it` | Only renamed. Now `lost_order::a_saved_single_that_has_failed_takes_nothing_that_lost_parts_need`. |
| `a_lost_part_comes_back_before_the_singles_that_only_a_deposed_leader_has` | Was an expected failure, and now passes. Now in `lost_order`. |
| `lost_parts_come_back_though_the_override_keeps_the_later_of_two_histories` | The ledger is cut off from the archives too, or it would stop at once. A sale in its second history must now wait, and end whole. Now `forked_ledger::lost_parts_come_back_though_the_survivor_has_a_second_history`. |
| `lost_parts_of_another_history_come_back_though_the_ledger_has_often_missed_slots_since` | The ledger is cut off from the archives too, or it would stop at once. A sale in its second history must now wait, and end whole. Now in `forked_ledger`. |
| `lost_parts_of_another_history_come_back_though_the_builder_group_has_lost_their_links` | The ledger is cut off from the archives too, or it would stop at once. A sale in its second history must now wait, and end whole. Now in `forked_ledger`. |
| `a_lost_part_that_the_policy_denies_is_neither_run_nor_dropped` | A policy has no say over the log, so the part must be there at once. Now `lost_parts::a_lost_part_comes_back_though_the_policy_now_denies_it`. |
| `an_overridden_ledger_serves_again_though_it_once_voted_for_a_part_that_its_policy_denies` | Was an expected failure, and now passes. |
| `a_builder_group_on_empty_disks_restores_the_parts_once_it_is_overridden` | `Operation::Blank` is gone. The empty replica must not lead before its override. Now in `several_overrides`. |
| `lost_parts_come_back_though_the_builder_group_is_overridden_in_the_middle` | What stalls in the middle is now the ledger's talk with the archives. Now in `several_overrides`. |
| `an_open_part_is_not_voided_if_its_bundle_has_landed_only_where_it_was_restored` | No longer reads the log lines of a search. Now in `several_overrides`. |
| `a_void_part_stays_void_though_its_other_ledger_awaits_lost_parts` | Its cancellation was answered as pending, and only the old override failed the bundle. It now demands the failure first. Now `several_overrides::a_void_part_stays_void_though_its_other_ledger_is_overridden_on_slow_clocks`. |
| `lost_links_are_shown_after_many_changes_of_the_builders_leader` | Only renamed. Now `several_overrides::lost_parts_come_back_amid_many_changes_of_the_builders_leader`. |
| `no_part_lands_twice_when_old_lost_links_are_read_again` | Only renamed. Now `pruned_parts::no_part_lands_twice_when_a_ledger_is_overridden_long_after_its_builder_group`. |
| `lost_parts_come_back_though_the_ledger_has_changed_disks_twice_unnoticed` | The ledger is cut off from the archives too, or it would stop at once. A sale in its second history must now wait, and end whole. Now in `forked_ledger`. |
| `lost_parts_come_back_from_every_history_that_the_ledger_has_had` | The ledger is cut off from the archives too, or it would stop at once. A sale in its second history must now wait, and end whole. Now in `forked_ledger`. |
| `lost_parts_come_back_though_the_ledger_has_gone_to_snapshots_twice_unnoticed` | The ledger is cut off from the archives too, or it would stop at once. A sale in its second history must now wait, and end whole. Now in `forked_ledger`. |
| `lost_parts_come_back_once_to_a_ledger_that_names_another_session_in_every_vote` | No longer reads the log lines of a search. |
| `an_overridden_ledger_does_not_wait_for_links_that_a_builder_group_lost_long_ago` | It was an expected failure, and counted `Request::Lacks`. The ledger must now be whole without hearing the builder group at all. Now in `several_overrides`. |

### `medley`

| story | change |
| --- | --- |
| `no_answer_turns_out_wrong_in_a_medley_of_faults_and_changes` | An override no longer excuses a changed or forgotten answer. Power cuts and steps of all clocks strike the archives too. |

### `old_disks`

| story | change |
| --- | --- |
| `a_group_that_has_gone_back_stops_once_its_followers_reach_a_witness` | The archives are down too. |
| `forgeries_do_not_keep_a_leader_from_hearing_the_marks_that_its_followers_pass_on` | The archives are down too. |

### `random_faults`

| story | change |
| --- | --- |
| `what_has_landed_is_never_denied_after_overrides_of_a_builder_group_and_a_ledger` | No acknowledged bundle may now read as unknown, and one that reads as applied must have landed. |

### `random_overrides`

| story | change |
| --- | --- |
| `after_random_overrides_each_bundle_is_whole_and_has_its_true_status_and_receipt` | Each outcome must now stay exactly as it was told, and no acknowledged bundle may read as unknown. |

### `random_restarts`

| story | change |
| --- | --- |
| `an_override_after_random_restarts_splits_no_bundle_and_fails_none_that_has_landed` | An override no longer excuses a second outcome, or a disowned certificate. |

### `replacements`

| story | change |
| --- | --- |
| `a_survivor_that_is_cut_off_from_the_ledgers_grows_while_a_client_keeps_asking` | Its cut between the builder group and the ledgers also caught the archives, by how it was written. It now names the ledgers. A recovery now gives silent witnesses 2 s, so the story waits for its end. |

### `restarted_builder`

| story | change |
| --- | --- |
| `a_link_that_backups_have_open_ends_as_the_ledger_that_was_down_has_settled_it` | The group on backups must stop and answer nothing. |
| `a_commit_in_the_last_entries_of_backups_does_not_outweigh_what_a_ledger_has_settled` | The group stops at once. The first link must stay void, and the purchase then lands in a later one. |
| `what_has_landed_since_the_backups_is_not_called_expired_or_unknown_while_its_ledgers_are_down` | The group on backups must stop and answer nothing. |
| `a_failure_in_the_last_entries_of_backups_is_not_told_of_a_bundle_that_has_landed` | The group on backups must stop and answer nothing. |
| `a_ledger_that_is_down_for_many_leads_is_not_cleared_for_that` | The group on backups never leads, so the many leads come after its override, while the ledger is still down. Now `restarted_builder::a_link_that_backups_have_open_stays_whole_though_its_ledger_is_down_for_many_leads`. |
| `after_a_power_cut_a_ledger_that_is_down_for_many_leads_is_cleared` | Only renamed. Now `restarted_builder::after_a_power_cut_nothing_stays_held_though_a_ledger_is_down_for_many_leads`. |
| `after_a_power_cut_a_bundle_of_the_open_link_expires_though_its_ledger_stays_down` | It was an expected failure. With its old faults the bundle is applied, since the ledger that stays down had voted. So it is also told with that vote lost, and must then expire. |
| `a_late_certificate_of_a_forgotten_leader_splits_nothing` | The forgotten leader still reaches the archives, or it would send no certificate. The group on backups must then stop, and the bundle end whole. |
| `a_late_certificate_of_a_lead_that_no_ledger_has_heard_of_splits_nothing` | The forgotten leader still reaches the archives, or it would send no certificate. The group on backups must then stop, and the bundle end whole. |
| `a_leader_that_wakes_beside_old_disks_resumes_too` | Only renamed. Now `restarted_builder::a_leader_that_wakes_beside_old_disks_does_not_decide_its_link_again`. |
| `a_ledger_that_is_overridden_beside_backups_gets_its_part_of_a_forgotten_link` | The group on backups must stop and answer nothing. |
| `what_has_landed_since_the_backups_is_not_called_unknown_though_the_clocks_have_stepped_back` | The group on backups must stop and answer nothing. |
| `what_has_landed_on_a_ledger_that_the_restored_file_lacks_is_not_called_unknown` | The group on backups must stop and answer nothing. |
| `no_call_denies_what_has_landed_on_a_ledger_that_no_running_group_knows` | The group on backups must stop and answer nothing. |
| `what_has_landed_on_a_ledger_that_no_running_node_knows_is_not_called_unknown` | Was an expected failure, and now passes. |
| `a_doubted_failure_is_told_again_after_an_override_long_after_its_expiry` | Demands the true answer, not `in_doubt` or an early `pruned`. Now `restarted_builder::a_failure_is_told_again_after_a_power_cut_and_an_override_long_after_its_expiry`. |
| `nothing_stays_held_after_followers_restart_and_the_ledgers_fail_over` | Loses the witnesses' marks, since `Response::Marks` is gone. |
| `a_late_certificate_splits_nothing_though_its_ledger_fails_over_after_it_was_cleared` | The forgotten leader still reaches the archives, or it would send no certificate. The group on backups must then stop, and the bundle end whole. Now `restarted_builder::a_late_certificate_splits_nothing_though_its_ledger_fails_over_after_it_was_asked_for_its_marks`. |
| `an_id_in_doubt_after_a_restart_is_called_so_in_an_array_too` | Demands the true answer, not `in_doubt` or an early `pruned`. Now `restarted_builder::no_id_is_in_doubt_after_a_restart_though_two_ledgers_are_down`. |
| `a_ledger_that_was_asked_just_before_it_was_down_for_many_leads_takes_certificates` | Loses the witnesses' marks, since `Response::Marks` is gone. |
| `replicas_that_began_empty_remember_the_leads_that_an_uncleared_ledger_has_heard` | Loses the witnesses' marks, since `Response::Marks` is gone. Now `restarted_builder::replicas_that_began_empty_remember_the_leads_that_an_absent_ledger_has_heard`. |
| `a_ledger_that_has_seen_more_of_a_remembered_lead_is_not_cleared` | The group on backups never leads, so it must stop. The story of a ledger that is down for many leads has the rest. Now `restarted_builder::a_link_that_backups_have_open_stays_whole_though_the_group_had_just_restarted`. |
| `a_builder_group_that_was_down_during_a_change_fails_a_bundle` | Was an expected failure, and now passes. |
| `a_builder_group_that_was_down_during_a_change_lets_a_void_bundle_expire` | Was an expected failure, and now passes. |
| `a_builder_group_that_was_down_during_a_change_asks_again_when_it_is_put_back` | The group on backups must stop and answer nothing. |

### `snapshots`

| story | change |
| --- | --- |
| `a_link_that_snapshots_have_open_ends_as_the_ledger_that_was_down_has_settled_it` | The group stops at once. A purchase that was void in that link is no longer failed by the override, and must land in a later one. |
| `snapshots_split_no_link_though_their_clocks_are_not_set` | Was an expected failure, and now passes. |
| `a_ledger_on_snapshots_does_not_call_a_payment_unknown_that_it_has_applied` | Told with the archives up and with them down. |
| `a_ledger_on_snapshots_acknowledges_no_single_to_a_gateway_that_has_seen_more` | The archives are down too. |
| `a_ledger_on_snapshots_is_stopped_by_a_witness_that_it_hears_only_later` | The archives are down too. |
| `a_ledger_on_snapshots_calls_no_payment_unknown_though_its_witnesses_are_down_or_have_restarted` | Was an expected failure, and now passes. |
| `an_idle_ledger_on_snapshots_is_stopped_though_its_clocks_are_not_set` | Told with the archives up and with them down. |
| `a_ledger_on_snapshots_whose_clocks_are_not_set_is_stopped_by_a_witness_that_it_hears_only_later` | Was an expected failure, and now passes. |
| `a_ledger_on_snapshots_is_stopped_though_its_clock_has_often_leapt_before_it_hears_a_witness` | Was an expected failure, and now passes. |
| `a_pause_of_a_builder_group_leaves_nothing_held_for_a_ledger_that_is_down` | Was an expected failure, and now passes. |
| `a_ledger_on_old_disks_calls_no_payment_unknown_to_a_gateway_that_has_missed_a_change_of_leader` | The archives are down too. |
| `a_ledger_on_old_disks_tells_no_other_outcome_when_it_is_polled` | The archives are down too. |
| `a_ledger_on_snapshots_tells_no_other_outcome_in_a_notice` | The archives are down too. |

### `two_histories`

| story | change |
| --- | --- |
| `an_override_that_keeps_the_earlier_history_splits_no_bundle_of_the_later` | The gateways restart and the group is cut off from the archives too, or it would stop at once. What is sent to its second history must now have no effect. Now `two_histories::an_override_on_a_disk_of_the_earlier_history_splits_no_bundle`. |
| `an_override_that_keeps_the_later_history_splits_no_bundle_of_the_earlier` | The gateways restart and the group is cut off from the archives too, or it would stop at once. What is sent to its second history must now have no effect. Now `two_histories::an_override_on_a_disk_of_the_later_history_splits_no_bundle`. |
| `a_link_that_old_disks_have_open_is_not_decided_a_second_time` | The gateways restart and the group is cut off from the archives too, or it would stop at once. What is sent to its second history must now have no effect. |
| `an_override_finishes_a_link_that_was_decided_twice_as_a_ledger_has_settled_it` | The gateways restart and the group is cut off from the archives too, or it would stop at once. What is sent to its second history must now have no effect. |
| `a_bundle_of_the_earlier_history_is_not_called_overridden_before_all_its_ledgers_are_heard` | The gateways restart and the group is cut off from the archives too, or it would stop at once. What is sent to its second history must now have no effect. A recovery now gives silent witnesses 2 s, so the story waits for its end. |
| `a_search_that_has_passed_a_link_before_any_ledger_showed_it_open_splits_nothing` | The gateways restart and the group is cut off from the archives too, or it would stop at once. What is sent to its second history must now have no effect. Now `two_histories::two_links_of_the_earlier_history_stay_whole_that_are_open_on_different_ledgers`. |
| `a_bundle_that_the_earlier_history_had_settled_everywhere_reads_as_applied` | The gateways restart and the group is cut off from the archives too, or it would stop at once. What is sent to its second history must now have no effect. |
| `a_link_of_the_earlier_history_stays_whole_though_a_ledger_is_down_for_a_whole_retention` | The gateways restart and the group is cut off from the archives too, or it would stop at once. What is sent to its second history must now have no effect. |
| `a_link_of_the_earlier_history_stays_whole_though_the_clocks_have_stepped_back_since` | The gateways restart and the group is cut off from the archives too, or it would stop at once. What is sent to its second history must now have no effect. |
| `after_random_overrides_of_two_histories_each_bundle_is_whole` | The gateways restart and the group is cut off from the archives too. What has landed must now also read as applied. |

### `witnesses`

| story | change |
| --- | --- |
| `a_ledger_restarts_while_the_whole_builder_and_a_gateway_are_down` | The archives are down too. |
| `old_disks_do_not_lose_a_payment_that_only_gateways_have_seen_though_those_restart` | Was an expected failure, and now passes. |
| `a_new_network_begins_by_itself_whichever_side_is_late_and_whenever_it_loses_power` | The archives lose power too. |
| `a_new_network_outlasts_a_power_cut_while_only_one_side_has_marks_of_the_other` | The archives lose power too. |
| `intact_disks_go_on_by_themselves_after_any_power_cuts` | The archives lose power too. |
| `an_added_ledger_that_is_founded_again_does_not_begin_beside_a_builder_group_that_had_lost_its_name` | Was an expected failure, and now passes. |
| `a_ledger_whose_first_start_an_override_has_come_before_begins_on_the_operators_word` | A recovered witness has forgotten nothing, so the ledger must begin by itself. Now `witnesses::a_ledger_whose_first_start_an_override_has_come_before_begins_by_itself`. |
| `a_group_that_is_founded_again_with_its_witnesses_does_not_begin_anew` | Was an expected failure, and now passes. |
| `a_ledger_and_all_gateways_restart_while_the_whole_builder_is_down` | Was an expected failure, and now passes. |
| `the_operator_stands_in_for_witnesses_that_cannot_be_started` | The archives are down too. |

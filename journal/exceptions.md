# The 21 exceptions to the promises

The documents had added [21 exceptions](../checks/independent/PROMISES.md#exceptions-that-the-documents-added) to what was asked for, many of them after a failing run. This is how each has ended.
An exception of which any part remains, and might be cured, counts as **open**. Three are fixed, two are impossible to remove, and sixteen are open.

"Issue" is the number among the [known issues](../docs/reference/limits.md). [`open.md`](open.md) lists every expected failure under the same numbers, and [the index](README.md) each bug.

| | the exception | ended | what was fixed, or the argument | what is open, and its expected failure |
| --- | --- | --- | --- | --- |
| X1 | A cut that heals and strikes again takes a single past 2 s | **fixed** | [39](bugs/39-failure-detectors.md): `a_single_is_final_within_2_s_though_that_cut_heals_and_strikes_again` | |
| X2 | More than two failovers in a row, or distant replicas | **open** | Endless failovers are impossible to outlast: a leader can die each time before it commits, and telling that it has died takes time. That does not show that two is the most. | Distance. Issue 15: `a_single_outlasts_two_cuts_of_its_leader_from_the_gateways_at_80_ms_each_way`. More failovers. Issue 16: `a_single_is_final_within_2_s_through_eight_failovers` |
| X3 | Late singles under overload; singles refused after a builder outage | **open** | The refusals: [36](bugs/36-refused-after-an-outage.md). The longest single fell from 3.3 s to 2.4 s: [37](bugs/37-late-singles-under-overload.md). | Issue 13: `a_single_that_is_sent_to_a_second_gateway_is_refused_or_final_within_2_s`. `overload.toml` misses its bound. |
| X4 | Time at a frozen or cut-off gateway is not counted | **open** | A gateway now notices more kinds of bad link: [39](bugs/39-failure-detectors.md). | The simulator still excuses that time. Issue 14. |
| X5 | One replica dead and one restarting stop a group of three | **impossible** | Two of three acknowledge a write, and they may be just those two. If the restarted disk is an old copy, the two that run see exactly what they would see had the write never been made. So a design that serves with one replica down, and loses nothing to one old disk, must wait. Five replicas outlast it. | A newer wait, for a witness, is issue 10. |
| X6 | A single or a bundle fails as `held` | **open** | A single is held only if some fate of the open parts changes what it does: [20](bugs/20-false-held.md). One that needs exactly what an undecided bundle holds can only wait, fail, or risk spending it twice. | Issue 12: `a_single_with_too_many_fates_to_try_lands_while_the_link_is_open`. Issue 25: `no_rival_fails_as_held_by_a_bundle_that_never_lands` |
| X7 | A linked section is in doubt while its builder group cannot be reached | **impossible** | A ledger that has voted, and then hears nobody, sees the same whether the bundle was committed on the other ledgers or voided. Either guess can split it. Every protocol for atomic commit blocks there. | |
| X8 | Old disks on half of a group lose the last moments, or make two histories | **open** | A restarted group waits for a witness: [5](bugs/05-old-disks.md), [6](bugs/06-restored-machine.md), [9](bugs/09-marks-not-relayed.md). Every answer carries a mark. True disks are kept: [13](bugs/13-true-disk-diverged.md). | Issue 1: `old_disks_do_not_lose_a_payment_that_only_gateways_have_seen_though_those_restart` |
| X9 | After an override, bundles vanish, change status or stay half applied | **open** | A builder group asks its ledgers what it has lost: [8](bugs/08-builder-override.md). A ledger [gets its lost parts back](bugs/a-ledgers-lost-parts.md). What only the lost disks held cannot be brought back. | Issues 3 and 4: `a_lost_part_comes_back_though_a_lost_single_paid_for_it`, `a_bundle_that_neither_the_survivor_nor_a_ledger_had_is_not_called_unknown` |
| X10 | A leader that diverges answers wrongly for a moment; a liar can split a bundle | **open** | [A leader now waits for a majority to confirm its state](bugs/a-leader-that-diverges.md): `a_leader_with_another_rule_never_tells_its_outcome`. No design can make a ledger apply its own part, or [outlast a lying builder without stalling on a silent ledger](bugs/a-builder-that-decides-twice.md). | Issue 6: `a_far_builders_leader_sends_no_offer_that_its_followers_have_not_confirmed`. Issue 7: `a_builder_that_tells_two_ledgers_different_decisions_splits_no_bundle` |
| X11 | Blocks come too fast under clock steps; a slot comes twice | **open** | Too fast: [40](bugs/40-blocks-and-clock-steps.md), `blocks_come_no_more_than_5_percent_fast_under_a_staircase_of_clock_steps` | Issue 22: `no_ledger_has_two_blocks_for_one_slot`. While the lead keeps moving: `blocks_come_no_more_than_5_percent_fast_under_a_staircase_though_the_lead_keeps_moving` |
| X12 | Wrong clocks give refusals, early `expired`, late landings and long waits | **open** | One group's wrong clocks give no wrong outcome while it hears gateways that are right, but for the cases in [21](bugs/21-wrong-clocks-and-expiry.md); see also [41](bugs/41-expired-stays-pending.md). If all clocks are wrong alike, no design can tell. | Issue 8: `nothing_lands_after_its_expiry_though_all_clocks_are_behind`; and issues 18 to 20. Issue 17: `a_ledger_that_boots_an_hour_ahead_takes_good_singles`, `a_ledger_whose_clocks_are_600_ms_off_takes_bundles` |
| X13 | What expired during an outage stays pending | **open** | After one group's outage: [41](bugs/41-expired-stays-pending.md), `what_expired_during_one_groups_outage_fails_as_soon_as_it_is_back` | Issue 20: `what_expired_during_an_outage_of_the_whole_network_fails_within_30_s` |
| X14 | A leader cut from its callers, a silent ledger or a far one delays bundles | **open** | The far ledger: [29](bugs/29-bundles-that-only-expired.md). A slow one: [38](bugs/38-a-slow-ledger.md). | Issue 15: `bundles_land_while_a_cut_comes_and_goes_at_50_ms_each_way`, `bundles_land_through_two_relays_at_80_ms_each_way`. Issue 27: `a_ledger_that_falls_silent_delays_no_bundle_that_does_not_touch_it` |
| X15 | Bundles are refused after a builder outage | **open** | [36](bugs/36-refused-after-an-outage.md): `builder-outage.toml` allows no refusal, and met that in three runs of three on 32 cores. | On seven cores it still refuses bundles. Issue 26: `a_burst_of_bundles_is_not_refused_after_a_short_failover` |
| X16 | A chained bundle fails for funds through others' faults; groups do not chain on each other | **open** | A ledger that is silent for up to five slots: [38](bugs/38-a-slow-ledger.md), `a_chain_outlasts_a_ledger_that_is_silent_for_one_slot_or_for_three` | Issue 23: `a_chain_outlasts_a_ledger_that_is_late_for_four_slots`. Issue 24: `a_bundle_spends_in_one_slot_what_another_groups_bundle_brings` |
| X17 | A replica that missed `replace-host` stays out, and the command succeeds all the same | **fixed** | [25](bugs/25-missed-replacement.md), [22](bugs/22-revoked-before-removed.md) and [18](bugs/18-done-with-work-undone.md): `a_replica_that_missed_replace_host_rejoins…`, `a_replaced_machine_that_comes_back…`, `replace_host_fails_if_it_leaves…` | Only a revoked machine that *lies* about addresses can still keep one out until `finish`. |
| X18 | A subscriber is not told when its gateway has lost some groups | **fixed** | [42](bugs/42-silent-and-stale-gateways.md): `a_subscriber_is_told_…` | |
| X19 | One stranger can exhaust a gateway, and keep out honest bundles | **open** | Memory: [31](bugs/31-a-gateways-memory.md). Connections and waits: [34](bugs/34-connections-and-waits.md). An empty key: [35](bugs/35-backlogs-of-down-ledgers.md). A stranger with as many addresses as there are seats looks exactly like that many clients. | Issues 29 and 30: `a_key_with_a_little_money_does_not_fill_the_backlog_of_a_down_ledger`, `strangers_at_70_addresses_…`, `a_stranger_behind_the_same_proxy_…` |
| X20 | A ledger can stop the pruning of links; builder groups are not isolated | **open** | A ledger that is cut off: [43](bugs/43-pruning-of-links.md). A costly builder: [28](bugs/28-a-costly-builder.md). | Issue 31: `a_ledger_that_never_shows_its_marks_after_a_restart_…`. Issue 32: `a_builder_group_that_withholds_its_decision_holds_up_no_bundle_of_another` |
| X21 | `--found` on emptied hosts begins anew in silence | **open** | One founder beside an empty disk: [10](bugs/10-founded-again.md). One group that has its disks, or a note in the host's folder, stops a second founding. With none of them, nothing is left that could tell. | Issue 5: `a_group_that_is_founded_again_with_its_witnesses_does_not_begin_anew` |

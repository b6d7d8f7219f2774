//! A builder group is overridden beside a silent ledger, a thief, or a second loss.

use std::sync::Arc;

use sb_client::api::{Cancel, GetReceipt, GetStatus, WaitForOutcome};
use sb_group::{Message, RecoveryStatus, Request, SignedMark};
use sb_protocol::{BundleId, GroupKey, Hasher, Name, Network, NodeId, Status, Step};
use sb_replica::{
    Mark, Operation,
    probe::{Position, Progress},
};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, FEES, PAYMENTS, SHOP, THREE_LEDGERS, TICKETS,
    chance::tell_each,
    clocks::pay_on,
    is_certificate, is_offer,
    machines::{boot, follower, kill, kill_all_but, kill_peers, override_on},
    messages::{is_vote, request},
    purchases::{
        assert_applied, assert_only_told, buy, ending, lose_a_cancelled_purchase, pay_twice, purchase, start,
    },
};

/// The most weight that a builder group keeps for one ledger that is down.
const MAX_BACKLOG: usize = 200_000;
const FOUR_PAYMENTS: [(Name, usize); 4] = [(PAYMENTS, 0), (PAYMENTS, 1), (PAYMENTS, 2), (PAYMENTS, 3)];
const SILENT: [Name; 2] = [Name::new("payments-2"), Name::new("payments-3")];

/// Sends bundles that touch `ledger` for so many seconds, 40,000 of weight in each. Returns the weight that was acknowledged.
fn flood(story: &mut Story, ledger: Name, seconds: usize) -> usize {
    flood_from(story, 3, ledger, seconds)
}

fn flood_from(story: &mut Story, user: u64, ledger: Name, seconds: usize) -> usize {
    let payer = Story::user(user);
    let steps = [CASH, CASH, CASH, ledger].map(|ledger| Step::transfer(ledger, payer.address(), SHOP, 1));
    let second = |_| {
        let bundles: Vec<_> = (0..10_000).map(|_| story.sign(&payer, 500, steps.to_vec())).collect();
        story.wait_ms(1000);
        story.send_all(&bundles).len() * steps.len()
    };
    (0..seconds).map(second).sum()
}

#[track_caller]
fn assert_other_ledgers_serve(story: &mut Story) {
    let payments = pay_twice(story, 2);
    let id = story.send(&payments).expect("a bundle of two healthy ledgers is taken");
    story.wait_ms(3000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
}

/// One backlog is from before the override, and the other from after it. Together they are more than a slot takes.
#[test]
fn the_backlogs_of_ledgers_that_are_down_at_an_override_keep_out_no_other_bundle() {
    let (mut story, survivor) = start(Story::network(&FOUR_PAYMENTS));
    kill(&mut story, &SILENT);
    flood(&mut story, SILENT[0], 4);
    override_on(&mut story, survivor);
    flood(&mut story, SILENT[1], 4);
    story.wait_ms(3000);
    assert_eq!(flood(&mut story, FEES, 1), 40_000, "bundles of two healthy ledgers are refused");
    assert_other_ledgers_serve(&mut story);
}

/// The leader after the restart must count the backlog that it finds.
#[test]
fn a_ledger_that_answers_only_pings_after_an_override_gets_no_larger_backlog_than_one_that_is_down() {
    let (mut story, survivor) = start(Story::network(&FOUR_PAYMENTS));
    kill_all_but(&mut story, survivor);
    story.lose(|_, _, to, message| to.group == SILENT[0] && request(message).is_some());
    story.begin_recovery(survivor);
    story.wait_ms(3000);
    let mut taken = flood(&mut story, SILENT[0], 5);
    story.kill(survivor);
    story.boot(survivor);
    story.wait_ms(5000);
    taken += flood(&mut story, SILENT[0], 1);
    assert!(taken <= MAX_BACKLOG, "{taken} of weight was taken");
    assert_other_ledgers_serve(&mut story);
}

#[test]
fn a_bundle_is_final_soon_after_its_expiry_though_a_ledger_is_down_since_before_an_override() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    kill(&mut story, &[TICKETS]);
    override_on(&mut story, survivor);
    let purchase = purchase(&mut story, 1, 5);
    let id = story.send(&purchase).unwrap();
    assert_eq!(story.tally(&[id]), [("pending", 1)].into());
    assert_ends(&mut story, id);
}

#[track_caller]
fn assert_ends(story: &mut Story, id: BundleId) {
    story.wait_ms(30_000);
    let status = story.ask(0, GetStatus { id }).map(|it| it.status);
    assert!(matches!(status, Ok(Status::Failed(_))), "it has long expired, and reads as {status:?}");
}

#[test]
fn a_bundle_from_before_an_override_is_final_soon_after_its_expiry_though_a_ledger_is_down() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    kill(&mut story, &[TICKETS]);
    let purchase = purchase(&mut story, 1, 20);
    let id = story.send(&purchase).unwrap();
    override_on(&mut story, survivor);
    assert_ends(&mut story, id);
}

#[test]
fn a_bundle_is_final_soon_after_its_expiry_though_one_ledger_is_down_and_the_other_was_overridden() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let behind = follower(&mut story, CASH);
    override_on(&mut story, behind);
    kill(&mut story, &[TICKETS]);
    override_on(&mut story, survivor);
    let purchase = purchase(&mut story, 1, 5);
    let id = story.send(&purchase).unwrap();
    assert_ends(&mut story, id);
}

#[test]
fn a_key_with_no_money_does_not_fill_the_backlog_of_a_ledger_that_is_down_since_before_an_override() {
    let (mut story, survivor) = start(Story::network(&FOUR_PAYMENTS));
    kill(&mut story, &[SILENT[0]]);
    override_on(&mut story, survivor);
    flood_from(&mut story, 99, SILENT[0], 6);
    story.wait_ms(2000);
    assert!(flood(&mut story, SILENT[0], 1) > 0, "the backlog is full");
}

/// The purchase has landed on both ledgers, or is open on `CASH`, and the survivor never had it.
#[test]
fn a_bundle_that_a_silent_ledger_has_applied_does_not_fail_when_it_is_sent_again() {
    for is_open in [false, true] {
        let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
        story.lose(move |_, from, to, message| {
            [from, to].contains(&survivor) || is_open && to.group == CASH && is_certificate(message)
        });
        let purchase = purchase(&mut story, 1, 20);
        let id = story.send(&purchase).unwrap();
        story.wait_ms(1500);
        assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "the story needs a commit");
        kill(&mut story, &[TICKETS]);
        override_on(&mut story, survivor);
        drop(story.send(&purchase));
        story.wait_ms(30_000);
        assert_eq!(story.tally(&[id]), [("applied", 1)].into());
        boot(&mut story, &[TICKETS]);
        story.wait_ms(5000);
        assert_applied(&mut story, id);
    }
}

#[test]
fn a_bundle_that_no_ledger_has_staged_expires_while_they_are_all_down() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    kill(&mut story, &[CASH, TICKETS]);
    let purchases = [1, 2].map(|buyer| purchase(&mut story, buyer, 5));
    let ids = story.send_all(&purchases);
    let cancellation = Story::user(2).cancel(purchases[1].bundle.network, ids[1]);
    assert!(matches!(story.ask(0, Cancel { cancellation }).unwrap().status, Status::Failed(_)));
    story.wait_ms(7000);
    assert_eq!(story.tally(&ids), [("cancelled", 1), ("expired", 1)].into());
}

/// The ledger drops the staged bundle after 30 s, and moves that record to its disk while the part is open.
#[test]
fn a_part_that_lands_after_its_bundle_was_dropped_reads_as_included() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
    let purchases = [(1, 3), (2, 40), (3, 300)].map(|(buyer, life_s)| purchase(&mut story, buyer, life_s));
    let ids = story.send_all(&purchases);
    story.wait_ms(120_000);
    story.heal();
    for node in story.members(TICKETS) {
        story.wait_ms(3000);
        ids.iter().for_each(|&id| assert_applied(&mut story, id));
        story.kill(node);
        story.boot(node);
    }
}

/// Tells each ledger that the group is in epoch 5.
fn claim_an_epoch(story: &mut Story, thief: NodeId, key: &GroupKey) {
    let request = Request::Recall(Vec::new());
    claim_an_epoch_with(story, thief, key, request);
}

fn claim_an_epoch_with(story: &mut Story, thief: NodeId, key: &GroupKey, request: Request) {
    let progress = Progress { epoch: 5, position: Position { term: 1, index: 1 } };
    let mark = SignedMark::new(
        key,
        &Story::network(&THREE_LEDGERS),
        BUILDER,
        Mark { progress, lead: 1, fingerprint: Default::default() },
    );
    let request = Arc::new(request);
    for to in [CASH, FEES, TICKETS].map(|ledger| story.leader(ledger)) {
        story.forge(
            thief,
            to,
            &Message::Call { serial: 1, request: request.clone(), mark: Some(mark), shown: Vec::new() },
        );
    }
    story.wait_ms(2000);
}

#[test]
fn an_epoch_that_the_group_has_not_signed_shuts_nobody_out() {
    let (mut story, thief) = start(Story::network(&THREE_LEDGERS));
    claim_an_epoch(&mut story, thief, &GroupKey::from_secret([7; 32]));
    assert_other_ledgers_serve(&mut story);
}

#[test]
fn an_unsigned_epoch_in_any_call_leaves_no_link_open() {
    let (mut story, thief) = start(Story::network(&THREE_LEDGERS));
    let id = buy(&mut story, 1);
    story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
    story.wait_ms(1000);
    for request in [
        Request::Stage { bundles: Vec::new().into(), forget: Vec::new() },
        Request::Recall(vec![id]),
        Request::Pass { slot: 0 },
        Request::OpenLinks,
    ] {
        claim_an_epoch_with(&mut story, thief, &GroupKey::from_secret([7; 32]), request);
    }
    story.heal();
    story.wait_ms(3000);
    assert_applied(&mut story, id);
    assert_other_ledgers_serve(&mut story);
}

#[test]
fn an_override_gets_past_an_epoch_that_a_thief_has_signed() {
    let (mut story, thief) = start(Story::network(&THREE_LEDGERS));
    let id = buy(&mut story, 1);
    story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
    story.wait_ms(1000);
    claim_an_epoch(
        &mut story,
        thief,
        &GroupKey::from_secret(Hasher::new("sim-key").name(BUILDER).finish().0),
    );
    story.heal();
    story.kill(thief);
    story.wait_ms(3000);
    // The ledgers are witnesses, so the signed mark has stopped the group.
    let kept: Vec<_> = story.members(BUILDER).into_iter().filter(|&it| it != thief).collect();
    story.kill(kept[1]);
    story.wait_ms(3000);
    story.begin_recovery(kept[0]);
    let status = story.await_recovery(kept[0]);
    assert!(matches!(&status, RecoveryStatus::Refused(reason) if reason.contains("lead 1)")), "{status:?}");
    assert!(story.operate(kept[0], Operation::CallForged(1)));
    story.begin_recovery(kept[0]);
    story.revise(|network| network.builders[0].members = vec![kept[0].number]);
    story.wait_ms(8000);
    assert_applied(&mut story, id);
    assert_other_ledgers_serve(&mut story);
}

/// The first survivor is lost too, before the network file says anything of it.
#[test]
fn a_cancelled_bundle_does_not_land_after_a_second_override_on_a_replica_that_the_first_had_retired() {
    let (mut story, first) = start(Story::network(&THREE_LEDGERS));
    let second = story.leader(BUILDER);
    kill_all_but(&mut story, first);
    story.begin_recovery(first);
    story.wait_ms(5000);
    let purchase = purchase(&mut story, 1, 60);
    story.close_slot();
    let id = story.send(&purchase).unwrap();
    let cancellation = Story::user(1).cancel(purchase.bundle.network, id);
    assert!(matches!(story.ask(0, Cancel { cancellation }).unwrap().status, Status::Failed(_)));
    story.kill(first);
    story.boot(second);
    story.wait_ms(5000);
    story.begin_recovery(second);
    story.wait_ms(5000);
    story.send(&purchase).unwrap();
    assert_other_ledgers_serve(&mut story);
    assert_eq!(story.tally(&[id]), [("cancelled", 1)].into());
}

#[test]
fn a_cancelled_bundle_does_not_land_after_its_ledgers_are_overridden_without_a_loss() {
    let (mut story, purchase, id) = lose_a_cancelled_purchase();
    for ledger in [CASH, TICKETS] {
        let survivor = follower(&mut story, ledger);
        override_on(&mut story, survivor);
    }
    story.send(&purchase).unwrap();
    assert_other_ledgers_serve(&mut story);
    assert_eq!(story.tally(&[id]), [("cancelled", 1)].into());
}

/// `TICKETS` is cut off, so only `CASH` stages the purchase.
#[test]
fn a_cancelled_bundle_does_not_land_though_the_only_ledger_that_had_staged_it_loses_that() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let behind = follower(&mut story, CASH);
    story.lose(move |_, from, to, _| {
        [from, to].iter().any(|it| [survivor, behind].contains(it) || it.group == TICKETS)
    });
    let purchase = purchase(&mut story, 1, 60);
    story.close_slot();
    let id = story.send(&purchase).unwrap();
    let cancellation = Story::user(1).cancel(purchase.bundle.network, id);
    assert!(matches!(story.ask(0, Cancel { cancellation }).unwrap().status, Status::Failed(_)));
    kill_peers(&mut story, survivor);
    override_on(&mut story, behind);
    override_on(&mut story, survivor);
    story.send(&purchase).unwrap();
    story.wait_ms(3000);
    assert_eq!(ending(&mut story, id, [CASH, TICKETS]), ([false; 2], false), "it was cancelled");
}

/// Neither the builder group's survivor nor that of `TICKETS` has the purchase, which was told as applied.
fn lose_a_purchase_twice(settles: bool) -> (Story, BundleId, [NodeId; 2]) {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let survivors = [follower(&mut story, TICKETS), survivor];
    story.lose(move |_, from, to, message| {
        [from, to].iter().any(|it| survivors.contains(it)) || !settles && is_certificate(message)
    });
    let id = buy(&mut story, 1);
    story.wait_ms(1000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
    let lost = [TICKETS, BUILDER].map(|group| story.members(group)).concat();
    lost.into_iter().filter(|id| !survivors.contains(id)).for_each(|id| story.kill(id));
    story.heal();
    story.wait_ms(3000);
    (story, id, survivors)
}

#[test]
fn a_bundle_that_one_ledger_has_applied_is_not_called_unknown_on_the_word_of_one_that_was_overridden() {
    let (mut story, id, survivors) = lose_a_purchase_twice(true);
    story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, CASH));
    survivors.into_iter().for_each(|id| story.begin_recovery(id));
    assert_only_told(&mut story, id, Status::Applied { at: 1 });
    story.heal();
    story.wait_ms(10_000);
    assert_applied(&mut story, id);
}

#[test]
fn a_bundle_that_was_told_as_applied_lands_though_no_ledger_has_settled_it_and_one_has_lost_it() {
    let (mut story, id, survivors) = lose_a_purchase_twice(false);
    survivors.into_iter().for_each(|id| story.begin_recovery(id));
    story.wait_ms(10_000);
    let ending = ending(&mut story, id, [CASH, TICKETS]);
    assert_ne!(ending, ([false; 2], false), "it was told as applied, and is on no ledger");
    assert_eq!(ending, ([true; 2], true));
}

/// The survivor's own record of the link says that the purchase is void.
#[test]
fn a_part_that_only_a_deposed_leader_had_voided_comes_back_when_its_ledger_loses_it() {
    for is_behind_early in [true, false] {
        let (mut story, _) = start(Story::network(&THREE_LEDGERS));
        let (survivor, behind) = (story.leader(BUILDER), follower(&mut story, TICKETS));
        let id = buy(&mut story, 1);
        let mut cut_at_ms = u64::MAX;
        story.lose(move |now_ms, from, to, message| {
            if is_offer(message) {
                cut_at_ms = cut_at_ms.min(now_ms + 400);
            }
            let is_cut = now_ms >= cut_at_ms && [from, to].contains(&survivor);
            let is_behind = is_behind_early && [from, to].contains(&behind);
            is_cut || is_behind || to == survivor && is_vote(message) || is_certificate(message)
        });
        story.wait_ms(3000);
        assert_eq!(story.tally(&[id]), [("applied", 1)].into());
        kill_peers(&mut story, survivor);
        story.lose(move |_, from, to, _| [from, to].contains(&behind));
        story.wait_ms(3000);
        story.begin_recovery(survivor);
        story.wait_ms(5000);
        assert_applied(&mut story, id);
        assert_other_ledgers_serve(&mut story);
        override_on(&mut story, behind);
        assert_applied(&mut story, id);
        assert!(story.ask(0, GetReceipt { id }).is_ok());
    }
}

/// Sends a payment on `ledgers` as soon as `group` is recovered, at each tenth of a slot. It must be applied within `bound_ms`.
fn assert_in_time_just_after_an_override(group: Name, ledgers: &[Name], bound_ms: u64) {
    tell_each(
        (0..1000).step_by(100).flat_map(|age_ms| [1, 20].map(|delay_ms| (age_ms, delay_ms))),
        |(age_ms, delay_ms)| {
            let (mut story, _) = start(Network { delay_ms, ..Story::network(&THREE_LEDGERS) });
            let survivor = follower(&mut story, group);
            kill_all_but(&mut story, survivor);
            story.wait_until_slot_age(age_ms);
            story.recover(survivor);
            let (payment, sent_ms) = (pay_on(&mut story, ledgers, 60), story.now_ms());
            let id = story.send(&payment).unwrap();
            let status = story.ask(0, WaitForOutcome { id, timeout_ms: None }).unwrap().status;
            let wait_ms = story.now_ms() - sent_ms;
            assert!(
                matches!(status, Status::Applied { .. }) && wait_ms <= bound_ms,
                "{status:?} after {wait_ms} ms"
            );
        },
    );
}

#[test]
fn a_single_at_any_moment_just_after_an_override_of_its_ledger_is_final_within_2_s() {
    assert_in_time_just_after_an_override(CASH, &[CASH], 2000);
}

#[test]
fn a_bundle_at_any_moment_just_after_an_override_of_one_of_its_groups_lands_within_3_s() {
    for group in [BUILDER, CASH] {
        assert_in_time_just_after_an_override(group, &[CASH, FEES], 3000);
    }
}

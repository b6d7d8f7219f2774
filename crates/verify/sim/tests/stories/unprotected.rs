//! What is told while the archives are out of reach, and what a recovery makes of that.
//!
//! These are mostly about what it must list. `tails` has what it brings back.

use std::{cell::Cell, collections::BTreeMap, rc::Rc};

use sb_client::{
    ApiError,
    api::{Cancel, GetBlock, GetHead, GetPart, GetReceipt, GetStatus, SendBundle, WaitForOutcome},
};
use sb_group::{Message, NotedSingle, RecoveryStatus, Request, WitnessMessage};
use sb_host::MemoryDisk;
use sb_protocol::{
    BundleId, Certificate, Decision, Failure, Name, Network, NodeId, PartStatus, Reason, SignedBundle,
    Status, Step,
};
use sb_replica::Operation;
use sb_sim::Story;

use crate::{
    BUILDER, CASH, CASH_AND_TICKETS, SHOP, TICKETS, buy_seats, genesis,
    machines::{back_up, boot, follower, grow_back, has_stopped, kill, nodes, put_back, switch_off},
    messages::{is_certificate, is_offer, is_vote, request},
};

const ARCHIVES: Name = Story::ARCHIVES;
const GATEWAYS: Name = NodeId::GATEWAYS;
pub(crate) const CASH_0: NodeId = NodeId { group: CASH, number: 0 };
const BUILDER_0: NodeId = NodeId { group: BUILDER, number: 0 };

pub(crate) fn start(seed: u64) -> Story {
    Story::start(seed, Story::network(&CASH_AND_TICKETS), genesis(2, 1_000_000))
}

/// Only its gateways' notes are of use.
pub(crate) fn start_with_damaged_tails(seed: u64) -> Story {
    Story::start_with_damaged_tails(seed, Story::network(&CASH_AND_TICKETS), genesis(2, 1_000_000))
}

pub(crate) fn payment(story: &mut Story, amount: u64) -> SignedBundle {
    story.sign(&Story::user(1), 60, vec![Step::transfer(CASH, Story::user(1).address(), SHOP, amount)])
}

fn purchase(story: &mut Story, seat: u32) -> SignedBundle {
    story.sign(&Story::user(1), 120, buy_seats(Story::user(1).address(), CASH, seat, 1))
}

pub(crate) fn outcome(story: &mut Story, gateway: u16, id: BundleId) -> Status {
    story.ask(gateway, WaitForOutcome { id, timeout_ms: None }).unwrap().status
}

/// Sends `signed`, and waits until it is applied.
#[track_caller]
pub(crate) fn land(story: &mut Story, gateway: u16, signed: SignedBundle) -> NotedSingle {
    let id = story.ask(gateway, SendBundle { bundle: signed.clone().into() }).unwrap();
    let status = outcome(story, gateway, id);
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
    NotedSingle { id, status, body: Some(signed) }
}

#[track_caller]
pub(crate) fn pay(story: &mut Story, gateway: u16, amount: u64) -> NotedSingle {
    let signed = payment(story, amount);
    land(story, gateway, signed)
}

#[track_caller]
fn buy(story: &mut Story, seat: u32) -> BundleId {
    let signed = purchase(story, seat);
    land(story, 0, signed).id
}

pub(crate) fn cut_off_from_archives(story: &mut Story, group: Name) {
    story.lose(move |_, from, to, _| (from.group, to.group) == (group, ARCHIVES));
}

pub(crate) fn lose_every_disk(story: &mut Story, group: Name) {
    switch_off(story, &[group]);
    nodes(story, &[group]).into_iter().for_each(|id| story.wipe(id));
    story.heal();
    boot(story, &[group]);
    story.wait_ms(1000);
}

pub(crate) fn restart(story: &mut Story, groups: &[Name]) {
    switch_off(story, groups);
    boot(story, groups);
    story.wait_ms(3000);
}

/// A builder group that hears such a mark stops a ledger that is put back, before it can fork.
pub(crate) fn is_unprotected_mark(message: Option<&Message>) -> bool {
    matches!(message, Some(Message::WitnessMessage(WitnessMessage::Unprotected(_))))
}

/// Begins a recovery, and waits until it has ended or needs the operator.
pub(crate) fn try_recovery(story: &mut Story, id: NodeId) -> RecoveryStatus {
    story.begin_recovery(id);
    story.wait_for("the recovery", |story| {
        !matches!(story.recovery(id), None | Some(RecoveryStatus::Working(_) | RecoveryStatus::Prepared))
    });
    story.recovery(id).unwrap()
}

pub(crate) fn consent(story: &mut Story, id: NodeId) {
    assert!(story.operate(id, Operation::AcceptLoss));
    story.finish_recovery(id);
    story.wait_ms(1000);
}

#[track_caller]
pub(crate) fn recover_whole(story: &mut Story, id: NodeId) {
    let status = try_recovery(story, id);
    assert!(matches!(status, RecoveryStatus::Done { lost: 0, is_complete: true, .. }), "{status:?}");
    story.finish_recovery(id);
    story.wait_ms(1000);
}

/// Nothing is listed, but a gateway is down or has restarted.
#[track_caller]
pub(crate) fn recover_in_doubt(story: &mut Story, id: NodeId) {
    assert_eq!(try_recovery(story, id), RecoveryStatus::NeedsConsent { lost: 0, is_complete: false });
    consent(story, id);
}

#[test]
fn lost_singles_are_listed_with_their_bodies_and_fail_for_good() {
    let mut story = start_with_damaged_tails(0);
    let kept = pay(&mut story, 0, 1);
    cut_off_from_archives(&mut story, CASH);
    let first = pay(&mut story, 0, 10);
    restart(&mut story, &[GATEWAYS]);
    let mut lost = [first, pay(&mut story, 0, 20), pay(&mut story, 1, 100)];
    lost.sort_by_key(|it| it.id);
    lose_every_disk(&mut story, CASH);
    restart(&mut story, &[GATEWAYS]);

    let asks = RecoveryStatus::NeedsConsent { lost: 3, is_complete: false };
    assert_eq!(try_recovery(&mut story, CASH_0), asks);
    story.wait_ms(10_000);
    assert_eq!((story.recovery(CASH_0), story.lost_singles(CASH_0)), (Some(asks.clone()), lost.to_vec()));

    // The operator may think again, and choose another replica.
    let survivor = NodeId { number: 1, ..CASH_0 };
    story.kill(CASH_0);
    assert_eq!(try_recovery(&mut story, survivor), asks);
    consent(&mut story, survivor);
    for NotedSingle { id, body, .. } in lost {
        assert_eq!(story.send(&body.unwrap()), Ok(id));
        assert_eq!(outcome(&mut story, 0, id), Status::Failed(Failure::whole(Reason::Lost)));
    }
    pay(&mut story, 1, 1000);
    assert_eq!((story.status(kept.id), story.balance(CASH, SHOP)), (kept.status, Ok(1001)));
    assert_eq!([0, 1].map(|it| story.gateway(it).notes_bytes), [0, 0]);
}

#[test]
fn an_archived_single_runs_again_only_if_nobody_has_heard_its_outcome() {
    for is_heard in [true, false] {
        let mut story = start_with_damaged_tails(1);
        story.have_singles_wait_for_the_cut();
        story.wait_until_slot_age(100);
        let signed = payment(&mut story, 1);
        let id = story.send(&signed).unwrap();
        cut_off_from_archives(&mut story, CASH);
        if !is_heard {
            story.kill(NodeId::gateway(0));
        }
        story.wait_ms(2000);
        lose_every_disk(&mut story, CASH);
        boot(&mut story, &[GATEWAYS]);

        let asks = RecoveryStatus::NeedsConsent { lost: is_heard.into(), is_complete: is_heard };
        assert_eq!(try_recovery(&mut story, CASH_0), asks);
        consent(&mut story, CASH_0);
        story.wait_ms(2000);
        assert_eq!(story.tally(&[id]), [(if is_heard { "lost" } else { "applied" }, 1)].into());
        assert_eq!(story.balance(CASH, SHOP), Ok((!is_heard).into()));
    }
}

#[test]
fn the_list_is_incomplete_if_only_a_block_has_shown_the_outcome_of_an_archived_single() {
    let mut story = start_with_damaged_tails(9);
    story.have_singles_wait_for_the_cut();
    story.wait_until_slot_age(100);
    let signed = payment(&mut story, 1);
    let id = story.send(&signed).unwrap();
    story.lose(|_, from, to, _| from.group == CASH && (to.group == ARCHIVES || to == NodeId::gateway(0)));
    // A block that takes rounds is sealed at its slot's end.
    story.wait_ms(if story.has_rounds() { 2300 } else { 1300 });
    let height = story.ask(1, GetHead { ledger: CASH }).unwrap().height;
    assert_eq!(story.ask(1, GetBlock { ledger: CASH, height }).unwrap().own[0].id, id);

    // By then a second run would fail it as expired.
    lose_every_disk(&mut story, CASH);
    story.wait_ms(70_000);
    assert_eq!(
        try_recovery(&mut story, CASH_0),
        RecoveryStatus::NeedsConsent { lost: 0, is_complete: false }
    );
}

/// A payment is told unprotected through gateway 1. Its ledger is then put back, and serves gateway 0 until the payment's
/// second of expiry is closed. The client may have sent it there again.
fn go_on_until_a_lost_single_has_expired(is_sent_again: bool) -> (Story, NotedSingle) {
    let mut story = start(10);
    switch_off(&mut story, &[ARCHIVES]);
    story.wait_ms(1000);
    let backups = back_up(&story, &[CASH]);
    let (signed, of_the_same_expiry) = (payment(&mut story, 1), payment(&mut story, 2));
    let hide_from = |story: &mut Story, number| {
        let gateway = NodeId::gateway(number);
        story.heal();
        story.lose(move |_, from, to, it| [from, to].contains(&gateway) || is_unprotected_mark(it));
    };
    hide_from(&mut story, 0);
    let lost = land(&mut story, 1, signed.clone());

    switch_off(&mut story, &[CASH]);
    hide_from(&mut story, 1);
    put_back(&mut story, &backups);
    boot(&mut story, &[CASH, ARCHIVES]);
    story.wait_ms(5000);
    land(&mut story, 0, if is_sent_again { signed } else { of_the_same_expiry });
    story.wait_ms(80_000);
    story.heal();
    story.wait_ms(3000);
    assert!(has_stopped(&story, CASH));
    assert_eq!(
        try_recovery(&mut story, CASH_0),
        RecoveryStatus::NeedsConsent { lost: 1, is_complete: false }
    );
    (story, lost)
}

#[test]
fn a_lost_single_is_not_called_never_though_its_ledger_has_gone_on_from_old_disks_until_it_expired() {
    let (mut story, lost) = go_on_until_a_lost_single_has_expired(false);
    assert_eq!(story.lost_singles(CASH_0)[0], lost);
    consent(&mut story, CASH_0);
    assert_eq!(story.tally(&[lost.id]), [("lost", 1)].into());
}

#[test]
fn a_single_that_old_disks_have_landed_in_another_block_is_listed_with_that_and_not_as_lost() {
    let (mut story, told) = go_on_until_a_lost_single_has_expired(true);
    let [listed] = &story.listed_singles(CASH_0)[..] else { panic!("one is listed") };
    assert_eq!((&listed.told, story.lost_singles(CASH_0)), (&told, Vec::new()));
    consent(&mut story, CASH_0);
    assert_eq!(story.status(told.id), Status::Applied { at: listed.landed_at.unwrap() });
}

#[test]
fn nothing_is_listed_if_the_archives_have_caught_up_or_the_survivor_has_the_log() {
    recover_with_nothing_listed(start);
    recover_with_nothing_listed(start_with_damaged_tails);
}

fn recover_with_nothing_listed(start: fn(u64) -> Story) {
    for (has_survivor, do_gateways_restart) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut story = start(2);
        cut_off_from_archives(&mut story, CASH);
        let paid = pay(&mut story, 0, 1);
        let survivor = follower(&mut story, CASH);
        if has_survivor {
            story.wait_ms(200);
            switch_off(&mut story, &[CASH]);
            story.heal();
            story.boot(survivor);
        } else {
            story.heal();
            story.wait_ms(1000);
            lose_every_disk(&mut story, CASH);
        }
        if do_gateways_restart {
            restart(&mut story, &[GATEWAYS]);
            recover_in_doubt(&mut story, survivor);
        } else {
            story.wait_ms(3000);
            recover_whole(&mut story, survivor);
        }
        assert_eq!(story.status(paid.id), paid.status);
    }
}

#[test]
fn without_a_gateways_notes_the_list_is_incomplete_and_ids_of_that_time_are_in_doubt() {
    recover_without_a_gateways_notes(start);
    recover_without_a_gateways_notes(start_with_damaged_tails);
}

fn recover_without_a_gateways_notes(start: fn(u64) -> Story) {
    // Only the disk that is about to be lost gets the tail.
    let cut_off = |story: &mut Story, keeper: Option<NodeId>| {
        story.lose(move |_, from, to, message| {
            use sb_group::Message::{Copy, Relayed, Tail};
            let may_be_tail = to.is_gateway() && matches!(message, Some(Tail(_) | Copy(_) | Relayed { .. }));
            (from.group, to.group) == (CASH, ARCHIVES) || Some(to) != keeper && may_be_tail
        })
    };
    for (is_back, is_emptied) in [(false, false), (true, true), (true, false)] {
        let mut story = start(3);
        let old_disk = if is_emptied { MemoryDisk::new() } else { story.back_up(NodeId::gateway(1)) };
        cut_off(&mut story, Some(NodeId::gateway(1)));
        let [resent, left] = [1, 10].map(|amount| pay(&mut story, 1, amount));
        story.kill(NodeId::gateway(1));
        cut_off(&mut story, None);
        if is_back {
            story.swap_disk(NodeId::gateway(1), &old_disk);
            story.wait_ms(1);
            story.boot(NodeId::gateway(1));
            story.wait_ms(2000);
        }
        lose_every_disk(&mut story, CASH);
        assert_eq!(
            try_recovery(&mut story, CASH_0),
            RecoveryStatus::NeedsConsent { lost: 0, is_complete: false }
        );
        consent(&mut story, CASH_0);
        grow_back(&mut story, CASH_0);

        // The marks on that gateway's disk stop neither a leader nor replicas that start.
        switch_off(&mut story, &[CASH]);
        boot(&mut story, &[GATEWAYS, CASH]);
        story.wait_ms(4000);
        assert_eq!(story.ask(1, GetStatus { id: resent.id }), Err(ApiError::InDoubt));
        land(&mut story, 1, resent.body.unwrap());
        assert_eq!(story.gateway(1).notes_bytes, 0);

        story.wait_ms(70_000);
        restart(&mut story, &[CASH]);
        let cancellation = Story::user(1).cancel(Name::new("simulated"), left.id);
        assert_eq!(story.ask(0, GetStatus { id: left.id }), Err(ApiError::InDoubt));
        assert_eq!(story.ask(0, GetReceipt { id: left.id }), Err(ApiError::InDoubt));
        assert_eq!(story.ask(0, Cancel { cancellation }), Err(ApiError::InDoubt));
        assert_eq!(story.send(&left.body.unwrap()), Err(ApiError::InDoubt));
        assert_eq!(story.balance(CASH, SHOP), Ok(1));

        let steps = payment(&mut story, 1).bundle.steps;
        let later = story.sign(&Story::user(1), Network::LONGEST_LIFETIME_S, steps);
        assert_eq!(
            story.status(later.bundle.id(&Story::network(&CASH_AND_TICKETS)).unwrap()),
            Status::Unknown
        );
    }
}

/// A payment is told unprotected while its ledger reaches only the groups that `hear` it. All gateways are then put back.
fn override_with_gateways_put_back(hear: &'static [Name]) -> RecoveryStatus {
    let mut story = start(11);
    let backups = back_up(&story, &[GATEWAYS]);
    story.lose(|_, from, to, _| from.group == CASH && !hear.contains(&to.group));
    pay(&mut story, 0, 1);
    switch_off(&mut story, &[GATEWAYS]);
    lose_every_disk(&mut story, CASH);
    put_back(&mut story, &backups);
    restart(&mut story, &[GATEWAYS]);
    try_recovery(&mut story, CASH_0)
}

#[test]
fn the_list_is_incomplete_though_every_gateway_is_put_back() {
    let asks = RecoveryStatus::NeedsConsent { lost: 0, is_complete: false };
    assert_eq!(override_with_gateways_put_back(&[CASH, GATEWAYS, BUILDER]), asks);
}

/// Every node sees what it would if the ledger and the gateways had died when they were cut off.
#[test]
fn the_list_is_incomplete_though_only_the_gateways_that_are_put_back_had_heard_the_ledger() {
    let asks = RecoveryStatus::NeedsConsent { lost: 0, is_complete: false };
    assert_eq!(override_with_gateways_put_back(&[CASH, GATEWAYS]), asks);
}

/// An archived payment is applied unprotected. Its ledger is then put back, and decides it again `after_ms`, unknown to
/// the gateway that told it. That gateway stops the ledger `later_ms` after.
fn decide_again(after_ms: u64, later_ms: u64) -> (Story, NotedSingle) {
    let mut story = start(12);
    story.have_singles_wait_for_the_cut();
    story.wait_until_slot_age(100);
    let signed = payment(&mut story, 1);
    let id = story.send(&signed).unwrap();
    story.wait_ms(200);
    let backups = back_up(&story, &[CASH]);
    story.lose(|_, from, to, it| {
        from.group == CASH && (to.group == ARCHIVES || to == NodeId::gateway(1) || is_unprotected_mark(it))
    });
    let told = NotedSingle { id, status: outcome(&mut story, 0, id), body: None };
    switch_off(&mut story, &[CASH, GATEWAYS]);
    story.heal();
    put_back(&mut story, &backups);
    story.wait_ms(after_ms);
    boot(&mut story, &[CASH]);
    story.wait_ms(later_ms);
    boot(&mut story, &[GATEWAYS]);
    story.wait_ms(3000);
    assert!(has_stopped(&story, CASH));
    (story, told)
}

#[test]
fn a_listed_single_reads_as_lost_though_old_disks_have_let_it_expire() {
    // At first its status is in memory, and then only on the disk.
    for later_ms in [3000, 120_000] {
        let (mut story, told) = decide_again(61_000, later_ms);
        assert!(matches!(try_recovery(&mut story, CASH_0), RecoveryStatus::NeedsConsent { lost: 1, .. }));
        assert_eq!(story.lost_singles(CASH_0), std::slice::from_ref(&told));
        consent(&mut story, CASH_0);
        assert_eq!((story.tally(&[told.id]), story.balance(CASH, SHOP)), ([("lost", 1)].into(), Ok(0)));
        restart(&mut story, &[CASH]);
        assert_eq!(story.tally(&[told.id]), [("lost", 1)].into());
    }
}

#[test]
fn a_single_that_old_disks_have_landed_as_it_was_told_is_not_listed() {
    for later_ms in [3000, 120_000] {
        let (mut story, told) = decide_again(0, later_ms);
        let status = try_recovery(&mut story, CASH_0);
        assert_eq!(story.listed_singles(CASH_0), []);
        assert_eq!(status, RecoveryStatus::NeedsConsent { lost: 0, is_complete: false });
        consent(&mut story, CASH_0);
        assert_eq!((story.status(told.id), story.balance(CASH, SHOP)), (told.status, Ok(1)));
    }
}

#[test]
fn what_old_replicas_tell_through_a_gateway_that_was_never_fenced_is_not_denied() {
    let network = Network { max_lifetime_s: 12, ..Story::network(&CASH_AND_TICKETS) };
    let mut story = Story::start(4, network.clone(), genesis(2, 1_000_000));
    let sign = |story: &mut Story| story.sign_payment(&Story::user(1), 10, &[CASH]);
    let survivor = follower(&mut story, CASH);
    let is_old = move |id: NodeId| id.group == CASH && id != survivor || id == NodeId::gateway(1);
    story.lose(move |_, from, to, _| is_old(from) != is_old(to));
    story.wait_ms(1000);
    assert_eq!(
        try_recovery(&mut story, survivor),
        RecoveryStatus::NeedsConsent { lost: 0, is_complete: false }
    );
    assert!(story.operate(survivor, Operation::AcceptLoss));
    story.wait_ms(20_000);
    let signed = sign(&mut story);
    let id = land(&mut story, 1, signed).id;
    story.wait_ms(15_000);
    assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::InDoubt));

    story.heal();
    story.wait_ms(10_000);
    assert_eq!(story.ask(1, GetStatus { id }), Err(ApiError::InDoubt));
    let later = sign(&mut story).bundle.id(&network).unwrap();
    assert_eq!(story.status(later), Status::Unknown);
}

#[test]
fn replicas_that_run_on_after_a_recovery_can_tell_no_client_anything() {
    let mut story = start(4);
    let survivor = follower(&mut story, CASH);
    let is_old = move |id: NodeId| id.group == CASH && id != survivor;
    story.lose(move |_, from, to, _| is_old(from) != is_old(to));
    story.wait_ms(1000);
    let status = try_recovery(&mut story, survivor);
    assert!(matches!(status, RecoveryStatus::Done { lost: 0, is_complete: true, .. }), "{status:?}");

    // Nobody who holds a mark of the new generation is left to stop them.
    story.kill(survivor);
    switch_off(&mut story, &[ARCHIVES, BUILDER, GATEWAYS]);
    story.heal();
    restart(&mut story, &[GATEWAYS]);
    assert!(is_old(story.leader(CASH)), "the story needs the old replicas to go on");
    let signed = payment(&mut story, 1);
    assert_eq!(story.send(&signed), Err(ApiError::Unavailable));
}

/// Returns the single that the ledger has forgotten.
fn put_back_while_the_archives_are_down(mut story: Story) -> (Story, NotedSingle) {
    switch_off(&mut story, &[ARCHIVES]);
    story.wait_ms(1000);
    let backups = back_up(&story, &[CASH]);
    let lost = pay(&mut story, 0, 1);
    switch_off(&mut story, &[CASH, GATEWAYS]);
    put_back(&mut story, &backups);
    boot(&mut story, &[CASH, GATEWAYS]);
    story.wait_ms(5000);
    assert!(has_stopped(&story, CASH));

    boot(&mut story, &[ARCHIVES]);
    (story, lost)
}

#[test]
fn a_ledger_that_is_put_back_while_the_archives_are_down_stops_though_the_gateways_restart() {
    let (mut story, told) = put_back_while_the_archives_are_down(start(5));
    recover_in_doubt(&mut story, CASH_0);
    assert_eq!(story.status(told.id), told.status);

    let (mut story, lost) = put_back_while_the_archives_are_down(start_with_damaged_tails(5));
    assert_eq!(
        try_recovery(&mut story, CASH_0),
        RecoveryStatus::NeedsConsent { lost: 1, is_complete: false }
    );
    assert_eq!(story.lost_singles(CASH_0), [lost]);
}

/// A purchase lands. Then `group` and the archives are put back to before it, and the `witnesses` are down.
fn put_back_with_archives(group: Name, witnesses: &[Name]) -> Story {
    let mut story = start(6);
    let backups = back_up(&story, &[group, ARCHIVES]);
    buy(&mut story, 1);
    story.wait_ms(100);
    switch_off(&mut story, &[&[group, ARCHIVES, GATEWAYS], witnesses].concat());
    put_back(&mut story, &backups);
    boot(&mut story, &[ARCHIVES, GATEWAYS]);
    story.boot(NodeId { group, number: 0 });
    story.wait_ms(2000);
    story
}

#[test]
fn one_replica_with_no_leader_is_enough_to_refuse_a_recovery_that_would_split_a_bundle() {
    for (survivor, witness) in [(CASH_0, BUILDER_0), (BUILDER_0, CASH_0)] {
        let mut story = put_back_with_archives(survivor.group, &[witness.group, TICKETS]);
        story.boot(witness);
        let status = try_recovery(&mut story, survivor);
        let is_right = |why: &str| why.contains("restore") && why.contains(&witness.to_string());
        assert!(matches!(&status, RecoveryStatus::Refused(why) if is_right(why)), "{status:?}");
    }
}

#[test]
fn a_group_that_was_down_and_has_heard_more_stops_the_recovered_one_before_either_acts() {
    for (survivor, witness) in [(CASH_0, BUILDER), (BUILDER_0, CASH)] {
        let mut story = put_back_with_archives(survivor.group, &[witness, TICKETS]);
        let recover = if survivor == CASH_0 { recover_in_doubt } else { recover_whole };
        recover(&mut story, survivor);
        let has_voted = Rc::new(Cell::new(false));
        let seen = has_voted.clone();
        story.lose(move |_, from, _, message| {
            seen.set(seen.get() || from.group == CASH && is_vote(message));
            false
        });
        boot(&mut story, &[witness, TICKETS]);
        for seat in 2..50 {
            let signed = purchase(&mut story, seat);
            story.begin(0, SendBundle { bundle: signed.into() });
            story.wait_ms(100);
        }
        assert!(has_stopped(&story, survivor.group) && !has_voted.get(), "{survivor}");
        assert!(matches!(try_recovery(&mut story, survivor), RecoveryStatus::Refused(_)));
    }
}

#[test]
fn no_offer_vote_or_certificate_leaves_a_group_before_its_archives_have_it() {
    type Step = (Name, fn(Option<&sb_group::Message>) -> bool);
    let steps: [Step; 3] = [(BUILDER, is_offer), (CASH, is_vote), (BUILDER, is_certificate)];
    for (delay_ms, place) in [1, 100].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let mut story =
            Story::start(7, Network { delay_ms, ..Story::network(&CASH_AND_TICKETS) }, genesis(2, 100));
        story.wait_ms(10_000);
        story.wait_until_slot_age(0);
        let signed = purchase(&mut story, 1);
        let id = story.send(&signed).unwrap();
        let ((group, is_step), mut is_cut_off) = (steps[place], place == 0);
        let (mut last_slot, mut last_round) = (0, 0);
        story.lose(move |_, from, to, message| {
            // In a far network the first round may come too late for its block, and be void before anyone has voted.
            let is_early_void = |it: &Certificate, is_earlier: bool| {
                delay_ms > 1 && (is_earlier || !is_cut_off) && it.ids(Decision::Committed).next().is_none()
            };
            match request(message) {
                Some(Request::Settle(it))
                    if it.link.is_round() && is_early_void(it, it.link.number < last_round) =>
                {
                    return false;
                }
                Some(Request::End { certificate: it, .. }) if is_early_void(it, it.link.slot < last_slot) => {
                    return false;
                }
                Some(&Request::Round { number, base, .. }) if !is_cut_off => {
                    (last_slot, last_round) = (base.slot, number);
                }
                _ => {}
            }
            assert!(from.group != group || !is_step(message), "step {place} at {delay_ms} ms");
            is_cut_off |= place > 0 && steps[place - 1].1(message);
            is_cut_off && (from.group, to.group) == (group, ARCHIVES)
        });
        story.wait_ms(5000);
        assert!(!matches!(story.ask(0, GetStatus { id }).map(|it| it.status), Ok(Status::Applied { .. })));
        story.heal();
        story.wait_ms(5000 + 20 * delay_ms);
        for ledger in [CASH, TICKETS] {
            assert!(matches!(story.ask(0, GetPart { ledger, id }), Ok(PartStatus::Included { .. })));
        }
    }
}

#[test]
fn without_archives_bundles_are_refused_at_once_and_land_within_5_s_of_their_return() {
    let mut story = start(8);
    story.wait_until_slot_age(500);
    let signed = purchase(&mut story, 1);
    let waiting = story.send(&signed).unwrap();
    kill(&mut story, &[ARCHIVES]);
    story.wait_ms(60_000);
    let (signed, sent_ms) = (purchase(&mut story, 2), story.now_ms());
    assert_eq!(story.send(&signed), Err(ApiError::Unavailable));
    assert!(story.now_ms() < sent_ms + 100);

    boot(&mut story, &[ARCHIVES]);
    let back_ms = story.now_ms();
    story.wait_ms(2000);
    land(&mut story, 0, signed);
    assert!(matches!(outcome(&mut story, 0, waiting), Status::Applied { .. }));
    assert!(story.now_ms() < back_ms + 5000, "{} ms", story.now_ms() - back_ms);
}

#[test]
fn singles_are_final_within_2_s_without_archives_though_their_leader_dies_and_the_gateways_disk_is_slow() {
    for age_ms in (0..1000).step_by(90) {
        let mut story = start(age_ms);
        story.slow_disk(NodeId::gateway(0), 30);
        kill(&mut story, &[ARCHIVES]);
        story.wait_ms(2000 + age_ms);
        let (mut waits, start_ms) = (BTreeMap::new(), story.now_ms());
        let mut sends = BTreeMap::new();
        for elapsed_ms in 0..6000 {
            if elapsed_ms == 1000 {
                let leader = story.leader(CASH);
                story.kill(leader);
            }
            if elapsed_ms % 20 == 0 && elapsed_ms < 3900 {
                let bundle = payment(&mut story, 1).into();
                sends.insert(story.begin(0, SendBundle { bundle }), elapsed_ms);
            }
            story.wait_ms(1);
            sends.retain(|&call, &mut sent_ms| {
                let Some(saved) = story.answer_so_far::<SendBundle>(call) else { return true };
                waits
                    .insert(story.begin(0, WaitForOutcome { id: saved.unwrap(), timeout_ms: None }), sent_ms);
                false
            });
            waits
                .retain(|&call, _| story.answer_so_far::<WaitForOutcome>(call).map(Result::unwrap).is_none());
            let oldest_ms = sends.values().chain(waits.values()).min();
            assert!(
                oldest_ms.is_none_or(|it| story.now_ms() < start_ms + it + 2000),
                "{age_ms}: {oldest_ms:?}"
            );
        }
        assert_eq!(story.balance(CASH, SHOP), Ok(195));
        assert!(story.gateway(0).notes_bytes > 0);
        boot(&mut story, &[ARCHIVES]);
        story.wait_ms(5000);
        assert_eq!(story.gateway(0).notes_bytes, 0);
    }
}

/// The gateway would believe them again if it lost its disk.
#[test]
fn a_gateway_that_has_missed_their_revocation_stops_the_old_replicas() {
    let mut story = start(0);
    pay(&mut story, 1, 1);
    let chosen = follower(&mut story, CASH);
    let old = Vec::from_iter(story.members(CASH).into_iter().filter(|&id| id != chosen));
    let is_old = move |id: NodeId| id.group == CASH && id != chosen;
    story.lose(move |_, from, to, _| is_old(from) != is_old(to));
    story.wait_ms(3000);
    story.begin_recovery(chosen);
    assert!(matches!(story.await_recovery(chosen), RecoveryStatus::Done { .. }));
    story.revise_without(&[NodeId::gateway(1)], |it| *it.members_mut(CASH).unwrap() = vec![chosen.number]);
    story.wait_ms(1000);

    story.heal();
    story.wait_ms(3000);

    assert!(old.iter().all(|&id| !story.replica(id).unwrap().leading));
}

//! A builder group restarts while a ledger is down. On backups, it must do nothing that could contradict what that
//! ledger has settled, so the archives stop it. On its own disks, it must not wait for that ledger.

use std::{cell::RefCell, rc::Rc};

use sb_client::{
    ApiError,
    api::{Cancel, GetCertificate, GetPart, GetReceipt, GetStatus, SendBundle, WaitForOutcome},
};
use sb_group::{Message, WitnessMessage};
use sb_protocol::{BundleId, Name, NodeId, PartStatus, SignedBundle, Status, Step, wire};
use sb_replica::archive::FromArchive;
use sb_sim::Story;

use crate::{
    ARCHIVES, BUILDER, CASH, CASH_AND_TICKETS, FEES, GATEWAYS, PAYMENTS, THREE_LEDGERS, TICKETS, buy_seats,
    clocks::pay_on,
    genesis, is_certificate, is_offer,
    machines::{
        Backups, accept_doubt, back_up, boot, grow_back, has_stopped, kill, kill_peers, override_on,
        put_back, switch_off,
    },
    messages::{is_vote, is_witness_message},
    purchases::{assert_applied, ending},
};

pub(crate) fn start() -> Story {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(5, 100));
    story.wait_until_slot_age(500);
    story.close_slot();
    story
}

/// The user with this number orders the seat with it, for 20 s.
pub(crate) fn order(story: &mut Story, number: u64, money: Name) -> BundleId {
    let buyer = Story::user(number);
    let purchase = story.sign(&buyer, 20, buy_seats(buyer.address(), money, number as u32, 1));
    story.send(&purchase).unwrap()
}

/// The group and the gateways start again, while the ledgers `down` stay so.
fn restart_on(story: &mut Story, disks: &Backups, down: &[Name]) {
    switch_off(story, &[&[BUILDER, GATEWAYS], down].concat());
    put_back(story, disks);
    story.heal();
    boot(story, &[BUILDER, GATEWAYS]);
    story.wait_ms(5000);
}

/// Opens a link of a purchase with `CASH` and one with `FEES`. The vote of `TICKETS` is lost.
pub(crate) fn open_a_link(story: &mut Story) -> [BundleId; 2] {
    story.close_slot();
    let ids = [order(story, 1, CASH), order(story, 2, FEES)];
    story.lose(|_, from, _, message| from.group == TICKETS && is_vote(message));
    story.wait_until_slot_age(100);
    ids
}

pub(crate) fn has_part(story: &mut Story, ledger: Name, id: BundleId) -> Result<bool, ApiError> {
    story.ask(0, GetPart { ledger, id }).map(|it| matches!(it, PartStatus::Included { .. }))
}

/// The group has stopped without hearing the `ledgers` that are down. They come back, and it is overridden.
#[track_caller]
pub(crate) fn stop_and_override(story: &mut Story, ledgers: &[Name]) {
    assert!(has_stopped(story, BUILDER), "it goes on from old disks");
    boot(story, ledgers);
    override_on(story, story.members(BUILDER)[0]);
}

#[track_caller]
fn assert_no_status(story: &mut Story, id: BundleId) {
    assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::Unavailable));
}

/// Only `CASH` hears what the group decides after the backups are taken.
#[test]
fn a_link_that_backups_have_open_ends_as_the_ledger_that_was_down_has_settled_it() {
    for is_committed in [true, false] {
        let mut story = start();
        let [id, _] = open_a_link(&mut story);
        let backups = back_up(&story, &[BUILDER]);
        story.lose(move |_, from, to, message| {
            let is_news = !matches!(message, Some(Message::Ping { .. })) && !is_offer(message);
            from.group == BUILDER && [TICKETS, FEES].contains(&to.group) && is_news
                || !is_committed && from.group == TICKETS && is_vote(message)
        });
        story.wait_until_slot_age(750);
        assert_eq!(has_part(&mut story, CASH, id), Ok(is_committed), "the story needs that decision");

        restart_on(&mut story, &backups, &[CASH]);
        story.wait_ms(30_000);
        assert_eq!(has_part(&mut story, TICKETS, id), Err(ApiError::InDoubt));
        assert_no_status(&mut story, id);
        stop_and_override(&mut story, &[CASH]);
        assert_eq!(
            [CASH, TICKETS].map(|it| has_part(&mut story, it, id)),
            [Ok(is_committed), Ok(is_committed)]
        );
        assert_eq!(matches!(story.status(id), Status::Applied { .. }), is_committed);
    }
}

/// The backups end in a vote that only a deposed leader had logged. The next leader voided the purchase.
#[test]
fn a_commit_in_the_last_entries_of_backups_does_not_outweigh_what_a_ledger_has_settled() {
    let mut story = start();
    let [id, _] = open_a_link(&mut story);
    let deposed = story.leader(BUILDER);
    story.lose(|_, from, _, message| from.group == BUILDER && message.is_none());
    story.wait_ms(180);
    let backups = back_up(&story, &[BUILDER]);
    story.kill(deposed);
    story.lose(|_, from, to, _| from.group == BUILDER && [TICKETS, FEES].contains(&to.group));
    story.wait_ms(2000);
    assert_eq!(has_part(&mut story, CASH, id), Ok(false), "the story needs a void");

    restart_on(&mut story, &backups, &[CASH]);
    assert_no_status(&mut story, id);
    assert_eq!(has_part(&mut story, TICKETS, id), Err(ApiError::InDoubt));
    stop_and_override(&mut story, &[CASH]);
    assert_eq!([CASH, TICKETS].map(|it| has_part(&mut story, it, id)), [Ok(true), Ok(true)]);
    assert!(matches!(story.status(id), Status::Applied { at: 2.. }), "its first link was void");
}

#[test]
fn an_override_after_a_power_cut_keeps_the_last_commit() {
    let mut story = start();
    let id = order(&mut story, 1, CASH);
    story.wait_until_slot_age(200);
    let disks = back_up(&story, &[BUILDER]);
    restart_on(&mut story, &disks, &[CASH]);
    let survivor = story.leader(BUILDER);
    kill_peers(&mut story, survivor);
    story.wait_ms(3000);
    story.begin_recovery(survivor);
    boot(&mut story, &[CASH]);
    story.wait_ms(5000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
}

/// The backups have one purchase pending and lack the other.
#[test]
fn what_has_landed_since_the_backups_is_not_called_expired_or_unknown_while_its_ledgers_are_down() {
    let mut story = start();
    let saved = order(&mut story, 1, CASH);
    story.wait_ms(50);
    let backups = back_up(&story, &[BUILDER]);
    story.lose(|_, from, to, _| from.group == BUILDER && to.group == FEES);
    let ids = [saved, order(&mut story, 2, CASH)];
    story.wait_ms(2000);
    assert_eq!(story.tally(&ids), [("applied", 2)].into(), "the story needs commits");

    restart_on(&mut story, &backups, &[CASH, TICKETS]);
    story.wait_ms(60_000);
    ids.into_iter().for_each(|id| assert_no_status(&mut story, id));
    stop_and_override(&mut story, &[CASH, TICKETS]);
    assert_eq!(story.tally(&ids), [("applied", 2)].into());
}

#[test]
fn after_a_power_cut_only_the_bundles_of_a_ledger_that_is_down_wait_for_it() {
    let mut story = start();
    let [id, other] = open_a_link(&mut story);
    let disks = back_up(&story, &[BUILDER]);
    restart_on(&mut story, &disks, &[CASH]);
    let new = order(&mut story, 3, FEES);
    story.wait_ms(2000);
    assert_eq!(story.tally(&[other, new]), [("applied", 2)].into());
    assert_eq!([other, new].map(|id| has_part(&mut story, TICKETS, id)), [Ok(true), Ok(true)]);

    boot(&mut story, &[CASH]);
    story.wait_ms(5000);
    assert_eq!([CASH, TICKETS].map(|it| has_part(&mut story, it, id)), [Ok(true), Ok(true)]);
}

/// Promise 5, and the bound on a bundle's life.
#[test]
fn a_failover_leaves_nothing_held_for_a_ledger_that_is_down() {
    for comes_back in [false, true] {
        let mut story = start();
        let ids = [order(&mut story, 1, CASH), order(&mut story, 2, FEES)];
        story.lose(|_, from, _, message| from.group == CASH && is_vote(message));
        story.wait_until_slot_age(100);
        let leader = story.leader(BUILDER);
        story.kill(leader);
        kill(&mut story, &[CASH]);
        story.wait_ms(1);
        if comes_back {
            story.boot(leader);
        }
        story.wait_ms(1500);
        assert_eq!(ids.map(|id| has_part(&mut story, TICKETS, id)), [Ok(false), Ok(true)]);
        story.wait_ms(21_000);
        assert_eq!(story.tally(&ids), [("applied", 1), ("expired", 1)].into());
    }
}

fn power_cut(story: &mut Story, down: &[Name]) {
    switch_off(story, &[BUILDER]);
    let disks = back_up(story, &[BUILDER]);
    restart_on(story, &disks, down);
}

/// The user with this number pays on both `ledgers`, within 5 s.
fn pay_twice(story: &mut Story, number: u64, ledgers: [Name; 2]) -> BundleId {
    let payer = Story::user(number);
    let payments = story.sign_payment(&payer, 5, &ledgers);
    story.send(&payments).unwrap()
}

/// The backups end in a failure that only a deposed leader had logged. The buyer got money, and the next leader landed it.
#[test]
fn a_failure_in_the_last_entries_of_backups_is_not_told_of_a_bundle_that_has_landed() {
    let mut story = start();
    let purchase = story.sign(&Story::user(7), 20, buy_seats(Story::user(7).address(), CASH, 7, 1));
    let (id, deposed) = (story.send(&purchase).unwrap(), story.leader(BUILDER));
    story.wait_until_slot_age(990);
    story.lose(|_, from, _, message| from.group == BUILDER && message.is_none());
    story.wait_ms(100);
    let backups = back_up(&story, &[BUILDER]);
    story.kill(deposed);
    story.lose(|_, from, to, _| from.group == BUILDER && ![BUILDER, ARCHIVES].contains(&to.group));
    let (giver, buyer) = (Story::user(1), Story::user(7).address());
    let gift = story.sign(&giver, 20, vec![Step::transfer(CASH, giver.address(), buyer, 1)]);
    story.send(&gift).unwrap();
    story.wait_ms(2000);
    story.lose(|_, from, to, _| from.group == BUILDER && to.group == FEES);
    story.wait_ms(3000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "the story needs a commit");

    restart_on(&mut story, &backups, &[CASH, TICKETS]);
    assert_no_status(&mut story, id);
    assert!(story.send(&purchase).is_err(), "whoever sends it again would be notified of the failure");
    stop_and_override(&mut story, &[CASH, TICKETS]);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
}

#[test]
fn what_lands_after_a_power_cut_keeps_its_status_while_two_other_ledgers_are_down() {
    let network = Story::network(&[0, 1, 2, 3].map(|number| (PAYMENTS, number)));
    let mut story = Story::start(0, network.clone(), Story::genesis(5, 100));
    power_cut(&mut story, &[2, 3].map(|place| network.ledgers[place].name));
    let id = pay_twice(&mut story, 1, [CASH, FEES]);
    story.wait_ms(2000);
    let status = story.status(id);
    assert!(matches!(status, Status::Applied { .. }));
    story.wait_ms(90_000);
    assert_eq!(story.ask(0, GetStatus { id }).map(|it| it.status), Ok(status));
    assert_eq!(story.ask(0, GetReceipt { id }).map(|it| it.verify(&network)), Ok(Ok(id)));
}

#[test]
fn after_a_power_cut_a_link_without_the_ledger_that_is_down_has_its_certificates() {
    let mut story = start();
    let id = order(&mut story, 1, FEES);
    story.wait_until_slot_age(200);
    let Status::Applied { at: link } = story.status(id) else { panic!("the story needs a commit") };
    power_cut(&mut story, &[CASH]);
    assert_eq!(story.ask(0, GetCertificate { group: BUILDER, link, ledger: FEES }).err(), None);
}

/// `FEES` and `TICKETS` both keep the last link open for `CASH`. A later bundle of theirs misses its first link.
#[test]
fn after_a_power_cut_a_bundle_expires_though_its_ledgers_wait_for_another() {
    let mut story = start();
    pay_twice(&mut story, 2, [CASH, FEES]);
    order(&mut story, 1, CASH);
    story.lose(|_, _, _, message| is_certificate(message));
    story.wait_until_slot_age(200);
    power_cut(&mut story, &[CASH]);
    let id = order(&mut story, 3, FEES);
    story.lose(|_, from, _, message| from.group == TICKETS && is_vote(message));
    story.wait_ms(21_000);
    story.heal();
    story.wait_ms(15_000);
    assert_eq!(story.tally(&[id]), [("expired", 1)].into());
}

/// The backups have the link open, and only `CASH` has settled it.
fn settle_on_cash(story: &mut Story) -> (BundleId, Backups) {
    let [id, _] = open_a_link(story);
    let backups = back_up(story, &[BUILDER]);
    story.lose(|_, from, to, message| {
        let is_news = !matches!(message, Some(Message::Ping { .. })) && !is_offer(message);
        from.group == BUILDER && [TICKETS, FEES].contains(&to.group) && is_news
    });
    story.wait_until_slot_age(750);
    assert_eq!(has_part(story, CASH, id), Ok(true), "the story needs a commit");
    (id, backups)
}

#[test]
fn a_link_that_backups_have_open_stays_whole_though_its_ledger_is_down_for_many_leads() {
    let mut story = start();
    let (id, backups) = settle_on_cash(&mut story);
    restart_on(&mut story, &backups, &[CASH]);
    assert!(has_stopped(&story, BUILDER), "it goes on from old disks");
    assert_eq!(has_part(&mut story, TICKETS, id), Err(ApiError::InDoubt), "she has paid and has no seat");
    override_on(&mut story, backups[0].0);
    grow_back(&mut story, backups[0].0);
    outlast_the_remembered_leads(&mut story);
    boot(&mut story, &[CASH]);
    story.members(CASH).into_iter().for_each(|it| story.publish(it));
    story.wait_ms(5000);
    assert_eq!([CASH, TICKETS].map(|it| has_part(&mut story, it, id)), [Ok(true), Ok(true)]);
}

#[test]
fn after_a_power_cut_nothing_stays_held_though_a_ledger_is_down_for_many_leads() {
    let mut story = start();
    let [id, _] = open_a_link(&mut story);
    power_cut(&mut story, &[CASH]);
    outlast_the_remembered_leads(&mut story);
    boot(&mut story, &[CASH]);
    story.wait_ms(5000);
    assert!([CASH, TICKETS].into_iter().all(|it| has_part(&mut story, it, id).is_ok()), "it is held");
}

fn pass_the_lead(story: &mut Story) {
    let (leader, members) = (story.leader(BUILDER), story.members(BUILDER));
    story.make_leader(*members.iter().find(|&&it| it > leader).unwrap_or(&members[0]));
    story.wait_ms(100);
}

pub(crate) fn outlast_the_remembered_leads(story: &mut Story) {
    (0..130).for_each(|_| pass_the_lead(story));
}

fn override_the_leader(story: &mut Story) {
    let survivor = story.leader(BUILDER);
    override_on(story, survivor);
}

/// If that ledger's vote had come, the bundle is applied instead.
#[test]
fn after_a_power_cut_a_bundle_of_the_open_link_expires_though_its_ledger_stays_down() {
    for (unheard, outcome) in [(CASH, "expired"), (TICKETS, "applied")] {
        let mut story = start();
        let [id, _] = [order(&mut story, 1, CASH), order(&mut story, 2, FEES)];
        story.lose(move |_, from, _, message| from.group == unheard && is_vote(message));
        story.wait_until_slot_age(100);
        power_cut(&mut story, &[CASH]);
        story.wait_ms(60_000);
        assert_eq!(story.tally(&[id]), [(outcome, 1)].into(), "it is pending long after its expiry");
        assert_eq!(has_part(&mut story, TICKETS, id), Ok(outcome == "applied"));
    }
}

/// The certificate of the forgotten leader is slower than the restart.
#[test]
fn a_late_certificate_of_a_forgotten_leader_splits_nothing() {
    let mut story = start();
    let [id, _] = open_a_link(&mut story);
    let backups = back_up(&story, &[BUILDER]);
    let late = Rc::new(RefCell::new(None));
    let kept = late.clone();
    story.lose(move |_, from, to, message| {
        if to.group == CASH && is_certificate(message) {
            kept.borrow_mut().get_or_insert((from, to, message.unwrap().clone()));
        }
        let is_news = !matches!(message, Some(Message::Ping { .. })) && !is_offer(message);
        from.group == BUILDER && ![BUILDER, ARCHIVES].contains(&to.group) && is_news
    });
    story.wait_until_slot_age(750);
    switch_off(&mut story, &[BUILDER, GATEWAYS]);
    put_back(&mut story, &backups);
    story.lose(|_, _, to, message| to.group == CASH && is_certificate(message));
    boot(&mut story, &[BUILDER, GATEWAYS]);
    story.wait_ms(3000);
    story.heal();
    let (from, to, certificate) = late.take().expect("the story needs a decision");
    story.forge(from, to, &certificate);
    story.wait_ms(3000);
    assert_eq!(has_part(&mut story, CASH, id), Ok(true), "the story needs a commit");
    assert_eq!(has_part(&mut story, TICKETS, id), Err(ApiError::InDoubt), "she has paid and has no seat");
    stop_and_override(&mut story, &[]);
    assert_applied(&mut story, id);
}

/// The backups end in a commit that only a deposed leader had logged. No ledger hears of the leads after it, which void
/// the purchase, until the last one's certificate comes.
#[test]
fn a_late_certificate_of_a_lead_that_no_ledger_has_heard_of_splits_nothing() {
    for (later_leads, fails_over) in [(0, false), (3, false), (3, true)] {
        let mut story = start();
        let [id, _] = open_a_link(&mut story);
        let deposed = story.leader(BUILDER);
        story.lose(|_, from, _, message| from.group == BUILDER && message.is_none());
        story.wait_ms(180);
        let (backups, late) = (back_up(&story, &[BUILDER]), Rc::new(RefCell::new(None)));
        let kept = late.clone();
        story.kill(deposed);
        story.lose(move |_, from, to, message| {
            if to.group == CASH && is_certificate(message) {
                kept.replace(Some((from, message.unwrap().clone())));
            }
            from.group == BUILDER
                && ![BUILDER, ARCHIVES].contains(&to.group)
                && !matches!(message, Some(Message::Ping { .. }))
        });
        story.wait_ms(2000);
        for _ in 0..later_leads {
            let leader = story.leader(BUILDER);
            let other = story.members(BUILDER).into_iter().find(|it| ![leader, deposed].contains(it));
            story.make_leader(other.unwrap());
            story.wait_ms(1000);
        }

        switch_off(&mut story, &[BUILDER, GATEWAYS]);
        put_back(&mut story, &backups);
        let no_certificate =
            |_, _, to: NodeId, message: Option<&Message>| to.group == CASH && is_certificate(message);
        story.lose(no_certificate);
        boot(&mut story, &[BUILDER, GATEWAYS]);
        story.wait_ms(5000);
        assert_eq!(has_part(&mut story, TICKETS, id), Err(ApiError::InDoubt), "it decides the link again");
        if fails_over {
            let leader = story.leader(CASH);
            story.kill(leader);
            story.wait_ms(1000);
        }
        let ((from, certificate), to) = (late.take().expect("the story needs a void"), story.leader(CASH));
        story.heal();
        story.forge(from, to, &certificate);
        story.lose(no_certificate);
        story.wait_ms(100);
        story.heal();
        story.wait_ms(3000);
        assert_eq!(has_part(&mut story, CASH, id), Ok(false), "the story needs a void");
        assert_ne!(has_part(&mut story, TICKETS, id), Ok(true), "she has a seat and has not paid");
        override_on(&mut story, deposed);
        let (parts, is_applied) = ending(&mut story, id, [CASH, TICKETS]);
        assert_eq!(parts, [is_applied; 2]);
        assert!(matches!(story.status(id), Status::Applied { at: 2.. } | Status::Failed(_)));
    }
}

/// The leader is paused, its followers void its link, and they come back on disks of its own term.
#[test]
fn a_leader_that_wakes_beside_old_disks_does_not_decide_its_link_again() {
    for pause_ms in [1500, 1800, 2100, 2500, 3000, 6000] {
        let mut story = start();
        let [id, _] = open_a_link(&mut story);
        let (backups, sleeper) = (back_up(&story, &[BUILDER]), story.leader(BUILDER));
        story.stall_for(sleeper, 1, pause_ms);
        story.lose(move |_, from, to, _| {
            from.group == BUILDER && [TICKETS, FEES].contains(&to.group) || to == sleeper
        });
        story.wait_ms(1200);
        let settled = has_part(&mut story, CASH, id);
        assert_eq!(settled, Ok(false), "the story needs a void");
        let others: Vec<_> = story.members(BUILDER).into_iter().filter(|&it| it != sleeper).collect();
        others.iter().for_each(|&it| story.kill(it));
        switch_off(&mut story, &[CASH, GATEWAYS]);
        others.iter().for_each(|&it| drop(story.swap_disk(it, &backups[usize::from(it.number)].1)));
        story.heal();
        others.iter().for_each(|&it| story.boot(it));
        boot(&mut story, &[GATEWAYS]);
        story.wait_ms(12_000);
        assert_eq!(has_part(&mut story, TICKETS, id), Err(ApiError::InDoubt));
    }
}

/// The survivor of `TICKETS` lacks its part, and the group's marks with it.
#[test]
fn a_ledger_that_is_overridden_beside_backups_gets_its_part_of_a_forgotten_link() {
    let network = Story::network(&[&THREE_LEDGERS[..], &[(PAYMENTS, 2)]].concat());
    let (spare, mut story) = (Name::new("payments-2"), Story::start(0, network, genesis(5, 100)));
    story.wait_until_slot_age(500);
    story.close_slot();
    let id = order(&mut story, 1, CASH);
    story.wait_ms(50);
    let (backups, survivor) = (back_up(&story, &[BUILDER]), story.leader(TICKETS));
    let old = story.back_up(survivor);
    story.lose(move |_, from, to, _| from.group == BUILDER && [FEES, spare].contains(&to.group));
    story.wait_ms(2000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "the story needs a commit");
    restart_on(&mut story, &backups, &[CASH, TICKETS]);
    let payments = pay_on(&mut story, &[FEES, spare], 5);
    assert!(story.send(&payments).is_err(), "the group would use the forgotten link's number again");
    story.swap_disk(survivor, &old);
    story.boot(survivor);
    story.wait_ms(3000);
    story.begin_recovery(survivor);
    accept_doubt(&mut story, survivor);
    story.wait_ms(30_000);
    assert_no_status(&mut story, id);
    assert_eq!(has_part(&mut story, TICKETS, id), Ok(true));
    stop_and_override(&mut story, &[CASH]);
    assert_applied(&mut story, id);
}

/// The survivor's disk is put back to before its override, and is overridden again.
#[test]
fn a_second_override_of_one_backup_splits_nothing() {
    let mut story = start();
    let survivor = story.leader(BUILDER);
    let override_on = |story: &mut Story| {
        story.boot(survivor);
        story.wait_ms(3000);
        story.begin_recovery(survivor);
        story.wait_ms(5000);
    };
    switch_off(&mut story, &[BUILDER]);
    let backup = story.back_up(survivor);
    override_on(&mut story);
    story.wait_until_slot_age(500);
    story.close_slot();
    story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
    let id = order(&mut story, 1, CASH);
    story.wait_ms(2000);
    assert_eq!(has_part(&mut story, CASH, id), Ok(true));
    switch_off(&mut story, &[BUILDER, CASH, GATEWAYS]);
    story.swap_disk(survivor, &backup);
    story.heal();
    boot(&mut story, &[GATEWAYS]);
    override_on(&mut story);
    boot(&mut story, &[CASH]);
    story.wait_ms(10_000);
    assert_eq!([CASH, TICKETS].map(|it| has_part(&mut story, it, id)), [Ok(true), Ok(true)]);
}

#[test]
fn what_has_landed_since_the_backups_is_not_called_unknown_though_the_clocks_have_stepped_back() {
    let mut story = start();
    let nodes = [BUILDER, CASH, FEES, TICKETS, GATEWAYS, ARCHIVES].map(|group| story.members(group)).concat();
    nodes.iter().for_each(|&id| story.move_clock(id, 200_000));
    story.wait_ms(40_000);
    let backups = back_up(&story, &[BUILDER]);
    story.lose(|_, from, to, _| from.group == BUILDER && to.group == FEES);
    nodes.iter().for_each(|&id| story.move_clock(id, -200_000));
    story.wait_ms(40_000);
    let id = order(&mut story, 1, CASH);
    story.wait_ms(2000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "the story needs a commit");
    restart_on(&mut story, &backups, &[CASH, TICKETS]);
    assert_no_status(&mut story, id);
    stop_and_override(&mut story, &[CASH, TICKETS]);
    assert_applied(&mut story, id);
}

/// A bundle lands on `CASH` and on `FEES`, which is newer than the backups and their network file. Both are down when
/// the group comes back. Those `uninformed` lack that revision then too.
fn restore_a_file_that_lacks_a_ledger(uninformed: &[Name]) -> (Story, BundleId) {
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(5, 100));
    let (backups, informed) = (back_up(&story, &[BUILDER]), story.leader(BUILDER));
    let mut others: Vec<_> = story.members(BUILDER).into_iter().filter(|&it| it != informed).collect();
    others.extend(uninformed.iter().filter(|&&it| it != GATEWAYS).flat_map(|&it| story.members(it)));
    let gateways = story.members(GATEWAYS).into_iter().filter(|_| uninformed.contains(&GATEWAYS));
    let old_gateways: Vec<_> = gateways.map(|id| (id, story.back_up_machine(id))).collect();
    story.revise_without(&others, |network| {
        network.ledgers.push(Story::network(&THREE_LEDGERS).ledgers[1].clone())
    });
    story.lose(|_, from, to, _| from.group == BUILDER && to.group == TICKETS);
    story.wait_ms(5000);
    let id = pay_twice(&mut story, 1, [CASH, FEES]);
    story.wait_ms(2000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "the story needs a commit");

    switch_off(&mut story, &[BUILDER, GATEWAYS, CASH, FEES]);
    put_back(&mut story, &backups);
    old_gateways.iter().for_each(|(id, backup)| story.restore_machine(*id, backup));
    // The one replica with the newer file is not to lead.
    story.wipe(informed);
    story.heal();
    boot(&mut story, &[BUILDER, GATEWAYS]);
    story.wait_ms(5000);
    (story, id)
}

#[track_caller]
fn assert_not_unknown(story: &mut Story, id: BundleId) {
    assert_ne!(story.ask(0, GetStatus { id }).map(|it| it.status), Ok(Status::Unknown), "it has landed");
}

#[test]
fn what_has_landed_on_a_ledger_that_the_restored_file_lacks_is_not_called_unknown() {
    let (mut story, id) = restore_a_file_that_lacks_a_ledger(&[]);
    assert_not_unknown(&mut story, id);

    story.members(BUILDER).into_iter().for_each(|it| story.publish(it));
    story.wait_ms(5000);
    assert_no_status(&mut story, id);
    stop_and_override(&mut story, &[CASH, FEES]);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
}

#[test]
fn what_has_landed_on_a_ledger_that_only_another_ledger_knows_is_not_called_unknown() {
    let (mut story, id) = restore_a_file_that_lacks_a_ledger(&[GATEWAYS]);
    assert_not_unknown(&mut story, id);
}

#[test]
fn what_has_landed_on_a_ledger_that_no_running_group_knows_is_not_called_unknown() {
    let (mut story, id) = restore_a_file_that_lacks_a_ledger(&[TICKETS]);
    assert_not_unknown(&mut story, id);
}

#[test]
fn no_call_denies_what_has_landed_on_a_ledger_that_no_running_group_knows() {
    let (mut story, id) = restore_a_file_that_lacks_a_ledger(&[TICKETS]);
    assert_eq!(story.ask(0, GetReceipt { id }).err(), Some(ApiError::Unavailable));
    let certificate = story.ask(0, GetCertificate { group: BUILDER, link: 1, ledger: CASH });
    assert_eq!(certificate.err(), Some(ApiError::Unavailable));
    let outcome = story.ask(0, WaitForOutcome { id, timeout_ms: Some(3000) });
    assert_eq!(outcome.err(), Some(ApiError::Unavailable));
    let cancellation = Story::user(1).cancel(Story::network(&THREE_LEDGERS).name, id);
    assert_eq!(story.ask(0, Cancel { cancellation }).err(), Some(ApiError::OutcomeUnknown));
}

#[test]
fn what_has_landed_on_a_ledger_that_no_running_node_knows_is_not_called_unknown() {
    let (mut story, id) = restore_a_file_that_lacks_a_ledger(&[TICKETS, GATEWAYS]);
    assert_not_unknown(&mut story, id);
}

#[test]
fn a_power_cut_while_a_revision_goes_round_holds_the_last_link_only_until_the_group_has_it() {
    let mut story = start();
    let builders = story.members(BUILDER);
    let spare = Story::network(&[(PAYMENTS, 2)]).ledgers.remove(0);
    story.revise_without(&builders, |network| network.ledgers.push(spare));
    let ids = open_a_link(&mut story);
    power_cut(&mut story, &[]);
    let new = order(&mut story, 3, FEES);
    story.wait_ms(2000);
    assert_eq!(story.tally(&[new]), [("applied", 1)].into());

    builders.into_iter().for_each(|it| story.publish(it));
    story.wait_ms(5000);
    assert_eq!(story.tally(&ids), [("applied", 2)].into());
    assert_eq!(ids.map(|id| has_part(&mut story, TICKETS, id)), [Ok(true), Ok(true)]);
}

/// The failure is the last before a power cut, and may have left memory by the override.
#[test]
fn a_failure_is_told_again_after_a_power_cut_and_an_override_long_after_its_expiry() {
    for down_ms in [0, 120_000] {
        let mut story = start();
        let id = pay_twice(&mut story, 7, [CASH, FEES]);
        story.wait_until_slot_age(100);
        let told = story.status(id);
        assert!(matches!(told, Status::Failed { .. }), "the story needs a failure");
        power_cut(&mut story, &[CASH, FEES]);
        assert_eq!(story.status(id), told);
        story.wait_ms(down_ms);
        override_the_leader(&mut story);
        boot(&mut story, &[CASH, FEES]);
        story.wait_ms(10_000);
        assert_eq!(story.status(id), told);
        let new = order(&mut story, 1, CASH);
        story.wait_ms(60_000);
        assert_eq!(story.tally(&[new]), [("applied", 1)].into());
        assert_eq!(story.status(id), told);
    }
}

/// Both followers restart under their leader with a link open, and each ledger loses its leader around the question for its marks.
#[test]
fn nothing_stays_held_after_followers_restart_and_the_ledgers_fail_over() {
    for after_ms in [0, 20, 50, 100, 200, 400, 700] {
        let mut story = start();
        let ids = open_a_link(&mut story);
        let leader = story.leader(BUILDER);
        let followers: Vec<_> = story.members(BUILDER).into_iter().filter(|&it| it != leader).collect();
        let ledgers_leaders = [CASH, FEES, TICKETS].map(|it| story.leader(it));
        followers.iter().for_each(|&it| story.kill(it));
        story.wait_ms(1);
        followers.iter().for_each(|&it| story.boot(it));
        story.lose(|_, _, _, message| is_witness_message(message));
        story.wait_ms(after_ms);
        ledgers_leaders.into_iter().for_each(|it| story.kill(it));
        story.wait_ms(after_ms);
        story.heal();
        story.wait_ms(10_000);
        assert_eq!(story.tally(&ids), [("applied", 2)].into(), "{after_ms} ms");
        assert_eq!(ids.map(|id| has_part(&mut story, TICKETS, id)), [Ok(true), Ok(true)]);
    }
}

/// A repeated offer of the forgotten leader leaves its marks waiting for the next command of `CASH`. That comes after
/// the question for the marks, and then `CASH` fails over.
#[test]
fn a_late_certificate_splits_nothing_though_its_ledger_fails_over_after_it_was_asked_for_its_marks() {
    for age_ms in (0..1000).step_by(100) {
        let mut story = start();
        let calls = Rc::new(RefCell::new([None, None, None]));
        let keep = |calls: &RefCell<[Option<_>; 3]>, from: NodeId, to: NodeId, message: Option<&Message>| {
            let is_question = matches!(message, Some(Message::WitnessMessage(WitnessMessage::Ask { .. })));
            let kind = [is_offer(message), is_certificate(message), is_question].iter().position(|it| *it);
            if let Some(kind) = kind.filter(|_| to.group == CASH) {
                calls.borrow_mut()[kind].get_or_insert((from, message.unwrap().clone()));
            }
        };
        let [id, _] = [order(&mut story, 1, CASH), order(&mut story, 2, FEES)];
        let kept = calls.clone();
        story.lose(move |_, from, to, message| {
            keep(&kept, from, to, message);
            from.group == TICKETS && is_vote(message)
        });
        story.wait_until_slot_age(100);
        let (backups, kept) = (back_up(&story, &[BUILDER]), calls.clone());
        story.lose(move |_, from, to, message| {
            keep(&kept, from, to, message);
            let is_news = !matches!(message, Some(Message::Ping { .. })) && !is_offer(message);
            from.group == BUILDER && ![BUILDER, ARCHIVES].contains(&to.group) && is_news
        });
        story.wait_until_slot_age(750);
        switch_off(&mut story, &[BUILDER, GATEWAYS]);
        put_back(&mut story, &backups);
        let kept = calls.clone();
        let only_pings = move |_, from: NodeId, to: NodeId, message: Option<&Message>| {
            keep(&kept, from, to, message);
            from.group == BUILDER && to.group == CASH && !matches!(message, Some(Message::Ping { .. }))
        };
        story.lose(only_pings.clone());
        boot(&mut story, &[BUILDER, GATEWAYS]);
        story.wait_ms(3000);
        story.wait_until_slot_age(age_ms);
        let [mut offer, certificate, question] =
            calls.take().map(|it| it.expect("the story needs that call"));
        // A copy of the very same call would be ignored.
        if let Message::Call { serial, .. } = &mut offer.1 {
            *serial += 1000;
        }
        let (payer, old) = (Story::user(3), story.leader(CASH));
        let single = story.sign_payment(&payer, 20, &[CASH]);
        let single = story.send(&single).unwrap();
        story.heal();
        story.forge(offer.0, old, &offer.1);
        story.lose(only_pings.clone());
        story.wait_ms(10);
        story.heal();
        story.forge(question.0, old, &question.1);
        story.lose(only_pings.clone());
        while !story.status(single).is_final() {
            story.wait_ms(10);
        }
        story.kill(old);
        story.wait_ms(1000);
        let new = story.leader(CASH);
        story.heal();
        story.forge(certificate.0, new, &certificate.1);
        story.lose(only_pings);
        story.wait_ms(50);
        assert_eq!(has_part(&mut story, TICKETS, id), Err(ApiError::InDoubt), "it decides the link again");
        stop_and_override(&mut story, &[]);
        let [paid, seated] = [CASH, TICKETS].map(|it| has_part(&mut story, it, id));
        assert_eq!([paid, seated], [Ok(true), Ok(true)], "she has paid and has no seat, at {age_ms} ms");
    }
}

#[test]
fn no_id_is_in_doubt_after_a_restart_though_two_ledgers_are_down() {
    let mut story = start();
    let landed = order(&mut story, 1, CASH);
    story.wait_ms(5000);
    let buyer = Story::user(2);
    let id = story
        .sign(&buyer, 20, buy_seats(buyer.address(), CASH, 2, 1))
        .bundle
        .id(&Story::network(&THREE_LEDGERS))
        .unwrap();
    let disks = back_up(&story, &[BUILDER]);
    restart_on(&mut story, &disks, &[CASH, TICKETS]);
    assert_eq!(story.status(id), Status::Unknown);
    assert_eq!(story.tally(&[id, landed]), [("applied", 1), ("unknown", 1)].into());
}

#[test]
fn a_failover_just_after_a_restart_keeps_no_certificate_from_a_ledger() {
    for (after_ms, groups) in
        [0, 50, 600].into_iter().flat_map(|it| [(it, &[BUILDER][..]), (it, &[BUILDER, CASH])])
    {
        let mut story = start();
        switch_off(&mut story, &[BUILDER]);
        boot(&mut story, &[BUILDER]);
        story.leader(BUILDER);
        story.wait_ms(after_ms);
        let id = order(&mut story, 1, CASH);
        for &group in groups {
            let leader = story.leader(group);
            story.kill(leader);
        }
        story.wait_ms(2500);
        assert_eq!([CASH, TICKETS].map(|it| has_part(&mut story, it, id)), [Ok(true), Ok(true)]);
    }
}

/// The group restarts. `CASH` hears its question for the marks, but no answer gets through.
fn restart_and_miss_the_marks_of_cash(story: &mut Story) {
    switch_off(story, &[BUILDER]);
    story.lose(|_, from, _, message| from.group == CASH && is_witness_message(message));
    boot(story, &[BUILDER]);
    story.wait_ms(2000);
}

/// It may have heard later leads too, and the group may restart again meanwhile.
#[test]
fn a_ledger_that_was_asked_just_before_it_was_down_for_many_leads_takes_certificates() {
    for (later_leads, restarts_again) in [(0, false), (3, false), (3, true)] {
        let mut story = start();
        restart_and_miss_the_marks_of_cash(&mut story);
        (0..later_leads).for_each(|_| pass_the_lead(&mut story));
        switch_off(&mut story, &[CASH]);
        story.heal();
        outlast_the_remembered_leads(&mut story);
        if restarts_again {
            story.wait_ms(120_000);
            power_cut(&mut story, &[]);
        }
        boot(&mut story, &[CASH]);
        story.wait_ms(5000);
        let id = order(&mut story, 1, CASH);
        story.wait_ms(10_000);
        let paid = has_part(&mut story, CASH, id);
        override_the_leader(&mut story);
        assert_eq!([CASH, TICKETS].map(|it| has_part(&mut story, it, id)), [Ok(true), Ok(true)]);
        assert_eq!(paid, Ok(true), "its part stays open");
    }
}

/// Each replica loses its disk in turn, so the leads that the ledger has heard of reach them all in checkpoints.
#[test]
fn replicas_that_began_empty_remember_the_leads_that_an_absent_ledger_has_heard() {
    let mut story = start();
    restart_and_miss_the_marks_of_cash(&mut story);
    (0..3).for_each(|_| pass_the_lead(&mut story));
    switch_off(&mut story, &[CASH]);
    story.heal();
    for id in story.members(BUILDER) {
        story.wait_ms(120_000);
        story.kill(id);
        story.wait_ms(100);
        story.wipe(id);
        story.boot(id);
        story.wait_ms(5000);
        (0..45).for_each(|_| pass_the_lead(&mut story));
    }
    boot(&mut story, &[CASH]);
    story.wait_ms(5000);
    let id = order(&mut story, 1, CASH);
    story.wait_ms(5000);
    assert_eq!([CASH, TICKETS].map(|it| has_part(&mut story, it, id)), [Ok(true), Ok(true)]);
}

/// The backups are from the lead that followed a restart. `CASH` has seen more of that lead.
#[test]
fn a_link_that_backups_have_open_stays_whole_though_the_group_had_just_restarted() {
    let mut story = start();
    restart_and_miss_the_marks_of_cash(&mut story);
    let (id, backups) = settle_on_cash(&mut story);
    restart_on(&mut story, &backups, &[CASH]);
    assert_eq!(has_part(&mut story, TICKETS, id), Err(ApiError::InDoubt), "she has paid and has no seat");
    stop_and_override(&mut story, &[CASH]);
    assert_eq!([CASH, TICKETS].map(|it| has_part(&mut story, it, id)), [Ok(true), Ok(true)]);
}

/// The operator makes a change while the builder group is down, which then starts with its old network file.
fn miss_a_revision() -> Story {
    let mut story = start();
    switch_off(&mut story, &[BUILDER]);
    story.revise(|network| network.retention_s = Some(86_400));
    story.wait_ms(1000);
    boot(&mut story, &[BUILDER]);
    story.wait_ms(3000);
    story
}

fn order_with_no_money(story: &mut Story) -> BundleId {
    let id = order(story, 100, CASH);
    story.wait_ms(60_000);
    id
}

#[test]
fn a_builder_group_that_was_down_during_a_change_fails_a_bundle() {
    let mut story = miss_a_revision();
    let id = order_with_no_money(&mut story);
    assert!(matches!(story.status(id), Status::Failed(_)), "it is still pending");
}

#[test]
fn a_builder_group_that_was_down_during_a_change_lets_a_void_bundle_expire() {
    let mut story = miss_a_revision();
    story.wait_until_slot_age(500);
    let ids = open_a_link(&mut story);
    story.wait_ms(60_000);
    assert_eq!(story.tally(&ids), [("expired", 2)].into(), "they are still pending");
}

#[test]
fn a_builder_group_that_was_down_during_a_change_asks_again_when_it_is_put_back() {
    let mut story = miss_a_revision();
    story.wait_until_slot_age(500);
    story.close_slot();
    story.lose(|_, from, to, _| from.group == BUILDER && to.group == FEES);
    let id = order(&mut story, 1, CASH);
    story.wait_ms(100);
    let backups = back_up(&story, &[BUILDER]);
    story.wait_ms(2000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "the story needs a commit");
    restart_on(&mut story, &backups, &[CASH, TICKETS]);
    story.wait_ms(60_000);
    assert_no_status(&mut story, id);
    stop_and_override(&mut story, &[CASH, TICKETS]);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
}

#[test]
fn a_builder_group_that_was_down_during_a_change_fails_a_bundle_once_it_has_the_file() {
    let mut story = miss_a_revision();
    let id = order_with_no_money(&mut story);
    story.members(BUILDER).into_iter().for_each(|it| story.publish(it));
    story.wait_ms(3000);
    assert!(matches!(story.status(id), Status::Failed(_)));
}

/// The group is cut off, so no witness has a mark that its backups lack. The newer file has moved the id's home.
fn restore_a_file_that_lacks_a_builder_group() -> (Story, SignedBundle, BundleId) {
    let mut network = Story::network(&CASH_AND_TICKETS);
    let mut story = Story::start(0, network.clone(), genesis(5, 100));
    story.lose(|_, from, to, _| (from.group == BUILDER) != (to.group == BUILDER));
    story.wait_ms(3000);
    let old = [story.members(BUILDER), vec![NodeId::gateway(1)]].concat();
    let backups = Vec::from_iter(old.iter().map(|&id| story.back_up_machine(id)));
    network.builders.push(Story::builder(1, 1));
    story.revise(|it| it.builders.push(Story::builder(1, 1)));
    story.wait_ms(3000);
    switch_off(&mut story, &[BUILDER]);
    story.heal();
    story.wait_ms(3000);
    let alice = Story::user(1);
    let sign = || story.sign(&alice, 20, buy_seats(alice.address(), CASH, 1, 1));
    let has_moved = |it: &SignedBundle| network.home(&it.bundle.id(&network).unwrap()) != Some(BUILDER);
    let sale = std::iter::repeat_with(sign).find(has_moved).unwrap();
    let id = story.send(&sale).unwrap();
    story.wait_ms(2000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "the story needs a commit");

    story.kill(NodeId::gateway(1));
    for (&id, backup) in old.iter().zip(&backups) {
        story.restore_machine(id, backup);
        story.boot(id);
    }
    (story, sale, id)
}

/// The archives' file is lost for 300 ms, while their word that they have a saved bundle would get through.
#[test]
fn a_builder_group_whose_restored_file_lacks_another_saves_none_of_its_bundles_in_its_first_moments() {
    let (mut story, sale, id) = restore_a_file_that_lacks_a_builder_group();
    let files_lost = Rc::new(RefCell::new(0));
    story.lie({
        let files_lost = files_lost.clone();
        move |_, to, bytes| {
            let is_file =
                to.group == BUILDER && matches!(wire::decode(&bytes), Ok(FromArchive::Configuration(_)));
            *files_lost.borrow_mut() += usize::from(is_file);
            if is_file { Default::default() } else { bytes }
        }
    });
    story.wait_for("a lost file", |_| *files_lost.borrow() > 0);
    let sent = story.begin(1, SendBundle { bundle: sale.into() });
    story.wait_ms(300);
    story.lie(|_, _, bytes| bytes);
    let answer = story.answer::<SendBundle>(sent);
    assert!(answer.is_err(), "{id} has landed, and is saved anew: {answer:?}");
}

#[test]
fn a_builder_group_whose_restored_file_lacks_another_does_not_fail_what_that_one_has_landed() {
    let (mut story, sale, id) = restore_a_file_that_lacks_a_builder_group();
    story.wait_ms(3000);
    _ = story.ask(1, SendBundle { bundle: sale.into() });
    story.wait_ms(30_000);
    let status = story.ask(1, GetStatus { id }).map(|it| it.status);
    assert!(status.is_err(), "it has landed, and reads as {status:?}");
    assert_eq!(story.ask(1, GetReceipt { id }).err(), Some(ApiError::Unavailable));
    story.publish(NodeId::gateway(1));
    story.wait_ms(1000);
    assert!(story.ask(1, GetReceipt { id }).is_ok(), "the gateway now knows its home");
}

/// `FEES` is down all along. The group restarts or is overridden, and then a ledger is added.
#[test]
fn a_ledger_that_is_added_while_another_is_awaited_takes_bundles_and_fails_them() {
    for is_overridden in [false, true] {
        let mut story = start();
        order(&mut story, 1, FEES);
        story.wait_ms(2000);
        switch_off(&mut story, &[FEES]);
        if is_overridden {
            let survivor = story.leader(BUILDER);
            override_on(&mut story, survivor);
        } else {
            switch_off(&mut story, &[BUILDER]);
            boot(&mut story, &[BUILDER]);
            story.wait_ms(3000);
        }
        let added = Story::network(&[(PAYMENTS, 2)]).ledgers.remove(0);
        let name = added.name;
        story.revise(|network| network.ledgers.push(added));
        story.wait_ms(5000);
        let ids = [2, 100].map(|number| order(&mut story, number, name));
        story.wait_ms(3000);
        assert_eq!(story.tally(&ids), [("applied", 1), ("insufficient_funds", 1)].into());
        let unknown = BundleId([7; 32]);
        assert_ne!(story.ask(0, GetStatus { id: unknown }), Err(ApiError::InDoubt), "two are awaited");
    }
}

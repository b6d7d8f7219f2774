//! A builder group restarts while a ledger is down. It cannot tell whether its disks are backups, so it does nothing
//! that could contradict what that ledger has settled. An ordinary failover pays nothing for that.

use sb_client::{
    ApiError,
    api::{GetPart, GetStatus},
};
use sb_host::MemoryDisk;
use sb_protocol::{BundleId, Name, NodeId, PartStatus, Status};
use sb_replica::Operation;
use sb_service::{Message, Response};
use sb_sim::Story;

use crate::{BUILDER, CASH, FEES, THREE_LEDGERS, TICKETS, buy_seats, genesis};

const GATEWAYS: Name = NodeId::GATEWAYS;

fn start() -> Story {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(5, 100));
    story.wait_until_slot_age(500);
    story
}

/// The user with this number orders the seat with it, for 20 s.
fn order(story: &mut Story, number: u64, money: Name) -> BundleId {
    let buyer = Story::user(number);
    let purchase = story.sign(&buyer, 20, buy_seats(buyer.address(), money, number as u32, 1));
    story.send(&purchase).unwrap()
}

fn kill(story: &mut Story, groups: &[Name]) {
    groups.iter().for_each(|&group| story.members(group).into_iter().for_each(|id| story.kill(id)));
    story.wait_ms(100);
}

fn boot(story: &mut Story, groups: &[Name]) {
    groups.iter().for_each(|&group| story.members(group).into_iter().for_each(|id| story.boot(id)));
}

fn back_up(story: &Story) -> Vec<MemoryDisk> {
    story.members(BUILDER).into_iter().map(|id| story.back_up(id)).collect()
}

/// The group and the gateways start again, while the ledgers `down` stay so.
fn restart_on(story: &mut Story, disks: &[MemoryDisk], down: &[Name]) {
    kill(story, &[&[BUILDER, GATEWAYS], down].concat());
    story.members(BUILDER).into_iter().zip(disks).for_each(|(id, disk)| drop(story.swap_disk(id, disk)));
    story.heal();
    boot(story, &[BUILDER, GATEWAYS]);
    story.wait_ms(5000);
}

fn is_vote(message: Option<&Message>) -> bool {
    matches!(message, Some(Message::Answer { response: Response::Vote(_), .. }))
}

/// Opens a link of a purchase with `CASH` and one with `FEES`. The vote of `TICKETS` is lost.
fn open_a_link(story: &mut Story) -> [BundleId; 2] {
    let ids = [order(story, 1, CASH), order(story, 2, FEES)];
    story.lose(|_, from, _, message| from.group == TICKETS && is_vote(message));
    story.wait_until_slot_age(100);
    ids
}

fn has_part(story: &mut Story, ledger: Name, id: BundleId) -> Result<bool, ApiError> {
    story.ask(0, GetPart { ledger, id }).map(|it| matches!(it, PartStatus::Included { .. }))
}

/// The group hears of its loss from the `ledgers` that come back, and is overridden.
fn stop_and_override(story: &mut Story, ledgers: &[Name]) {
    let survivor = story.leader(BUILDER);
    boot(story, ledgers);
    story.wait_for("the stop", |story| story.replica(survivor).unwrap().stoppage.is_some());
    story.members(BUILDER).into_iter().filter(|&id| id != survivor).for_each(|id| story.kill(id));
    story.wait_ms(3000);
    assert!(story.operate(survivor, Operation::Override));
    story.wait_ms(5000);
}

/// Only `CASH` hears what the group decides after the backups are taken.
#[test]
fn a_link_that_backups_have_open_ends_as_the_ledger_that_was_down_has_settled_it() {
    for is_committed in [true, false] {
        let mut story = start();
        let [id, _] = open_a_link(&mut story);
        let backups = back_up(&story);
        story.lose(move |_, from, to, message| {
            let is_news = !matches!(message, Some(Message::Ping { .. }))
                && !matches!(message, Some(Message::Call { request, .. }) if matches!(**request, sb_service::Request::Offer { .. }));
            from.group == BUILDER && [TICKETS, FEES].contains(&to.group) && is_news
                || !is_committed && from.group == TICKETS && is_vote(message)
        });
        story.wait_until_slot_age(750);
        assert_eq!(has_part(&mut story, CASH, id), Ok(is_committed), "the story needs that decision");

        restart_on(&mut story, &backups, &[CASH]);
        story.wait_ms(30_000);
        assert_eq!(has_part(&mut story, TICKETS, id), Err(ApiError::InDoubt));
        assert_eq!(story.tally(&[id]), [("pending", 1)].into());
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
    let backups = back_up(&story);
    story.kill(deposed);
    story.lose(|_, from, to, _| from.group == BUILDER && [TICKETS, FEES].contains(&to.group));
    story.wait_ms(2000);
    assert_eq!(has_part(&mut story, CASH, id), Ok(false), "the story needs a void");

    restart_on(&mut story, &backups, &[CASH]);
    assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::InDoubt));
    assert_eq!(has_part(&mut story, TICKETS, id), Err(ApiError::InDoubt));
    stop_and_override(&mut story, &[CASH]);
    assert_eq!([CASH, TICKETS].map(|it| has_part(&mut story, it, id)), [Ok(false), Ok(false)]);
    assert_eq!(story.tally(&[id]), [("overridden", 1)].into());
}

#[test]
fn an_override_after_a_power_cut_keeps_the_last_commit() {
    let mut story = start();
    let id = order(&mut story, 1, CASH);
    story.wait_until_slot_age(200);
    let disks = back_up(&story);
    restart_on(&mut story, &disks, &[CASH]);
    let survivor = story.leader(BUILDER);
    story.members(BUILDER).into_iter().filter(|&id| id != survivor).for_each(|id| story.kill(id));
    story.wait_ms(3000);
    assert!(story.operate(survivor, Operation::Override));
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
    let backups = back_up(&story);
    story.lose(|_, from, to, _| from.group == BUILDER && to.group == FEES);
    let ids = [saved, order(&mut story, 2, CASH)];
    story.wait_ms(2000);
    assert_eq!(story.tally(&ids), [("applied", 2)].into(), "the story needs commits");

    restart_on(&mut story, &backups, &[CASH, TICKETS]);
    story.wait_ms(60_000);
    assert_eq!(story.tally(&[saved]), [("pending", 1)].into());
    assert_eq!(story.ask(0, GetStatus { id: ids[1] }), Err(ApiError::InDoubt));
    stop_and_override(&mut story, &[CASH, TICKETS]);
    assert_eq!(story.tally(&ids), [("applied", 2)].into());
}

#[test]
fn after_a_power_cut_only_the_bundles_of_a_ledger_that_is_down_wait_for_it() {
    let mut story = start();
    let [id, other] = open_a_link(&mut story);
    let disks = back_up(&story);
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
        story.members(CASH).into_iter().for_each(|id| story.kill(id));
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

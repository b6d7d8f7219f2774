//! A ledger dies between an offer and its vote, and stays down. The others must drop their parts without a word from it.
//! These are what a ledger gives up if it takes *void* only with another's signed refusal, or with most ledgers' signatures.

use sb_client::api::WaitForOutcome;
use sb_host::Point;
use sb_protocol::{BundleId, Name, Status, Step};
use sb_sim::Story;

use crate::{CASH, FEES, SHOP, THREE_LEDGERS, TICKETS, buy_seats, genesis, is_offer, machines::kill};

/// Alice has 100. Her purchase, which lives for 20 s, was sealed on `CASH` for 60 of that, 5 s ago.
fn after_its_death(dead_before: &[Name]) -> (Story, BundleId) {
    let (mut story, alice) =
        (Story::start(0, Story::network(&THREE_LEDGERS), genesis(2, 100)), Story::user(1));
    kill(&mut story, dead_before);
    story.lose(|_, _, to, message| to.group == TICKETS && is_offer(message));
    let purchase = story.sign(&alice, 20, buy_seats(alice.address(), CASH, 1, 60));
    let id = story.send(&purchase).unwrap();
    story.wait_for("the seal", |story| story.times_reached(Point::AfterSeal) > 0);
    story.members(TICKETS).into_iter().for_each(|id| story.kill(id));
    story.wait_ms(5000);
    (story, id)
}

#[track_caller]
fn lands_within_2_s(dead_before: &[Name], steps: Vec<Step>) {
    let (mut story, _) = after_its_death(dead_before);
    let signed = story.sign(&Story::user(1), 60, steps);
    let id = story.send(&signed).unwrap();
    let status = story.ask(0, WaitForOutcome { id, timeout_ms: Some(2000) }).unwrap().status;
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
}

#[test]
fn a_single_can_spend_what_was_held_for_a_dead_ledger() {
    lands_within_2_s(&[], vec![Step::transfer(CASH, Story::user(1).address(), SHOP, 50)]);
}

#[test]
fn a_bundle_of_healthy_ledgers_can_spend_what_was_held_for_a_dead_one() {
    lands_within_2_s(
        &[],
        [CASH, FEES].map(|it| Step::transfer(it, Story::user(1).address(), SHOP, 50)).into(),
    );
}

#[test]
fn a_balance_can_be_read_though_it_was_held_for_a_dead_ledger() {
    assert_eq!(after_its_death(&[]).0.balance(CASH, Story::user(1).address()), Ok(100));
}

#[test]
fn a_bundle_that_was_offered_to_a_dead_ledger_expires() {
    let (mut story, id) = after_its_death(&[]);
    story.wait_ms(45_000);
    assert_eq!(story.tally(&[id]), [("expired", 1)].into());
}

#[test]
fn a_single_can_spend_what_was_held_though_all_other_ledgers_are_dead() {
    lands_within_2_s(&[FEES], vec![Step::transfer(CASH, Story::user(1).address(), SHOP, 50)]);
}

//! Known issues of rounds: transactions that wait for a cut, or fail, although nothing is wrong with them.

use sb_protocol::{Name, Status, Step};
use sb_sim::Story;

use super::{BALANCE, PROMPT_MS, Scene, USERS};
use crate::{
    CASH, FEES, SHOP, TICKETS, buy_seats,
    messages::{is_certificate, is_offer, is_vote},
};

/// A user who has no money.
const NEWCOMER: u64 = USERS;

fn give(ledger: Name, from: u64, to: u64, amount: u64) -> Step {
    Step::transfer(ledger, Story::user(from).address(), Story::user(to).address(), amount)
}

fn purchase(user: u64, seats: u64) -> Vec<Step> {
    buy_seats(Story::user(user).address(), CASH, 1, seats)
}

impl Scene {
    /// Sends a transaction early in a slot, and returns its outcome and how long that took.
    fn time(&mut self, user: u64, steps: Vec<Step>) -> (Status, u64) {
        let (id, sent_ms) = (self.post(user, steps), self.story.now_ms());
        (self.outcome_within(id, 5000), self.story.now_ms() - sent_ms)
    }
}

/// Known issue 703. The ticketing ledger is offered nothing, so the round can only be void.
#[test]
#[should_panic(expected = "it fails as held")]
fn a_single_does_not_fail_for_what_a_round_holds_that_is_decided_late() {
    let mut scene = Scene::new(0);
    scene.story.lose(|_, _, to, message| {
        to.group == CASH && is_certificate(message) || to.group == TICKETS && is_offer(message)
    });
    scene.post(1, purchase(1, 60));
    scene.story.wait_ms(PROMPT_MS);
    let single = scene.pay(1, 60, &[CASH]);
    scene.story.wait_ms(2500);
    assert!(scene.story.tally(&[single]) != [("held", 1)].into(), "it fails as held");
}

/// Known issue 705.
#[test]
#[should_panic(expected = "it fails for lack of funds")]
fn a_single_waits_for_a_saved_bundle_that_funds_it_and_is_in_no_round_by_the_cut() {
    let mut scene = Scene::new(0);
    scene.story.close_slot();
    let gift = scene.post(1, [CASH, FEES].map(|ledger| give(ledger, 1, NEWCOMER, 10)).into());
    scene.story.wait_ms(PROMPT_MS);
    let single = scene.pay(NEWCOMER, 10, &[CASH]);
    scene.applied_within(gift, 3000);
    scene.outcome_within(single, 3000);
    assert!(scene.story.tally(&[single]) != [("insufficient_funds", 1)].into(), "it fails for lack of funds");
}

/// Known issue 708.
#[test]
#[should_panic(expected = "it waits for the cut")]
fn a_single_that_cannot_pay_is_told_so_at_once() {
    let step = Step::transfer(CASH, Story::user(1).address(), SHOP, BALANCE + 1);
    let (status, waited_ms) = Scene::new(0).time(1, vec![step]);
    assert!(matches!(status, Status::Failed(_)), "{status:?}");
    assert!(waited_ms <= 3 * PROMPT_MS, "it waits for the cut, for {waited_ms} ms");
}

/// Known issues 702 and 709.
#[test]
#[should_panic(expected = "it waits for the cut")]
fn a_checkout_that_follows_its_top_up_lands_at_once() {
    let mut scene = Scene::new(0);
    let top_up = scene.post(1, vec![give(CASH, 1, NEWCOMER, 10)]);
    scene.applied_within(top_up, PROMPT_MS);
    let (status, waited_ms) = scene.time(NEWCOMER, purchase(NEWCOMER, 1));
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
    assert!(waited_ms <= 3 * PROMPT_MS, "it waits for the cut, for {waited_ms} ms");
}

#[test]
fn a_ledger_that_stalls_before_its_vote_delays_no_bundle_that_does_not_touch_it() {
    let mut scene = Scene::new(0);
    scene.story.lose(|_, from, _, message| from.group == CASH && is_vote(message));
    scene.buy(1);
    scene.story.wait_for_step(sb_host::Point::AfterHold);
    let (status, waited_ms) = scene.time(2, buy_seats(Story::user(2).address(), FEES, 2, 1));
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
    assert!(waited_ms <= PROMPT_MS, "it waits for that vote, for {waited_ms} ms");
}

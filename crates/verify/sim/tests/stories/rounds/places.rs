//! What was saved earlier keeps its place while it waits for a ledger. Journal: journal/bugs/925-later-buyers-got-every-seat.md.

use sb_protocol::{
    BundleId, Failure, Name, Reason, Status, Step,
    action::{CREATE_EVENT, REFERENCE, kind::PAYMENTS},
};
use sb_sim::Story;

use super::{BALANCE, PROMPT_MS, Scene};
use crate::{CASH, FEES, SHOP, TICKETS, chance::tell_each, messages::is_read};

const SHOW: Name = Name::new("show");

impl Scene {
    /// Creates an event by a single, so that its purchases wait for the next cut.
    fn put_on_sale(&mut self, seats: u64) {
        let create = Step::new(TICKETS, CREATE_EVENT, Story::user(0).address());
        let create = self
            .post(0, vec![Step { asset: SHOW, amount: seats, price: 1, accepts: vec![PAYMENTS], ..create }]);
        self.applied_within(create, 200);
    }

    fn buy_with(&mut self, user: u64, money: Name) -> BundleId {
        let buyer = Story::user(user).address();
        let pay = Step::transfer(money, buyer, Story::user(0).address(), 1);
        self.post(user, vec![pay, Step::buy_ticket(TICKETS, buyer, SHOW, 1, 1)])
    }
}

/// The later buyer is in the same round as the earlier one, and with the slower disks in several after it too.
#[test]
fn the_earlier_buyer_gets_the_last_seat_though_its_ledger_cuts_later() {
    for disk_ms in [30, 100, 250] {
        let mut scene = Scene::new(0);
        scene.story.members(CASH).into_iter().for_each(|id| scene.story.slow_disk(id, disk_ms));
        scene.put_on_sale(1);
        let earlier = scene.buy_with(1, CASH);
        scene.story.wait_ms(300);
        let later = scene.buy_with(2, FEES);
        let status = scene.outcome_within(later, 2000);
        assert!(!matches!(status, Status::Applied { .. }), "at {disk_ms} ms the later buyer has the seat");
        scene.applied_within(earlier, 100);
        scene.audit();
    }
}

/// The ledger is heard all along, so its bundles are tried in every slot.
#[test]
fn a_ledger_that_answers_no_read_holds_up_only_the_rivals_of_its_bundles_and_for_two_slots_at_most() {
    let mut scene = Scene::new(0);
    scene.put_on_sale(2);
    scene.story.wait_ms(1000);
    scene.story.lose(|_, _, to, message| to.group == CASH && is_read(message));
    scene.buy_with(1, CASH);
    scene.story.wait_ms(PROMPT_MS);
    let beside = scene.buy_with(2, FEES);
    scene.applied_within(beside, PROMPT_MS);
    let rival = scene.buy_with(3, FEES);
    scene.story.wait_ms(PROMPT_MS);
    assert!(matches!(scene.story.status(rival), Status::Pending(_)), "the rival has not waited");
    scene.applied_within(rival, 2000 - PROMPT_MS);
    scene.audit();
}

/// The keeper can answer the repeat's read before it holds the order, and the money's ledger after.
#[test]
fn a_repeat_beside_a_slow_keeper_does_not_fail_for_the_money_that_its_order_takes() {
    tell_each(
        (80..150).step_by(7).flat_map(|disk_ms| [(disk_ms, 50), (disk_ms, 100)]),
        |(disk_ms, gap_ms)| {
            let (mut scene, buyer) = (Scene::new(0), Story::user(1).address());
            scene.story.members(FEES).into_iter().for_each(|id| scene.story.slow_disk(id, disk_ms));
            let reference = Step {
                data: format!("@{FEES}/A-17").into_bytes().into(),
                ..Step::new(FEES, REFERENCE, buyer)
            };
            let steps = vec![reference, Step::transfer(CASH, buyer, SHOP, BALANCE)];
            let order = scene.post(1, steps.clone());
            scene.story.wait_ms(gap_ms);
            let repeat = scene.post(1, steps);
            let outcomes = [order, repeat].map(|id| scene.outcome_within(id, 3000));
            let is_repeat =
                |it: &Status| matches!(it, Status::Failed(Failure { reason: Reason::ReferenceUsed, .. }));
            assert!(outcomes.iter().any(is_repeat), "{outcomes:?}");
        },
    );
}

/// Known issue 925. The earlier purchase is on its way to the far ledger, and so in no round.
#[test]
#[should_panic(expected = "the later buyer has the seat")]
fn the_earlier_buyer_gets_the_last_seat_though_its_ledger_is_far_away() {
    let mut scene = Scene::new(0);
    scene.put_on_sale(1);
    scene.story.delay_by(|from, to| if (from.group == CASH) != (to.group == CASH) { 100 } else { 1 });
    scene.story.wait_ms(3000);
    scene.buy_with(1, CASH);
    scene.story.wait_ms(20);
    let later = scene.buy_with(2, FEES);
    assert!(
        !matches!(scene.outcome_within(later, 2000), Status::Applied { .. }),
        "the later buyer has the seat"
    );
}

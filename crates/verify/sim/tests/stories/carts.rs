//! Seats that are kept for one buyer until a time.

use std::iter;

use sb_client::ApiError;
use sb_protocol::{Name, Refusal, SignedBundle, Status, Step, action::RESERVE_SEATS};
use sb_sim::Story;

use crate::{CASH, FEES, GIG, THREE_LEDGERS, TICKETS, genesis};

/// Who asks for the seat after the cart's end.
enum Rival {
    Buyer,
    /// The same, through another builder group.
    BuyerElsewhere,
    /// The organizer reserves it for someone else, by a single.
    NextCart,
    /// The same, after the builder group has changed its leader.
    CartAfterElection,
    /// The same, half a minute later.
    MuchLaterCart,
}

/// The cart's buyer pays `price` in time, on a ledger that is paused until after the `rival` has come. Returns whether each has landed.
fn race_for_a_lapsed_cart(round_ms: u64, price: u64, rival: Rival) -> [bool; 2] {
    let (organizer, mut genesis) = (Story::user(0), genesis(3, 100));
    genesis.events[0].organizer = organizer.address();
    let mut network = Story::network(&THREE_LEDGERS);
    network.builders.extend(matches!(rival, Rival::BuyerElsewhere).then(|| Story::builder(1, 0)));
    let mut story = Story::start_with_rounds(0, network.clone(), genesis, round_ms);
    let buy = |story: &mut Story, user, money, price| {
        let buyer = Story::user(user);
        let seat = Step { seat: 1, ..Step::buy_ticket(TICKETS, buyer.address(), GIG, 1, 1) };
        let steps = vec![Step::transfer(money, buyer.address(), organizer.address(), price), seat];
        let home = network.builders[user as usize % network.builders.len()].name;
        let is_at_home = |it: &SignedBundle| network.home(&it.bundle.id(&network).unwrap()) == Some(home);
        let purchase = iter::repeat_with(|| story.sign(&buyer, 60, steps.clone())).find(is_at_home).unwrap();
        story.send(&purchase).unwrap()
    };
    let step = Step::new(TICKETS, RESERVE_SEATS, organizer.address());
    let step = Step { to: Story::user(1).address(), asset: GIG, seat: 1, amount: 1, ..step };
    let cart = story.sign(&organizer, 10, vec![step.clone()]);
    let cart = story.send(&cart).unwrap();
    story.wait_ms(2000);
    assert_eq!(story.tally(&[cart]), [("applied", 1)].into());

    story.members(CASH).into_iter().for_each(|id| story.freeze(id, true));
    story.wait_ms(2000);
    let in_time = buy(&mut story, 1, CASH, price);
    story.wait_ms(if matches!(rival, Rival::MuchLaterCart) { 39_000 } else { 9000 });
    if matches!(rival, Rival::CartAfterElection) {
        let leader = story.leader(crate::BUILDER);
        story.kill(leader);
        story.wait_ms(3000);
    }
    let next_cart = story.sign(&organizer, 60, vec![Step { to: Story::user(2).address(), ..step }]);
    let late = match rival {
        Rival::Buyer | Rival::BuyerElsewhere => Ok(buy(&mut story, 2, FEES, 1)),
        Rival::NextCart | Rival::CartAfterElection | Rival::MuchLaterCart => story.send(&next_cart),
    };
    story.wait_ms(3000);
    story.members(CASH).into_iter().for_each(|id| story.freeze(id, false));
    story.wait_ms(5000);
    // Its sender does as it is told.
    let late = late.unwrap_or_else(|error| {
        assert!(matches!(error, ApiError::Refused(Refusal::Overloaded { .. })), "{error:?}");
        let id = story.send(&next_cart).unwrap();
        story.wait_ms(2000);
        id
    });

    [in_time, late].map(|id| match story.status(id) {
        Status::Pending(_) => panic!("{id} is still pending"),
        status => matches!(status, Status::Applied { .. }),
    })
}

#[test]
fn a_purchase_that_was_saved_before_its_carts_end_keeps_the_seat_while_its_money_ledger_is_paused() {
    for round_ms in [0, 40] {
        assert_eq!(race_for_a_lapsed_cart(round_ms, 1, Rival::Buyer), [true, false]);
    }
}

/// A story in which the first seat was reserved for a user without money, and that has lapsed `ago_ms` before.
fn after_a_lapsed_cart(ago_ms: u64) -> Story {
    let (organizer, mut genesis) = (Story::user(0), genesis(3, 100));
    genesis.events[0].organizer = organizer.address();
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis);
    let step = Step::new(TICKETS, RESERVE_SEATS, organizer.address());
    let step = Step { to: Story::user(PENNILESS).address(), asset: GIG, seat: 1, amount: 1, ..step };
    let (cart, end_ms) = (story.sign(&organizer, 3, vec![step]), story.now_ms() / 1000 * 1000 + 3000);
    let cart = story.send(&cart).unwrap();
    story.wait_ms(end_ms + ago_ms - story.now_ms());
    assert_eq!(story.tally(&[cart]), [("applied", 1)].into());
    story
}

const PENNILESS: u64 = 100;

/// A purchase of the first seat with `money`, and `more` steps.
fn first_seat(story: &mut Story, user: u64, money: Name, more: Option<Step>) -> SignedBundle {
    let buyer = Story::user(user);
    let seat = Step { seat: 1, ..Step::buy_ticket(TICKETS, buyer.address(), GIG, 1, 1) };
    let pay = Step::transfer(money, buyer.address(), Story::user(0).address(), 1);
    story.sign(&buyer, 60, [pay, seat].into_iter().chain(more).collect())
}

/// Its purchase comes so soon after the end that it still counts.
#[test]
fn the_buyer_of_a_lapsed_cart_waits_for_no_lender_that_waits_for_it() {
    let mut story = after_a_lapsed_cart(100);
    let gift = Step::transfer(CASH, Story::user(1).address(), Story::user(PENNILESS).address(), 1);
    let both = [first_seat(&mut story, PENNILESS, CASH, None), first_seat(&mut story, 1, CASH, Some(gift))];
    let ids = story.send_all(&both);
    story.wait_ms(3000);
    assert_eq!(story.tally(&ids), [("applied", 1), ("insufficient_funds", 1)].into());
}

#[test]
fn a_purchase_from_after_its_carts_end_keeps_the_seat_from_nobody() {
    let mut story = after_a_lapsed_cart(3000);
    story.members(CASH).into_iter().for_each(|id| story.freeze(id, true));
    let [_, fan] = [(PENNILESS, CASH), (2, FEES)].map(|(user, money)| {
        let purchase = first_seat(&mut story, user, money, None);
        story.send(&purchase).unwrap()
    });
    story.wait_ms(3000);
    assert_eq!(story.tally(&[fan]), [("applied", 1)].into(), "the fan waits");
}

/// Known issue 931.
#[test]
#[should_panic(expected = "the fan waits")]
fn a_new_leader_knows_that_a_purchase_is_from_after_its_carts_end() {
    let mut story = after_a_lapsed_cart(3000);
    story.members(CASH).into_iter().for_each(|id| story.freeze(id, true));
    let late = first_seat(&mut story, PENNILESS, CASH, None);
    story.send(&late).unwrap();
    let leader = story.leader(crate::BUILDER);
    story.kill(leader);
    story.wait_ms(2000);
    let fan = first_seat(&mut story, 2, FEES, None);
    let fan = story.send(&fan).unwrap();
    story.wait_ms(3000);
    assert_eq!(story.tally(&[fan]), [("applied", 1)].into(), "the fan waits");
}

#[test]
fn a_later_buyer_gets_the_seat_once_the_purchase_of_the_carts_buyer_has_failed() {
    assert_eq!(race_for_a_lapsed_cart(40, 2, Rival::Buyer), [false, true]);
}

#[test]
fn a_purchase_that_was_saved_before_its_carts_end_keeps_the_seat_from_the_next_cart() {
    for round_ms in [0, 40] {
        assert_eq!(race_for_a_lapsed_cart(round_ms, 1, Rival::NextCart), [true, false]);
    }
}

/// Known issue 819.
#[test]
#[should_panic(expected = "the seat is in another cart")]
fn a_purchase_keeps_its_carts_seat_from_the_next_cart_through_a_long_outage() {
    assert!(race_for_a_lapsed_cart(40, 1, Rival::MuchLaterCart)[0], "the seat is in another cart");
}

/// The new leader stages the purchase again, after the cart's end.
#[test]
fn a_purchase_keeps_its_carts_seat_from_the_next_cart_through_a_change_of_the_builders_leader() {
    assert_eq!(race_for_a_lapsed_cart(40, 1, Rival::CartAfterElection), [true, false]);
}

#[test]
fn the_next_cart_gets_the_seat_once_the_purchase_of_the_last_ones_buyer_has_failed() {
    assert_eq!(race_for_a_lapsed_cart(40, 2, Rival::NextCart), [false, true]);
}

/// Known issue 819.
#[test]
#[should_panic(expected = "the later buyer has the seat")]
fn a_purchase_that_was_saved_before_its_carts_end_keeps_the_seat_from_another_builder_group() {
    assert!(race_for_a_lapsed_cart(0, 1, Rival::BuyerElsewhere)[0], "the later buyer has the seat");
}

#[test]
fn a_purchase_from_after_its_carts_end_keeps_no_single_from_the_seat() {
    let mut story = after_a_lapsed_cart(3000);
    story.members(CASH).into_iter().for_each(|id| story.freeze(id, true));
    let late = first_seat(&mut story, PENNILESS, CASH, None);
    story.send(&late).unwrap();
    story.wait_ms(500);
    let step = Step::new(TICKETS, RESERVE_SEATS, Story::user(0).address());
    let step = Step { to: Story::user(2).address(), asset: GIG, seat: 1, amount: 1, ..step };
    let cart = story.sign(&Story::user(0), 60, vec![step]);
    let cart = story.send(&cart).unwrap();
    story.wait_ms(2000);
    assert_eq!(story.tally(&[cart]), [("applied", 1)].into());
}

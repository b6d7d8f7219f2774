//! Lies about reserved seats, recorded prices and the door.

use sb_audit::Promise;
use sb_protocol::{Failure, Name, Reason, Step, action::*};

use crate::{
    honest::assert_clean,
    story::{Who::*, *},
};

const SEAT: u32 = 4;

fn on_seat(action: Name, from: Who) -> Step {
    Step { asset: OPERA, amount: 1, seat: SEAT, ..Step::new(TICKETS, action, from.address()) }
}

/// The seat is Ann's until slot 5 begins.
fn in_anns_cart() -> Story {
    let mut story = Story::new();
    story.expiry_s = 5;
    story.applies(1, vec![Step { to: Ann.address(), ..on_seat(RESERVE_SEATS, Shop) }]);
    story.expiry_s = 60;
    story
}

fn bob_is_turned_away(story: &mut Story, slot: u64) {
    story.fails(slot, checkout(Bob, SEAT), Failure::at(2, TICKETS, Reason::SeatTaken));
}

fn breaks(story: &Story, promise: Promise) {
    let violations = story.verdict().violations;
    assert!(violations.iter().any(|it| it.promise == promise), "{promise}: {violations:?}");
}

#[test]
fn a_reservation_holds_until_its_bundle_expires_and_no_longer() {
    let mut honest = in_anns_cart();
    bob_is_turned_away(&mut honest, 3);
    honest.applies(5, checkout(Bob, SEAT));
    assert_clean(&honest);

    let mut early = in_anns_cart();
    early.applies(4, checkout(Bob, SEAT));
    breaks(&early, Promise::Conservation);

    let mut late = in_anns_cart();
    let read = sb_audit::Fact::SeatOwner { event: OPERA, seat: SEAT, owner: None };
    late.see(6900, sb_audit::Seen::State(TICKETS, sb_protocol::AsOf::new(6, true), read));
    late.applies(7, checkout(Cat, 1));
    bob_is_turned_away(&mut late, 8);
    breaks(&late, Promise::HonestFailure);
}

#[test]
fn a_ticket_is_refunded_at_its_recorded_price_or_redeemed_once() {
    let manage = |action, price| Step { asset: OPERA, price, ..Step::new(TICKETS, action, Shop.address()) };
    let refund = |sum| {
        vec![pay(Shop, Ann, sum), Step { to: Ann.address(), payment: 1, ..on_seat(REFUND_TICKET, Shop) }]
    };
    let redeem = || vec![on_seat(REDEEM_TICKET, Ann)];
    let with = |later: &[Vec<Step>]| {
        let mut story = Story::new();
        story.applies(1, vec![manage(RECORD_PRICES, 0)]);
        story.applies(2, checkout(Ann, SEAT));
        story.applies(2, checkout(Bob, 1));
        story.applies(3, vec![manage(SET_PRICE, 50)]);
        (4..).zip(later).for_each(|(slot, steps)| _ = story.applies(slot, steps.clone()));
        story
    };
    assert_clean(&with(&[refund(30)]));
    assert_clean(&with(&[redeem()]));
    for lie in [&[refund(50)][..], &[redeem(), redeem()], &[redeem(), refund(30)]] {
        breaks(&with(lie), Promise::NoReverts);
    }
}

#[test]
fn a_free_seat_is_refunded_only_with_its_holders_signature() {
    let with = |signature: Option<Step>| {
        let mut story = Story::new();
        story.applies(1, vec![Step { asset: OPERA, ..Step::new(TICKETS, RECORD_PRICES, Shop.address()) }]);
        story.applies(2, vec![Step { to: Ann.address(), ..on_seat(SELL_TICKET, Shop) }]);
        story.applies(3, checkout(Ann, SEAT + 1));
        let refund = Step { to: Ann.address(), amount: 2, payment: 1, ..on_seat(REFUND_TICKET, Shop) };
        story.applies(4, [pay(Shop, Ann, 30), refund].into_iter().chain(signature).collect());
        story
    };
    assert_clean(&with(Some(pay(Ann, Bob, 1))));
    breaks(&with(None), Promise::Validity);
}

//! A numbered seat's way from the cart to the door. The shop sells five of an opera, and five counted ones of a gig, at 10.

use sb_execution::{
    Key,
    kinds::{Seat, Standing, Ticketing},
};
use sb_protocol::{Address, Name, Reason::*, Step, action, wire};

use crate::{
    books::{Books, Outcome, Outcome::*, add, set},
    steps::*,
};

const GIG: Name = Name::new("gig");
const OPERA: Name = Name::new("opera");

fn on_sale() -> Books {
    Books::open(TICKETS, Ticketing)
        .after(&[create_event(SHOP, GIG, 5, 10), create_numbered(SHOP, OPERA, 5, 10)])
}

fn key(seat: u64) -> Key {
    Ticketing::seat(OPERA, seat)
}

fn on_seat(action: Name, from: Address, seat: u32) -> Step {
    Step { asset: OPERA, amount: 1, seat, ..Step::new(TICKETS, action, from) }
}

fn for_buyer(action: Name, to: Address, seat: u32) -> Step {
    Step { to, ..on_seat(action, SHOP, seat) }
}

fn reserve(to: Address, seat: u32) -> Step {
    for_buyer(action::RESERVE_SEATS, to, seat)
}

fn manage(action: Name, price: u64) -> Step {
    Step { asset: OPERA, price, ..Step::new(TICKETS, action, SHOP) }
}

fn buys(buyer: Address, seat: u32) -> [Step; 2] {
    [pay(buyer, SHOP, 10), at_seat(seat, buy(buyer, OPERA, 1))]
}

fn refunds(to: Address, seat: u32, amount: u64, sum: u64) -> [Step; 2] {
    [pay(SHOP, to, sum), Step { amount, payment: 1, ..for_buyer(action::REFUND_TICKET, to, seat) }]
}

fn sold(buyer: Address, seat: u64) -> Outcome {
    let tickets = Ticketing::tickets(OPERA, buyer);
    Does(vec![set(key(seat), &buyer), add(Ticketing::seats_left(OPERA), -1), add(tickets, 1)])
}

fn taken_back(holder: Address, seats: &[u64]) -> Outcome {
    let count = seats.len() as i64;
    let counters = [add(Ticketing::tickets(OPERA, holder), -count), add(Ticketing::seats_left(OPERA), count)];
    Does(seats.iter().map(|&seat| set(key(seat), &())).chain(counters).collect())
}

fn until_s() -> u32 {
    bundle(&[]).expires_at
}

fn reserved(account: Address, seat: u64) -> Outcome {
    Does(vec![set(key(seat), &Seat { account, standing: Standing::Reserved { until_s: until_s() } })])
}

#[test]
fn a_reserved_seat_is_its_buyers_alone_until_its_bundle_expires() {
    let at = |time_s| Books { time_s, ..on_sale().after(&[reserve(ALICE, 2)]) };
    let release = |to| for_buyer(action::RELEASE_SEATS, to, 2);
    at(until_s() - 1).table([
        ("its buyer", &buys(ALICE, 2), sold(ALICE, 2)),
        ("again for her", &[reserve(ALICE, 2)], reserved(ALICE, 2)),
        ("another buyer", &buys(BOB, 2), Fails(SeatTaken)),
        ("sold to another", &[for_buyer(action::SELL_TICKET, BOB, 2)], Fails(SeatTaken)),
        ("another cart", &[Step { amount: 2, ..reserve(BOB, 1) }], Fails(SeatTaken)),
        ("not by the organizer", &[Step { from: BOB, ..reserve(BOB, 1) }], Fails(NotOrganizer)),
        ("no such seat", &[reserve(BOB, 6)], Fails(NoSuchSeat)),
        ("it is no ticket", &[at_seat(2, give(ALICE, BOB, OPERA, 1))], Fails(NotOwned)),
        ("released", &[release(ALICE)], Does(vec![set(key(2), &())])),
        ("another's released", &[release(BOB)], Fails(NotOwned)),
    ]);
    at(until_s()).table([
        ("its buyer", &buys(ALICE, 2), sold(ALICE, 2)),
        ("another buyer", &buys(BOB, 2), sold(BOB, 2)),
        ("another cart", &[reserve(BOB, 2)], reserved(BOB, 2)),
    ]);
    let mut paying = at(0).holding(&buys(ALICE, 2));
    paying.time_s = until_s();
    paying.table([("it lapses while her purchase is open", &buys(BOB, 2), Depends)]);
    at(0).after(&buys(ALICE, 2)).table([
        ("a sold seat is not released", &[release(ALICE)], Fails(NotOwned)),
        ("nor reserved", &[reserve(ALICE, 2)], Fails(SeatTaken)),
    ]);
}

#[test]
fn a_lapse_does_not_change_the_size_of_the_state() {
    let stored = wire::encode(&Seat { account: ALICE, standing: Standing::Reserved { until_s: 7 } });
    let shown = Seat::shown_at(&key(1), stored.clone().into(), 7);
    assert!(shown != stored && shown.len() == stored.len());
}

#[test]
fn a_refund_pays_the_recorded_price_whatever_was_mistyped_since() {
    let voucher =
        [pay(ALICE, SHOP, 4), Step { price: 4, payment: 1, ..for_buyer(action::SELL_TICKET, ALICE, 3) }];
    let books = on_sale()
        .after(&buys(ALICE, 1))
        .after(&[manage(action::RECORD_PRICES, 0)])
        .after(&buys(ALICE, 2))
        .after(&voucher)
        .after(&[manage(action::SET_PRICE, 90), manage(action::SET_PRICE, 10)]);
    books.table([
        ("what was paid", &refunds(ALICE, 2, 2, 14), taken_back(ALICE, &[2, 3])),
        ("less", &refunds(ALICE, 2, 1, 4), Fails(WrongAmount)),
        ("the mistyped price", &refunds(ALICE, 2, 1, 90), Fails(WrongAmount)),
        ("one from before the records", &refunds(ALICE, 1, 2, 100), taken_back(ALICE, &[1, 2])),
        ("a counted event", &[Step { asset: GIG, ..manage(action::RECORD_PRICES, 0) }], Fails(NoSuchSeat)),
    ]);
    let given = books.after(&[at_seat(3, give(ALICE, BOB, OPERA, 1))]);
    given.table([("the price goes with a gift", &refunds(BOB, 3, 1, 4), taken_back(BOB, &[3]))]);
}

#[test]
fn a_holder_returns_a_ticket_for_the_sum_that_it_signs() {
    let returns =
        |from, price| Step { price, payment: u8::from(price > 0), ..on_seat(action::RETURN_TICKET, from, 2) };
    on_sale().after(&buys(ALICE, 2)).table([
        ("a part", &[pay(SHOP, ALICE, 3), returns(ALICE, 3)], taken_back(ALICE, &[2])),
        ("nothing", &[returns(ALICE, 0)], taken_back(ALICE, &[2])),
        ("less than agreed", &[pay(SHOP, ALICE, 2), returns(ALICE, 3)], Fails(WrongAmount)),
        ("paid to another", &[pay(SHOP, BOB, 3), returns(ALICE, 3)], Fails(WrongPayee)),
        ("by the organizer", &[returns(SHOP, 0)], Fails(NotOwned)),
    ]);
}

#[test]
fn a_ticket_is_redeemed_once_and_then_goes_nowhere() {
    let redeem = |from| on_seat(action::REDEEM_TICKET, from, 2);
    let used = Seat { account: ALICE, standing: Standing::Redeemed };
    let counters =
        |event| [add(Ticketing::tickets(event, ALICE), -1), add(Ticketing::redeemed(event, ALICE), 1)];
    let bought = || on_sale().after(&buys(ALICE, 2)).after(&buys(ALICE, 3));
    bought().table([
        ("by its holder", &[redeem(ALICE)], Does([&[set(key(2), &used)][..], &counters(OPERA)].concat())),
        ("by the organizer", &[redeem(SHOP)], Fails(NotOwned)),
    ]);
    bought().holding(&[redeem(ALICE)]).table([("at two doors at once", &[redeem(ALICE)], Depends)]);
    bought().after(&[redeem(ALICE)]).table([
        ("again", &[redeem(ALICE)], Fails(Redeemed)),
        ("given", &[at_seat(2, give(ALICE, BOB, OPERA, 1))], Fails(Redeemed)),
        ("refunded", &refunds(ALICE, 2, 1, 10), Fails(Redeemed)),
        ("returned", &[on_seat(action::RETURN_TICKET, ALICE, 2)], Fails(Redeemed)),
        ("bought", &buys(BOB, 2), Fails(SeatTaken)),
    ]);
    let counted = [Step { asset: GIG, seat: 0, ..redeem(ALICE) }];
    let has_one = || on_sale().after(&[pay(ALICE, SHOP, 10), buy(ALICE, GIG, 1)]);
    has_one().table([("a counted one", &counted, Does(counters(GIG).into()))]);
    has_one().after(&counted).table([("again", &counted, Fails(NotOwned))]);
}

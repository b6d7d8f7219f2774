//! What an organizer may do. The shop sells five counted seats of a gig and five numbered ones of an opera, at 10.

use sb_execution::kinds::{Event, Sale, Ticketing};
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

fn by_shop(action: Name) -> Step {
    Step { asset: GIG, ..Step::new(TICKETS, action, SHOP) }
}

fn set_price(price: u64) -> Step {
    Step { price, ..by_shop(action::SET_PRICE) }
}

fn set_limit(amount: u64) -> Step {
    Step { amount, ..by_shop(action::SET_LIMIT) }
}

fn refund(to: Address, amount: u64) -> Step {
    Step { to, amount, payment: 1, ..by_shop(action::REFUND_TICKET) }
}

fn buys(buyer: Address, amount: u64, price: u64) -> [Step; 2] {
    [pay(buyer, SHOP, amount * price), buy(buyer, GIG, amount)]
}

fn takes_back(holder: Address, count: i64) -> Outcome {
    Does(vec![add(Ticketing::tickets(GIG, holder), -count), add(Ticketing::seats_left(GIG), count)])
}

fn sells(buyer: Address, count: i64) -> Outcome {
    Does(vec![add(Ticketing::seats_left(GIG), -count), add(Ticketing::tickets(GIG, buyer), count)])
}

#[test]
fn an_event_whose_sale_was_never_changed_keeps_its_first_encoding() {
    for numbered in [false, true] {
        let event = Event {
            terms: terms(SHOP, 10),
            seats: 5,
            numbered,
            sale: Sale::default(),
            records_prices: false,
        };
        let first = wire::encode(&(terms(SHOP, 10), 5_u64, numbered));
        assert_eq!(wire::encode(&event), first);
        assert_eq!(wire::decode::<Event>(&first).unwrap(), event);
    }
}

#[test]
fn only_the_organizer_changes_a_sale() {
    for step in [set_price(5), set_limit(1), by_shop(action::CLOSE_SALE), by_shop(action::OPEN_SALE)] {
        on_sale().table([
            ("another", &[Step { from: ISSUER, ..step.clone() }], Fails(NotOrganizer)),
            ("no such event", &[Step { asset: Name::new("play"), ..step }], Fails(NotFound)),
        ]);
    }
}

#[test]
fn a_closed_sale_sells_nothing_until_it_is_opened() {
    let closed = || on_sale().after(&buys(ALICE, 1, 10)).after(&[by_shop(action::CLOSE_SALE)]);
    let gift = Does(vec![add(Ticketing::tickets(GIG, ALICE), -1), add(Ticketing::tickets(GIG, BOB), 1)]);
    closed().table([
        ("a purchase", &buys(BOB, 1, 10), Fails(SaleClosed)),
        ("a gift", &[give(ALICE, BOB, GIG, 1)], gift),
        ("a refund", &[pay(SHOP, ALICE, 10), refund(ALICE, 1)], takes_back(ALICE, 1)),
    ]);
    closed().after(&[by_shop(action::OPEN_SALE)]).table([("opened", &buys(BOB, 1, 10), sells(BOB, 1))]);
    on_sale().holding(&[by_shop(action::CLOSE_SALE)]).table([("it may close", &buys(BOB, 1, 10), Depends)]);
}

#[test]
fn no_account_comes_to_hold_more_than_the_limit() {
    let limited = || on_sale().after(&[set_limit(2)]).after(&buys(BOB, 2, 10));
    let twice = [&buys(ALICE, 2, 10)[..], &[pay(ALICE, SHOP, 10), Step { payment: 3, ..buy(ALICE, GIG, 1) }]];
    limited().table([
        ("up to it", &buys(ALICE, 2, 10), sells(ALICE, 2)),
        ("beyond it", &buys(ALICE, 3, 10), Fails(OverLimit)),
        ("in two steps", &twice.concat(), Fails(OverLimit)),
        ("once more", &buys(BOB, 1, 10), Fails(OverLimit)),
    ]);
    limited().after(&buys(ALICE, 1, 10)).table([(
        "by a gift",
        &[give(ALICE, BOB, GIG, 1)],
        Fails(OverLimit),
    )]);
    limited().holding(&buys(ALICE, 1, 10)).table([
        ("within it in any case", &buys(ALICE, 1, 10), sells(ALICE, 1)),
        ("beyond it if an open purchase lands", &buys(ALICE, 2, 10), Depends),
        ("another buyer", &buys(ISSUER, 2, 10), sells(ISSUER, 2)),
    ]);
    limited().after(&[set_limit(0)]).table([("lifted", &buys(BOB, 1, 10), sells(BOB, 1))]);
}

#[test]
fn a_refund_pays_the_holder_the_highest_price_so_far() {
    let repriced = || on_sale().after(&buys(ALICE, 2, 10)).after(&[set_price(1), set_price(4)]);
    repriced().table([
        ("the new price", &buys(BOB, 1, 4), sells(BOB, 1)),
        ("the old price", &buys(BOB, 1, 10), Fails(WrongAmount)),
        ("a refund", &[pay(SHOP, ALICE, 20), refund(ALICE, 2)], takes_back(ALICE, 2)),
        ("at the new price", &[pay(SHOP, ALICE, 8), refund(ALICE, 2)], Fails(WrongAmount)),
        ("paid to another", &[pay(SHOP, BOB, 20), refund(ALICE, 2)], Fails(WrongPayee)),
        ("in other money", &[pay_on("loyalty-0", ALICE, 20), refund(ALICE, 2)], Fails(MoneyNotAccepted)),
        ("too many", &[pay(SHOP, ALICE, 30), refund(ALICE, 3)], Fails(NotOwned)),
        ("by another", &[pay(BOB, ALICE, 20), Step { from: BOB, ..refund(ALICE, 2) }], Fails(NotOrganizer)),
    ]);
    let raised = repriced().after(&[set_price(12)]);
    raised.table([("raised", &[pay(SHOP, ALICE, 12), refund(ALICE, 1)], takes_back(ALICE, 1))]);
}

#[test]
fn a_refunded_seat_is_for_sale_again() {
    let purchase = |buyer| [pay(buyer, SHOP, 10), at_seat(3, buy(buyer, OPERA, 1))];
    let refunds = |seat| [pay(SHOP, ALICE, 10), Step { asset: OPERA, seat, ..refund(ALICE, 1) }];
    let sold = || on_sale().after(&purchase(ALICE));
    sold()
        .table([("another seat", &refunds(4), Fails(NotOwned)), ("no seat", &refunds(0), Fails(NoSuchSeat))]);
    sold().holding(&refunds(3)).table([("while that is open", &purchase(BOB), Depends)]);
    let to_bob = vec![
        set(Ticketing::seat(OPERA, 3), &BOB),
        add(Ticketing::seats_left(OPERA), -1),
        add(Ticketing::tickets(OPERA, BOB), 1),
    ];
    sold().after(&refunds(3)).table([("afterwards", &purchase(BOB), Does(to_bob))]);
}

fn sell(to: Address, amount: u64, price: u64) -> Step {
    Step { to, amount, price, payment: u8::from(price > 0), ..by_shop(action::SELL_TICKET) }
}

#[test]
fn the_organizer_sells_at_the_price_that_it_signs_while_the_sale_is_closed() {
    let presale = || on_sale().after(&[by_shop(action::CLOSE_SALE), set_limit(3)]);
    let discounted = [pay(ALICE, SHOP, 14), sell(ALICE, 2, 7)];
    presale().table([
        ("a discount", &discounted, sells(ALICE, 2)),
        ("for a friend", &[pay(ALICE, SHOP, 10), sell(BOB, 1, 10)], sells(BOB, 1)),
        ("free", &[sell(BOB, 1, 0)], sells(BOB, 1)),
        ("past the shop", &buys(ALICE, 1, 10), Fails(SaleClosed)),
        ("signed by the buyer", &[Step { from: ALICE, ..sell(ALICE, 1, 0) }], Fails(NotOrganizer)),
        ("underpaid", &[pay(ALICE, SHOP, 7), sell(ALICE, 2, 7)], Fails(WrongAmount)),
        ("paid to another", &[pay(ALICE, BOB, 7), sell(ALICE, 1, 7)], Fails(WrongPayee)),
        ("dearer than a refund", &[pay(ALICE, SHOP, 11), sell(ALICE, 1, 11)], Fails(WrongAmount)),
        ("beyond the limit", &[sell(BOB, 4, 0)], Fails(OverLimit)),
        ("too many", &[sell(BOB, 6, 0)], Fails(SoldOut)),
    ]);
    presale().holding(&discounted).table([(
        "at another price, beside an open one",
        &[pay(BOB, SHOP, 3), sell(BOB, 1, 3)],
        sells(BOB, 1),
    )]);
}

#[test]
fn the_organizer_sells_a_numbered_seat_once() {
    let seat = |to, seat| Step { asset: OPERA, seat, ..sell(to, 1, 0) };
    let sold = Does(vec![
        set(Ticketing::seat(OPERA, 3), &BOB),
        add(Ticketing::seats_left(OPERA), -1),
        add(Ticketing::tickets(OPERA, BOB), 1),
    ]);
    on_sale().after(&[seat(ALICE, 2)]).table([
        ("the next", &[seat(BOB, 3)], sold),
        ("the same", &[seat(BOB, 2)], Fails(SeatTaken)),
        ("no seat", &[seat(BOB, 6)], Fails(NoSuchSeat)),
    ]);
}

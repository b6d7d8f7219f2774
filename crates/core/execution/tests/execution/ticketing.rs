//! Ticketing. The shop sells five counted seats of a gig and five numbered ones of an opera, at 10.

use sb_execution::kinds::{Event, Sale, Ticketing};
use sb_protocol::{Address, Name, Reason::*, Step};

use crate::{
    books::{Books, Outcome, Outcome::*, add, set},
    steps::*,
};

const GIG: Name = Name::new("gig");
const OPERA: Name = Name::new("opera");
const PLAY: Name = Name::new("play");

fn on_sale() -> Books {
    Books::open(TICKETS, Ticketing)
        .after(&[create_event(SHOP, GIG, 5, 10), create_numbered(SHOP, OPERA, 5, 10)])
}

/// `purchase`, with the right payment.
fn paid(purchase: Step) -> [Step; 2] {
    [pay(purchase.from, SHOP, 10 * purchase.amount), purchase]
}

/// Tickets go from an owner, or from the unsold ones, and so do the numbered `seats`.
fn moves(event: Name, from: Option<Address>, to: Address, count: i64, seats: &[u64]) -> Outcome {
    let source = from.map_or(Ticketing::seats_left(event), |owner| Ticketing::tickets(event, owner));
    let seats = seats.iter().map(|&seat| set(Ticketing::seat(event, seat), &to));
    Does(seats.chain([add(source, -count), add(Ticketing::tickets(event, to), count)]).collect())
}

#[test]
fn creating() {
    let creates = |numbered| {
        let event =
            Event { terms: terms(BOB, 7), seats: 3, numbered, records_prices: false, sale: Sale::default() };
        Does(vec![set(Ticketing::event(PLAY), &event), add(Ticketing::seats_left(PLAY), 3)])
    };
    let play = create_event(BOB, PLAY, 3, 7);
    on_sale().table([
        ("counted", &[create_event(BOB, PLAY, 3, 7)], creates(false)),
        ("numbered", &[create_numbered(BOB, PLAY, 3, 7)], creates(true)),
        ("another's name", &[create_event(BOB, GIG, 3, 7)], Fails(AlreadyExists)),
        ("one's own name", &[create_numbered(SHOP, GIG, 5, 10)], Fails(AlreadyExists)),
        ("twice in one part", &[play.clone(), play.clone()], Fails(AlreadyExists)),
    ]);
    on_sale().holding(&[play]).table([
        ("a name that may be taken", &[create_event(BOB, PLAY, 3, 7)], Depends),
        ("an event that may not exist", &[pay(ALICE, BOB, 7), buy(ALICE, PLAY, 1)], Depends),
    ]);
}

/// Each failing row is also wrong in every way below it, which fixes the order of the checks.
#[test]
fn buying_counted_seats() {
    let too_many = |event| at_seat(1, buy(ALICE, event, 6));
    on_sale().table([
        ("two", &paid(buy(ALICE, GIG, 2)), moves(GIG, None, ALICE, 2, &[])),
        ("all", &paid(buy(ALICE, GIG, 5)), moves(GIG, None, ALICE, 5, &[])),
        ("paid by another", &[pay(BOB, SHOP, 10), buy(ALICE, GIG, 1)], moves(GIG, None, ALICE, 1, &[])),
        ("no such event", &[pay_on("loyalty-0", BOB, 1), too_many(PLAY)], Fails(NotFound)),
        ("paid to another", &[pay_on("loyalty-0", BOB, 1), too_many(GIG)], Fails(WrongPayee)),
        ("paid in points", &[pay_on("loyalty-0", SHOP, 1), too_many(GIG)], Fails(MoneyNotAccepted)),
        ("underpaid", &[pay(ALICE, SHOP, 59), too_many(GIG)], Fails(WrongAmount)),
        ("overpaid", &[pay(ALICE, SHOP, 61), too_many(GIG)], Fails(WrongAmount)),
        ("by number", &paid(too_many(GIG)), Fails(NoSuchSeat)),
        ("one too many", &paid(buy(ALICE, GIG, 6)), Fails(SoldOut)),
    ]);
    on_sale().holding(&paid(buy(BOB, GIG, 3))).table([
        ("those not held", &paid(buy(ALICE, GIG, 2)), moves(GIG, None, ALICE, 2, &[])),
        ("one that is held", &paid(buy(ALICE, GIG, 3)), Depends),
        ("more than there may be", &paid(buy(ALICE, GIG, 6)), Fails(SoldOut)),
        ("handing on what may not be bought", &[give(BOB, ALICE, GIG, 1)], Depends),
    ]);
}

#[test]
fn buying_numbered_seats() {
    let seats = |first, count| paid(at_seat(first, buy(ALICE, OPERA, count)));
    let third_sold = || on_sale().after(&paid(at_seat(3, buy(BOB, OPERA, 1))));
    third_sold().table([
        ("the first", &seats(1, 1), moves(OPERA, None, ALICE, 1, &[1])),
        ("the last two", &seats(4, 2), moves(OPERA, None, ALICE, 2, &[4, 5])),
        ("with no number", &seats(0, 1), Fails(NoSuchSeat)),
        ("past the end", &seats(3, 4), Fails(NoSuchSeat)),
        ("far past the end", &seats(u32::MAX, 64), Fails(NoSuchSeat)),
        ("one that is sold", &seats(3, 1), Fails(SeatTaken)),
        ("a row with one that is sold", &seats(1, 5), Fails(SeatTaken)),
    ]);
    third_sold().holding(&seats(2, 1)).table([
        ("beside the held one", &seats(1, 1), moves(OPERA, None, ALICE, 1, &[1])),
        ("the held one, by its buyer again", &seats(2, 1), Depends),
        ("the held one, by another", &paid(at_seat(2, buy(BOB, OPERA, 1))), Depends),
        ("a row with the held one", &seats(1, 2), Depends),
        ("the held one and a sold one", &seats(2, 2), Fails(SeatTaken)),
    ]);
}

#[test]
fn handing_on() {
    let seats = |first, count| [at_seat(first, give(ALICE, BOB, OPERA, count))];
    let bought = on_sale().after(&paid(buy(ALICE, GIG, 2))).after(&paid(at_seat(1, buy(ALICE, OPERA, 2))));
    let bought = bought.after(&paid(at_seat(3, buy(BOB, OPERA, 1))));
    bought.table([
        ("counted", &[give(ALICE, BOB, GIG, 2)], moves(GIG, Some(ALICE), BOB, 2, &[])),
        ("numbered", &seats(1, 2), moves(OPERA, Some(ALICE), BOB, 2, &[1, 2])),
        ("to oneself", &[give(ALICE, ALICE, GIG, 2)], Does(vec![])),
        ("no such event", &[give(ALICE, BOB, PLAY, 1)], Fails(NotFound)),
        ("counted, by number", &[at_seat(1, give(ALICE, BOB, GIG, 1))], Fails(NoSuchSeat)),
        ("numbered, with no number", &seats(0, 1), Fails(NoSuchSeat)),
        ("one too many", &[give(ALICE, BOB, GIG, 3)], Fails(NotOwned)),
        ("another's seat", &seats(2, 2), Fails(NotOwned)),
        ("an unsold seat", &seats(4, 1), Fails(NotOwned)),
    ]);
    bought.holding(&seats(2, 1)).table([
        ("the other seat", &seats(1, 1), moves(OPERA, Some(ALICE), BOB, 1, &[1])),
        ("the held seat again", &seats(2, 1), Depends),
        ("the held seat, by who may get it", &[at_seat(2, give(BOB, SHOP, OPERA, 1))], Depends),
    ]);
}

#[test]
fn a_part_of_many_keys_sees_its_own_changes() {
    let row = |step| at_seat(1, step);
    let books = Books::open(TICKETS, Ticketing).after(&[create_numbered(SHOP, OPERA, 64, 10)]);
    let seats: Vec<_> = (1..=64).collect();
    let handed_on = [row(give(ALICE, BOB, OPERA, 64)), row(give(BOB, SHOP, OPERA, 64))];
    let twice = [row(give(ALICE, BOB, OPERA, 64)), at_seat(64, give(ALICE, SHOP, OPERA, 1))];
    books.after(&paid(row(buy(ALICE, OPERA, 64)))).table([
        ("handed on and on", &handed_on, moves(OPERA, Some(ALICE), SHOP, 64, &seats)),
        ("the last seat twice", &twice, Fails(NotOwned)),
    ]);
}

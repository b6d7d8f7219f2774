//! The marketplace. Bob has made five hats, and lists three of them at 10.

use sb_execution::kinds::Marketplace;
use sb_protocol::{Genesis, Name, Reason::*, Step};

use crate::{
    books::{Books, Outcome, Outcome::*, add, set},
    steps::*,
};

const HAT: Name = Name::new("hat");
const CAP: Name = Name::new("cap");

fn market() -> Books {
    Books::open(MARKET, Marketplace).after(&[create_item(BOB, HAT, 5), list(BOB, HAT, 3, 10)])
}

fn purchase(count: u64) -> [Step; 2] {
    [pay(ALICE, BOB, 10 * count), buy_item(ALICE, BOB, HAT, count)]
}

fn sells(count: i64) -> Outcome {
    Does(vec![add(Marketplace::listed(HAT, BOB), -count), add(Marketplace::owned(HAT, ALICE), count)])
}

fn lists(count: i64, price: u64) -> Outcome {
    let (owned, listed) = (Marketplace::owned(HAT, BOB), Marketplace::listed(HAT, BOB));
    Does(vec![
        add(owned, -count),
        add(listed, count),
        set(Marketplace::listing(HAT, BOB), &terms(BOB, price)),
    ])
}

fn delists(count: i64) -> Outcome {
    Does(vec![add(Marketplace::listed(HAT, BOB), -count), add(Marketplace::owned(HAT, BOB), count)])
}

#[test]
fn creating() {
    let creates = Does(vec![set(Marketplace::item(CAP), &ALICE), add(Marketplace::owned(CAP, ALICE), 2)]);
    market().table([
        ("a new item", &[create_item(ALICE, CAP, 2)], creates),
        ("another's name", &[create_item(ALICE, HAT, 2)], Fails(AlreadyExists)),
        ("more of one's own", &[create_item(BOB, HAT, 2)], Fails(AlreadyExists)),
        ("one from the opening state", &[create_item(BOB, Genesis::COLLECTIBLE, 1)], Fails(AlreadyExists)),
    ]);
    market().holding(&[create_item(ALICE, CAP, 2)]).table([
        ("a name that may be taken", &[create_item(BOB, CAP, 1)], Depends),
        ("listing what may not exist", &[list(ALICE, CAP, 1, 10)], Depends),
    ]);
}

#[test]
fn listing_and_delisting() {
    market().table([
        ("the rest, at a new price", &[list(BOB, HAT, 2, 12)], lists(2, 12)),
        ("those listed already", &[list(BOB, HAT, 3, 10)], Fails(NotOwned)),
        ("another's", &[list(ALICE, HAT, 1, 10)], Fails(NotOwned)),
        ("all back", &[delist(BOB, HAT, 3)], delists(3)),
        ("more back than is listed", &[delist(BOB, HAT, 4)], Fails(NotOwned)),
        ("another's back", &[delist(ALICE, HAT, 1)], Fails(NotOwned)),
    ]);
}

/// Each failing row is also wrong in every way below it, which fixes the order of the checks.
#[test]
fn buying() {
    let too_many = |seller| buy_item(ALICE, seller, HAT, 4);
    market().table([
        ("one", &purchase(1), sells(1)),
        ("all that are listed", &purchase(3), sells(3)),
        ("from one with no listing", &[pay_on("loyalty-0", SHOP, 1), too_many(SHOP)], Fails(SoldOut)),
        ("paid to another", &[pay_on("loyalty-0", SHOP, 1), too_many(BOB)], Fails(WrongPayee)),
        ("paid in points", &[pay_on("loyalty-0", BOB, 1), too_many(BOB)], Fails(MoneyNotAccepted)),
        ("underpaid", &[pay(ALICE, BOB, 39), too_many(BOB)], Fails(WrongAmount)),
        ("owned, but not listed", &purchase(4), Fails(SoldOut)),
    ]);
    market().after(&[list(BOB, HAT, 1, 12)]).table([("at the old price", &purchase(1), Fails(WrongAmount))]);
}

#[test]
fn a_listing_goes_with_its_last_item() {
    let is_stored = |books: Books| books.cells.contains_key(&Marketplace::listing(HAT, BOB));
    assert!(is_stored(market().after(&purchase(2))));
    assert!(!is_stored(market().after(&purchase(3))));
    assert!(!is_stored(market().after(&[delist(BOB, HAT, 3)])));
    let underpaid = [pay(ALICE, BOB, 9), buy_item(ALICE, BOB, HAT, 1)];
    market().after(&purchase(3)).table([("after the last", &underpaid, Fails(SoldOut))]);
    market().holding(&purchase(2)).table([("while one surely stays", &underpaid, Fails(WrongAmount))]);
    market().holding(&purchase(3)).table([("while the last may go", &underpaid, Depends)]);
}

#[test]
fn under_holds() {
    market().holding(&purchase(2)).table([
        ("buying the one not held", &purchase(1), sells(1)),
        ("buying a held one", &purchase(2), Depends),
        ("delisting the one not held", &[delist(BOB, HAT, 1)], delists(1)),
        ("delisting a held one", &[delist(BOB, HAT, 2)], Depends),
        ("listing more at the same price", &[list(BOB, HAT, 1, 10)], lists(1, 10)),
        ("changing the price under a buyer", &[list(BOB, HAT, 1, 12)], Depends),
    ]);
    market().holding(&[list(BOB, HAT, 1, 10)]).table([
        ("buying while more may be listed", &purchase(3), sells(3)),
        ("buying what may be listed", &purchase(4), Depends),
    ]);
    market().holding(&[list(BOB, HAT, 1, 12)]).table([("while the price may change", &purchase(1), Depends)]);
}

//! Who may create things, on a ledger that is not open to anyone.

use sb_execution::{
    Authority, Verdict,
    kinds::{Marketplace, Money, Ticketing},
};
use sb_protocol::{
    Address, Genesis, Name,
    Reason::*,
    Step,
    action::{self, ANYONE},
};

use crate::{
    books::{Books, Outcome::*, add, set},
    steps::*,
};

const STRANGER: Address = Address([9; 20]);
const NEW: Name = Name::new("new");

fn closed(books: Books) -> Books {
    let ledger = books.ledger;
    books.after(&[revoke(ledger, ISSUER, ANYONE)])
}

#[test]
fn creating_needs_a_grant() {
    type Create = fn(Address) -> Step;
    let cases: [(_, Create); 4] = [
        (Books::open(TICKETS, Ticketing), |who| create_event(who, NEW, 1, 1)),
        (Books::open(TICKETS, Ticketing), |who| create_numbered(who, NEW, 1, 1)),
        (Books::open(MARKET, Marketplace), |who| create_item(who, NEW, 1)),
        (Books::open(POINTS, Money::Points), |who| run_programme(who, 1, 1)),
    ];
    for (open, create) in cases {
        let may = |books: &Books, who| matches!(books.run(&[create(who)]), Verdict::Yes(_));
        let (ledger, books) = (open.ledger, closed(open.clone()));
        assert!(may(&open, STRANGER) && may(&books, SHOP) && may(&books, ISSUER));
        books.table([
            ("a stranger", &[create(STRANGER)], Fails(NotAuthorised)),
            ("a user", &[create(ALICE)], Fails(NotAuthorised)),
        ]);

        let (grants, revokes) = ([grant(ledger, ISSUER, ALICE)], [revoke(ledger, ISSUER, ALICE)]);
        let granted = books.clone().after(&grants);
        assert!(may(&granted, ALICE) && !may(&granted, BOB));
        books.clone().holding(&grants).table([("while it may be granted", &[create(ALICE)], Depends)]);
        granted.clone().holding(&revokes).table([("while it may be revoked", &[create(ALICE)], Depends)]);
        granted.clone().holding(&[create(ALICE)]).table([("revoking under a creator", &revokes, Depends)]);
        assert_eq!(granted.after(&revokes).cells, books.cells, "a revoked grant leaves nothing");
    }
}

#[test]
fn only_the_issuer_governs() {
    let sets_cap = Does(vec![set(Authority::cap(), &5u64.to_be_bytes())]);
    closed(Books::open(TICKETS, Ticketing)).table([
        ("granting oneself", &[grant(TICKETS, STRANGER, STRANGER)], Fails(NotIssuer)),
        ("passing a grant on", &[grant(TICKETS, SHOP, STRANGER)], Fails(NotIssuer)),
        ("revoking a rival's", &[revoke(TICKETS, ALICE, SHOP)], Fails(NotIssuer)),
        ("a merchant's cap", &[set_cap(TICKETS, SHOP, 5)], Fails(NotIssuer)),
        ("the issuer's cap", &[set_cap(TICKETS, ISSUER, 5)], sets_cap),
    ]);
}

#[test]
fn a_key_with_nothing_adds_nothing_by_the_steps_that_need_no_grant() {
    let points = closed(Books::open(POINTS, Money::Points));
    let earns_none = points.clone().after(&[pay(ALICE, SHOP, Genesis::PAID_PER_POINT - 1), earn(STRANGER)]);
    assert_eq!(earns_none.counters, points.counters);
    points.table([(
        "paying oneself",
        &[Step::transfer(POINTS, STRANGER, STRANGER, 1)],
        Fails(InsufficientFunds),
    )]);
    let gift = give(STRANGER, STRANGER, Genesis::SEASON_PASS, 1);
    closed(Books::open(TICKETS, Ticketing)).table([("a gift to oneself", &[gift], Fails(NotOwned))]);
    let market = closed(Books::open(MARKET, Marketplace));
    market.table([("a listing", &[list(STRANGER, Genesis::COLLECTIBLE, 1, 1)], Fails(NotOwned))]);
    market.after(&[list(ALICE, Genesis::COLLECTIBLE, 1, 1)]);
}

#[test]
fn the_issuer_changes_only_when_both_keys_have_signed() {
    let names = |from, to| Step { to, ..Step::new(CASH, action::NAME_ISSUER, from) };
    let becomes = |from| Step::new(CASH, action::BECOME_ISSUER, from);
    let named = || Books::open(CASH, Money::Currency).after(&[names(ISSUER, ALICE)]);
    let issues = || Does(vec![add(Money::balance(BOB), 1)]);
    named().table([
        ("the old one goes on", &[issue(ISSUER, BOB, 1)], issues()),
        ("the named one is not it yet", &[issue(ALICE, BOB, 1)], Fails(NotIssuer)),
        ("nor may it name another", &[names(ALICE, BOB)], Fails(NotIssuer)),
        ("another", &[becomes(BOB)], Fails(NotIssuer)),
        ("withdrawn", &[names(ISSUER, Address::default()), becomes(ALICE)], Fails(NotIssuer)),
    ]);
    named().after(&[becomes(ALICE)]).table([
        ("the new one", &[issue(ALICE, BOB, 1)], issues()),
        ("the old one", &[issue(ISSUER, BOB, 1)], Fails(NotIssuer)),
        ("the naming is used up", &[becomes(ALICE)], Fails(NotIssuer)),
    ]);
}

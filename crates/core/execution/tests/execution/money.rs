//! Payments and loyalty. Alice and Bob start with 100 each.

use sb_execution::kinds::{Money, Programme};
use sb_protocol::{Address, MAX_AMOUNT, Name, Reason::*, Step};

use crate::{
    books::{Books, Outcome, Outcome::*, add, set},
    steps::*,
};

fn cash() -> Books {
    Books::open(CASH, Money::Currency)
}

/// The shop gives one point for each 10 paid.
fn points() -> Books {
    Books::open(POINTS, Money::Points)
}

fn moves(from: Address, to: Address, amount: i64) -> Outcome {
    Does(vec![add(Money::balance(from), -amount), add(Money::balance(to), amount)])
}

fn issues(to: Address, amount: u64) -> Outcome {
    Does(vec![add(Money::balance(to), amount as i64)])
}

#[test]
fn transfers() {
    cash().table([
        ("some", &[pay(ALICE, BOB, 30)], moves(ALICE, BOB, 30)),
        ("all, to a new account", &[pay(ALICE, SHOP, 100)], moves(ALICE, SHOP, 100)),
        ("one too many", &[pay(ALICE, BOB, 101)], Fails(InsufficientFunds)),
        ("from an empty account", &[pay(SHOP, BOB, 1)], Fails(InsufficientFunds)),
        ("to oneself", &[pay(ALICE, ALICE, 100)], Does(vec![])),
        ("too much to oneself", &[pay(ALICE, ALICE, 101)], Fails(InsufficientFunds)),
        ("steps add up", &[pay(ALICE, BOB, 60), pay(ALICE, BOB, 41)], Fails(InsufficientFunds)),
        ("what came a step before", &[pay(BOB, ALICE, 50), pay(ALICE, BOB, 150)], moves(BOB, ALICE, -100)),
        ("another ledger's step", &[pay_on("payments-1", BOB, 999), pay(BOB, SHOP, 1)], moves(BOB, SHOP, 1)),
    ]);
}

#[test]
fn issuing_and_overflow() {
    let room = MAX_AMOUNT - 100;
    cash().table([
        ("by the issuer", &[issue(ISSUER, BOB, 5)], issues(BOB, 5)),
        ("by another", &[issue(ALICE, ALICE, 5)], Fails(NotIssuer)),
        ("to the brim", &[issue(ISSUER, BOB, room)], issues(BOB, room)),
        ("past it", &[issue(ISSUER, BOB, room + 1)], Fails(Overflow)),
        ("a transfer past it", &[issue(ISSUER, BOB, room), pay(ALICE, BOB, 1)], Fails(Overflow)),
    ]);
}

#[test]
fn a_counter_counts_open_debits_and_ignores_open_credits() {
    cash().holding(&[pay(ALICE, BOB, 60)]).table([
        ("what is not held", &[pay(ALICE, SHOP, 40)], moves(ALICE, SHOP, 40)),
        ("what is held", &[pay(ALICE, SHOP, 41)], Depends),
        ("all that there may be", &[pay(ALICE, SHOP, 100)], Depends),
        ("more than there may be", &[pay(ALICE, SHOP, 101)], Fails(InsufficientFunds)),
        ("the payee's own money", &[pay(BOB, SHOP, 100)], moves(BOB, SHOP, 100)),
        ("the open credit", &[pay(BOB, SHOP, 101)], Depends),
        ("more than the open credit", &[pay(BOB, SHOP, 161)], Fails(InsufficientFunds)),
        (
            "room beside the open credit",
            &[issue(ISSUER, BOB, MAX_AMOUNT - 160)],
            issues(BOB, MAX_AMOUNT - 160),
        ),
        ("room that the open credit may take", &[issue(ISSUER, BOB, MAX_AMOUNT - 159)], Depends),
        ("room that the open debit may make", &[issue(ISSUER, ALICE, MAX_AMOUNT - 40)], Depends),
        ("room that there cannot be", &[issue(ISSUER, ALICE, MAX_AMOUNT - 39)], Fails(Overflow)),
    ]);
}

#[test]
fn earning() {
    points().table([
        ("whole tens count", &[pay(ALICE, SHOP, 39), earn(ALICE)], moves(SHOP, ALICE, 3)),
        ("too little for a point", &[pay(ALICE, SHOP, 9), earn(ALICE)], Does(vec![])),
        ("on another's payment", &[pay(ALICE, SHOP, 10), earn(BOB)], moves(SHOP, BOB, 1)),
        ("no programme", &[pay(ALICE, BOB, 10), earn(ALICE)], Fails(NotFound)),
        ("other money", &[pay_on("loyalty-1", SHOP, 10), earn(ALICE)], Fails(MoneyNotAccepted)),
    ]);
    points().after(&[run_programme(BOB, 50, 2)]).table([
        ("the merchant's last points", &[pay(ALICE, BOB, 5), earn(ALICE)], moves(BOB, ALICE, 100)),
        ("more than the merchant has", &[pay(ALICE, BOB, 6), earn(ALICE)], Fails(InsufficientFunds)),
        ("more than anyone can have", &[pay(ALICE, BOB, MAX_AMOUNT), earn(ALICE)], Fails(Overflow)),
    ]);
    points().after(&[run_programme(BOB, MAX_AMOUNT, 1)]).table([(
        "more than 64 bits hold",
        &[pay(ALICE, BOB, MAX_AMOUNT), earn(ALICE)],
        Fails(Overflow),
    )]);
}

#[test]
fn money_is_accepted_by_name_or_by_family() {
    let earning = |ledger| [pay_on(ledger, SHOP, 10), earn(ALICE)];
    points().table([
        ("the family's own name", &earning("payments"), moves(SHOP, ALICE, 1)),
        ("a member", &earning("payments-17"), moves(SHOP, ALICE, 1)),
        ("a name that only starts alike", &earning("paymentsx"), Fails(MoneyNotAccepted)),
    ]);
    let one_ledger = Step { accepts: vec![Name::new("payments-1")], ..run_programme(SHOP, 1, 10) };
    points().after(&[one_ledger]).table([
        ("that ledger", &earning("payments-1"), moves(SHOP, ALICE, 1)),
        ("a longer number", &earning("payments-17"), Fails(MoneyNotAccepted)),
    ]);
}

#[test]
fn a_programme_is_a_cell() {
    let runs = |merchant, points, price| {
        Does(vec![set(Money::programme(merchant), &Programme { terms: terms(merchant, price), points })])
    };
    let earning = [pay(ALICE, SHOP, 10), earn(ALICE)];
    points().table([
        ("a new one", &[run_programme(BOB, 2, 5)], runs(BOB, 2, 5)),
        ("new terms", &[run_programme(SHOP, 2, 5)], runs(SHOP, 2, 5)),
        ("the last word stands", &[run_programme(BOB, 2, 5), run_programme(BOB, 3, 5)], runs(BOB, 3, 5)),
    ]);
    points().holding(&earning).table([
        ("readers share it", &earning, moves(SHOP, ALICE, 1)),
        ("the same terms again", &[run_programme(SHOP, 1, 10)], runs(SHOP, 1, 10)),
        ("other terms under a reader", &[run_programme(SHOP, 2, 10)], Depends),
    ]);
    points().holding(&[run_programme(SHOP, 2, 10)]).table([
        ("a reader under a writer", &earning, Depends),
        ("a writer who agrees", &[run_programme(SHOP, 2, 10)], runs(SHOP, 2, 10)),
        ("a writer who would put it back", &[run_programme(SHOP, 1, 10)], Depends),
    ]);
}

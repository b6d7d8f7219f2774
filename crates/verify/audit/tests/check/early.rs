//! With rounds, a single may be told while the block before its own is open.

use sb_audit::{Answer, Promise, Seen};
use sb_protocol::{AsOf, Failure, Genesis, Reason, Status, Step, action};

use crate::{
    excuses::keeps,
    honest::{assert_clean, balance},
    story::{Who::*, *},
};

fn points(from: Who) -> Step {
    Step::transfer(POINTS, from.address(), Shop.address(), 1)
}

/// Cat has 100, and block 2 is open from 2,000 ms on. Singles for block 3 bring her 50 at 2,100 ms, and 7 at 2,500 ms.
/// Between them, a part of block 2 takes 30. Each is told 100 ms after it was sent.
fn early_credits() -> Story {
    let mut story = Story::new();
    story.setting.allowances.has_rounds = true;
    story.alter_header = |header| header.sealed_at_ms += 950;
    let (first, last) = (vec![pay(Bob, Cat, 50)], vec![pay(Bob, Cat, 7)]);
    for (sent_ms, steps, slot) in
        [(2100, first, 3), (2300, vec![pay(Cat, Shop, 30), points(Cat)], 2), (2500, last, 3)]
    {
        let id = story.send(sent_ms, steps, Answer::Acknowledged);
        story.place(id, slot, None);
        story.see(sent_ms + 100, Seen::Status(id, applied(id, slot)));
    }
    story
}

fn cash(amount: u64, with_singles: bool) -> Seen {
    let Seen::State(ledger, as_of, fact) = balance(Cat, amount, 2, false) else { unreachable!() };
    Seen::State(ledger, AsOf { with_parts: true, with_singles, ..as_of }, fact)
}

#[test]
fn a_read_shows_the_parts_and_the_early_singles_so_far() {
    let mut story = early_credits();
    for (at_ms, amount) in [(2110, 100), (2150, 150), (2310, 150), (2350, 120), (2550, 120), (2700, 127)] {
        story.see(at_ms, cash(amount, true));
    }
    assert_clean(&story);
}

#[test]
fn a_read_lacks_no_early_single_that_was_seen_and_shows_none_that_was_not_sent() {
    let is_believed = |reads: &[(u64, u64, bool)]| {
        let mut story = early_credits();
        reads.iter().for_each(|&(at_ms, amount, with_singles)| story.see(at_ms, cash(amount, with_singles)));
        keeps(Promise::Reads, &story.verdict())
    };
    assert!(is_believed(&[(2520, 127, true)]) && is_believed(&[(2540, 120, true)]));
    assert!(!is_believed(&[(2520, 127, true), (2540, 120, true)]), "another read had shown it");
    for wrong in [(2250, 100), (2450, 70), (2450, 150), (2450, 127), (2550, 77), (2700, 120), (2700, 121)] {
        assert!(!is_believed(&[(wrong.0, wrong.1, true)]), "{wrong:?}");
    }
    assert!(!is_believed(&[(2150, 150, false)]), "it must say that it shows singles");
    assert!(!is_believed(&[(2250, 100, false)]), "a single had been told");
}

#[test]
fn a_failure_must_be_true_both_in_the_chain_and_with_the_singles_that_were_told() {
    let is_believed = |sent_ms, steps| {
        let mut story = early_credits();
        let id = story.send(sent_ms, steps, Answer::Acknowledged);
        story.see(2280, Seen::Status(id, Status::Failed(Failure::at(1, PAY, Reason::InsufficientFunds))));
        keeps(Promise::HonestFailure, &story.verdict())
    };
    let bundle = |from, amount| vec![pay(from, Shop, amount), points(from)];
    assert!(is_believed(2050, bundle(Cat, 150)), "the top-up had not been told");
    assert!(!is_believed(2250, bundle(Cat, 150)));
    assert!(is_believed(2250, bundle(Cat, 151)));
    assert!(
        !is_believed(2250, bundle(Bob, 51)),
        "the chain has Bob's debit after a part that was sent later"
    );
    assert!(!is_believed(2250, vec![pay(Cat, Shop, 151)]), "a single fails only after those that were told");
}

/// Whether the audit is content if a `single` of block 3 is told at 2,200 ms, and `other` is sent at `sent_ms` and lands in
/// the block of `slot`, before that single.
fn may_overtake(single: Vec<Step>, other: Vec<Step>, sent_ms: u64, slot: u64) -> bool {
    let mut story = Story::new();
    story.setting.allowances.has_rounds = true;
    story.alter_header = |header| header.sealed_at_ms += 950;
    for (steps, sent_ms, slot, told_ms) in [(other, sent_ms, slot, 2500), (single, 2100, 3, 2200)] {
        let id = story.send(sent_ms, steps, Answer::Acknowledged);
        story.place(id, slot, None);
        story.see(told_ms, Seen::Status(id, applied(id, slot)));
    }
    story.verdict().violations.is_empty()
}

#[test]
fn a_purchase_does_not_overtake_the_end_of_its_sale_once_that_was_told() {
    let close = || vec![Step { asset: OPERA, ..Step::new(TICKETS, action::CLOSE_SALE, Shop.address()) }];
    assert!(may_overtake(close(), checkout(Ann, 1), 2150, 2));
    assert!(!may_overtake(close(), checkout(Ann, 1), 2400, 2));
    assert!(may_overtake(close(), checkout(Ann, 0), 2400, 2), "that is another event");
}

#[test]
fn a_part_does_not_use_what_a_told_single_has_taken_even_if_it_gives_it_back() {
    let is_believed = |amount| {
        let single = vec![pay(Cat, Shop, 60)];
        may_overtake(single, vec![pay(Cat, Cat, amount), points(Cat)], 2400, 2)
    };
    assert!(is_believed(40) && !is_believed(41));
}

#[test]
fn a_told_single_does_not_undo_the_price_that_a_later_bundle_sets() {
    let list = |price| Step {
        asset: Genesis::COLLECTIBLE,
        amount: 1,
        price,
        accepts: vec![PAY],
        ..Step::new(MARKET, action::LIST, Ann.address())
    };
    let is_believed =
        |price, sent_ms| may_overtake(vec![list(20)], vec![list(price), points(Ann)], sent_ms, 2);
    assert!(is_believed(20, 2400) && is_believed(25, 2150));
    assert!(!is_believed(25, 2400));
}

#[test]
fn a_single_does_not_overtake_one_that_was_told() {
    let is_believed = |sent_ms| may_overtake(vec![pay(Ann, Shop, 1)], vec![pay(Bob, Shop, 1)], sent_ms, 3);
    assert!(is_believed(2150) && !is_believed(2400));
}

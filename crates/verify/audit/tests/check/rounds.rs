//! A read shows every outcome that has been told, whether or not parts may land in a block that is still open.

use sb_audit::{Answer, Fact, Promise, Seen, Sighting};
use sb_protocol::{AsOf, BundleId, Failure, PartStatus, Reason, Status, Step, action};

use crate::{
    excuses::keeps,
    honest::{assert_clean, balance, held},
    story::{Who::*, *},
};

/// Block 2 stays open for its whole slot. Ann's first checkout is told at 2,100 ms. Her second is sent at 2,300 ms, and
/// told at 2,500 ms. Her third is sent at 2,700 ms, and lands in block 3. Returns the first.
fn checkouts(has_rounds: bool) -> (Story, BundleId) {
    let mut story = Story::new();
    story.setting.allowances.has_rounds = has_rounds;
    story.alter_header = |header| header.sealed_at_ms += 950;
    let first = story.applies(2, checkout(Ann, 1));
    for (seat, sent_ms, slot, told_ms) in [(2, 2300, 2, 2500), (3, 2700, 3, 3100)] {
        let id = story.send(sent_ms, checkout(Ann, seat), Answer::Acknowledged);
        story.place(id, slot, None);
        story.see(told_ms, Seen::Status(id, applied(id, slot)));
    }
    (story, first)
}

const OPEN: AsOf = AsOf { with_parts: true, ..AsOf::new(2, false) };

fn cash(amount: u64) -> Seen {
    Seen::State(PAY, OPEN, Fact::Balance { account: Ann.address(), amount })
}

fn seat(seat: u32, is_sold: bool) -> Seen {
    let owner = is_sold.then(|| Ann.address());
    Seen::State(TICKETS, OPEN, Fact::SeatOwner { event: OPERA, seat, owner })
}

#[track_caller]
fn assert_caught(has_rounds: bool, calls: &[(u64, Seen)], promise: Promise, words: &str) {
    let (mut story, _) = checkouts(has_rounds);
    calls.iter().for_each(|(at_ms, seen)| story.see(*at_ms, seen.clone()));
    let verdict = story.verdict();
    let is_caught = verdict.violations.iter().any(|it| it.promise == promise && it.detail.contains(words));
    assert!(is_caught, "{promise} should be broken with {words:?}:\n{verdict}");
}

#[test]
fn with_rounds_a_read_of_an_open_block_shows_what_has_landed_in_it() {
    let (mut story, _) = checkouts(true);
    for (at_ms, amount) in [(2010, 100), (2050, 70), (2200, 70), (2350, 70), (2400, 40), (2800, 40)] {
        story.see(at_ms, cash(amount));
    }
    story.see(2200, seat(1, true));
    story.see(2350, seat(2, false));
    story.see(2450, seat(2, true));
    assert_clean(&story);
}

#[test]
fn without_rounds_an_outcome_proves_the_seal_and_a_read_is_exactly_as_of_its_point() {
    assert_caught(
        false,
        &[(2200, cash(70))],
        Promise::Reads,
        "sealed: true, with_parts: false, with_singles: false } had been seen before",
    );
    assert_caught(false, &[(2050, cash(70))], Promise::Reads, "the replay has Count(100) there");
}

#[test]
fn with_rounds_a_read_that_shows_parts_must_say_so() {
    assert_caught(
        true,
        &[(2200, balance(Ann, 70, 2, false))],
        Promise::Reads,
        "the replay has Count(100) there",
    );
}

#[test]
fn a_read_may_not_lack_an_outcome_that_was_told() {
    for has_rounds in [false, true] {
        for call in [(2200, cash(100)), (2600, cash(70)), (2200, seat(1, false))] {
            assert_caught(has_rounds, &[call], Promise::Reads, "had been seen to land before");
        }
    }
    assert_caught(true, &[(2200, balance(Ann, 100, 1, true))], Promise::Reads, "had been seen before");
}

#[test]
fn with_rounds_a_read_may_not_lack_what_another_read_has_shown() {
    for later in [cash(70), seat(2, false)] {
        assert_caught(
            true,
            &[(2400, cash(40)), (2420, later)],
            Promise::Reads,
            "had been seen to land before",
        );
    }
}

#[test]
fn with_rounds_a_read_shows_nothing_unsent_or_invented_or_of_a_later_block() {
    for call in [(2050, cash(40)), (2050, cash(85)), (2050, seat(2, true)), (2800, seat(3, true))] {
        assert_caught(true, &[call], Promise::Reads, "the replay has");
    }
}

#[test]
fn with_rounds_a_part_is_not_absent_once_its_outcome_was_told() {
    let absent = Seen::Part(checkouts(true).1, TICKETS, PartStatus::Absent);
    assert_caught(true, &[(2200, absent)], Promise::NeverHalf, "lacks it");
}

/// Cat has 100. A bundle that is told at 2,100 ms gives her 50 more, in the block that is open.
#[test]
fn with_rounds_a_failure_must_be_true_after_the_last_part_that_was_told() {
    let is_believed = |sent_ms| {
        let mut story = Story::new();
        story.setting.allowances.has_rounds = true;
        let points = |from: Who| Step::transfer(POINTS, from.address(), Shop.address(), 1);
        story.applies(2, vec![pay(Bob, Cat, 50), points(Bob)]);
        let id = story.send(sent_ms, vec![pay(Cat, Shop, 120), points(Cat)], Answer::Acknowledged);
        story.see(2250, Seen::Status(id, Status::Failed(Failure::at(1, PAY, Reason::InsufficientFunds))));
        keeps(Promise::HonestFailure, &story.verdict())
    };
    assert!(is_believed(2050));
    assert!(!is_believed(2200));
}

/// Seven of these weigh enough to leave no room for one more. They fail before anyone can know of a seal of block 2.
#[test]
fn with_rounds_a_bundle_may_be_held_by_a_part_of_the_open_block() {
    let is_believed = |has_rounds, amount| {
        let mut story = Story::new();
        story.setting.allowances.has_rounds = has_rounds;
        story.applies(2, vec![pay(Cat, Shop, 30), Step::transfer(POINTS, Cat.address(), Shop.address(), 1)]);
        story.applies(3, vec![pay(Bob, Bob, 1)]);
        let late = story.send(2500, checkout(Ann, 1), Answer::Unknown);
        story.place(late, 2, None);
        let gift = Step::new(TICKETS, action::GIVE_TICKET, Cat.address());
        let gift = Step { to: Issuer.address(), asset: OPERA, seat: 1, amount: 64, ..gift };
        for _ in 0..7 {
            story.fails(2, [vec![pay(Cat, Issuer, amount)], vec![gift.clone(); 3]].concat(), held());
        }
        keeps(Promise::HonestFailure, &story.verdict())
    };
    assert!(is_believed(true, 71));
    assert!(!is_believed(true, 70), "it is covered either way");
    assert!(!is_believed(false, 71), "without rounds no builder sees a part before its seal");
}

#[test]
fn with_rounds_nothing_that_is_sent_after_an_outcome_takes_a_place_before_it() {
    let (mut story, _) = checkouts(true);
    let single = story.send(2200, vec![pay(Bob, Cat, 1)], Answer::Unknown);
    story.place(single, 2, None);
    assert!(!keeps(Promise::NeverHalf, &story.verdict()));
}

/// Ann's second checkout is sent at 2,300 ms and lands in block 2. At the fastest pace and with three spare blocks, block 12
/// can be there 7 * 952 ms later.
#[test]
fn rounds_allow_no_block_ahead_of_the_fastest_pace() {
    let is_too_fast = |has_rounds, seen_ms: u64| {
        let (mut story, _) = checkouts(has_rounds);
        // The call takes 5 ms.
        story.see(seen_ms - 5, Seen::Block(Sighting::of_header(&story.chains()[&PAY][11].seal)));
        story.verdict().violations.iter().any(|it| it.detail.contains("faster than one block a slot"))
    };
    let earliest_ms = 2300 + 7 * 952;
    for has_rounds in [false, true] {
        assert!(
            !is_too_fast(has_rounds, earliest_ms) && is_too_fast(has_rounds, earliest_ms - 1),
            "{has_rounds}"
        );
    }
}

//! Honest histories that the check once took for broken promises, each beside one that is broken.

use std::sync::Arc;

use sb_audit::{Answer, Promise, Seen, Verdict, WrongTime};
use sb_protocol::{Header, Step, action};

use crate::{
    honest::{balance, held},
    story::{Who::*, *},
};

const STEP_S: u64 = 45;

fn broken(verdict: &Verdict) -> Vec<Promise> {
    verdict.violations.iter().map(|violation| violation.promise).collect()
}

/// The clocks of the payments and ticketing ledgers fall behind, so that their time goes back before block `HEIGHT`.
fn with_step_back<const HEIGHT: u64>() -> Story {
    let mut story = Story::new();
    let (during_ms, ahead_ms) = (time_ms(HEIGHT * 1000 - 500)..time_ms(60_000), -(STEP_S as i64) * 1000);
    story.setting.allowances.wrong_times =
        [PAY, TICKETS].map(|group| WrongTime { group, during_ms: during_ms.clone(), ahead_ms }).into();
    story.alter_header = |header: &mut Header| {
        if [PAY, TICKETS].contains(&header.ledger) && header.height >= HEIGHT {
            (header.slot, header.sealed_at_ms) = (header.slot - STEP_S, header.sealed_at_ms - STEP_S * 1000);
        }
    };
    story
}

/// Cat's seat is open from slot 4, and `payer`'s single fails as held in slot 5.
fn fail_beside_a_hold(story: &mut Story, payer: Who, settled_ms: u64) {
    let seat = story.send(3500, checkout(Cat, 7), Answer::Acknowledged);
    story.place(seat, 4, Some(settled_ms));
    story.fails(5, vec![pay(payer, Issuer, 90)], held());
    // This shows that the `held` came before the sixth block.
    story.applies(6, vec![pay(Bob, Issuer, 1)]);
    story.place(seat, 11, None);
    story.see(11_100, Seen::Status(seat, applied(seat, 11)));
    story.alter_chains = |chains| chains.get_mut(&PAY).unwrap()[3].linked[0].settled_at_ms -= STEP_S * 1000;
}

#[test]
fn a_hold_that_began_after_the_time_went_back_is_no_older_than_a_block_from_before() {
    for (payer, expected) in [(Cat, vec![]), (Ann, vec![Promise::HonestFailure])] {
        let mut story = with_step_back::<4>();
        // The last block that anyone saw before the single was sent is dated 43 s after the hold ended.
        story.see(3200, balance(Cat, 100, 3, true));
        fail_beside_a_hold(&mut story, payer, 5500);
        assert_eq!(broken(&story.verdict()), expected);
    }
}

#[test]
fn a_hold_that_outlasted_a_step_back_long_after_the_held_was_still_a_hold() {
    for (payer, expected) in [(Cat, vec![]), (Ann, vec![Promise::HonestFailure])] {
        let mut story = with_step_back::<9>();
        story.see(4200, balance(Bob, 100, 4, true));
        fail_beside_a_hold(&mut story, payer, 9500);
        assert_eq!(broken(&story.verdict()), expected);
    }
}

#[test]
fn a_hold_may_end_between_a_short_step_back_and_the_next_slot() {
    for (settled_ms, expected) in [(5950, vec![]), (4400, vec![Promise::HonestFailure])] {
        let mut story = with_step_back::<9>();
        story.alter_header = |header: &mut Header| {
            if [PAY, TICKETS].contains(&header.ledger) && header.height >= 9 {
                (header.slot, header.sealed_at_ms) = (header.slot - 3, header.sealed_at_ms - 3000);
            }
        };
        let seat = story.send(3500, checkout(Cat, 7), Answer::Acknowledged);
        story.place(seat, 4, Some(settled_ms));
        story.see(6200, balance(Bob, 100, 6, true));
        story.fails(7, vec![pay(Cat, Issuer, 90)], held());
        story.applies(8, vec![pay(Bob, Issuer, 1)]);
        story.place(seat, 11, None);
        story.see(11_100, Seen::Status(seat, applied(seat, 11)));
        assert_eq!(broken(&story.verdict()), expected, "settled at {settled_ms} ms");
    }
}

#[test]
fn a_bundle_may_lack_a_liars_part_and_a_pruned_one_at_once() {
    let mut story = Story::new();
    Arc::make_mut(&mut story.setting.network).retention_s = Some(9);
    let points = Step { to: Ann.address(), amount: 1, ..Step::new(POINTS, action::ISSUE, Issuer.address()) };
    story.applies(2, [checkout(Ann, 0), vec![points]].concat());
    story.places.retain(|place| place.ledger != TICKETS);
    story.alter_chains = |chains| drop(chains.get_mut(&POINTS).unwrap().drain(..2));

    let verdict = story.verdict_with_liar(Some(TICKETS));
    assert!(verdict.is_ok(), "{verdict}");
    assert!(broken(&story.verdict_with_liar(Some(MARKET))).contains(&Promise::NeverHalf));
}

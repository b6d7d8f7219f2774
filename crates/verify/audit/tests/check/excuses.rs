//! What a liar, wrong clocks and a full state excuse, each beside the nearest error that they do not.

use std::sync::Arc;

use sb_audit::{Answer, Promise, Seen, Sighting, Verdict, WrongTime};
use sb_protocol::{Departure, Failure, Header, Name, Reason, Refusal, Status, Step, action};

use crate::{
    honest::{held, history},
    story::{Who::*, *},
};

const DAY_MS: u64 = 86_400_000;

/// Whether it passes. If it does not, it must be for breaking `promise` alone.
#[track_caller]
pub(crate) fn keeps(promise: Promise, verdict: &Verdict) -> bool {
    assert!(verdict.unchecked.is_empty() && verdict.totals.keys().all(|&it| it == promise), "{verdict}");
    verdict.is_ok()
}

#[test]
fn a_liar_is_taken_at_its_word_only_about_its_own_steps() {
    let passes = |liar, failure| {
        let (mut story, _) = history();
        story.fails(8, checkout(Ann, 3), failure);
        keeps(Promise::HonestFailure, &story.verdict_with_liar(Some(liar)))
    };
    assert!(passes(TICKETS, Failure::at(2, TICKETS, Reason::SeatTaken)));
    assert!(passes(TICKETS, Failure::at(2, TICKETS, Reason::Vetoed)));
    assert!(!passes(MARKET, Failure::at(2, MARKET, Reason::SoldOut)), "it has no part there");
    assert!(!passes(BUILDER, Failure::at(2, BUILDER, Reason::SoldOut)), "that is no ledger");
    assert!(!passes(TICKETS, Failure::at(1, TICKETS, Reason::SeatTaken)), "another ledger's step");
    for reason in [Reason::Expired, Reason::Cancelled, Reason::Held, Reason::TooBusy] {
        assert!(!passes(TICKETS, Failure::at(2, TICKETS, reason)), "{reason:?} is the builder's to decide");
    }
}

#[test]
fn a_ledger_refuses_as_closed_only_once_its_closing_has_begun() {
    let passes = |closing_ms| {
        let mut story = Story::new();
        story.send(
            5000,
            vec![pay(Ann, Bob, 1)],
            Answer::Refused(Refusal::LedgerClosed { step: 1, ledger: PAY }),
        );
        Arc::make_mut(&mut story.setting.network).departures.0.insert(PAY, Departure::Closed);
        story.setting.allowances.closings_ms.insert(PAY, time_ms(closing_ms));
        keeps(Promise::HonestFailure, &story.verdict())
    };
    assert_eq!([4000, 6000].map(passes), [true, false]);
}

/// Has the payments ledger a day ahead until its time goes back at the block at `HEIGHT`.
fn a_day_ahead_before<const HEIGHT: u64>(header: &mut Header) {
    if header.ledger == PAY && header.height < HEIGHT {
        header.sealed_at_ms += DAY_MS;
    }
}

fn wrong_time(group: Name, from_ms: u64, until_ms: u64, ahead_ms: i64) -> Vec<WrongTime> {
    vec![WrongTime { group, during_ms: time_ms(from_ms)..time_ms(until_ms), ahead_ms }]
}

#[test]
fn a_ledgers_time_goes_back_only_as_far_as_its_own_clocks_were_wrong_and_only_then() {
    let passes_with = |alter_header, wrong_times| {
        let mut story = Story::new();
        story.alter_header = alter_header;
        story.applies(5, vec![pay(Ann, Bob, 1)]);
        story.see(7100, Seen::Block(Sighting::of_header(&story.chains()[&PAY][6].seal)));
        story.setting.allowances.wrong_times = wrong_times;
        keeps(Promise::Sovereignty, &story.verdict())
    };
    let passes = |wrong_times| passes_with(a_day_ahead_before::<7>, wrong_times);
    let a_day_behind_from_7 = |header: &mut Header| {
        let by_ms = DAY_MS * u64::from(header.ledger == PAY && header.height >= 7);
        (header.sealed_at_ms, header.slot) = (header.sealed_at_ms - by_ms, header.slot - by_ms / 1000);
    };
    let day_ms = DAY_MS as i64;
    assert!(passes(wrong_time(PAY, 0, 6500, day_ms)));
    assert!(passes_with(a_day_behind_from_7, wrong_time(PAY, 6500, 20_000, -day_ms)));
    assert!(!passes(Vec::new()), "no clock was wrong");
    assert!(!passes(wrong_time(TICKETS, 0, 6500, day_ms)), "another group's were");
    assert!(!passes(wrong_time(PAY, 0, 6500, 3000)), "they were 3 s off");
    assert!(!passes(wrong_time(PAY, 0, 4000, day_ms)), "they had been put right");
    assert!(!passes(wrong_time(PAY, 8000, 20_000, day_ms)), "they went wrong later");
}

#[test]
fn a_slot_comes_again_only_on_a_ledger_whose_clocks_were_wrong() {
    let passes = |wrong_times| {
        let mut story = Story::new();
        story.alter_header = |header| header.slot -= u64::from(header.ledger == PAY && header.height >= 7);
        story.setting.allowances.wrong_times = wrong_times;
        keeps(Promise::Sovereignty, &story.verdict())
    };
    assert!(passes(wrong_time(PAY, 6500, 20_000, -1000)));
    assert!(!passes(Vec::new()), "no clock was wrong");
    assert!(!passes(wrong_time(TICKETS, 6500, 20_000, -1000)), "another group's were");
}

#[test]
fn pruning_excuses_a_missing_part_only_if_its_block_may_be_gone() {
    // The ticketing ledger has pruned two blocks, and lacks its part of a bundle of `slot`.
    let passes = |slot, has_links: bool, wrong_times| {
        let mut story = Story::new();
        Arc::make_mut(&mut story.setting.network).retention_s = Some(9);
        story.setting.allowances.wrong_times = wrong_times;
        story.applies(slot, checkout(Ann, 0));
        story.places.retain(|place| place.ledger != TICKETS);
        story.alter_chains = |chains| drop(chains.get_mut(&TICKETS).unwrap().drain(..2));
        if !has_links {
            story.alter_header = |header| header.links.retain(|_| header.ledger != TICKETS);
            story.alter_chains = |chains| {
                let chain = chains.get_mut(&TICKETS).unwrap();
                chain.drain(..2);
                chain.iter_mut().for_each(|block| block.linked.clear());
            };
        }
        keeps(Promise::NeverHalf, &story.verdict())
    };
    for has_links in [false, true] {
        assert!(passes(2, has_links, Vec::new()));
        assert!(!passes(3, has_links, Vec::new()), "the block of its slot is the first that is left");
        assert!(!passes(12, has_links, Vec::new()), "it is the last");
        assert!(!passes(8, has_links, wrong_time(PAY, 0, 6500, 9000)), "another ledger's clocks were wrong");
    }
    let its_own = || wrong_time(TICKETS, 0, 6500, 9000);
    assert!(passes(8, false, its_own()), "that slot may also have come in a block that is gone");
    assert!(!passes(8, true, its_own()), "an earlier link is still there");
    assert!(!passes(8, false, wrong_time(TICKETS, 0, 6500, 2000)), "its time cannot have gone back so far");
}

#[test]
fn a_hold_is_over_if_the_time_went_back_and_never_reached_the_date_of_its_settling_again() {
    // The hold is settled in slot 4, a day ahead. The single is sent after block 7 was seen.
    let passes = |alter_header, settled_at_ms| {
        let mut story = Story::new();
        story.alter_header = alter_header;
        story.setting.allowances.wrong_times = wrong_time(PAY, 0, 20_000, DAY_MS as i64);
        let seat = story.send(3500, checkout(Cat, 7), Answer::Unknown);
        story.place(seat, 4, Some(settled_at_ms));
        story.see(7100, Seen::Block(Sighting::of_header(&story.chains()[&PAY][6].seal)));
        story.fails(8, vec![pay(Cat, Ann, 90)], held());
        keeps(Promise::HonestFailure, &story.verdict())
    };
    assert!(!passes(a_day_ahead_before::<11>, DAY_MS + 4060), "the step came after the single");
    assert!(!passes(a_day_ahead_before::<6>, DAY_MS + 4060), "the step came before it");
    assert!(passes(a_day_ahead_before::<11>, DAY_MS + 8500), "settled after the single, before the step");
    assert!(passes(a_day_ahead_before::<11>, 11_500), "settled after the step");
    assert!(passes(a_day_ahead_before::<6>, 8500), "settled after the step and the single");
}

/// Whether the issuer's `single` may fail as `held` on a payments ledger that has room for so many more
/// accounts, while a bundle with the step `open` is undecided.
fn may_be_held(room: u64, open: Step, single: Step) -> bool {
    let mut story = Story::new();
    // Three users' accounts, and the cells of the issuer, the cap and three grants.
    let opening_bytes = 3 * 48 + 117 + 104 + 3 * 97;
    let genesis = Arc::make_mut(&mut story.setting.genesis);
    (genesis.accounts_per_ledger, genesis.least_balance) = (0, 0);
    genesis.state_cap_bytes = opening_bytes + room * 48;
    let elsewhere = Step::transfer(POINTS, Ann.address(), Bob.address(), 1);
    let bundle = story.send(3500, vec![open, elsewhere], Answer::Unknown);
    story.place(bundle, 4, Some(5500));
    let id = story.send(4500, vec![single], Answer::Acknowledged);
    story.see(5100, Seen::Status(id, Status::Failed(held())));
    keeps(Promise::HonestFailure, &story.verdict())
}

#[test]
fn a_single_is_held_near_the_cap_only_if_an_open_part_decides_whether_it_fits() {
    let by_issuer = |action, to, amount| Step { to, amount, ..Step::new(PAY, action, Issuer.address()) };
    let new_account = || by_issuer(action::ISSUE, Issuer.address(), 1);
    let set_cap = |bytes| by_issuer(action::SET_CAP, Default::default(), bytes);
    assert!(may_be_held(1, pay(Ann, Shop, 1), new_account()), "the open part may take the last room");
    assert!(may_be_held(0, pay(Ann, Bob, 100), new_account()), "it may make room");
    assert!(may_be_held(0, set_cap(1 << 20), new_account()), "it may raise the cap");
    assert!(may_be_held(1000, set_cap(1), new_account()), "it may lower the cap");

    assert!(!may_be_held(1, pay(Ann, Shop, 1), pay(Ann, Bob, 1)), "it shares an account, and needs no room");
    assert!(!may_be_held(0, pay(Ann, Shop, 1), pay(Ann, Issuer, 1)), "it shares one, and never has room");
    assert!(!may_be_held(2, pay(Ann, Shop, 1), new_account()), "there is room for both");
    assert!(!may_be_held(1, pay(Ann, Bob, 1), new_account()), "the open part takes no room");
    assert!(!may_be_held(0, pay(Ann, Shop, 1), new_account()), "there is no room either way");
    assert!(!may_be_held(1, pay(Ann, Shop, 1), pay(Cat, Bob, 1)), "the single needs no room");
    assert!(!may_be_held(1, pay(Ann, Shop, 1), pay(Cat, Issuer, 101)), "it fails anyway");
    assert!(!may_be_held(1000, set_cap(1 << 20), new_account()), "it fits under either cap");
}

#[test]
fn a_single_is_held_on_a_counter_only_if_the_open_parts_decide_whether_it_is_covered() {
    // Each has 100. The open parts are void in the end, and the second row's are a chain.
    let rows = [
        (vec![pay(Bob, Cat, 60)], [(40, false), (41, true), (100, true), (101, false)]),
        (vec![pay(Ann, Bob, 100), pay(Bob, Cat, 150)], [(50, false), (51, true), (200, true), (201, false)]),
    ];
    for (open, singles) in rows {
        for (amount, is_believed) in singles {
            let mut story = Story::new();
            for step in open.clone() {
                let elsewhere = Step::transfer(POINTS, step.from, Shop.address(), 1);
                let bundle = story.send(3500, vec![step, elsewhere], Answer::Unknown);
                story.place(bundle, 4, Some(5500));
            }
            story.fails(5, vec![pay(Bob, Issuer, amount)], held());
            assert_eq!(keeps(Promise::HonestFailure, &story.verdict()), is_believed, "{amount}");
        }
    }
}

#[test]
fn a_ledgers_time_is_off_only_as_far_as_its_own_clocks_were_wrong_and_only_then() {
    // From block 7 on it is a day ahead, or up to block 7 it is a day behind. So it never goes back.
    let ahead: fn(&mut Header) = |header| {
        header.sealed_at_ms += DAY_MS * u64::from(header.ledger == PAY && header.height >= 7);
    };
    let behind: fn(&mut Header) = |header| {
        let by_ms = DAY_MS * u64::from(header.ledger == PAY && header.height <= 7);
        (header.sealed_at_ms, header.slot) = (header.sealed_at_ms - by_ms, header.slot - by_ms / 1000);
    };
    for (alter_header, by_ms) in [(ahead, DAY_MS as i64), (behind, -(DAY_MS as i64))] {
        let passes = |wrong_times| {
            let mut story = Story::new();
            story.alter_header = alter_header;
            story.applies(6, vec![pay(Ann, Bob, 1)]);
            story.applies(8, vec![pay(Ann, Bob, 1)]);
            story.see(7100, Seen::Block(Sighting::of_header(&story.chains()[&PAY][6].seal)));
            story.setting.allowances.wrong_times = wrong_times;
            keeps(Promise::Sovereignty, &story.verdict())
        };
        assert!(passes(wrong_time(PAY, 6500, 20_000, by_ms)));
        assert!(!passes(Vec::new()), "no clock was wrong");
        assert!(!passes(wrong_time(TICKETS, 6500, 20_000, by_ms)), "another group's were");
        assert!(!passes(wrong_time(PAY, 6500, 20_000, -by_ms)), "they were wrong the other way");
        assert!(!passes(wrong_time(PAY, 6500, 20_000, by_ms / 2)), "they were half as wrong");
        assert!(!passes(wrong_time(PAY, 0, 4000, by_ms)), "they had been put right");
        assert!(!passes(wrong_time(PAY, 9000, 20_000, by_ms)), "they went wrong later");
    }
}

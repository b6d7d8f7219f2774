//! Slots begin when most ledgers say so.

use sb_protocol::{BundleId, Name};

use crate::stage::{LEDGERS, Stage};

const AHEAD_MS: u64 = 3 * 3_600_000;

/// Moves the time of some ledgers against the builder's, as fast as a group's time can move. All the
/// while, a bundle on the last two lands in their next slot.
fn drift(ledgers: &[Name], step_ms: i64) {
    let ([_, b, c], mut stage) = (LEDGERS, Stage::start());
    for _ in 0..50 {
        ledgers.iter().for_each(|&ledger| stage.ledger(ledger).ahead_ms += step_ms);
        let id = stage.save([b, c]).unwrap();
        let waited_ms = stage.waits_ms(id);
        assert!(waited_ms < 1200, "{waited_ms} ms, with the ledgers {} ms ahead", stage.ledger(b).ahead_ms);
    }
}

#[test]
fn a_builder_whose_time_is_off_follows_its_ledgers() {
    drift(&LEDGERS, 50);
    drift(&LEDGERS, -50);
}

#[test]
fn one_ledger_whose_time_is_off_is_not_followed() {
    drift(&LEDGERS[..1], 50);
    drift(&LEDGERS[..1], -50);
}

#[test]
fn a_step_of_the_builders_own_time_costs_no_slot() {
    for put_forward in [Stage::creep_s, Stage::leap_s] {
        let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
        LEDGERS.into_iter().for_each(|ledger| stage.ledger(ledger).ahead_ms = 9000);
        // Its time leans towards this for 20 s, and then steps from behind the ledgers' to ahead of it.
        put_forward(&mut stage, 14);
        for _ in 0..70 {
            let id = stage.save([a, b]).unwrap();
            assert!(stage.waits_ms(id) < 1200);
        }
    }
}

#[test]
fn a_new_leader_that_is_behind_its_ledgers_closes_the_open_link_in_time() {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start());
    LEDGERS.into_iter().for_each(|ledger| stage.ledger(ledger).ahead_ms = 9000);
    stage.ledger(b).cut_ms = 100;
    stage.wait_ms(2000);
    stage.save([a, b]).unwrap();
    // One ledger is read, and is gone by the time of the offer.
    stage.wait_until(50);
    stage.ledger(a).is_up = false;
    stage.wait_until(150);
    stage.replace_builder();
    let id = stage.save([b, c]).unwrap();
    let waited_ms = stage.waits_ms(id);
    assert!(waited_ms < 1200, "{waited_ms} ms");
}

#[test]
fn a_builder_that_boots_hours_ahead_fails_nothing_that_was_pending() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    let id = stage.save([a, b]).unwrap();
    stage.jump_ms(AHEAD_MS);
    stage.replace_builder();
    stage.wait_ms(5000);
    stage.jump_back();
    stage.wait_ms(25_000);
    assert!(stage.has_commit_proof(id));
}

#[test]
fn a_ledger_that_shows_ever_higher_numbers_costs_the_others_no_slot() {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start());
    for bits in 0..64 {
        let number = u64::MAX >> (63 - bits);
        stage.ledger(a).pulse_lie = Box::new(move |pulse| (pulse.slot, pulse.height) = (number, number));
        let id = stage.save([b, c]).unwrap();
        assert!(stage.waits_ms(id) < 1200);
    }
}

#[track_caller]
fn others_land_in_the_next_slot(stage: &mut Stage) {
    let id = stage.save([LEDGERS[1], LEDGERS[2]]).unwrap();
    stage.wait_until(0);
    let waited_ms = stage.waits_ms(id);
    assert!(waited_ms < 100, "{waited_ms} ms");
}

#[test]
fn a_builder_whose_clock_was_ahead_is_back_within_30_s() {
    let mut stage = Stage::start();
    stage.jump_ms(AHEAD_MS);
    stage.replace_builder();
    stage.wait_ms(153_000);
    stage.jump_back();
    stage.wait_ms(28_000);
    others_land_in_the_next_slot(&mut stage);
}

#[test]
fn a_builder_that_linked_while_all_clocks_were_ahead_is_back_within_30_s() {
    let mut stage = Stage::start();
    stage.jump_ms(AHEAD_MS);
    LEDGERS.into_iter().for_each(|ledger| stage.ledger(ledger).ahead_ms = AHEAD_MS as i64);
    stage.replace_builder();
    stage.wait_ms(153_000);
    others_land_in_the_next_slot(&mut stage);
    stage.wait_until(500);
    stage.jump_back();
    stage.wait_ms(20_000);
    LEDGERS.into_iter().for_each(|ledger| stage.ledger(ledger).ahead_ms = 0);
    stage.wait_ms(8000);
    others_land_in_the_next_slot(&mut stage);
}

#[test]
fn a_ledger_that_comes_back_from_fifty_years_ahead_is_linked_again() {
    let ([_, b, _], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(b).ahead_ms = 50 * 365 * 86_400_000;
    stage.wait_ms(153_000);
    stage.ledger(b).ahead_ms = 0;
    stage.wait_ms(4000);
    others_land_in_the_next_slot(&mut stage);
}

#[test]
fn a_backlog_from_another_time_is_neither_failed_at_once_nor_put_to_the_ledgers() {
    const WEEK_MS: u64 = 7 * 86_400_000;
    for is_back in [false, true] {
        let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
        if is_back {
            stage.jump_ms(WEEK_MS);
            stage.replace_builder();
        }
        stage.ledger(a).is_up = false;
        assert!(stage.save_many([a, b], 100).iter().all(Result::is_ok));
        if is_back {
            stage.jump_back();
        } else {
            stage.jump_ms(WEEK_MS);
            LEDGERS.into_iter().for_each(|ledger| stage.ledger(ledger).ahead_ms = WEEK_MS as i64);
        }
        stage.replace_builder();
        stage.ledger(a).is_up = true;
        stage.wait_ms(3000);
        let id = stage.save([a, b]).unwrap();
        assert!(stage.waits_ms(id) < 1200);
        assert_eq!((stage.pending(), stage.ledger(a).checked), (100, 1));
    }
}

#[test]
fn what_was_saved_on_a_wrong_clock_ends_with_the_life_that_it_had_then() {
    const YEAR_MS: u64 = 365 * 86_400_000;
    for (saved_ahead_ms, then_ahead_ms) in [(YEAR_MS, 0), (0, YEAR_MS)] {
        let (mut stage, id) = pending_through_a_step(saved_ahead_ms, then_ahead_ms);
        stage.wait_ms(480_000);
        assert!(stage.is_pending(id));
        stage.wait_ms(35_000);
        assert!(!stage.is_pending(id), "saved {saved_ahead_ms} ms ahead");
    }
}

#[test]
fn a_bundle_that_can_still_land_after_a_step_back_is_kept_until_its_expiry() {
    let (mut stage, id) = pending_through_a_step(300_000, 0);
    stage.wait_ms(785_000);
    assert!(stage.is_pending(id));
    stage.wait_ms(15_000);
    assert!(!stage.is_pending(id));
}

/// Saves a bundle with 500 s to live on a ledger that is down, and then boots the builder on another time.
fn pending_through_a_step(saved_ahead_ms: u64, then_ahead_ms: u64) -> (Stage, BundleId) {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(a).is_up = false;
    stage.jump_ms(saved_ahead_ms);
    stage.replace_builder();
    let id = stage.save([a, b]).unwrap();
    stage.jump_back();
    stage.jump_ms(then_ahead_ms);
    stage.replace_builder();
    (stage, id)
}

//! Whatever slot offsets the ledger `a` shows, and whenever, the bundles of `b` and `c` keep their time.

use sb_protocol::{LedgerInfo, Name};

use crate::stage::{LEDGERS, Stage};

const AHEAD_MS: u64 = 3 * 3_600_000;

#[track_caller]
fn others_land_in_the_next_slot(stage: &mut Stage) {
    let id = stage.save([LEDGERS[1], LEDGERS[2]]).unwrap();
    stage.wait_until(0);
    let waited_ms = stage.waits_ms(id);
    assert!(waited_ms < 100, "{waited_ms} ms");
}

/// Has `a` ask for all that a clock `ahead_ms` ahead might allow, and then for ever smaller steps.
fn use_up_the_numbers(stage: &mut Stage, ahead_ms: u64) {
    let [a, b, _] = LEDGERS;
    let by_the_clock = (stage.true_time_ms() + ahead_ms - 60_000) * 500;
    for step in [by_the_clock].into_iter().chain((0..50).rev().map(|bits| 1 << bits)) {
        let offset = stage.ledger(b).slot_offsets.0 + step;
        stage.ledger(a).pulse_lie = Box::new(move |pulse| pulse.slot_offset = offset);
        stage.wait_ms(3000);
    }
    stage.ledger(a).pulse_lie = Box::new(|_| {});
    assert!(stage.ledger(b).slot_offsets.1 > 1 << 44);
}

#[test]
fn a_ledger_that_is_electing_when_the_slots_are_renumbered_loses_no_slot() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(a).slot_offsets.0 = 7;
    stage.wait_until(800);
    stage.ledger(b).is_up = false;
    stage.wait_until(400);
    stage.ledger(b).elect();
    others_land_in_the_next_slot(&mut stage);
}

#[test]
fn a_ledger_whose_next_leader_knows_nothing_of_the_renumbering_loses_no_slot() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(a).slot_offsets.0 = 7;
    stage.wait_ms(900);
    assert_eq!(stage.ledger(b).slot_offsets, (7, 0));
    stage.ledger(b).slot_offsets.0 = 0;
    stage.ledger(b).elect();
    others_land_in_the_next_slot(&mut stage);
}

#[test]
fn a_ledger_cannot_hide_from_one_builder_group_that_another_has_renumbered() {
    let ([a, b, c], down) = (LEDGERS, Name::new("d"));
    let mut stage = Stage::start_with(|network| {
        network.ledgers.push(LedgerInfo { name: down, ..network.ledgers[0].clone() });
    });
    stage.ledger(a).pulse_lie = Box::new(|pulse| pulse.slot_offset = 0);
    stage.wait_until(550);
    [b, c].into_iter().for_each(|ledger| stage.ledger(ledger).slot_offsets.0 = 7);
    others_land_in_the_next_slot(&mut stage);
}

#[test]
fn a_builder_whose_clock_was_ahead_is_not_left_with_an_offset_that_no_ledger_takes() {
    let mut stage = Stage::start();
    stage.jump_ms(AHEAD_MS);
    stage.replace_builder();
    use_up_the_numbers(&mut stage, AHEAD_MS);
    stage.jump_back();
    stage.wait_ms(28_000);
    others_land_in_the_next_slot(&mut stage);
}

#[test]
fn a_ledger_that_uses_up_the_numbers_while_all_clocks_are_ahead_does_not_close_the_way_back() {
    let mut stage = Stage::start();
    stage.jump_ms(AHEAD_MS);
    LEDGERS.into_iter().for_each(|ledger| stage.ledger(ledger).ahead_ms = AHEAD_MS as i64);
    stage.replace_builder();
    use_up_the_numbers(&mut stage, AHEAD_MS);
    stage.jump_back();
    stage.wait_ms(20_000);
    // Each steps back at a moment of its own, and so raises its offset by a little more or less.
    for (more, ledger) in (0..).zip(LEDGERS) {
        let ledger = stage.ledger(ledger);
        (ledger.ahead_ms, ledger.slot_offsets.0) = (0, ledger.slot_offsets.0 + AHEAD_MS / 1000 + more);
    }
    stage.wait_ms(8000);
    others_land_in_the_next_slot(&mut stage);
}

#[test]
fn what_one_ledger_uses_up_leaves_another_its_way_back_from_fifty_years() {
    let ([_, b, _], mut stage) = (LEDGERS, Stage::start());
    use_up_the_numbers(&mut stage, 0);
    stage.ledger(b).slot_offsets.0 += 50 * 365 * 86_400;
    stage.wait_ms(4000);
    others_land_in_the_next_slot(&mut stage);
}

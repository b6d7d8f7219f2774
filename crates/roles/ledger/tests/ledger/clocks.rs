//! Rule 8: a wrong clock costs no more than it lasted.

use sb_group::Trouble;
use sb_protocol::{CheckedBundle, Reason, Refusal, Status};

use crate::{cast::*, net::Net};

const HOUR_MS: i64 = 3_600_000;
const WEEK_MS: i64 = 7 * 24 * HOUR_MS;

fn boot_with_clock_moved(net: &mut Net, by_ms: i64) {
    net.node(CASH).move_clock(by_ms);
    net.restart(CASH);
}

/// A payment from a wallet whose clock is so far ahead.
fn payment(net: &mut Net, ahead_ms: i64) -> CheckedBundle {
    net.sign_for(BUILDER.group, (20 + ahead_ms / 1000) as u32, &ALICE, pay(&ALICE, 1))
}

fn lands_at_the_next_cut(net: &mut Net, single: &CheckedBundle) -> Status {
    net.save(single).unwrap();
    net.next_slot();
    let status = net.status(single);
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
    status
}

#[test]
fn a_ledger_that_boots_on_a_wrong_clock_is_back_within_30_s_of_its_correction() {
    for error_ms in [2000, 9000, 3 * HOUR_MS, 520 * WEEK_MS, -3 * HOUR_MS, -520 * WEEK_MS] {
        let mut net = Net::start();
        boot_with_clock_moved(&mut net, error_ms);
        net.wait_ms(5000);
        net.node(CASH).move_clock(-error_ms);
        net.wait_ms(28_000);
        let single = net.sign_for(BUILDER.group, 2, &ALICE, pay(&ALICE, 1));
        lands_at_the_next_cut(&mut net, &single);
    }
}

#[test]
fn blocks_are_between_half_a_slot_and_one_and_a_half_apart_through_a_step_back() {
    // Each whole step is tried at ten points of the slot.
    let steps_ms = [9000, 3 * HOUR_MS].into_iter().flat_map(|step_ms| (step_ms..step_ms + 1000).step_by(100));
    for (step_ms, builder_pings) in steps_ms.flat_map(|step_ms| [(step_ms, false), (step_ms, true)]) {
        let mut net = Net::start();
        net.builder_pings = builder_pings;
        net.wait_ms(3000);
        net.node(CASH).move_clock(-step_ms);

        let (mut cuts_ms, mut slots, end_ms) = (vec![0], Vec::new(), 35_000);
        for now_ms in (10..=end_ms).step_by(10) {
            let height = net.last_cut(CASH);
            net.wait_ms(10);
            if net.last_cut(CASH) > height {
                cuts_ms.push(now_ms);
                slots.push(net.chain(CASH).tip().unwrap().header.slot);
            }
        }
        assert!(!slots.is_sorted(), "a step of {step_ms} ms brings slots back");
        let gaps_ms: Vec<_> = cuts_ms.windows(2).map(|pair| pair[1] - pair[0]).collect();
        assert!(gaps_ms.iter().all(|gap_ms| (500..=1500).contains(gap_ms)), "{step_ms} ms: {gaps_ms:?}");
        assert!(cuts_ms.last() >= Some(&(end_ms - 1500)), "{step_ms} ms: {cuts_ms:?}");
    }
}

#[test]
fn a_clock_that_is_ahead_by_more_than_the_retention_prunes_nothing() {
    let mut net = Net::start();
    let single = payment(&mut net, 0);
    let status = lands_at_the_next_cut(&mut net, &single);
    boot_with_clock_moved(&mut net, WEEK_MS);
    net.wait_ms(3000);
    assert_eq!(net.status(&single), status);
    assert!(net.block(CASH, 1).is_ok());
}

#[test]
fn a_clock_that_is_ahead_fails_nothing_that_was_pending() {
    let mut net = Net::start();
    let single = net.sign_for(BUILDER.group, 60, &ALICE, pay(&ALICE, 1));
    net.save(&single).unwrap();
    boot_with_clock_moved(&mut net, 3 * HOUR_MS);
    net.wait_ms(5000);
    net.node(CASH).move_clock(-3 * HOUR_MS);
    net.wait_ms(30_000);
    assert!(matches!(net.status(&single), Status::Applied { .. }));
}

#[test]
fn what_landed_on_a_wrong_clock_does_not_land_again_when_that_time_comes() {
    let (mut net, ahead_ms) = (Net::start(), 900_000);
    boot_with_clock_moved(&mut net, ahead_ms);
    let early = payment(&mut net, ahead_ms);
    let status = lands_at_the_next_cut(&mut net, &early);
    net.wait_ms(100_000);
    boot_with_clock_moved(&mut net, -ahead_ms);

    net.wait_ms(ahead_ms as u64 - 100_000);
    let height = net.chain(CASH).height();
    for _ in 0..10 {
        assert_eq!(net.save(&early), Ok(status));
        let single = payment(&mut net, 0);
        lands_at_the_next_cut(&mut net, &single);
    }
    assert_eq!((net.owns(&ALICE), net.chain(CASH).height()), ((89, 0), height + 10));
}

#[test]
fn what_landed_does_not_land_again_when_the_clock_goes_back() {
    let mut net = Net::start();
    let single = payment(&mut net, 0);
    lands_at_the_next_cut(&mut net, &single);
    net.wait_ms(100_000);
    boot_with_clock_moved(&mut net, -100_000);
    net.wait_ms(2000);
    assert_eq!(net.save(&single), Err(Refusal::Expired));
    net.next_slot();
    assert_eq!(net.owns(&ALICE), (99, 0));
}

#[test]
fn a_ledger_that_was_off_for_a_week_serves_at_once_and_prunes_in_the_end() {
    let mut net = Net::start();
    let left_pending = payment(&mut net, 0);
    net.save(&left_pending).unwrap();
    boot_with_clock_moved(&mut net, WEEK_MS);
    net.next_slot();
    let single = payment(&mut net, WEEK_MS);
    let status = lands_at_the_next_cut(&mut net, &single);
    let cut = net.chain(CASH).base().unwrap();
    assert_eq!((status, cut.slot), (Status::Applied { at: cut.height }, net.slot() + WEEK_MS as u64 / 1000));

    net.wait_ms(20_000);
    assert!(matches!(net.status(&left_pending), Status::Failed(it) if it.reason == Reason::Expired));
    net.wait_ms(u64::from(RETENTION_S) * 1000 + 5000);
    assert_eq!(net.status(&left_pending), Status::Pruned);
    assert_eq!(net.block(CASH, 5), Err(Trouble::Pruned));
}

#[test]
fn a_single_that_was_called_never_saved_stays_out_when_the_time_steps_back() {
    let mut net = Net::start();
    let single = payment(&mut net, 0);
    net.wait_ms(19_000);
    assert_eq!(net.status(&single), Status::Unknown, "it can still be saved");
    net.wait_ms(8000);
    assert_eq!(net.status(&single), Status::Unknown, "a step back would still let it in");
    net.wait_ms(1100);
    assert_eq!(net.status(&single), Status::Never);

    let unasked = net.sign_for(BUILDER.group, 5, &ALICE, pay(&ALICE, 1));
    net.wait_ms(15_000);
    boot_with_clock_moved(&mut net, -40_000);
    net.wait_ms(3000);
    assert_eq!((net.save(&single), net.status(&single)), (Err(Refusal::Expired), Status::Never));
    lands_at_the_next_cut(&mut net, &unasked);
}

#[test]
fn a_ledger_that_is_ahead_does_not_say_never_of_a_single_that_is_still_alive() {
    let mut net = Net::start();
    net.wait_ms(2000);
    let single = net.sign_for(BUILDER.group, 55, &ALICE, pay(&ALICE, 1));
    boot_with_clock_moved(&mut net, HOUR_MS);
    for _ in 0..10 {
        net.wait_ms(1000);
        assert_eq!((net.save(&single), net.status(&single)), (Err(Refusal::Expired), Status::Unknown));
    }
    net.node(CASH).move_clock(-HOUR_MS);
    net.wait_ms(28_000);
    lands_at_the_next_cut(&mut net, &single);
}

/// A ledger that was founded on wrong clocks believes them, and to it the true present is long past.
#[test]
fn a_question_does_not_close_a_second_that_the_ledger_has_not_run_through() {
    let mut net = Net::start();
    net.wait_ms(2000);
    let mut single = payment(&mut net, 0);
    single.id.0[..4].copy_from_slice(&(net.slot() as u32 - 3000).to_be_bytes());
    for _ in 0..3 {
        assert_eq!(net.status(&single), Status::Unknown);
        net.wait_ms(1000);
    }
}

//! More load makes a slot take longer, and must not make it fail.

use sb_protocol::{Address, Step, Wallet, action};

use crate::stage::{LEDGERS, Stage, network};

/// Has `count` bundles wait for the next slot behind a late link, on a builder with few turns to draft
/// them in. Returns how many that slot leaves pending.
fn left_behind_a_late_link(count: usize) -> usize {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start_without_rounds());
    stage.save_many([a, b], 9_000);
    stage.ledger(a).vote_ms = 640;
    stage.wait_until(100);
    stage.save_many([a, b], count);
    stage.wait_until(200);
    stage.wait_busily_ms(1000, 200);
    stage.wait_until(800);
    stage.pending()
}

#[test]
fn a_late_link_does_not_cost_a_busy_builder_the_next_slot() {
    assert_eq!(left_behind_a_late_link(38_000), 0);
}

#[test]
fn a_draft_that_is_not_whole_at_the_last_moment_goes_as_it_is() {
    assert!((1..20_000).contains(&left_behind_a_late_link(50_000)));
}

/// How long `count` bundles wait for a ledger that is read later than even 10,000 are usually given.
fn wait_for_slow_reads_ms(count: usize) -> u64 {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start_without_rounds());
    stage.ledger(a).cut_ms = 440;
    let last = stage.save_many([a, b], count).pop().unwrap().unwrap();
    stage.wait_until(0);
    stage.waits_ms(last)
}

#[test]
fn a_busy_ledger_that_is_always_read_a_little_too_late_is_soon_given_the_time() {
    assert!(wait_for_slow_reads_ms(10_000) < 2600);
}

#[test]
fn under_a_light_load_no_slot_waits_longer_for_a_slow_ledger() {
    assert_eq!(wait_for_slow_reads_ms(1_000), 10_000);
}

/// A builder that has just stalled between the offers of a small link and its votes.
fn after_a_stall() -> Stage {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    (stage.ledger(a).vote_ms, stage.ledger(b).vote_ms) = (100, 100);
    stage.save([a, b]).unwrap();
    stage.wait_until(50);
    stage.wait_busily_ms(800, 800);
    stage.wait_until(300);
    stage
}

#[test]
fn a_stall_is_forgotten_while_there_is_nothing_to_link() {
    let ([a, b, _], mut stage) = (LEDGERS, after_a_stall());
    stage.wait_ms(10_000);
    assert!(stage.save_many([a, b], 20_000).iter().all(Result::is_ok));
}

#[test]
fn held_bundles_keep_no_other_out_after_a_stall() {
    let ([a, b, held], mut stage) = (LEDGERS, after_a_stall());
    stage.ledger(held).is_held = true;
    stage.save_many([a, held], 8_000);
    stage.wait_ms(3000);
    let id = stage.save([a, b]).unwrap();
    assert!(stage.waits_ms(id) < 1200);
}

#[test]
fn a_burst_of_heavy_bundles_gets_no_ordinary_one_refused_after_a_stall() {
    let ([a, b, _], mut stage) = (LEDGERS, after_a_stall());
    let mut bundles = stage.sign(&Wallet::derive(0, "heavy", 0), 1500, |owner, amount| {
        let programme = |ledger| Step::new(ledger, action::RUN_PROGRAMME, owner);
        [a, b].map(|ledger| Step { amount, price: 1, accepts: vec![a; 8], ..programme(ledger) })
    });
    let payments = |payer, _| [a, b].map(|ledger| Step::transfer(ledger, payer, Address([7; 20]), 1));
    bundles.extend(stage.sign(&Wallet::derive(0, "user", 0), 1, payments));
    // The ordinary one is the last to be answered, if it is taken.
    let taken = stage.save_at_once(&bundles).pop().unwrap();
    assert_eq!(taken.ok(), bundles[1500].bundle.id(&network()));
}

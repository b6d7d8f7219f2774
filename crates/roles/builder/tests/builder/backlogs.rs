//! What waits for one ledger gets no bundle for other ledgers refused.

use sb_group::Holding;

use crate::{
    ledger::Ledger,
    stage::{LEDGERS, Stage},
};

/// A sender that has a backlog is not light, and so has no room beyond the line.
const SHOP: Option<Holding> = Some(Holding { flow: 20_000, party: 20_000 });

/// The first ledger has been down for `down_ms`, and so many bundles for it and the second have come meanwhile.
fn after_an_outage(bundles: usize, down_ms: u64) -> Stage {
    let ([down, hub, _], mut stage) = (LEDGERS, Stage::start_with_rounds());
    stage.ledger(down).is_up = false;
    stage.wait_ms(1000);
    assert!(stage.save_many([down, hub], bundles).iter().all(Result::is_ok));
    stage.wait_ms(down_ms);
    stage.ledger(down).elect();
    stage
}

/// How many bundles for the two healthy ledgers are refused in the next seconds, of fifty a second.
fn refused_beside_it(stage: &mut Stage, seconds: u64) -> usize {
    let ([_, hub, other], until_ms, mut refused) = (LEDGERS, stage.uptime_ms() + seconds * 1000, 0);
    while stage.uptime_ms() < until_ms {
        stage.sender = SHOP;
        refused += usize::from(stage.save([hub, other]).is_err());
        stage.wait_ms(15);
    }
    refused
}

#[test]
fn a_backlog_that_its_ledger_puts_off_gets_no_bundle_for_other_ledgers_refused() {
    let (narrow, mut stage) = (LEDGERS[0], after_an_outage(24_000, 1000));
    stage.ledger(narrow).puts_off = true;
    // So a round is under way as each slot begins, and the backlog that is released then has to wait for the next.
    LEDGERS.into_iter().for_each(|it| stage.ledger(it).commit_ms = 120);
    assert_eq!(refused_beside_it(&mut stage, 6), 0);
    assert!(stage.pending() >= 24_000);
}

/// After so long the healthy ledger is sent the backlog again, and takes seconds over it.
#[test]
fn a_backlog_on_its_way_to_a_healthy_ledger_gets_no_new_bundle_for_that_refused() {
    let (hub, mut stage) = (LEDGERS[1], after_an_outage(12_000, 21_000));
    stage.ledger(hub).stage_ms = 300;
    assert_eq!(refused_beside_it(&mut stage, 4), 0);
}

/// A slow ledger is sent 4,000 bundles a second. Returns how many of the other ledgers' were refused, and the most that were pending.
fn beside_a_slow_ledger(slow_down: fn(&mut Ledger)) -> (usize, usize) {
    let ([slow, hub, other], mut stage) = (LEDGERS, Stage::start_with_rounds());
    slow_down(stage.ledger(slow));
    let (until_ms, mut refused, mut most) = (stage.uptime_ms() + 9000, 0, 0);
    for due_ms in (stage.uptime_ms()..until_ms).step_by(50) {
        stage.wait_ms(due_ms.saturating_sub(stage.uptime_ms()));
        stage.sender = SHOP;
        stage.save_many([slow, hub], 200);
        refused += usize::from(stage.save([hub, other]).is_err());
        most = most.max(stage.pending());
    }
    (refused, most)
}

fn assert_only_its_own_are_refused(slow_down: fn(&mut Ledger)) {
    let (refused, most) = beside_a_slow_ledger(slow_down);
    assert!(refused == 0 && most < 24_000, "{refused} were refused, and {most} of 36,000 were pending");
}

#[test]
fn bundles_that_await_slow_votes_get_no_others_refused() {
    assert_only_its_own_are_refused(|it| it.commit_ms = 900);
}

#[test]
fn bundles_whose_votes_never_come_in_time_get_no_others_refused_and_do_not_pile_up() {
    assert_only_its_own_are_refused(|it| it.commit_ms = 5000);
}

#[test]
fn bundles_whose_reads_never_come_in_time_get_no_others_refused_and_do_not_pile_up() {
    assert_only_its_own_are_refused(|it| it.read_ms = 1100);
}

#[test]
fn bundles_for_a_far_ledger_get_no_others_refused() {
    assert_only_its_own_are_refused(|it| (it.stage_ms, it.read_ms, it.commit_ms) = (600, 300, 600));
}

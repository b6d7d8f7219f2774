//! What waits for one ledger gets no bundle for other ledgers refused.

use sb_group::Holding;

use crate::stage::{LEDGERS, Stage};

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

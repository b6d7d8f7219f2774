//! An outage lasts for longer than a bundle's life and the retention together. Its outcome must be told for the retention.

use sb_protocol::{BundleId, Name, Network, Step};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, FEES, SHOP, THREE_LEDGERS, TICKETS, genesis,
    machines::{boot, kill, switch_off},
};

const RETENTION_MS: u64 = 20_000;

fn start() -> Story {
    let network = Network { retention_s: Some(RETENTION_MS as u32 / 1000), ..Story::network(&THREE_LEDGERS) };
    let mut story = Story::start(0, network, genesis(2, 100));
    story.wait_until_slot_age(300);
    story.close_slot();
    story
}

fn pay(story: &mut Story, ledgers: [Name; 2]) -> BundleId {
    let payer = Story::user(1);
    let steps = ledgers.map(|it| Step::transfer(it, payer.address(), SHOP, 1));
    let payments = story.sign(&payer, 4, steps.into());
    story.send(&payments).unwrap()
}

/// The ledgers that are `down` come back. The `outcome` must then be told for the retention, across a restart, and no longer.
#[track_caller]
fn assert_is_kept(story: &mut Story, down: &[Name], id: BundleId, outcome: &'static str) {
    boot(story, down);
    story.wait_ms(5000);
    assert_eq!(story.tally(&[id]), [(outcome, 1)].into());
    switch_off(story, &[BUILDER]);
    boot(story, &[BUILDER]);
    story.wait_ms(RETENTION_MS - 6000);
    assert_eq!(story.tally(&[id]), [(outcome, 1)].into());
    story.wait_ms(15_000);
    assert_eq!(story.tally(&[id]), [("pruned", 1)].into());
}

#[test]
fn a_commit_just_before_a_long_outage_is_told_for_the_retention_and_holds_up_no_pruning() {
    let mut story = start();
    let id = pay(&mut story, [CASH, FEES]);
    story.wait_until_slot_age(200);
    switch_off(&mut story, &[BUILDER, FEES]);
    boot(&mut story, &[BUILDER]);
    assert_is_kept(&mut story, &[], id, "applied");
    let buyer = Story::user(1);
    let purchase = story.sign(&buyer, 4, crate::buy_seats(buyer.address(), CASH, 1, 1));
    let other = story.send(&purchase).unwrap();
    assert_is_kept(&mut story, &[], other, "applied");
    boot(&mut story, &[FEES]);
    story.wait_ms(5000);
    assert_eq!(story.balance(FEES, SHOP), Ok(1));
}

#[test]
fn a_bundle_that_expires_in_a_long_outage_is_told_as_expired_for_the_retention() {
    for is_builder_down in [false, true] {
        let mut story = start();
        switch_off(&mut story, &[BUILDER, CASH, FEES, TICKETS]);
        boot(&mut story, &[BUILDER, TICKETS]);
        story.wait_ms(5000);
        let id = pay(&mut story, [CASH, FEES]);
        if is_builder_down {
            kill(&mut story, &[BUILDER]);
            story.wait_ms(2 * RETENTION_MS);
        }
        assert_is_kept(&mut story, &[BUILDER], id, "expired");
    }
}

#[test]
fn a_commit_just_before_a_long_outage_is_told_until_a_retention_is_first_set() {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(2, 100));
    story.wait_until_slot_age(300);
    story.close_slot();
    let id = pay(&mut story, [CASH, FEES]);
    story.wait_until_slot_age(200);
    switch_off(&mut story, &[BUILDER, FEES]);
    boot(&mut story, &[BUILDER]);
    story.wait_ms(20_000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
    let down = story.members(FEES);
    story.revise_without(&down, |network| network.retention_s = Some(RETENTION_MS as u32 / 1000));
    story.wait_ms(2 * RETENTION_MS);
    assert_eq!(story.tally(&[id]), [("pruned", 1)].into());
    boot(&mut story, &[FEES]);
    story.wait_ms(5000);
    assert_eq!([CASH, FEES].map(|ledger| story.balance(ledger, SHOP)), [Ok(1), Ok(1)]);
}

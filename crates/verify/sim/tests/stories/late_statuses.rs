//! An outage holds a bundle's outcome back for longer than its life and the retention together.

use sb_client::{ApiError, api::GetStatus};
use sb_protocol::{BundleId, Name, Network, Step};
use sb_sim::Story;

use crate::{BUILDER, CASH, FEES, SHOP, THREE_LEDGERS, TICKETS, genesis, restarted_builder::kill};

const RETENTION_MS: u64 = 20_000;

fn start() -> Story {
    let network = Network { retention_s: Some(RETENTION_MS as u32 / 1000), ..Story::network(&THREE_LEDGERS) };
    let mut story = Story::start(0, network, genesis(2, 100));
    story.wait_until_slot_age(300);
    story
}

fn pay(story: &mut Story, ledgers: [Name; 2]) -> BundleId {
    let payer = Story::user(1);
    let steps = ledgers.map(|it| Step::transfer(it, payer.address(), SHOP, 1));
    let payments = story.sign(&payer, 4, steps.into());
    story.send(&payments).unwrap()
}

fn boot(story: &mut Story, groups: &[Name]) {
    groups.iter().for_each(|&group| story.members(group).into_iter().for_each(|id| story.boot(id)));
}

/// The ledgers that are `down` come back. The `outcome` must then be told for the retention, across a restart, and no longer.
#[track_caller]
fn assert_is_kept(story: &mut Story, down: &[Name], id: BundleId, outcome: &'static str) {
    boot(story, down);
    story.wait_ms(5000);
    assert_eq!(story.tally(&[id]), [(outcome, 1)].into());
    kill(story, &[BUILDER]);
    boot(story, &[BUILDER]);
    story.wait_ms(RETENTION_MS - 6000);
    assert_eq!(story.tally(&[id]), [(outcome, 1)].into());
    story.wait_ms(15_000);
    assert_eq!(story.tally(&[id]), [("pruned", 1)].into());
}

#[test]
fn a_commit_that_was_long_in_doubt_is_told_for_the_retention_and_holds_up_no_pruning() {
    let mut story = start();
    let id = pay(&mut story, [CASH, FEES]);
    story.wait_until_slot_age(200);
    kill(&mut story, &[BUILDER, FEES]);
    boot(&mut story, &[BUILDER]);
    story.wait_ms(5000);
    let buyer = Story::user(1);
    let purchase = story.sign(&buyer, 4, crate::buy_seats(buyer.address(), CASH, 1, 1));
    let other = story.send(&purchase).unwrap();
    story.wait_ms(2 * RETENTION_MS);
    assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::InDoubt), "the story needs a doubt");
    assert_eq!(story.tally(&[other]), [("pruned", 1)].into());
    assert_is_kept(&mut story, &[FEES], id, "applied");
}

#[test]
fn a_bundle_that_was_pending_long_after_its_expiry_is_told_as_expired_for_the_retention() {
    let mut story = start();
    kill(&mut story, &[BUILDER, CASH, FEES, TICKETS]);
    boot(&mut story, &[BUILDER, TICKETS]);
    story.wait_ms(5000);
    let id = pay(&mut story, [CASH, FEES]);
    story.wait_ms(2 * RETENTION_MS);
    assert_eq!(story.tally(&[id]), [("pending", 1)].into(), "the story needs a late outcome");
    assert_is_kept(&mut story, &[CASH, FEES], id, "expired");
}

#[test]
fn a_commit_in_doubt_is_told_for_a_retention_that_is_first_set_meanwhile() {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(2, 100));
    story.wait_until_slot_age(300);
    let id = pay(&mut story, [CASH, FEES]);
    story.wait_until_slot_age(200);
    kill(&mut story, &[BUILDER, FEES]);
    boot(&mut story, &[BUILDER]);
    story.wait_ms(20_000);
    let down = story.members(FEES);
    story.revise_without(&down, |network| network.retention_s = Some(RETENTION_MS as u32 / 1000));
    story.wait_ms(2 * RETENTION_MS);
    assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::InDoubt), "the story needs a doubt");
    assert_is_kept(&mut story, &[FEES], id, "applied");
}

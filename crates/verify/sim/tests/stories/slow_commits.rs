//! A round takes most of a slot to reach its ledgers, so only one that begins with the slot is in time.

use sb_client::api::SendBundle;
use sb_protocol::{BundleId, Network, action::kind::PAYMENTS};
use sb_sim::Story;

use crate::{BUILDER, CASH, FEES};

const USERS: u64 = 100;

fn network() -> Network {
    Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1), (PAYMENTS, 2)])
}

fn start(seed: u64) -> Story {
    Story::start_with_rounds(seed, network(), Story::genesis(USERS, 1000), 40)
}

/// Sends a bundle every 50 ms.
fn keep_sending(story: &mut Story, duration_ms: u64) -> Vec<BundleId> {
    let send = |turn| {
        story.wait_ms(50);
        let signed = story.sign_payment(&Story::user(turn % USERS), 120, &[CASH, FEES]);
        let id = signed.bundle.id(story.newest_network()).unwrap();
        story.begin(0, SendBundle { bundle: signed.into() });
        id
    };
    (0..duration_ms / 50).map(send).collect()
}

/// How many of the bundles of ten seconds have not landed after five more, while others keep coming.
fn passed_over(story: &mut Story) -> usize {
    keep_sending(story, 3000);
    let bundles = keep_sending(story, 10_000);
    keep_sending(story, 5000);
    bundles.len() - story.tally(&bundles).get("applied").unwrap_or(&0)
}

#[test]
fn a_builder_group_that_is_far_away_passes_no_bundle_over() {
    for delay_ms in [140, 150, 160] {
        let mut story = start(0);
        story.members(BUILDER).into_iter().for_each(|id| story.delay(id, delay_ms));
        assert_eq!(passed_over(&mut story), 0, "at {delay_ms} ms");
    }
}

fn land_bundles_while_all_writes_take(disk_ms: u64) {
    let mut story = start(0);
    story.nodes().into_iter().for_each(|id| story.slow_disk(id, disk_ms));
    assert_eq!(passed_over(&mut story), 0, "bundles still wait");
}

#[test]
fn bundles_land_while_every_nodes_writes_take_180_ms() {
    land_bundles_while_all_writes_take(180);
}

/// Known issue 885.
#[test]
#[should_panic(expected = "bundles still wait")]
fn bundles_land_while_every_nodes_writes_take_300_ms() {
    land_bundles_while_all_writes_take(300);
}

/// Known issue 885.
#[test]
#[should_panic(expected = "bundles still wait")]
fn without_rounds_bundles_land_on_a_ledger_whose_every_write_takes_300_ms() {
    let mut story = Story::start_without_rounds(0, network(), Story::genesis(USERS, 1000));
    story.members(CASH).into_iter().for_each(|id| story.slow_disk(id, 300));
    assert_eq!(passed_over(&mut story), 0, "bundles still wait");
}

//! One ledger is slow or hard to reach, and is not down.

use std::collections::BTreeSet;

use sb_client::api::{SendBundle, WaitForOutcome};
use sb_group::{Message, Request};
use sb_protocol::{BundleId, Name, NodeId, Status, action::kind::PAYMENTS};
use sb_sim::Story;

use crate::{BUILDER, CASH, FEES, sale::TIPS};

const USERS: u64 = 100;

fn start(seed: u64) -> Story {
    let network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1), (PAYMENTS, 2)]);
    Story::start(seed, network, Story::genesis(USERS, 1000))
}

/// Sends a payment, and lets no time pass.
fn post(story: &mut Story, user: u64, ledgers: &[Name]) -> BundleId {
    let signed = story.sign_payment(&Story::user(user % USERS), 120, ledgers);
    let id = signed.bundle.id(story.newest_network()).unwrap();
    story.begin(0, SendBundle { bundle: signed.into() });
    id
}

/// Sends a single and a bundle for `CASH` every 50 ms, and returns the bundles.
fn keep_cash_busy(story: &mut Story, duration_ms: u64) -> Vec<BundleId> {
    let send = |turn| {
        story.wait_ms(50);
        post(story, turn, &[CASH]);
        post(story, turn + USERS / 2, &[CASH, FEES])
    };
    (0..duration_ms / 50).map(send).collect()
}

/// How long a bundle that leaves `CASH` alone takes to land.
fn wait_of_another_ms(story: &mut Story) -> u64 {
    let (signed, sent_ms) = (story.sign_payment(&Story::user(0), 60, &[FEES, TIPS]), story.now_ms());
    let id = story.send(&signed).unwrap();
    let status = story.ask(0, WaitForOutcome { id, timeout_ms: None }).unwrap().status;
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
    story.now_ms() - sent_ms
}

fn slow_down_cash(story: &mut Story, disk_ms: u64) {
    story.members(CASH).into_iter().for_each(|id| story.slow_disk(id, disk_ms));
}

fn land_bundles_on_disks_of(disk_ms: u64) {
    let mut story = start(0);
    slow_down_cash(&mut story, disk_ms);
    keep_cash_busy(&mut story, 3000);
    let single = post(&mut story, 0, &[CASH]);
    let bundles = keep_cash_busy(&mut story, 2000);
    keep_cash_busy(&mut story, 15_000);
    assert_eq!(story.tally(&[single]), [("applied", 1)].into());
    let tally = story.tally(&bundles);
    assert!(!tally.contains_key("pending"), "after 15 s its bundles still wait: {tally:?}");
}

#[test]
fn bundles_land_on_a_ledger_whose_every_write_takes_450_ms() {
    land_bundles_on_disks_of(450);
}

/// Known issue 885.
#[test]
#[should_panic(expected = "its bundles still wait")]
fn bundles_land_on_a_ledger_whose_every_write_takes_600_ms() {
    land_bundles_on_disks_of(600);
}

#[test]
fn a_ledger_with_slow_disks_delays_no_bundle_that_does_not_touch_it() {
    let mut story = start(0);
    slow_down_cash(&mut story, 250);
    keep_cash_busy(&mut story, 5000);
    let waits_ms = Vec::from_iter((0..40).map(|_| {
        keep_cash_busy(&mut story, 150);
        wait_of_another_ms(&mut story)
    }));
    assert!(waits_ms.iter().all(|&ms| ms <= 150), "other ledgers' bundles wait for it: {waits_ms:?}");
}

/// Whether a message stages bundles, by whichever way. Such a call fills a packet.
fn is_large(from: NodeId, message: &Message) -> bool {
    match message {
        Message::Call { request, .. } => matches!(**request, Request::Stage { .. }),
        Message::Relayed { message, .. } => {
            Message::decode(message, from).is_ok_and(|it| is_large(from, &it))
        }
        _ => false,
    }
}

/// The site of the ledger's leader drops large packets on their way in. All that follows one on its connection is lost
/// with it, and that connection cannot be made again, since a handshake has large packets too.
fn is_stuck_behind_a_wrong_mtu(seed: u64, age_ms: u64) -> bool {
    let mut story = start(seed);
    let (leader, beside_it) = (NodeId { group: CASH, number: 2 }, NodeId { group: BUILDER, number: 2 });
    story.make_leader(leader);
    story.make_leader(NodeId { group: BUILDER, number: 0 });
    story.wait_ms(3000);
    story.wait_until_slot_age(age_ms);
    let mut stalled = BTreeSet::new();
    story.lose(move |_, from, to, message| {
        // The builder's log is large too, so its replica in that site hears nothing.
        let Some(message) = message.filter(|_| to == leader) else { return to == beside_it };
        stalled.extend(is_large(from, message).then_some(from));
        stalled.contains(&from)
    });
    let bundles = Vec::from_iter((0..200).map(|user| {
        story.wait_ms(50);
        post(&mut story, user, &[CASH, FEES])
    }));
    story.leader(CASH) == leader && !story.tally(&bundles).contains_key("applied")
}

/// With about half of these seeds, the builder has used up its ways to the leader before it has cause to complain.
#[test]
fn a_leader_whose_link_drops_large_packets_passes_the_lead_on_though_its_ledger_has_only_bundles() {
    for seed in 0..20 {
        let is_stuck = is_stuck_behind_a_wrong_mtu(seed, 45 * seed);
        assert!(!is_stuck, "with seed {seed}, it keeps the lead, and no bundle lands");
    }
}

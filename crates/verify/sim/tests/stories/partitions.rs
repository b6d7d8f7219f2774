//! Cuts of the network that strike at every moment of a single's wait.

use sb_client::api::WaitForOutcome;
use sb_protocol::{Network, NodeId, Status};
use sb_sim::Story;

use crate::{CASH, CASH_AND_TICKETS, genesis};

/// Promise 5.
const SINGLE_WITHIN_MS: u64 = 2000;
/// The ledger's leader when the single is sent.
const LEADER: NodeId = NodeId { group: CASH, number: 0 };

/// Says whether the first node is on the near side of a cut, and the second on the far side.
type Sides = fn(NodeId, NodeId) -> bool;
/// Says whether a cut holds so long after it first struck.
type Holds = fn(u64) -> bool;

/// Which of the near side's messages are lost.
#[derive(Debug, Clone, Copy)]
enum Lost {
    Sent,
    Received,
    Both,
}

/// A machine runs the nodes that have one number, so the leader shares one with the client's first gateway.
fn machine_from_the_others(near: NodeId, far: NodeId) -> bool {
    near.number == LEADER.number && far.number != LEADER.number
}

/// Sends a single as a slot begins, cuts the network `after_ms` later, and returns the client's wait.
/// The client does only what the API asks of it: it changes gateway when it gets an error.
fn wait_through_cut_ms(delay_ms: u64, sides: Sides, holds: Holds, lost: Lost, after_ms: u64) -> u64 {
    let network = Network { delay_ms, ..Story::network(&CASH_AND_TICKETS) };
    let mut story = Story::start(0, network, genesis(2, 100));
    story.wait_until_slot_age(500);
    // A leader that has lately been busy is given longer, by its followers and by itself.
    story.pause(LEADER, 140);
    story.wait_until_slot_age(0);
    assert_eq!(story.leader(CASH), LEADER);

    let (alice, sent_ms) = (Story::user(1), story.now_ms());
    let single = story.sign_payment(&alice, 60, &[CASH]);
    let id = story.send(&single).unwrap();
    story.lose(move |now_ms, from, to, _| {
        now_ms.checked_sub(sent_ms + after_ms).is_some_and(holds)
            && match lost {
                Lost::Sent => sides(from, to),
                Lost::Received => sides(to, from),
                Lost::Both => sides(from, to) || sides(to, from),
            }
    });
    let wait = || WaitForOutcome { id, timeout_ms: None };
    let report = story.ask(0, wait()).or_else(|_| story.ask(1, wait())).unwrap();
    assert!(matches!(report.status, Status::Applied { .. }));
    story.now_ms() - sent_ms
}

/// Tries the cut at three distances, in each direction, and all through the slot.
fn assert_singles_are_in_time(sides: Sides, holds: Holds) {
    for delay_ms in [1, 10, 20] {
        for lost in [Lost::Sent, Lost::Received, Lost::Both] {
            // The worst moment is when the single has waited its whole slot, and its outcome is on the way.
            let moments_ms = (100..950).step_by(200).chain((950..1080).step_by(10));
            let waits_ms = moments_ms.map(|at_ms| wait_through_cut_ms(delay_ms, sides, holds, lost, at_ms));
            let longest_ms = waits_ms.max().unwrap();
            assert!(longest_ms <= SINGLE_WITHIN_MS, "{longest_ms} ms: {lost:?}, {delay_ms} ms each way");
        }
    }
}

#[test]
fn a_single_is_final_within_2_s_though_its_leader_and_gateway_are_cut_off_together() {
    assert_singles_are_in_time(machine_from_the_others, |_| true);
}

#[test]
fn a_single_is_final_within_2_s_though_that_cut_heals_and_strikes_again() {
    assert_singles_are_in_time(machine_from_the_others, |since_ms| !(150..200).contains(&since_ms));
    assert_singles_are_in_time(machine_from_the_others, |since_ms| !(300..350).contains(&since_ms));
    assert_singles_are_in_time(machine_from_the_others, |since_ms| !(400..450).contains(&since_ms));
}

#[test]
fn a_single_is_final_within_2_s_though_its_leader_is_cut_off_from_its_followers() {
    assert_singles_are_in_time(|near, far| near == LEADER && far.group == CASH, |_| true);
}

#[test]
fn a_single_is_final_within_2_s_though_its_leader_is_cut_off_from_the_gateways() {
    assert_singles_are_in_time(|near, far| near == LEADER && far.is_gateway(), |_| true);
}

//! A machine that was stolen and revoked, and one replica of its group that was down meanwhile.

use std::sync::Arc;

use sb_client::api::{GetNetwork, WaitForOutcome};
use sb_group::{Configuration, Message};
use sb_protocol::{Address, Name, NodeId, Status, Step, action::kind::PAYMENTS, wire};
use sb_replica::Operation;
use sb_sim::Story;

const CASH: Name = Name::new("payments-0");
const STOLEN: NodeId = NodeId { group: CASH, number: 0 };
const LATE: NodeId = NodeId { group: CASH, number: 4 };

/// The stolen replica is removed from the log and revoked everywhere else. The late one is back, and has not yet heard.
fn revoked_in_an_absence() -> Story {
    let mut network = Story::network(&[(PAYMENTS, 0)]);
    network.ledgers[0].members = (0..5).collect();
    let mut story = Story::start(0, network, Story::genesis(2, 100));
    let leader = NodeId { group: CASH, number: 1 };
    story.make_leader(leader);
    story.kill(LATE);
    story.lose(|_, from, to, _| from == STOLEN || to == STOLEN);
    assert!(story.operate(leader, Operation::RemoveMember(STOLEN.number)));
    story.wait_ms(1000);
    story.revise_without(&[STOLEN, LATE], |network| network.ledgers[0].members = vec![1, 2, 3, 4]);
    story.wait_ms(2000);
    story.lose(|_, from, to, _| {
        let is_peer = |id: NodeId| id.group == CASH && id != STOLEN;
        is_peer(from) && is_peer(to) && [from, to].contains(&LATE)
    });
    story.boot(LATE);
    story.wait_ms(500);
    story
}

#[test]
fn a_gateway_does_not_hear_a_revoked_machine_through_a_replica_that_missed_its_revocation() {
    let mut story = revoked_in_an_absence();
    let alice = Story::user(1);
    story.wait_until_slot_age(100);
    let overdraft =
        story.sign(&alice, 300, vec![Step::transfer(CASH, alice.address(), Address([7; 20]), 101)]);
    let id = story.send(&overdraft).unwrap();
    let waiting = story.begin(0, WaitForOutcome { id, timeout_ms: None });
    story.wait_ms(50);

    let lie =
        wire::encode(&Message::Polled { outcomes: vec![(id, Status::Applied { at: 9 })], mark: None }).into();
    let ahead = vec![NodeId::gateway(0)];
    story.forge(STOLEN, LATE, &Message::Relayed { behind: Vec::new(), ahead, message: lie });

    let told = story.answer::<WaitForOutcome>(waiting).unwrap().status;
    assert!(!matches!(told, Status::Applied { .. }), "a payment of 101 from 100 is {told:?}");
}

#[test]
fn a_revoked_machine_cannot_list_itself_again_through_a_replica_that_missed_its_revocation() {
    let mut story = revoked_in_an_absence();
    let mut forged = story.ask(0, GetNetwork {}).unwrap().network;
    forged.revision = 1_000_000;
    forged.ledgers[0].members.insert(0, STOLEN.number);
    story.forge(STOLEN, LATE, &Message::Newer(Arc::new(Configuration::from(Arc::new(forged)))));
    story.wait_ms(100);

    // The thief is gone, and the operator brings the late one up to date.
    story.kill(STOLEN);
    story.heal();
    story.publish(LATE);
    story.wait_ms(5000);
    story.make_leader(LATE);
    story.wait_ms(2000);

    assert!(story.has_committed(CASH), "the group decides by the thief's file");
}

#[test]
fn a_revoked_machine_cannot_cut_a_replica_that_missed_its_revocation_off_from_its_group() {
    let mut story = revoked_in_an_absence();
    let mut forged = story.ask(0, GetNetwork {}).unwrap().network;
    (forged.revision, forged.ledgers[0].members) = (1_000_000, vec![STOLEN.number, LATE.number, 9]);
    story.forge(STOLEN, LATE, &Message::Newer(Arc::new(Configuration::from(Arc::new(forged)))));
    story.wait_ms(100);

    story.kill(STOLEN);
    story.heal();
    story.wait_ms(5000);

    assert_eq!(story.replica(LATE).unwrap().waiting_for, None);
}

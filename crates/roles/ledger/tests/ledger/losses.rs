//! What a ledger makes of others' word that it, or a builder group, has lost part of its log.

use sb_group::{Message, Request, Response, SignedMark, Trouble, WitnessMessage};
use sb_protocol::{Certificate, Name};
use sb_replica::{
    Mark,
    probe::{Position, Progress},
};

use crate::{cast::*, net::Net};

/// Whether the payments ledger still leads once it is shown a mark far beyond its log.
fn survives_mark(signer: Name, of_group: Name, restarts: bool) -> bool {
    let mut net = Net::start();
    let progress = Progress { epoch: 0, position: Position { term: 9, index: 9_000 } };
    let signed = SignedMark::new(
        &key_of(signer),
        &net.network,
        of_group,
        Mark { progress, lead: 1, fingerprint: Default::default() },
    );
    if restarts {
        let network = net.network.clone();
        net.node(CASH).lose_power(&network);
    }
    for _ in 0..300 {
        net.node(CASH).receive(gateway(), &Message::WitnessMessage(WitnessMessage::Show(signed)));
        net.wait_ms(10);
    }
    net.node(CASH).ledger.is_leading()
}

#[test]
fn only_a_mark_that_the_ledger_signed_itself_stops_it() {
    for restarts in [false, true] {
        assert!(!survives_mark(CASH, CASH, restarts));
        assert!(survives_mark(TICKETS, CASH, restarts));
        assert!(survives_mark(TICKETS, TICKETS, restarts));
    }
}

#[test]
fn a_link_is_void_once_its_own_group_says_that_it_has_lost_it() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let link = net.link(&[&sale]);
    let lost = |signer, at, ledger| Certificate::of_lost_link(NETWORK, &key_of(signer), link.at(at), ledger);
    assert_eq!(net.settle(CASH, lost(RIVAL.group, CASH, CASH)), Err(Trouble::Rejected));
    assert_eq!(net.settle(CASH, lost(BUILDER.group, CASH, TICKETS)), Err(Trouble::Rejected));
    for ledger in [CASH, TICKETS] {
        assert_eq!(net.settle(ledger, lost(BUILDER.group, ledger, ledger)), Ok(()));
    }
    assert_eq!(net.owns(&ALICE), (100, 0));
}

#[test]
fn many_copies_of_a_certificate_are_logged_once() {
    let entries_for = |copies: u64| {
        let mut net = Net::start();
        let sale = net.sign(&ALICE, checkout(&ALICE, 1));
        let link = net.link(&[&sale]);
        let lost = Certificate::of_lost_link(NETWORK, &key_of(BUILDER.group), link.at(CASH), CASH);
        let (node, mut serials) = (net.node(CASH), 1000..1000 + copies);
        let copy = |serial| Message::Call {
            serial,
            request: Request::Settle(lost.clone()).into(),
            mark: None,
            shown: Vec::new(),
        };
        node.receive_at_once(BUILDER, serials.clone().map(copy));
        assert!(serials.all(|serial| matches!(node.answer(serial), Some(Response::Done))));
        node.ledger.status().replica.commit_index
    };
    assert_eq!(entries_for(100), entries_for(1));
}

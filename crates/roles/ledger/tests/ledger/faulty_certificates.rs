//! A faulty builder gets nothing from a certificate or a vote that it has forged or replayed.

use sb_group::{Request, Response, Trouble};
use sb_protocol::{
    BundleId, Certificate, Decision::*, LinkAt, Name, PartStatus, PeerVote, Share, Step, Vote, action, root,
};

use crate::{
    cast::*,
    link::{Link, signed},
    net::Net,
};

/// Each makes a link differ in one of its numbers.
const EARLIER: [fn(LinkAt) -> LinkAt; 3] = [
    |it| LinkAt { number: it.number - 1, ..it },
    |it| LinkAt { slot: it.slot - 1, ..it },
    |it| LinkAt { height: it.height - 1, ..it },
];

/// Alice's checkout is open on both its ledgers. The payments ledger is sent what `forge` makes of
/// its honest certificate, which must be rejected and change nothing. Then the honest one lands.
#[track_caller]
fn is_rejected(forge: impl FnOnce(Certificate, &Link) -> Certificate) {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let link = net.link(&[&sale]);
    let before = net.picture();

    let forged = forge(link.certificate(CASH, &[Committed]), &link);
    assert_eq!(net.settle(CASH, forged), Err(Trouble::Rejected));
    assert_eq!(net.picture(), before);

    net.decide(&link, &[Committed]);
    assert_eq!(net.owns(&ALICE), (70, 1));
    assert_ne!(net.picture(), before);
}

/// `honest` with another vote for its one part, in the name of the ticketing ledger: what the key
/// of `signer` signs for `context`.
fn revoted(honest: Certificate, signer: Name, context: (Name, Name, LinkAt), id: BundleId) -> Certificate {
    let vote =
        Vote::sign(&key_of(signer), context, Vec::new(), vec![Share { peer: CASH, accepted: root([id]) }]);
    let voter = (TICKETS, honest.votes[0].height);
    Certificate { votes: vec![vote.for_peer(&vote.tree(), voter, CASH, vec![0]).unwrap()], ..honest }
}

#[test]
fn a_vote_counts_only_from_its_own_key_for_its_own_network_link_and_bundle() {
    let id = |link: &Link| link.candidates[&CASH].parts[0];
    let (elsewhere, other_id) = (Name::new("elsewhere"), BundleId([9; 32]));
    let rival = |it| LinkAt { group: RIVAL.group, ..it };
    is_rejected(|honest, link| {
        // The control: made with all the right things, it is the ticketing ledger's very vote.
        assert_eq!(revoted(honest.clone(), TICKETS, (NETWORK, TICKETS, link.at(TICKETS)), id(link)), honest);
        revoted(honest, BUILDER.group, (NETWORK, TICKETS, link.at(TICKETS)), id(link))
    });
    is_rejected(|honest, link| revoted(honest, POINTS, (NETWORK, POINTS, link.at(TICKETS)), id(link)));
    is_rejected(|honest, link| revoted(honest, TICKETS, (elsewhere, TICKETS, link.at(TICKETS)), id(link)));
    for earlier in EARLIER {
        is_rejected(|honest, link| {
            revoted(honest, TICKETS, (NETWORK, TICKETS, earlier(link.at(TICKETS))), id(link))
        });
    }
    is_rejected(|honest, link| {
        revoted(honest, TICKETS, (NETWORK, TICKETS, rival(link.at(TICKETS))), id(link))
    });
    is_rejected(|honest, link| revoted(honest, TICKETS, (NETWORK, TICKETS, link.at(TICKETS)), other_id));
}

#[test]
fn a_commit_needs_a_vote() {
    is_rejected(|honest, _| Certificate { votes: Vec::new(), ..honest });
    is_rejected(|honest, link| Certificate { votes: vec![link.vote_for(TICKETS, CASH).unwrap()], ..honest });
}

#[test]
fn a_certificate_counts_only_from_its_own_group_for_its_own_network_link_and_ledger() {
    let sign = |group, digest| key_of(group).sign(&digest);
    is_rejected(|honest, _| Certificate { signature: sign(RIVAL.group, honest.digest(NETWORK)), ..honest });
    is_rejected(|honest, _| Certificate {
        signature: sign(BUILDER.group, honest.digest(Name::new("elsewhere"))),
        ..honest
    });
    for earlier in EARLIER {
        is_rejected(|honest, _| {
            let earlier = Certificate { link: earlier(honest.link), ..honest.clone() };
            Certificate { signature: signed(earlier).signature, ..honest }
        });
    }
    // The ticketing ledger's, as it would be if the two were at one height.
    let theirs = |link: &Link| {
        signed(Certificate { link: link.at(CASH), votes: Vec::new(), ..link.certificate(TICKETS, &[Void]) })
    };
    is_rejected(|_, link| theirs(link));
    is_rejected(|_, link| Certificate { ledger: CASH, ..theirs(link) });
}

#[test]
fn a_well_signed_certificate_on_another_number_slot_or_height_settles_nothing() {
    for earlier in EARLIER {
        let mut net = Net::start();
        let sale = net.sign(&ALICE, checkout(&ALICE, 1));
        let link = net.link(&[&sale]);
        let (before, other) = (net.picture(), earlier(link.at(CASH)));

        let decided = |decision| signed(Certificate { link: other, ..link.certificate(CASH, &[decision]) });
        let unvoted = Certificate { votes: Vec::new(), ..decided(Void) };
        let lost = Certificate::of_lost_link(NETWORK, &key_of(BUILDER.group), other, CASH);
        for certificate in [decided(Committed), unvoted, lost] {
            assert_eq!(net.settle(CASH, certificate), Ok(()), "that link has nothing open");
            assert_eq!(net.picture(), before);
        }

        net.decide(&link, &[Committed]);
        assert_eq!(net.owns(&ALICE), (70, 1));
    }
}

#[test]
fn a_decision_cannot_be_altered_on_its_way() {
    is_rejected(|honest, link| Certificate { parts: link.certificate(CASH, &[Void]).parts, ..honest });
    is_rejected(|honest, link| Certificate { parts: honest.parts, ..link.certificate(CASH, &[Void]) });
}

#[test]
fn a_certificate_must_be_about_the_candidate_that_was_sealed() {
    let about = |parts, honest| signed(Certificate { parts, votes: Vec::new(), ..honest });
    is_rejected(|honest, _| about(vec![(BundleId([9; 32]), Void)], honest));
    is_rejected(|honest, _| about(Vec::new(), honest));
}

#[test]
fn a_commit_needs_the_vote_of_every_ledger() {
    let mut net = Net::start();
    let earn = Step { payment: 1, ..Step::new(POINTS, action::EARN, ALICE.address()) };
    let sale = net.sign(&ALICE, [checkout(&ALICE, 1), vec![earn]].concat());
    let link = net.link(&[&sale]);
    let before = net.picture();

    let vote = link.vote_for(CASH, TICKETS).unwrap();
    let twice = Certificate { votes: vec![vote.clone(), vote], ..link.certificate(CASH, &[Committed]) };
    assert_eq!(net.settle(CASH, twice), Err(Trouble::Rejected));
    assert_eq!(net.picture(), before);

    net.decide(&link, &[Committed]);
    assert_eq!(net.owns(&ALICE), (70, 1));
}

#[test]
fn a_vote_for_one_bundle_does_not_stretch_to_its_vetoed_neighbour() {
    let mut net = Net::start();
    let (good, unfunded) = (net.sign(&ALICE, checkout(&ALICE, 1)), net.sign(&BOB, checkout(&BOB, 4)));
    let link = net.link(&[&good, &unfunded]);
    let before = net.picture();

    let both = link.certificate(TICKETS, &[Committed, Committed]);
    let stretched = vec![PeerVote { accepted: vec![0, 1], ..both.votes[0].clone() }];
    assert_eq!(net.settle(TICKETS, both.clone()), Err(Trouble::Rejected));
    assert_eq!(net.settle(TICKETS, Certificate { votes: stretched, ..both }), Err(Trouble::Rejected));
    assert_eq!(net.picture(), before);

    net.decide(&link, &[Committed, Void]);
    assert_eq!((net.owns(&ALICE), net.owns(&BOB)), ((70, 1), (100, 0)));
}

#[test]
fn a_vote_on_a_void_link_does_not_count_when_the_bundle_is_linked_again() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let first = net.link(&[&sale]);
    net.decide(&first, &[Void]);
    let untouched = net.picture();
    let second = net.offer_next([(TICKETS, vec![sale.id])]);
    let before = net.picture();

    let replayed = first.certificate(TICKETS, &[Committed]);
    assert_eq!(net.settle(TICKETS, replayed.clone()), Ok(()), "that link has nothing open");
    assert_eq!(
        net.settle(TICKETS, signed(Certificate { link: second.at(TICKETS), ..replayed })),
        Err(Trouble::Rejected)
    );
    assert_eq!(net.picture(), before);

    net.decide(&second, &[Void]);
    assert_eq!(net.picture(), untouched);
    net.land(&sale);
    assert_eq!(net.owns(&ALICE), (70, 1));
}

#[test]
fn the_first_decision_stands_however_often_another_comes() {
    let mut net = Net::start();
    let (first, second) = (net.sign(&ALICE, checkout(&ALICE, 1)), net.sign(&BOB, checkout(&BOB, 1)));
    let link = net.link(&[&first, &second]);
    net.decide(&link, &[Committed, Open]);
    net.decide(&link, &[Committed, Open]);
    let half_settled = net.picture();
    net.decide(&link, &[Void, Open]);
    assert_eq!(net.picture(), half_settled);
    net.decide(&link, &[Void, Void]);
    assert_eq!((net.owns(&ALICE), net.owns(&BOB)), ((70, 1), (100, 0)));

    let before = net.picture();
    net.decide(&link, &[Committed, Committed]);
    assert_eq!(net.picture(), before);
    assert_eq!(net.part(CASH, &second), Ok(PartStatus::Absent));
}

#[test]
fn only_a_builder_may_bring_even_a_genuine_certificate() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let link = net.link(&[&sale]);
    let before = net.picture();

    let response = net.ask(gateway(), CASH, Request::Settle(link.certificate(CASH, &[Committed])));
    assert!(matches!(response, Response::Trouble(Trouble::Rejected)));
    assert_eq!(net.picture(), before);

    net.decide(&link, &[Committed]);
    assert_eq!(net.owns(&ALICE), (70, 1));
}

//! A ledger shows the certificate that it settled by, and two of those are proof against a builder that decided both ways.

use sb_group::{Request, Response, Trouble};
use sb_ledger::{Order, StandardPolicy};
use sb_protocol::{Certificate, Decision::*, LinkAt, Name};

use crate::{cast::*, net::Net};

fn shown(net: &mut Net, ledger: Name, link: LinkAt) -> Result<Certificate, Trouble> {
    ask_for(net, ledger, link, false)
}

fn disowned(net: &mut Net, ledger: Name, link: LinkAt) -> Result<Certificate, Trouble> {
    ask_for(net, ledger, link, true)
}

fn ask_for(net: &mut Net, ledger: Name, link: LinkAt, disowned: bool) -> Result<Certificate, Trouble> {
    let LinkAt { height, group, .. } = link;
    match net.ask(gateway(), ledger, Request::SettledCertificate { height, group, disowned }) {
        Response::Certificate(certificate) => Ok(*certificate),
        Response::Trouble(trouble) => Err(trouble),
        other => panic!("{other:?}"),
    }
}

#[test]
fn two_ledgers_can_prove_that_a_builder_decided_a_bundle_both_ways() {
    let mut net = Net::start();
    net.set_policy(CASH, StandardPolicy { order: Order::Reversed, ..StandardPolicy::default() });
    let unfunded = net.sign(&BOB, checkout(&BOB, 4));
    let (first, second) = (net.sign(&ALICE, checkout(&ALICE, 1)), net.sign(&BOB, checkout(&BOB, 1)));
    let link = net.link(&[&first, &unfunded, &second]);
    assert_eq!(net.settle(CASH, link.certificate(CASH, &[Committed, Void, Void])), Ok(()));
    assert_eq!(net.settle(TICKETS, link.certificate(TICKETS, &[Committed, Void, Committed])), Ok(()));
    assert_eq!(net.owns(&BOB), (100, 1), "the second bundle is half applied");

    net.restart(CASH);
    let [cash, tickets] = [CASH, TICKETS].map(|ledger| shown(&mut net, ledger, link.at(ledger)).unwrap());
    assert_eq!(cash.contradiction(&tickets, &net.network), Some(second.id));
    assert_eq!(tickets.contradiction(&cash, &net.network), Some(second.id));

    net.wait_ms(2000 * u64::from(RETENTION_S));
    assert_eq!(shown(&mut net, CASH, link.at(CASH)), Err(Trouble::Pruned));
}

// Known issue: a builder group that lies can split a bundle.
#[test]
#[should_panic(expected = "Bob has his seat and has not paid")]
fn a_builder_that_tells_two_ledgers_different_decisions_splits_no_bundle() {
    let mut net = Net::start();
    let sale = net.sign(&BOB, checkout(&BOB, 1));
    let link = net.link(&[&sale]);
    for (ledger, decision) in [(CASH, Void), (TICKETS, Committed)] {
        // A ledger that refused the lie would be right.
        let _ = net.settle(ledger, link.certificate(ledger, &[decision]));
    }
    assert_ne!(net.owns(&BOB), (100, 1), "Bob has his seat and has not paid");
}

#[test]
fn a_builder_cannot_hide_the_proof_by_leaving_a_part_open_or_by_taking_its_word_back() {
    for later in [[Open, Committed], [Committed, Committed]] {
        let mut net = Net::start();
        let (first, second) = (net.sign(&ALICE, checkout(&ALICE, 1)), net.sign(&BOB, checkout(&BOB, 1)));
        let link = net.link(&[&first, &second]);
        assert_eq!(shown(&mut net, CASH, link.at(CASH)), Err(Trouble::InDoubt));
        assert_eq!(net.settle(CASH, link.certificate(CASH, &[Void, Open])), Ok(()));
        assert_eq!(net.settle(TICKETS, link.certificate(TICKETS, &[Committed, Committed])), Ok(()));
        let tickets = shown(&mut net, TICKETS, link.at(TICKETS)).unwrap();

        assert_eq!(
            shown(&mut net, CASH, link.at(CASH)).unwrap().contradiction(&tickets, &net.network),
            Some(first.id)
        );
        assert_eq!(net.settle(CASH, link.certificate(CASH, &later)), Ok(()));
        net.restart(CASH);
        let proof = ask_for(&mut net, CASH, link.at(CASH), later[0] != Open).unwrap();
        assert_eq!(proof.contradiction(&tickets, &net.network), Some(first.id));
        assert_eq!(net.owns(&ALICE), (100, 1), "the first decision stands");
    }
}

#[test]
fn a_builder_that_takes_its_word_back_undoes_nothing_and_both_its_words_are_kept() {
    for (first_word, balance) in [(Void, 100), (Committed, 70)] {
        for later in [Some(Void), Some(Committed), None] {
            let mut net = Net::start();
            let (first, second) = (net.sign(&ALICE, checkout(&ALICE, 1)), net.sign(&BOB, checkout(&BOB, 1)));
            let link = net.link(&[&first, &second]);
            net.decide(&link, &[first_word, Open]);
            let instalment = shown(&mut net, CASH, link.at(CASH)).unwrap();
            for ledger in [CASH, TICKETS] {
                let last =
                    later.map_or(lost(link.at(ledger), ledger), |it| link.certificate(ledger, &[it, Void]));
                assert_eq!(net.settle(ledger, last.clone()), Ok(()));
                net.restart(ledger);
                assert_eq!(
                    shown(&mut net, ledger, link.at(ledger)),
                    Ok(Certificate { votes: Vec::new(), ..last })
                );
            }
            assert_eq!((net.owns(&ALICE).0, net.owns(&BOB)), (balance, (100, 0)));
            let kept = if later == Some(first_word) { Err(Trouble::NotFound) } else { Ok(instalment) };
            assert_eq!(disowned(&mut net, CASH, link.at(CASH)), kept);
        }
    }
}

#[test]
fn a_certificate_that_leaves_a_settled_part_open_changes_nothing() {
    for (first_word, balance) in [(Void, 100), (Committed, 70)] {
        let mut net = Net::start();
        let (first, second) = (net.sign(&ALICE, checkout(&ALICE, 1)), net.sign(&BOB, checkout(&BOB, 1)));
        let link = net.link(&[&first, &second]);
        net.decide(&link, &[first_word, Open]);
        let instalment = shown(&mut net, CASH, link.at(CASH));
        net.decide(&link, &[Open, Void]);
        net.restart(CASH);
        assert_eq!(shown(&mut net, CASH, link.at(CASH)), instalment);

        net.decide(&link, &[first_word, Void]);
        assert_eq!((net.owns(&ALICE).0, net.owns(&BOB)), (balance, (100, 0)));
        assert_eq!(disowned(&mut net, CASH, link.at(CASH)), Err(Trouble::NotFound));
    }
}

#[test]
fn a_builder_can_take_its_word_back_only_once_and_commits_nothing_by_it_without_votes() {
    let mut net = Net::start();
    let sales = [&ALICE, &BOB, &BOB].map(|buyer| net.sign(buyer, checkout(buyer, 1)));
    let link = net.link(&sales.each_ref());
    net.decide(&link, &[Committed, Open, Open]);
    let before = net.picture();

    let unvoted = Certificate { votes: Vec::new(), ..link.certificate(CASH, &[Void, Committed, Void]) };
    for refused in
        [link.certificate(CASH, &[Void, Void, Open]), link.certificate(CASH, &[Open, Void, Open]), unvoted]
    {
        assert_eq!(net.settle(CASH, refused), Err(Trouble::Rejected));
    }
    assert_eq!(net.picture(), before);

    net.decide(&link, &[Void, Committed, Void]);
    net.decide(&link, &[Committed, Void, Committed]);
    assert_eq!((net.owns(&ALICE), net.owns(&BOB)), ((70, 1), (70, 1)));
    let (last, earlier) =
        (shown(&mut net, CASH, link.at(CASH)).unwrap(), disowned(&mut net, CASH, link.at(CASH)).unwrap());
    assert_eq!(last.contradiction(&earlier, &net.network), Some(sales[0].id));
}

#[test]
fn an_honest_builder_cannot_be_framed() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let void = net.link(&[&sale]);
    net.decide(&void, &[Void]);
    let landed = net.land(&sale);
    let [void, cash, tickets] =
        [(CASH, void.at(CASH)), (CASH, landed.at(CASH)), (TICKETS, landed.at(TICKETS))]
            .map(|(ledger, link)| shown(&mut net, ledger, link).unwrap());
    assert_eq!(shown(&mut net, POINTS, landed.at(CASH)), Err(Trouble::NotFound));

    let redated = Certificate { link: landed.at(CASH), ..void.clone() };
    let altered = Certificate { parts: void.parts.clone(), ..cash.clone() };
    // What the group answers, once it has pruned the link, to a ledger that lists it as open again.
    let pruned = lost(landed.at(CASH), CASH);
    for other in [cash, void, redated, altered, pruned] {
        assert!(tickets.verify(&net.network).is_some());
        assert_eq!(tickets.contradiction(&other, &net.network), None);
        assert_eq!(other.contradiction(&tickets, &net.network), None);
    }
}

fn lost(link: LinkAt, ledger: Name) -> Certificate {
    Certificate::of_lost_link(NETWORK, &key_of(BUILDER.group), link, ledger)
}

#[test]
fn a_builder_that_commits_on_one_ledger_and_tells_another_that_the_link_is_lost_leaves_proof() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let link = net.link(&[&sale]);
    assert_eq!(net.settle(TICKETS, link.certificate(TICKETS, &[Committed])), Ok(()));
    assert_eq!(net.settle(CASH, lost(link.at(CASH), CASH)), Ok(()));
    assert_eq!(net.owns(&ALICE), (100, 1));

    net.restart(CASH);
    assert_eq!(shown(&mut net, CASH, link.at(CASH)), Ok(lost(link.at(CASH), CASH)));
    assert!(shown(&mut net, TICKETS, link.at(TICKETS)).unwrap().ids(Committed).eq([&sale.id]));
}

//! A ledger shows the certificate that it settled by, and two of those are proof against a builder that decided both ways.

use sb_ledger::{Order, StandardPolicy};
use sb_protocol::{Certificate, Decision::*, LinkId, Name};
use sb_service::{Request, Response, Trouble};

use crate::{cast::*, net::Net};

fn shown(net: &mut Net, ledger: Name, link: LinkId) -> Result<Certificate, Trouble> {
    match net.ask(gateway(), ledger, Request::SettledCertificate(link)) {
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
    let [cash, tickets] = [CASH, TICKETS].map(|ledger| shown(&mut net, ledger, link.id).unwrap());
    assert_eq!(cash.contradiction(&tickets, &net.network), Some(second.id));
    assert_eq!(tickets.contradiction(&cash, &net.network), Some(second.id));

    net.wait_ms(2000 * u64::from(RETENTION_S));
    assert_eq!(shown(&mut net, CASH, link.id), Err(Trouble::Pruned));
}

#[test]
fn a_builder_cannot_hide_the_proof_by_leaving_a_part_open_or_by_taking_its_word_back() {
    let mut net = Net::start();
    let (first, second) = (net.sign(&ALICE, checkout(&ALICE, 1)), net.sign(&BOB, checkout(&BOB, 1)));
    let link = net.link(&[&first, &second]);
    assert_eq!(shown(&mut net, CASH, link.id), Err(Trouble::InDoubt));
    assert_eq!(net.settle(CASH, link.certificate(CASH, &[Void, Open])), Ok(()));
    assert_eq!(net.settle(TICKETS, link.certificate(TICKETS, &[Committed, Committed])), Ok(()));
    let tickets = shown(&mut net, TICKETS, link.id).unwrap();

    for later in [[Open, Committed], [Committed, Committed]] {
        assert_eq!(net.settle(CASH, link.certificate(CASH, &later)), Err(Trouble::Rejected));
        net.restart(CASH);
        assert_eq!(
            shown(&mut net, CASH, link.id).unwrap().contradiction(&tickets, &net.network),
            Some(first.id)
        );
    }
}

#[test]
fn an_honest_builder_cannot_be_framed() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let void = net.link(&[&sale]);
    net.decide(&void, &[Void]);
    let landed = net.land(&sale);
    let [void, cash, tickets] = [(CASH, void.id), (CASH, landed.id), (TICKETS, landed.id)]
        .map(|(ledger, link)| shown(&mut net, ledger, link).unwrap());
    assert_eq!(shown(&mut net, POINTS, landed.id), Err(Trouble::NotFound));

    let redated = Certificate { link: landed.id, ..void.clone() };
    let altered = Certificate { parts: void.parts.clone(), ..cash.clone() };
    for other in [cash, void, redated, altered] {
        assert!(tickets.verify(&net.network).is_some());
        assert_eq!(tickets.contradiction(&other, &net.network), None);
        assert_eq!(other.contradiction(&tickets, &net.network), None);
    }
}

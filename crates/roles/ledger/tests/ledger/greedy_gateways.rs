//! One gateway cannot take all that a ledger has for reads.

use sb_execution::kinds::Money;
use sb_group::{Request, Response, Trouble};
use sb_protocol::NodeId;

use crate::{cast::*, net::Net};

const FIRST: u64 = 1;

#[test]
fn one_gateways_reads_of_the_history_neither_refuse_nor_hold_up_anothers() {
    let mut net = Net::start();
    net.node(CASH).hold_reads();
    let flood: Vec<_> = (0..300).map(|_| net.send(NodeId::gateway(1), CASH, Request::Block(FIRST))).collect();
    let honest = net.send(gateway(), CASH, Request::Header(Some(FIRST)));

    while net.answer(honest).is_none() {
        net.node(CASH).release_reads();
        net.node(CASH).hold_reads();
        net.wait_ms(10);
    }
    assert!(matches!(net.answer(honest), Some(Response::Header(_))));
    let served = flood.iter().filter(|&&asked| matches!(net.answer(asked), Some(Response::Block(_))));
    assert!(served.count() < 10);
}

#[test]
fn one_gateways_reads_that_wait_leave_room_for_anothers_to_wait() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let link = net.link(&[&sale]);
    let look = || Request::Look { keys: vec![Money::balance(ALICE.address())], patient: true };
    let flood: Vec<_> = (0..40_000).map(|_| net.send(NodeId::gateway(1), CASH, look())).collect();
    let honest = net.send(gateway(), CASH, look());
    assert!(net.answer(honest).is_none(), "it waits for the certificate");
    assert!(matches!(net.answer(flood[39_999]), Some(Response::Trouble(Trouble::Unavailable))));

    net.decide(&link, &[sb_protocol::Decision::Committed]);
    assert!(matches!(net.answer(honest), Some(Response::Seen { views, .. }) if views[0].is_certain()));
    let again = net.ask(NodeId::gateway(1), CASH, look());
    assert!(matches!(again, Response::Seen { .. }), "what was answered counts no more");
}

//! What a ledger keeps staged for each builder group.

use std::sync::Arc;

use sb_group::{Request, Response};
use sb_protocol::{BuilderInfo, Name, Network};

use crate::{cast::*, net::Net};

#[test]
fn a_full_share_takes_no_new_bundle_but_renews_those_that_it_has() {
    let mut net = Net::start();
    // Groups that are home to no bundle yet, so that each share is small.
    let mut network = Network { revision: 2, ..network() };
    let later =
        BuilderInfo { name: Name::new("later"), from_expiry_s: u32::MAX, ..network.builders[0].clone() };
    network.builders.resize(30_000, later);
    let share = Request::staged_share(&network).div_ceil(CHECKOUT_WEIGHT);
    net.node(CASH).ledger.configure(Arc::new(network).into());

    let sales: Vec<_> = (0..=share).map(|_| net.sign(&ALICE, checkout(&ALICE, 1))).collect();
    let kept: Vec<_> = sales.iter().map(|sale| net.stage(CASH, sale.to_signed())).collect();
    assert_eq!(kept, [vec![true; share], vec![false]].concat());
    assert!(net.stage(CASH, sales[0].to_signed()));
}

#[test]
fn a_ledger_recalls_only_what_it_has_staged_lately_for_the_caller() {
    let mut net = Net::start();
    let sales = [(); 3].map(|()| net.sign(&ALICE, checkout(&ALICE, 1)));
    net.stage_everywhere(&sales[0]);
    net.wait_ms(5000);
    net.stage_everywhere(&sales[1]);
    for (caller, expected) in [(BUILDER, [false, true, false]), (RIVAL, [false; 3])] {
        let response = net.ask(caller, CASH, Request::Recall(sales.iter().map(|sale| sale.id).collect()));
        assert!(matches!(response, Response::Staged(kept) if kept == expected));
    }
}

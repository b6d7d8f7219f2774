//! Rounds that follow each other without a pause, beside an EVM ledger.

use std::{cell::Cell, rc::Rc};

use sb_client::api::SendBundle;
use sb_group::Request;
use sb_protocol::{
    Name,
    action::kind::{EVM, PAYMENTS},
};
use sb_sim::Story;

use crate::{CASH, FEES, messages::request};

/// Sends a steady load, of which one bundle in `one_in` is on the EVM ledger. Returns how many rounds have read before
/// that ledger was sent the decision on its last one.
fn early_reads(one_in: u64) -> u64 {
    let mut network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1), (PAYMENTS, 2)]);
    network.ledgers.iter_mut().filter(|it| it.name == FEES).for_each(|it| it.kind = EVM);
    let mut story = Story::start(0, network, Story::genesis(300, 100));
    story.nodes().into_iter().for_each(|id| story.slow_disk(id, 6));
    let (early, mut is_undecided) = (Rc::new(Cell::new(0)), false);
    let counted = early.clone();
    story.lose(move |_, _, to, message| {
        match request(message) {
            Some(Request::Round { .. }) if to.group == FEES => is_undecided = true,
            Some(Request::Settle(_)) if to.group == FEES => is_undecided = false,
            Some(Request::Check { .. }) => {
                assert!(!is_undecided, "a check would meet the last round's holds")
            }
            Some(Request::Read { .. }) if is_undecided => counted.set(counted.get() + 1),
            _ => {}
        }
        false
    });
    let mut ids = Vec::new();
    for user in 0..300 {
        let ledgers = [CASH, if user % one_in == 0 { FEES } else { Name::new("payments-2") }];
        let signed = story.sign_payment(&Story::user(user), 60, &ledgers);
        ids.push(signed.bundle.id(story.newest_network()).unwrap());
        story.begin(0, SendBundle { bundle: signed.into() });
        story.wait_ms(5);
    }
    story.wait_ms(400);
    assert_eq!(story.tally(&ids), [("applied", 300)].into());
    early.get()
}

#[test]
fn the_next_round_waits_for_an_evm_ledgers_decision_only_if_many_of_its_bundles_need_that_ledger() {
    assert!(early_reads(15) >= 5);
    assert_eq!(early_reads(1), 0);
}

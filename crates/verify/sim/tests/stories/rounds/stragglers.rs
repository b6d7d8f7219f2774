//! Rounds that follow each other without a pause, beside an EVM ledger.

use std::{cell::Cell, rc::Rc};

use sb_client::api::SendBundle;
use sb_group::{Message, Request, Response};
use sb_protocol::action::kind::{EVM, PAYMENTS};
use sb_sim::Story;

use crate::{BUILDER, CASH, FEES, messages::request};

/// Sends a steady load on an EVM ledger whose answers take `away_ms`. Returns how many of its checks have left before
/// the decision on its last round.
fn early_checks(away_ms: u64) -> u64 {
    let mut network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1), (PAYMENTS, 2)]);
    network.ledgers.iter_mut().filter(|it| it.name == FEES).for_each(|it| it.kind = EVM);
    let mut story = Story::start(0, network, Story::genesis(300, 100));
    story.nodes().into_iter().for_each(|id| story.slow_disk(id, 6));
    story.delay_by(move |from, to| if (from.group, to.group) == (FEES, BUILDER) { away_ms } else { 1 });
    let (early, mut is_undecided, mut check) = (Rc::new(Cell::new(0)), false, None);
    let counted = early.clone();
    story.lose(move |_, _, to, message| {
        match (request(message), message) {
            (Some(Request::Round { .. }), _) if to.group == FEES => is_undecided = true,
            (Some(Request::Settle(_)), _) if to.group == FEES => is_undecided = false,
            (Some(Request::Check { slot, .. }), _) => {
                assert_ne!(
                    check.replace(*slot),
                    Some(*slot),
                    "a check would pass those that the last had no time for"
                );
                counted.set(counted.get() + u64::from(is_undecided));
            }
            (_, Some(Message::Answer { response: Response::Checked { .. }, .. })) => check = None,
            _ => {}
        }
        false
    });
    let mut ids = Vec::new();
    for user in 0..300 {
        let signed = story.sign_payment(&Story::user(user), 60, &[CASH, FEES]);
        ids.push(signed.bundle.id(story.newest_network()).unwrap());
        story.begin(0, SendBundle { bundle: signed.into() });
        story.wait_ms(5);
    }
    story.wait_ms(400);
    assert_eq!(story.tally(&ids), [("applied", 300)].into());
    early.get()
}

#[test]
fn an_evm_ledger_has_one_check_at_a_time_which_waits_for_no_decision() {
    assert!(early_checks(1) >= 5);
    assert!(early_checks(60) >= 1);
}

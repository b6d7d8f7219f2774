//! A network of many ledgers.

use std::{cell::Cell, rc::Rc};

use sb_group::{Message, WitnessMessage};
use sb_protocol::{Step, action::kind::PAYMENTS};
use sb_sim::Story;

use crate::{CASH, FEES, SHOP};

/// With so many, gateways and builders no longer look at every ledger in every turn.
const LEDGERS: usize = 48;

fn large_network() -> Story {
    let ledgers = Vec::from_iter((0..LEDGERS).map(|number| (PAYMENTS, number)));
    let mut story = Story::start(0, Story::network(&ledgers), Story::genesis(2, 100));
    story.wait_ms(2000);
    story
}

#[test]
fn a_healthy_network_relays_nothing_and_sends_each_witness_two_marks_a_second() {
    let (mut story, marks) = (large_network(), Rc::new(Cell::new(0)));
    let counted = marks.clone();
    story.lose(move |_, from, to, message| {
        match message {
            Some(Message::WitnessMessage(WitnessMessage::Keep { .. })) => counted.set(counted.get() + 1),
            Some(Message::Relayed { .. }) => {
                panic!("{from} relays through {to}")
            }
            _ => {}
        }
        false
    });
    story.wait_ms(1000);
    // Two gateways witness every group, and the builder group and each ledger witness each other.
    let pairs = 2 * (LEDGERS + 1) + 2 * LEDGERS;
    assert!((pairs..=2 * pairs).contains(&marks.get()), "{} marks", marks.get());
}

#[test]
fn a_large_network_serves_through_the_silent_loss_of_a_leader() {
    let (mut story, alice) = (large_network(), Story::user(1));
    let leader = story.leader(CASH);
    story.wait_until_slot_age(100);
    story.freeze(leader, true);
    let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, alice.address(), SHOP, 1));
    let sent = [&steps[..1], &steps[..]].map(|steps| story.sign(&alice, 60, steps.into()));
    let sent_ms = story.now_ms();
    let ids = story.send_all(&sent);
    story.wait_ms(sent_ms + 1000 - story.now_ms());
    assert_eq!(story.tally(&ids), [("applied", 2)].into());
}

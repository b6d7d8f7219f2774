//! A builder group gives no two links one number, even if it has lost its record of some.

use sb_protocol::Status;
use sb_sim::Story;

use crate::{BUILDER, CASH, CASH_AND_TICKETS, buy_seats, genesis};

/// Buys `seat`, and returns the number of the link that took the purchase.
fn link_of_purchase(story: &mut Story, seat: u32) -> u64 {
    let alice = Story::user(1);
    let purchase = story.sign(&alice, 300, buy_seats(alice.address(), CASH, seat, 1));
    let id = story.send_all(&[purchase])[0];
    story.wait_ms(3000);
    match story.status(id) {
        Status::Applied { at } => at,
        other => panic!("seat {seat}: {other:?}"),
    }
}

#[test]
fn link_numbers_rise_after_an_override_on_a_replica_that_missed_some_links() {
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100));
    let (leader, mut lost) = (story.leader(BUILDER), story.members(BUILDER));
    let survivor = lost.remove(lost.iter().position(|&id| id != leader).unwrap());
    let mut numbers = vec![link_of_purchase(&mut story, 1)];

    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    numbers.extend([2, 3].map(|seat| link_of_purchase(&mut story, seat)));
    lost.into_iter().for_each(|id| story.kill(id));
    story.heal();
    story.wait_ms(3000);
    story.begin_recovery(survivor);
    story.wait_ms(5000);

    numbers.extend([4, 5].map(|seat| link_of_purchase(&mut story, seat)));
    assert!(numbers.is_sorted_by(|before, after| before < after), "{numbers:?}");
}

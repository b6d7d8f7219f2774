//! Faults in a group's first second.

use sb_protocol::Status;
use sb_sim::Story;

use crate::{CASH, CASH_AND_TICKETS, genesis};

#[test]
fn a_step_of_the_clocks_before_the_first_housekeeping_closes_no_second_that_is_still_to_come() {
    let mut story = Story::found(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100));
    let (alice, replicas) = (Story::user(1), story.members(CASH));
    let pay = |story: &mut Story, lifetime_s| {
        let single = story.sign_payment(&alice, lifetime_s, &[CASH]);
        story.send(&single)
    };
    // A leader keeps house 650 ms into each second. This ledger starts just after that.
    replicas.iter().for_each(|&id| story.kill(id));
    story.wait_ms(650);
    replicas.iter().for_each(|&id| story.boot(id));
    story.leader(CASH);
    story.wait_ms(100);
    pay(&mut story, 5).unwrap();
    assert!(story.now_ms() < 1600, "the ledger has not kept house yet");

    // It boots five minutes ahead, and takes a single from a wallet that is as wrong.
    for &id in &replicas {
        story.kill(id);
        story.move_clock(id, 300_000);
        story.boot(id);
    }
    story.wait_ms(2000);
    pay(&mut story, 303).unwrap();
    story.wait_ms(12_000);
    replicas.iter().for_each(|&id| story.move_clock(id, -300_000));
    story.wait_ms(30_000);

    let id = pay(&mut story, 60).expect("its expiry lies between those two, and is still to come");
    story.wait_ms(2000);
    assert!(matches!(story.status(id), Status::Applied { .. }));
}

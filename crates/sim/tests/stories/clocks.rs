//! Clocks that go wrong, and are put right.

use sb_protocol::{BundleId, Step};
use sb_sim::Story;

use crate::{CASH, CASH_AND_TICKETS, SHOP, genesis};

/// Sends a single each second, and returns the ids of those that were acknowledged.
fn pay_each_second(story: &mut Story, seconds: usize, lifetime_s: u32) -> Vec<BundleId> {
    let alice = Story::user(1);
    let pay = |_| {
        story.wait_until_slot_age(500);
        let single = story.sign(&alice, lifetime_s, vec![Step::transfer(CASH, alice.address(), SHOP, 1)]);
        story.send(&single).ok()
    };
    (0..seconds).filter_map(pay).collect()
}

#[test]
fn service_is_normal_within_30_s_of_correcting_clocks_that_went_ahead_in_small_steps() {
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 1000));
    let wrong = story.members(CASH).split_off(1);

    // Each step is left alone for just long enough that the group's time follows it.
    for _ in 0..12 {
        wrong.iter().for_each(|&id| story.move_clock(id, 9000));
        pay_each_second(&mut story, 21, 130);
    }
    wrong.iter().for_each(|&id| story.move_clock(id, -12 * 9000));
    story.wait_ms(29_000);

    let ids = pay_each_second(&mut story, 20, 10);
    story.wait_ms(1000);
    assert_eq!(story.tally(&ids), [("applied", 20)].into());
}

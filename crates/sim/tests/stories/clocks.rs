//! Clocks that go wrong, and are put right.

use sb_client::api::GetHead;
use sb_protocol::{BundleId, Network, NodeId, Step};
use sb_sim::Story;

use crate::{BUILDER, CASH, CASH_AND_TICKETS, FEES, SHOP, THREE_LEDGERS, genesis};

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

#[test]
fn nothing_lands_again_when_its_slot_comes_again_whether_or_not_it_was_pruned() {
    for (retention_s, status) in [(None, "applied"), (Some(4), "pruned")] {
        let network = Network { retention_s, ..Story::network(&THREE_LEDGERS) };
        let (mut story, alice) = (Story::start(0, network, genesis(2, 100)), Story::user(1));
        // The bundle would succeed a second time, as the single would.
        let pay = vec![Step::transfer(CASH, alice.address(), SHOP, 1)];
        let both = [CASH, FEES].map(|it| Step::transfer(it, alice.address(), SHOP, 1)).into();
        let sent = [pay, both].map(|steps| story.sign(&alice, 10, steps));
        let ids = story.send_all(&sent);
        let first_slot = story.ask(0, GetHead { ledger: CASH }).unwrap().slot;
        story.wait_ms(100_000);

        let nodes = [CASH, FEES, BUILDER, NodeId::GATEWAYS].map(|group| story.members(group)).concat();
        nodes.into_iter().for_each(|id| story.move_clock(id, -130_000));
        let mut has_come_again = false;
        for _ in 0..45 {
            story.send_all(&sent);
            story.wait_ms(1000);
            has_come_again |= story.ask(0, GetHead { ledger: CASH }).unwrap().slot <= first_slot;
        }
        assert!(has_come_again);
        assert_eq!(story.tally(&ids), [(status, 2)].into());
        assert_eq!([CASH, FEES].map(|ledger| story.balance(ledger, alice.address())), [Ok(98), Ok(99)]);
    }
}

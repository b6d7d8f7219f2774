//! Promise 6 by the true time, while all clocks take a staircase of steps forward.

use sb_client::api::GetHead;
use sb_protocol::{Address, Name, Status, Step, action::kind::PAYMENTS};
use sb_replica::Operation;
use sb_sim::Story;

const CASH: Name = Name::new("payments-0");
const FEES: Name = Name::new("payments-1");
const BUILDER: Name = Name::new("builder-0");

/// The bound is that of the check of the record: 105% of real time, and three blocks to spare. A ledger that keeps
/// to it by cutting late takes no bundles, so they must go on landing.
fn climb(seed: u64, mut after_each_step: impl FnMut(&mut Story)) {
    let mut story =
        Story::start(seed, Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]), Story::genesis(2, 100));
    let height = |story: &mut Story| story.ask(0, GetHead { ledger: CASH }).unwrap().height;
    let (alice, from_ms, first) = (Story::user(1), story.now_ms(), height(&mut story));
    for round in 0..10 {
        // Each clock is left alone for just long enough to be believed, and they overtake each other in turn.
        for place in 0..3 {
            for group in [CASH, FEES, BUILDER] {
                let id = story.members(group)[place];
                story.move_clock(id, if round == 0 { 4100 * (place as i64 + 1) / 3 } else { 4100 });
            }
            let steps = [CASH, FEES].map(|on| Step::transfer(on, alice.address(), Address([7; 20]), 1));
            let bundle = story.sign(&alice, 300, steps.into());
            let id = story.send(&bundle).unwrap();
            story.wait_ms(20_500 / 3);
            assert!(matches!(story.status(id), Status::Applied { .. }));
            after_each_step(&mut story);
        }
    }
    let (blocks, ms) = (height(&mut story) - first, story.now_ms() - from_ms);
    assert!(blocks <= ms * 105 / 100_000 + 3, "too many blocks: {blocks} in {ms} ms, with seed {seed}");
}

#[test]
fn blocks_come_no_more_than_5_percent_fast_under_a_staircase_of_clock_steps() {
    climb(0, |_| {});
}

#[test]
fn blocks_come_no_more_than_5_percent_fast_under_a_staircase_though_the_lead_keeps_moving() {
    for seed in 0..4 {
        climb(seed, |story| {
            let leader = story.leader(CASH);
            assert!(story.operate(leader, Operation::HandOver(None)));
        });
    }
}

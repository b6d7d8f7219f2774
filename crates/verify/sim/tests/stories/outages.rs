//! A whole ledger is down for a while.

use std::collections::BTreeMap;

use sb_ledger::{BlockSize, StandardPolicy};
use sb_protocol::BundleId;
use sb_sim::Story;

use crate::{CASH, CASH_AND_TICKETS, genesis};

const BLOCK: usize = 200;

/// Sends a block's worth of singles, which live for a minute, early in a slot.
fn fill_a_block(story: &mut Story) -> Vec<BundleId> {
    let alice = Story::user(1);
    let single = |_| story.sign_payment(&alice, 60, &[CASH]);
    let singles: Vec<_> = (0..BLOCK).map(single).collect();
    story.wait_until_slot_age(100);
    story.send_all(&singles)
}

#[test]
fn singles_that_expired_in_an_outage_take_no_room_from_new_ones() {
    let block_size = BlockSize { singles: BLOCK as u32, ..BlockSize::default() };
    let policy =
        (CASH, StandardPolicy { block_size, singles_wait_for_cut: true, ..StandardPolicy::default() });
    let mut story = Story::start_with_policy(0, Story::network(&CASH_AND_TICKETS), genesis(2, 1000), policy);
    let old = fill_a_block(&mut story);
    story.members(CASH).into_iter().for_each(|id| story.kill(id));
    story.wait_ms(63_000);
    story.members(CASH).into_iter().for_each(|id| story.boot(id));
    story.wait_ms(3000);

    let new = fill_a_block(&mut story);
    story.wait_ms(1000);
    assert_eq!(story.tally(&new), BTreeMap::from([("applied", BLOCK)]));
    story.wait_ms(60_000);
    assert_eq!(story.tally(&old), BTreeMap::from([("expired", BLOCK)]));
}

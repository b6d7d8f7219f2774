//! Clients that have kept trying through an outage of the builder. In the simulator its leader is never busy.

use std::collections::VecDeque;

use sb_client::{ApiError, Item, api::SendBundles};
use sb_protocol::SignedBundle;
use sb_sim::Story;

use crate::{BUILDER, CASH, CASH_AND_TICKETS, buy_seats, genesis};

const BUYERS: u64 = 1000;
const PER_CALL: usize = 50;
const RETRY_MS: u64 = 400;

/// Each bundle is sent every `RETRY_MS` until it is saved or refused. The old leader comes back after a second,
/// and the third replica `apart_ms` later. In between a majority answers, but none may lead (rule 9).
fn refused_after_an_outage(count: u32, apart_ms: u64) -> usize {
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(BUYERS, 1000));
    let leader = story.leader(BUILDER);
    let follower = story.members(BUILDER).into_iter().find(|&id| id != leader).unwrap();
    [follower, leader].into_iter().for_each(|id| story.kill(id));
    story.wait_ms(5000);

    let buyers: Vec<_> = (0..BUYERS).map(Story::user).collect();
    let sale = |(seat, buyer)| story.sign(buyer, 60, buy_seats(buyer.address(), CASH, seat, 1));
    let sales: Vec<SignedBundle> = (1..=count).zip(buyers.iter().cycle()).map(sale).collect();
    let (start_ms, calls) = (story.now_ms(), sales.len().div_ceil(PER_CALL) as u64);
    let first_tries = (0..).map(|call| start_ms + call * RETRY_MS / calls);
    let mut due: VecDeque<_> = first_tries.zip(sales.chunks(PER_CALL).map(<[_]>::to_vec)).collect();
    let (mut under_way, mut refused) = (Vec::new(), 0);
    while !(due.is_empty() && under_way.is_empty()) {
        for (id, at_ms) in [(leader, 1000), (follower, 1000 + apart_ms)] {
            if story.now_ms() == start_ms + at_ms {
                story.boot(id);
            }
        }
        due.make_contiguous().sort_by_key(|&(at_ms, _)| at_ms);
        while let Some((_, sales)) = due.pop_front_if(|(at_ms, _)| *at_ms <= story.now_ms()) {
            let bundles = sales.iter().cloned().map(Into::into).collect();
            under_way.push((story.begin(0, SendBundles { bundles, notify: None }), story.now_ms(), sales));
        }
        story.wait_ms(1);
        under_way.retain(|(call, sent_ms, sales)| {
            let Some(items) = story.answer_so_far::<SendBundles>(*call) else { return true };
            let mut again = Vec::new();
            for (sale, Item(item)) in sales.iter().zip(items.unwrap()) {
                match item {
                    Ok(_) => {}
                    Err(ApiError::Refused(_)) => refused += 1,
                    Err(_) => again.push(sale.clone()),
                }
            }
            due.extend((!again.is_empty()).then_some((sent_ms + RETRY_MS, again)));
            false
        });
    }
    refused
}

#[test]
fn bundles_that_have_waited_for_a_leader_are_not_refused_as_overload() {
    assert_eq!([0, 1000].map(|apart_ms| refused_after_an_outage(12_000, apart_ms)), [0, 0]);
}

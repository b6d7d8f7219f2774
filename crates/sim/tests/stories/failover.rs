//! Leaders that die at the worst moment.

use sb_host::Point;
use sb_protocol::Status;
use sb_sim::Story;

use crate::{BUILDER, CASH, CASH_AND_TICKETS, SHOP, buy_seats, genesis};

#[test]
fn a_bundle_lands_once_though_the_builders_leader_dies_as_it_decides() {
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100));
    let (alice, first) = (Story::user(1), story.leader(BUILDER));
    let sale = story.sign(&alice, 60, buy_seats(alice.address(), CASH, 1, 30));

    story.kill_at(Point::AfterDecide);
    let id = story.send(&sale).unwrap();
    story.wait_ms(3000);

    assert_ne!(story.leader(BUILDER), first);
    assert!(matches!(story.status(id), Status::Applied { .. }));
    assert_eq!(story.balance(CASH, SHOP), Ok(30));
}

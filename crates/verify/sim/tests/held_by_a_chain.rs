//! Promise 8: a single fails as `held` only if its fate depends on an open part.

use sb_group::{Message, Request};
use sb_host::Point;
use sb_protocol::{Address, Name, Status, Step, action::kind::PAYMENTS};
use sb_sim::Story;

const CASH: Name = Name::new("payments-0");
const FEES: Name = Name::new("payments-1");
const SHOP: Address = Story::SHOP;

/// Bob has 100. An open part gives him 100, and one that comes after it takes 150. So he will have 100, 200 or 50.
#[test]
fn a_single_that_is_covered_whichever_way_a_chain_goes_lands() {
    let mut story = Story::start(0, Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]), Story::genesis(3, 100));
    let [alice, bob] = [1, 2].map(Story::user);
    story.wait_until_slot_age(50);
    story.close_slot();
    for (payer, to, amount) in [(&alice, bob.address(), 100), (&bob, SHOP, 150)] {
        let from = payer.address();
        let steps = vec![Step::transfer(CASH, from, to, amount), Step::transfer(FEES, from, SHOP, 1)];
        let bundle = story.sign(payer, 60, steps);
        story.send(&bundle).unwrap();
    }
    story.lose(|_, _, _, message| {
        matches!(message, Some(Message::Call { request, .. }) if matches!(**request, Request::Settle(_) | Request::End { .. }))
    });
    story.wait_ms(1200);
    assert_eq!(story.times_reached(Point::Chained), 1);

    let single = story.sign(&bob, 60, vec![Step::transfer(CASH, bob.address(), SHOP, 10)]);
    let id = story.send(&single).unwrap();
    story.wait_ms(2000);
    let status = story.status(id);
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
}

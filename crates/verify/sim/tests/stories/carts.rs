//! Seats that are kept for one buyer until a time.

use sb_protocol::{Status, Step, action::RESERVE_SEATS};
use sb_sim::Story;

use crate::{CASH, FEES, GIG, THREE_LEDGERS, TICKETS, genesis};

/// Known issue 819. A bundle that waits at the builder holds nothing on the ticketing ledger.
#[test]
#[should_panic(expected = "a later buyer has got the seat")]
fn a_purchase_that_was_saved_before_its_carts_end_keeps_the_seat_while_its_money_ledger_is_paused() {
    let (organizer, mut genesis) = (Story::user(0), genesis(3, 100));
    genesis.events[0].organizer = organizer.address();
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis);
    let buy = |story: &mut Story, user, money| {
        let buyer = Story::user(user);
        let seat = Step { seat: 1, ..Step::buy_ticket(TICKETS, buyer.address(), GIG, 1, 1) };
        let steps = vec![Step::transfer(money, buyer.address(), organizer.address(), 1), seat];
        let purchase = story.sign(&buyer, 60, steps);
        story.send(&purchase).unwrap()
    };
    let step = Step::new(TICKETS, RESERVE_SEATS, organizer.address());
    let step = Step { to: Story::user(1).address(), asset: GIG, seat: 1, amount: 1, ..step };
    let cart = story.sign(&organizer, 10, vec![step]);
    let cart = story.send(&cart).unwrap();
    story.wait_ms(2000);
    assert_eq!(story.tally(&[cart]), [("applied", 1)].into());

    story.members(CASH).into_iter().for_each(|id| story.freeze(id, true));
    story.wait_ms(2000);
    let in_time = buy(&mut story, 1, CASH);
    story.wait_ms(9000);
    let late = buy(&mut story, 2, FEES);
    story.wait_ms(3000);
    story.members(CASH).into_iter().for_each(|id| story.freeze(id, false));
    story.wait_ms(5000);

    let [in_time, late] = [in_time, late].map(|id| story.status(id));
    assert!(!matches!(late, Status::Applied { .. }), "a later buyer has got the seat, and not {in_time:?}");
    assert!(matches!(in_time, Status::Applied { .. }), "{in_time:?}");
}

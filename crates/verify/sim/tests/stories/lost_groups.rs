//! One group is out of a gateway's reach, and the others must not feel it.

use sb_client::api::SendBundles;
use sb_protocol::{SignedBundle, Step};
use sb_sim::Story;

use crate::{BUILDER, CASH, CASH_AND_TICKETS, SHOP, buy_seats, genesis};

#[test]
fn retries_for_a_lost_group_cost_a_client_none_of_its_singles_for_a_healthy_ledger() {
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 1000));
    let alice = Story::user(1);
    let mut sign = |count, steps: Vec<Step>| -> Vec<SignedBundle> {
        (0..count).map(|_| story.sign(&alice, 60, steps.clone())).collect()
    };
    let payment = vec![Step::transfer(CASH, alice.address(), SHOP, 1)];
    let (mut forged, singles) = (sign(500, payment.clone()), sign(50, payment));
    let sales = sign(50, buy_seats(alice.address(), CASH, 1, 1));

    // Bad signatures leave its address with only the rate that all such senders share.
    forged.iter_mut().for_each(|single| single.bundle.expires_at += 1);
    assert_eq!(story.send_all(&forged), []);
    story.members(BUILDER).into_iter().for_each(|id| story.kill(id));
    story.wait_ms(2000);

    for _ in 0..200 {
        story
            .begin(0, SendBundles { bundles: sales.iter().cloned().map(Into::into).collect(), notify: None });
    }
    assert_eq!(story.send_all(&singles).len(), singles.len());
}

//! One ledger is far away, and the network's `delayMs` says so. All else is close together.

use sb_protocol::{Address, Name, Network, Status, Step, action::kind::PAYMENTS};
use sb_sim::Story;

const NEAR: [Name; 2] = [Name::new("payments-0"), Name::new("payments-1")];
const FAR: Name = Name::new("payments-3");
const FAR_MS: u64 = 150;

#[test]
fn a_far_ledger_does_not_stop_the_bundles_of_the_near_ones() {
    let ledgers = [0, 1, 2, 3].map(|number| (PAYMENTS, number));
    let network = Network { slot_ms: 250, delay_ms: FAR_MS, ..Story::network(&ledgers) };
    let (mut story, alice) = (Story::found(0, network, Story::genesis(2, 100)), Story::user(1));
    story.delay_by(|from, to| if (from.group == FAR) == (to.group == FAR) { 1 } else { FAR_MS });
    story.wait_ms(5000);

    let steps = NEAR.map(|ledger| Step::transfer(ledger, alice.address(), Address([7; 20]), 1));
    let bundle = story.sign(&alice, 60, steps.into());
    let id = story.send(&bundle).unwrap();
    story.wait_ms(3000);
    let status = story.status(id);
    assert!(matches!(status, Status::Applied { .. }), "{status:?} after 12 slots");
}

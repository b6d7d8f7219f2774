//! Of all the bundles with one signer's reference, one lands, and the others lead to it.

use sb_client::api::GetReference;
use sb_execution::References;
use sb_host::Point;
use sb_protocol::{
    Address, BundleId, Genesis, Name, Reference, SignedBundle, Status, Step,
    action::kind::{EVM, PAYMENTS},
};
use sb_sim::{Auditor, Story};

const KEEPER: Name = Name::new("payments-0");
const OTHER: Name = Name::new("payments-1");
const TOKENS: Name = Name::new("payments-2");
const SHOP: Address = Story::SHOP;

fn start(state_cap_bytes: u64) -> Story {
    let mut network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1), (PAYMENTS, 2)]);
    network.ledgers[2].kind = EVM;
    network.builders.push(Story::builder(1, 0));
    Story::start(0, network, Genesis { state_cap_bytes, ..Story::genesis(2, 100) })
}

fn reference(number: usize) -> Reference {
    format!("order-{number}").parse().unwrap()
}

fn order(story: &mut Story, number: usize, money: Name) -> SignedBundle {
    let (alice, from) = (Story::user(1), Story::user(1).address());
    let steps = vec![Step::reference(KEEPER, from, &reference(number)), Step::transfer(money, from, SHOP, 1)];
    story.sign(&alice, 60, steps)
}

fn assert_one_has_won(story: &mut Story, number: usize, rivals: &[BundleId]) {
    let question = GetReference { account: Story::user(1).address(), reference: reference(number) };
    let winner = story.ask(0, question).unwrap().value.expect("one has landed");
    assert!(rivals.contains(&winner) && matches!(story.status(winner), Status::Applied { .. }));
    assert_eq!(story.tally(rivals).get("reference_used"), Some(&(rivals.len() - 1)));
}

fn assert_no_breach(auditor: Auditor, story: &mut Story) {
    assert_eq!(Vec::from_iter(auditor.check(story).iter().map(ToString::to_string)), [""; 0]);
}

#[test]
fn rivals_on_any_ledgers_and_builder_groups_meet_though_leaders_die_at_each_step() {
    let (mut story, mut auditor) = (start(Genesis::STATE_CAP_BYTES), Auditor::default());
    for (number, point) in [Point::AfterCut, Point::AfterSeal, Point::AfterDecide].into_iter().enumerate() {
        // A single would win at the cut, so it comes only to the first round.
        let ledgers = [[OTHER, TOKENS].repeat(4), vec![KEEPER; usize::from(number == 0)]].concat();
        let rivals = Vec::from_iter(ledgers.into_iter().map(|money| {
            let signed = order(&mut story, number, money);
            auditor.send(&mut story, signed)
        }));
        story.kill_at(point);
        story.wait_ms(5000);
        for node in story.nodes().into_iter().filter(|node| !node.is_gateway()) {
            if story.replica(node).is_none() && story.archive(node).is_none() {
                story.boot(node);
            }
        }
        story.wait_ms(3000);
        assert_one_has_won(&mut story, number, &rivals);
        rivals.into_iter().for_each(|id| auditor.ask_status(&mut story, id));
    }
    assert_no_breach(auditor, &mut story);
}

#[test]
fn a_crowd_gets_exactly_the_room_that_there_is() {
    let (mut story, mut auditor) = (start(20 * References::BYTES_EACH), Auditor::default());
    let ids = Vec::from_iter((0..30).map(|number| {
        let signed = order(&mut story, number, [KEEPER, OTHER][number % 2]);
        auditor.send(&mut story, signed)
    }));
    story.wait_ms(5000);
    assert_eq!(story.tally(&ids), [("applied", 20), ("too_many_references", 10)].into());
    let leader = story.leader(KEEPER);
    assert!(story.troubles(leader).concat().contains("its references are at 100%"));
    ids.into_iter().for_each(|id| auditor.ask_status(&mut story, id));
    assert_no_breach(auditor, &mut story);
}

#[test]
fn a_reference_outlasts_clocks_that_leap_a_week_and_the_loss_of_all_its_keepers_disks() {
    let mut story = start(Genesis::STATE_CAP_BYTES);
    let first = order(&mut story, 0, OTHER);
    let first = story.send(&first).unwrap();
    story.wait_ms(3000);

    let replicas = story.members(KEEPER);
    replicas.iter().for_each(|&node| story.move_clock(node, 7 * 86_400_000));
    story.wait_ms(30_000);
    replicas.iter().for_each(|&node| story.set_clock_right(node));
    story.wait_ms(30_000);
    for &node in &replicas {
        story.kill(node);
        story.wipe(node);
    }
    story.boot(replicas[0]);
    story.wait_ms(1000);
    story.recover(replicas[0]);
    story.wait_ms(3000);

    let second = order(&mut story, 0, TOKENS);
    let second = story.send(&second).unwrap();
    story.wait_ms(3000);
    assert_one_has_won(&mut story, 0, &[first, second]);
}

/// The order has spent all of the buyer's money, on a ledger that is not its keeper.
#[test]
fn a_repeat_is_called_a_repeat_though_another_ledger_would_fail_it() {
    crate::chance::tell_each([(0, false), (0, true), (40, false), (40, true)], |(round_ms, stalls)| {
        let network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]);
        let mut story = Story::start_with_rounds(0, network, Story::genesis(2, 100), round_ms);
        let (alice, keeper, money) = (Story::user(1), OTHER, KEEPER);
        let reference: Reference = "@payments-1/order".parse().unwrap();
        let steps = vec![
            Step::reference(keeper, alice.address(), &reference),
            Step::transfer(money, alice.address(), SHOP, 100),
        ];
        let [order, repeat] = [60, 61].map(|lifetime_s| story.sign(&alice, lifetime_s, steps.clone()));
        let order = story.send(&order).unwrap();
        story.wait_ms(2000);
        assert!(matches!(story.status(order), Status::Applied { .. }));
        story.wait_until_slot_age(900);
        let replicas = story.members(keeper);
        replicas.iter().for_each(|&id| story.freeze(id, stalls));
        let repeat = story.send(&repeat).unwrap();
        story.wait_ms(3000);
        replicas.iter().for_each(|&id| story.freeze(id, false));
        story.wait_ms(3000);
        assert_eq!(story.tally(&[repeat]), [("reference_used", 1)].into());
    });
}

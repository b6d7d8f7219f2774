//! Groups that have a connected majority in good standing, of which some have missed the replacement of a machine.

use sb_protocol::{Address, Name, NodeId, Status, Step, action::kind::PAYMENTS};
use sb_replica::{Operation, Standing};
use sb_sim::Story;

const CASH: Name = Name::new("payments-0");
const FEES: Name = Name::new("payments-1");
const BUILDER: Name = Name::new("builder-0");
const SHOP: Address = Story::SHOP;

#[track_caller]
fn assert_in_good_standing(story: &Story, replicas: &[NodeId]) {
    assert!(replicas.iter().all(|&id| story.replica(id).unwrap().standing == Standing::Good));
}

#[track_caller]
fn assert_lands_within(story: &mut Story, ledgers: &[Name], bound_ms: u64) {
    let (alice, sent_ms) = (Story::user(1), story.now_ms());
    let steps = ledgers.iter().map(|&ledger| Step::transfer(ledger, alice.address(), SHOP, 1)).collect();
    let bundle = story.sign(&alice, 300, steps);
    let id = story.send(&bundle).expect("its home has a connected majority in good standing");
    story.wait_ms((sent_ms + bound_ms).saturating_sub(story.now_ms()));
    let status = story.status(id);
    assert!(matches!(status, Status::Applied { .. }), "{status:?} after {bound_ms} ms");
}

/// Replica 0 of `group` is replaced while it is down, in the order of `admin replace-replica`: it is removed, and then
/// the revision reaches everyone but the other two. It comes back, and has its chance to take the lead.
fn a_minute_beside_the_replaced(group: Name) -> Story {
    let mut story = Story::start(0, Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]), Story::genesis(2, 100));
    let [old, kept @ ..] = [0, 1, 2].map(|number| NodeId { group, number });
    story.kill(old);
    story.wait_ms(1000);
    let leader = story.leader(group);
    assert!(story.operate(leader, Operation::RemoveMember(old.number)));
    story.wait_ms(100);
    story.revise_without(&kept, |network| *network.members_mut(group).unwrap() = vec![1, 2, 5]);
    story.boot(old);
    story.wait_ms(2000);
    let leader = story.leader(group);
    story.pause(leader, 500);
    story.wait_ms(60_000);
    assert_in_good_standing(&story, &kept);
    assert!(kept.contains(&story.leader(group)));
    story
}

#[test]
fn a_ledger_serves_though_a_replaced_machine_has_come_back() {
    let mut story = a_minute_beside_the_replaced(CASH);
    assert_lands_within(&mut story, &[CASH], 2000);
    assert_lands_within(&mut story, &[CASH, FEES], 3000);
}

#[test]
fn a_builder_group_serves_though_a_replaced_machine_has_come_back() {
    assert_lands_within(&mut a_minute_beside_the_replaced(BUILDER), &[CASH, FEES], 3000);
}

#[test]
fn a_majority_elects_a_leader_though_one_of_it_has_missed_the_replica_with_the_longest_log() {
    let mut network = Story::network(&[(PAYMENTS, 0)]);
    network.ledgers[0].members = (0..5).collect();
    let mut story = Story::start(0, network, Story::genesis(2, 100));
    let [first, second, replaced, behind, uninformed, new] =
        [0, 1, 2, 3, 4, 5].map(|number| NodeId { group: CASH, number });
    let cut_off = |story: &mut Story, id: NodeId| story.lose(move |_, from, to, _| from == id || to == id);

    // One replica is cut off while a dead machine is replaced, and is back once the new one leads.
    cut_off(&mut story, uninformed);
    story.kill(replaced);
    story.revise_without(&[uninformed], |network| network.ledgers[0].members = vec![0, 1, 3, 4, 5]);
    for operation in [Operation::RemoveMember(replaced.number), Operation::AddMember(new.number)] {
        story.wait_ms(2000);
        assert!(story.operate(first, operation));
    }
    story.wait_ms(5000);
    story.make_leader(new);
    story.heal();
    story.wait_ms(10_000);

    // Another falls a little behind, and two die.
    cut_off(&mut story, behind);
    story.wait_ms(1500);
    story.kill(first);
    story.kill(second);
    story.wait_ms(1000);
    story.heal();
    story.wait_ms(60_000);
    assert_in_good_standing(&story, &[behind, uninformed, new]);
    assert_lands_within(&mut story, &[CASH], 2000);
}

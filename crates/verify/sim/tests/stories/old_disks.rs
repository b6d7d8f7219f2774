//! A majority comes back on old disks, while its true disks are intact.

use sb_client::api::{GetStatus, SendBundle, WaitForOutcome};
use sb_group::{Message, SignedMark, WitnessMessage};
use sb_host::MemoryDisk;
use sb_protocol::{BundleId, GroupKey, Name, NodeId, Status, Step};
use sb_replica::{
    Mark, Operation,
    probe::{Loss, Position, Progress},
};
use sb_sim::Story;

use crate::{
    ARCHIVES, BUILDER, CASH, CASH_AND_TICKETS, GATEWAYS, SHOP, TICKETS, buy_seats, genesis, machines::kill,
};

fn everyone(story: &Story) -> Vec<NodeId> {
    [CASH, TICKETS, BUILDER, GATEWAYS].into_iter().flat_map(|group| story.members(group)).collect()
}

/// Replica 2 of `group` is down while Alice's `steps` land. Then the power fails
/// everywhere, and the replicas 0 and 1 come back on backups. The witnesses have yet to start.
fn go_back(group: Name, steps: Vec<Step>) -> (Story, BundleId, Vec<MemoryDisk>) {
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100));
    let members = story.members(group);
    story.kill(members[2]);
    let backups = [0, 1].map(|number| story.back_up(members[number]));
    let spent = story.sign(&Story::user(1), 600, steps);
    let id = story.send(&spent).unwrap();
    story.wait_ms(10_000);
    assert!(matches!(story.status(id), Status::Applied { .. }));

    everyone(&story).into_iter().for_each(|id| story.kill(id));
    let true_disks = members.iter().zip(&backups).map(|(&id, backup)| story.swap_disk(id, backup)).collect();
    story.members(GATEWAYS).into_iter().chain(members).for_each(|id| story.boot(id));
    (story, id, true_disks)
}

fn start_the_witnesses(story: &mut Story) {
    everyone(story).into_iter().for_each(|id| story.boot(id));
}

fn pay_the_shop() -> Vec<Step> {
    vec![Step::transfer(CASH, Story::user(1).address(), SHOP, 100)]
}

#[test]
fn a_final_status_does_not_go_back_while_the_witnesses_start() {
    let (mut story, id, _) = go_back(BUILDER, buy_seats(Story::user(1).address(), CASH, 1, 50));
    let asked = story.begin(0, GetStatus { id });
    story.wait_ms(300);
    start_the_witnesses(&mut story);
    if let Ok(report) = story.answer::<GetStatus>(asked) {
        assert!(
            matches!(report.status, Status::Applied { .. }),
            "it was applied, and is {:?}",
            report.status
        );
    }
}

#[test]
fn money_is_not_spent_twice_while_the_witnesses_start() {
    let (mut story, _, _) = go_back(CASH, pay_the_shop());
    let alice = Story::user(1);
    let again =
        story.sign(&alice, 600, vec![Step::transfer(CASH, alice.address(), Story::user(0).address(), 100)]);
    let id = again.bundle.id(&Story::network(&CASH_AND_TICKETS)).unwrap();
    story.begin(0, SendBundle { bundle: again.into() });
    story.wait_ms(300);
    let outcome = story.begin(0, WaitForOutcome { id, timeout_ms: Some(5_000) });
    story.wait_ms(1_000);
    start_the_witnesses(&mut story);
    let status = story.answer::<WaitForOutcome>(outcome).map(|report| report.status);
    assert!(!matches!(status, Ok(Status::Applied { .. })), "her 100 were spent a second time: {status:?}");
}

#[test]
fn the_true_disks_bring_a_group_back_whose_witnesses_started_300_ms_after_it() {
    let (mut story, id, true_disks) = go_back(CASH, pay_the_shop());
    story.wait_ms(300);
    start_the_witnesses(&mut story);
    story.wait_ms(5_000);
    for (id, disk) in story.members(CASH).into_iter().zip(&true_disks) {
        story.kill(id);
        story.swap_disk(id, disk);
        story.boot(id);
    }
    story.wait_ms(10_000);
    let loss = story.replica(story.members(CASH)[0]).unwrap().stoppage.map(|it| it.loss);
    assert_ne!(loss, Some(Loss::Forked));
    assert!(matches!(story.status(id), Status::Applied { .. }));
}

/// The gateways relay through the followers, and so reach the leader of the group that they can show to be wrong.
pub(crate) fn cut_off_from_outsiders(story: &mut Story, leader: NodeId) {
    story.lose(move |_, from, to, _| from.group != to.group && [from, to].contains(&leader));
}

/// The ledger has gone on from old disks while the archives are down, and its leader is cut off. Returns a payment that it has lost.
fn fork_behind_followers() -> (Story, BundleId) {
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100));
    let members = story.members(CASH);
    let backups: Vec<_> = members.iter().map(|&id| story.back_up(id)).collect();
    let spent = story.sign(&Story::user(1), 600, pay_the_shop());
    let id = story.send(&spent).unwrap();
    story.wait_ms(10_000);

    story.lose(|_, from, to, _| from.group != to.group && [from.group, to.group].contains(&CASH));
    kill(&mut story, &[CASH, ARCHIVES]);
    members.iter().zip(&backups).for_each(|(&id, backup)| drop(story.swap_disk(id, backup)));
    members.iter().for_each(|&id| story.boot(id));
    // Only an operator's mistake lets it go on with no witness.
    story.wait_ms(1_000);
    members.iter().for_each(|&id| assert!(story.operate(id, Operation::Vouch)));
    let leader = story.leader(CASH);
    cut_off_from_outsiders(&mut story, leader);
    (story, id)
}

#[test]
fn a_group_that_has_gone_back_stops_once_its_followers_reach_a_witness() {
    let (mut story, id) = fork_behind_followers();
    story.wait_ms(60_000);

    let status = story.ask(0, GetStatus { id }).map(|report| report.status);
    assert_ne!(
        status,
        Ok(Status::Unknown),
        "a minute on, the gateway that holds the mark still serves the fork"
    );
    let stoppage = story.replica(story.members(CASH)[0]).unwrap().stoppage;
    assert_eq!(stoppage.map(|it| it.loss), Some(Loss::Forked));
}

#[test]
fn forgeries_do_not_keep_a_leader_from_hearing_the_marks_that_its_followers_pass_on() {
    let (mut story, _) = fork_behind_followers();
    let progress = Progress { epoch: 0, position: Position { term: 99, index: 999_999 } };
    let (key, network) = (GroupKey::from_secret([7; 32]), Story::network(&CASH_AND_TICKETS));
    let forgery = Message::WitnessMessage(WitnessMessage::Show(SignedMark::new(
        &key,
        &network,
        CASH,
        Mark { progress, lead: 1, fingerprint: Default::default() },
    )));
    for _ in 0..3_000 {
        story.members(CASH).into_iter().for_each(|to| story.forge(NodeId::gateway(1), to, &forgery));
        story.wait_ms(1);
    }
    let stoppage = story.replica(story.members(CASH)[0]).unwrap().stoppage;
    assert_eq!(stoppage.map(|it| it.loss), Some(Loss::Forked));
}

#[test]
fn what_a_gateway_has_relayed_for_20_s_is_not_lost_in_silence() {
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100));
    let (members, leader) = (story.members(CASH), story.leader(CASH));
    cut_off_from_outsiders(&mut story, leader);
    story.wait_ms(1_000);
    let backups: Vec<_> = members.iter().map(|&id| story.back_up(id)).collect();
    let spent = story.sign(&Story::user(1), 600, pay_the_shop());
    let id = story.send(&spent).unwrap();
    story.wait_ms(20_000);
    assert!(matches!(story.status(id), Status::Applied { .. }));

    members.iter().for_each(|&id| story.kill(id));
    story.heal();
    members.iter().zip(&backups).for_each(|(&id, backup)| drop(story.swap_disk(id, backup)));
    members.iter().for_each(|&id| story.boot(id));
    story.wait_ms(30_000);

    let status = story.ask(0, GetStatus { id }).map(|report| report.status);
    assert_ne!(
        status,
        Ok(Status::Unknown),
        "it was applied 20 s before the loss, and every witness kept running"
    );
}

/// Each leap begins a new lead, and a group remembers only so many.
#[test]
fn a_ledger_on_old_disks_is_stopped_though_its_clock_has_often_leapt_before_it_hears_a_witness() {
    for is_elected_since in [false, true] {
        let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100));
        let members = story.members(CASH);
        let backups: Vec<_> = members.iter().map(|&id| story.back_up(id)).collect();
        if is_elected_since {
            let leader = story.leader(CASH);
            story.make_leader(NodeId { number: (leader.number + 1) % 3, ..leader });
        }
        let spent = story.sign(&Story::user(1), 600, pay_the_shop());
        let id = story.send(&spent).unwrap();
        story.wait_ms(3000);
        assert!(matches!(story.status(id), Status::Applied { .. }));

        members.iter().for_each(|&id| story.kill(id));
        story.wait_ms(100);
        story.lose(|_, from, to, _| (from.group == CASH) != (to.group == CASH));
        members.iter().zip(&backups).for_each(|(&id, disk)| drop(story.swap_disk(id, disk)));
        members.iter().for_each(|&id| story.boot(id));
        story.wait_ms(1000);
        members.iter().for_each(|&id| assert!(story.operate(id, Operation::Vouch)));
        let leader = story.leader(CASH);
        for step in 0..600 {
            story.move_clock(leader, if step % 2 == 0 { 5000 } else { -5000 });
            story.wait_ms(20);
        }
        story.heal();
        story.wait_ms(3000);
        assert!(story.replica(leader).unwrap().stoppage.is_some(), "it goes on without the payment");
    }
}

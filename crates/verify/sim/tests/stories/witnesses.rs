//! Whose word a group that has restarted waits for, and whose it does not.
//!
//! Archives that are up settle nearly all of this by themselves. So most of these stories have them down.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use sb_client::api::{GetPart, GetStatus, SendBundle, WaitForOutcome};
use sb_group::{Message, WitnessMessage};
use sb_host::MemoryDisk;
use sb_protocol::{BuilderInfo, BundleId, LedgerInfo, Name, Network, NodeId, PartStatus, Status, Step};
use sb_replica::{Operation, probe::Loss};
use sb_sim::Story;

use crate::{
    ARCHIVES, BUILDER, CASH, CASH_AND_TICKETS, FEES, GATEWAYS, PAYMENTS, SHOP, THREE_LEDGERS, TICKETS,
    buy_seats,
    chance::{Dice, tell_each},
    genesis, is_certificate,
    machines::{back_up, boot, kill, kill_peers, nodes, put_back},
    messages::{is_vote, is_witness_message},
    old_disks::cut_off_from_outsiders,
    tell_all,
};

const EVERYONE: [Name; 4] = [CASH, TICKETS, BUILDER, GATEWAYS];
const WITH_ARCHIVES: [Name; 5] = [CASH, TICKETS, BUILDER, GATEWAYS, ARCHIVES];

pub(crate) fn start() -> Story {
    Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100))
}

/// Has Alice's `steps` applied, and says how long that took.
fn land(story: &mut Story, steps: Vec<Step>) -> (BundleId, u64) {
    let (bundle, sent_ms) = (story.sign(&Story::user(1), 600, steps), story.now_ms());
    let id = story.send(&bundle).unwrap();
    let status = story.ask(0, WaitForOutcome { id, timeout_ms: Some(5_000) }).unwrap().status;
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
    (id, story.now_ms() - sent_ms)
}

pub(crate) fn pay(story: &mut Story) -> (BundleId, u64) {
    land(story, vec![Step::transfer(CASH, Story::user(1).address(), SHOP, 1)])
}

/// A payment lands, its ledger and `others` lose power, and the ledger's disks go back to before it.
fn lose_an_archived_payment(story: &mut Story, others: &[Name]) -> BundleId {
    let backups = back_up(story, &[CASH]);
    let (id, _) = pay(story);
    story.wait_ms(3_000);
    kill(story, &[&[CASH], others].concat());
    put_back(story, &backups);
    id
}

/// The same, and the archives lose power too.
pub(crate) fn lose_a_payment(story: &mut Story, others: &[Name]) -> BundleId {
    lose_an_archived_payment(story, &[&[ARCHIVES], others].concat())
}

#[track_caller]
fn is_never_led(story: &mut Story, for_ms: u64) {
    for _ in 0..for_ms {
        story.wait_ms(1);
        let mut replicas = story.members(CASH).into_iter().filter_map(|id| story.replica(id));
        assert!(replicas.all(|it| it.leader.is_none()), "it goes on from old disks");
    }
}

#[track_caller]
pub(crate) fn assert_stopped_without_a_fork(story: &mut Story) {
    is_never_led(story, 3_000);
    let loss = story.replica(story.members(CASH)[0]).unwrap().stoppage.map(|it| it.loss);
    assert!(matches!(loss, Some(Loss::Missing { .. })), "{loss:?}");
}

#[test]
fn a_ledger_restarts_while_the_whole_builder_and_a_gateway_are_down() {
    tell_each((0..1_000).step_by(50), |age_ms| {
        let mut story = start();
        story.wait_until_slot_age(age_ms);
        kill(&mut story, &[BUILDER, ARCHIVES]);
        story.kill(NodeId::gateway(1));
        // The gateway has its mark again half a second after a restart.
        story.kill(NodeId::gateway(0));
        story.boot(NodeId::gateway(0));
        story.wait_ms(1_000);
        kill(&mut story, &[CASH]);
        boot(&mut story, &[CASH]);
        let (_, wait_ms) = pay(&mut story);
        assert!(wait_ms <= 2_000, "{wait_ms} ms");
    });
}

#[test]
fn a_network_starts_with_a_ledger_and_a_gateway_down() {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(2, 100));
    kill(&mut story, &[CASH, FEES, TICKETS, BUILDER, GATEWAYS]);
    boot(&mut story, &[CASH, TICKETS, BUILDER]);
    story.boot(NodeId::gateway(0));
    story.wait_ms(2_000);
    land(&mut story, buy_seats(Story::user(1).address(), CASH, 1, 1));
}

#[test]
fn old_disks_wait_for_a_witness_however_late_it_is() {
    let mut story = start();
    let id = lose_a_payment(&mut story, &EVERYONE);
    boot(&mut story, &[CASH, TICKETS, GATEWAYS]);
    is_never_led(&mut story, 100_000);
    assert!(story.ask(0, GetStatus { id }).is_err());
    boot(&mut story, &[BUILDER]);
    assert_stopped_without_a_fork(&mut story);
}

#[test]
fn a_witness_that_is_behind_its_own_group_vouches_for_nothing() {
    let mut story = start();
    let behind = story.members(BUILDER)[2];
    story.kill(behind);
    lose_a_payment(&mut story, &EVERYONE);
    // The ledger hears none of its peers. Nobody vouches for it, so it stays behind.
    story.lose(move |_, from, to, message| {
        let is_oath = matches!(message, Some(Message::WitnessMessage(WitnessMessage::Answer { .. })));
        (from.group == BUILDER && from != behind && to.group != BUILDER) || (is_oath && to.group == BUILDER)
    });
    boot(&mut story, &[CASH, TICKETS, GATEWAYS]);
    story.boot(behind);
    is_never_led(&mut story, 10_000);

    // Nor once it has heard its peers.
    boot(&mut story, &[BUILDER]);
    is_never_led(&mut story, 10_000);
    story.heal();
    assert_stopped_without_a_fork(&mut story);
}

#[test]
fn a_witness_that_was_down_at_the_time_does_not_talk_over_a_slower_one() {
    let mut story = start();
    kill(&mut story, &[BUILDER]);
    lose_a_payment(&mut story, &[]);
    boot(&mut story, &[BUILDER]);
    story.leader(BUILDER);
    story.members(GATEWAYS).into_iter().for_each(|id| story.delay(id, 400));
    boot(&mut story, &[CASH]);
    assert_stopped_without_a_fork(&mut story);
}

#[test]
fn a_witness_whose_leader_is_reached_through_its_followers_keeps_marks() {
    for is_ledgers_leader_cut_off_too in [false, true] {
        let mut story = start();
        let leaders = [story.leader(BUILDER), story.leader(CASH)];
        let cut_off = leaders[..1 + usize::from(is_ledgers_leader_cut_off_too)].to_vec();
        // The ledger begins a new lead, whose marks a witness takes only after an exchange with its leader.
        cut_off_from_outsiders(&mut story, leaders[0]);
        story.make_leader(story.members(CASH)[1]);
        story.lose(move |_, from, to, _| {
            from.group != to.group && cut_off.iter().any(|it| [from, to].contains(it))
        });
        story.make_leader(leaders[1]);
        story.wait_ms(3_000);
        lose_a_payment(&mut story, &EVERYONE);
        story.heal();
        boot(&mut story, &EVERYONE);
        assert_stopped_without_a_fork(&mut story);
    }
}

#[test]
fn an_oath_that_was_sworn_at_an_earlier_start_counts_for_nothing() {
    let mut story = start();
    let oaths = Rc::new(RefCell::new(Vec::new()));
    let heard = oaths.clone();
    story.lose(move |_, from, to, message| {
        if let Some(oath @ Message::WitnessMessage(WitnessMessage::Answer { .. })) = message {
            heard.borrow_mut().push((from, to, oath.clone()));
        }
        false
    });
    kill(&mut story, &[CASH]);
    boot(&mut story, &[CASH]);
    story.leader(CASH);
    story.wait_ms(1_000);
    let oaths = oaths.take();
    assert!(!oaths.is_empty());

    lose_a_payment(&mut story, &[]);
    // No question gets through, and the old answers arrive again and again.
    story.lose(|_, from, _, message| from.group == CASH && is_witness_message(message));
    boot(&mut story, &[CASH]);
    for _ in 0..30 {
        oaths.iter().for_each(|(from, to, oath)| story.forge(*from, *to, oath));
        is_never_led(&mut story, 100);
    }
    story.heal();
    assert_stopped_without_a_fork(&mut story);
}

#[test]
fn old_disks_do_not_lose_a_payment_that_no_witness_has_seen() {
    let mut story = start();
    story.lose(|_, _, _, message| is_witness_message(message));
    lose_a_payment(&mut story, &[]);
    story.heal();
    boot(&mut story, &[CASH]);
    is_never_led(&mut story, 3_000);
}

/// From now on no witness gets a mark that is not part of an answer to a call, a notice or a poll.
fn lose_the_regular_marks(story: &mut Story, also: impl Fn(&Message) -> bool + 'static) {
    story.lose(move |_, _, _, message| {
        message.is_some_and(|it| matches!(it, Message::WitnessMessage(_) | Message::Pong { .. }) || also(it))
    });
}

/// The group and the archives lose power at once. The group comes back on `backups`.
#[track_caller]
fn stops_on(story: &mut Story, backups: &[(NodeId, MemoryDisk)]) {
    let (first, group) = (backups[0].0, backups[0].0.group);
    kill(story, &[group, ARCHIVES]);
    put_back(story, backups);
    story.wait_ms(100);
    story.heal();
    boot(story, &[group]);
    story.wait_ms(3_000);
    let loss = story.replica(first).unwrap().stoppage.map(|it| it.loss);
    assert!(matches!(loss, Some(Loss::Missing { .. })), "it goes on from old disks: {loss:?}");
}

#[test]
fn old_disks_do_not_lose_what_was_acknowledged_a_moment_ago() {
    let alice = Story::user(1);
    let single = vec![Step::transfer(CASH, alice.address(), SHOP, 1)];
    for (home, steps) in [(CASH, single), (BUILDER, buy_seats(alice.address(), CASH, 1, 1))] {
        for is_lead_unchecked in [false, true] {
            let mut story = start();
            if is_lead_unchecked {
                story.lose(|_, _, _, message| is_witness_message(message));
                let next = NodeId { number: (story.leader(home).number + 1) % 3, group: home };
                story.make_leader(next);
                story.wait_ms(500);
            }
            lose_the_regular_marks(&mut story, |_| false);
            story.wait_ms(10);
            let backups = back_up(&story, &[home]);
            let bundle = story.sign(&alice, 600, steps.clone());
            story.send(&bundle).unwrap();
            stops_on(&mut story, &backups);
        }
    }
}

/// The backups hold the payment as pending. Without its block it could land elsewhere in the chain, or fail.
#[test]
fn old_disks_do_not_lose_an_outcome_that_was_told_a_moment_ago() {
    for is_polled in [false, true] {
        let mut story = start();
        story.have_singles_wait_for_the_cut();
        story.wait_until_slot_age(500);
        let payment = vec![Step::transfer(CASH, Story::user(1).address(), SHOP, 1)];
        let bundle = story.sign(&Story::user(1), 600, payment);
        let id = story.send(&bundle).unwrap();
        if !is_polled {
            story.begin(0, WaitForOutcome { id, timeout_ms: Some(5_000) });
        }
        story.wait_until_slot_age(950);
        assert!(matches!(story.status(id), Status::Pending(_)));
        let is_told = Rc::new(Cell::new(false));
        let told = is_told.clone();
        lose_the_regular_marks(&mut story, move |message| {
            let tells = match message {
                Message::Notice { .. } => !is_polled,
                Message::Polled { .. } => is_polled,
                _ => return matches!(message, Message::Answer { .. } | Message::Relayed { .. }),
            };
            told.set(told.get() || tells);
            !tells
        });
        let backups = back_up(&story, &[CASH]);
        // A gateway polls the replicas when the leader does not answer its watch.
        story.begin(is_polled.into(), WaitForOutcome { id, timeout_ms: Some(5_000) });
        story.wait_for("the outcome", |_| is_told.get());
        story.wait_ms(5);
        stops_on(&mut story, &backups);
    }
}

/// Only the builder's leader has the mark that came with the ledger's vote.
#[test]
fn old_disks_do_not_lose_their_part_of_a_bundle_that_was_applied_a_moment_ago() {
    for leader in 0..3 {
        let mut story = start();
        story.make_leader(NodeId { group: BUILDER, number: leader });
        story.wait_ms(1_000);
        story.wait_until_slot_age(500);
        story.close_slot();
        let purchase = story.sign(&Story::user(1), 600, buy_seats(Story::user(1).address(), CASH, 1, 1));
        let id = story.send(&purchase).unwrap();
        story.wait_until_slot_age(950);
        assert!(matches!(story.status(id), Status::Pending(_)));
        lose_the_regular_marks(&mut story, |_| false);
        let backups = back_up(&story, &[CASH]);
        let outcome = story.ask(0, WaitForOutcome { id, timeout_ms: Some(5_000) }).unwrap();
        assert!(matches!(outcome.status, Status::Applied { .. }));
        stops_on(&mut story, &backups);
    }
}

/// No gateway hears of the decision from the builder. Only the ledger that has settled it can tell.
#[test]
fn old_disks_do_not_lose_a_decision_that_one_ledger_has_settled_a_moment_ago() {
    let (mut story, backups) = settle_on_one_ledger(start());
    stops_on(&mut story, &backups);
}

#[test]
fn old_disks_do_not_lose_a_decision_though_the_leader_that_has_just_settled_it_is_gone() {
    stops_without_the_ledgers_leaders(settle_on_one_ledger(start()));
}

#[test]
fn old_disks_do_not_lose_a_decision_of_an_unchecked_lead_though_the_leader_that_has_just_settled_it_is_gone()
{
    let mut story = start();
    story.lose(|_, _, _, message| is_witness_message(message));
    let next = NodeId { number: (story.leader(BUILDER).number + 1) % 3, group: BUILDER };
    story.make_leader(next);
    stops_without_the_ledgers_leaders(settle_on_one_ledger(story));
}

fn stops_without_the_ledgers_leaders((mut story, backups): (Story, Vec<(NodeId, MemoryDisk)>)) {
    kill(&mut story, &[BUILDER]);
    for group in [CASH, TICKETS] {
        let leader = story.leader(group);
        story.kill(leader);
    }
    stops_on(&mut story, &backups);
}

/// Returns backups of the builder group that have the link open.
fn settle_on_one_ledger(mut story: Story) -> (Story, Vec<(NodeId, MemoryDisk)>) {
    story.wait_until_slot_age(500);
    story.close_slot();
    let purchase = story.sign(&Story::user(1), 600, buy_seats(Story::user(1).address(), CASH, 1, 1));
    let id = story.send(&purchase).unwrap();
    story.lose(|_, _, _, it| is_vote(it) || is_witness_message(it));
    story.wait_until_slot_age(100);
    let backups = back_up(&story, &[BUILDER]);
    story.lose(|_, from, to, message| {
        let is_regular = is_witness_message(message);
        let is_cut_off = to.is_gateway() || to.group == TICKETS && is_certificate(message);
        from.group == BUILDER && (is_regular || is_cut_off)
    });
    story.wait_until_slot_age(500);
    assert!(matches!(story.ask(0, GetPart { ledger: CASH, id }), Ok(PartStatus::Included { .. })));
    (story, backups)
}

/// The mark of the lead that follows the restart must not take its place.
#[test]
fn old_disks_stop_once_a_gateway_is_heard_that_has_a_mark_of_an_unchecked_lead() {
    let mut story = start();
    story.lose(|_, from, to, message| {
        is_witness_message(message) || from.group == CASH && to.group == BUILDER
    });
    let next = NodeId { number: (story.leader(CASH).number + 1) % 3, group: CASH };
    story.make_leader(next);
    story.wait_ms(500);
    lose_a_payment(&mut story, &[]);
    story.lose(|_, from, to, _| from.is_gateway() || to.is_gateway());
    boot(&mut story, &[CASH]);
    story.wait_ms(3_000);
    story.heal();
    story.wait_ms(3_000);
    assert!(story.replica(next).unwrap().stoppage.is_some(), "it goes on from old disks");
}

#[test]
fn old_disks_do_not_lose_a_payment_that_only_gateways_have_seen_though_those_restart() {
    let mut story = start();
    story.lose(|_, from, to, _| from.group == CASH && to.group == BUILDER);
    lose_an_archived_payment(&mut story, &[GATEWAYS]);
    story.heal();
    boot(&mut story, &[CASH, GATEWAYS]);
    is_never_led(&mut story, 3_000);
}

/// Every group has so many replicas.
fn network_of(replicas: u16) -> Network {
    let mut network = Story::network(&CASH_AND_TICKETS);
    network.ledgers.iter_mut().for_each(|it| it.members = (0..replicas).collect());
    network.builders[0].members = (0..replicas).collect();
    network
}

/// A payment lands, everything loses power, and the replicas of `groups` get founders' blank disks.
fn found_again(replicas: u16, groups: &[Name]) -> (Story, BundleId) {
    let new = Story::found(0, network_of(replicas), genesis(2, 100));
    let blank = back_up(&new, groups);
    let mut story = Story::start(0, network_of(replicas), genesis(2, 100));
    let id = lose_a_payment(&mut story, &[TICKETS, BUILDER, GATEWAYS]);
    put_back(&mut story, &blank);
    (story, id)
}

#[test]
fn a_group_that_is_founded_again_waits_for_a_witness() {
    for empty_disks in [0, 1] {
        let (mut story, id) = found_again(3, &[CASH]);
        for replica in story.members(CASH).into_iter().take(empty_disks) {
            story.swap_disk(replica, &MemoryDisk::default());
        }
        boot(&mut story, &[CASH, GATEWAYS]);
        is_never_led(&mut story, 10_000);
        assert!(story.ask(0, GetStatus { id }).is_err());
        boot(&mut story, &[BUILDER, TICKETS]);
        is_never_led(&mut story, 3_000);
        assert!(story.replica(story.members(CASH)[2]).unwrap().stoppage.is_some());
    }
}

#[test]
fn a_lone_replica_that_is_founded_again_waits_for_a_witness() {
    let (mut story, _) = found_again(1, &[CASH]);
    boot(&mut story, &EVERYONE);
    is_never_led(&mut story, 10_000);
}

#[test]
fn a_new_network_begins_by_itself_whichever_side_is_late_and_whenever_it_loses_power() {
    for (replicas, late) in [(1, CASH), (1, BUILDER), (3, CASH), (3, BUILDER)] {
        for cut_after_ms in (0..400).step_by(20) {
            let mut story = Story::found(0, network_of(replicas), genesis(2, 100));
            kill(&mut story, &[late]);
            story.wait_ms(1_000);
            boot(&mut story, &[late]);
            story.wait_ms(cut_after_ms);
            // Lone replicas that have all led need the operator after a restart of everything.
            let restarted = if replicas == 1 { &[late][..] } else { &WITH_ARCHIVES };
            kill(&mut story, restarted);
            boot(&mut story, restarted);
            story.wait_ms(3_000);
            land(&mut story, buy_seats(Story::user(1).address(), CASH, 1, 1));
        }
    }
}

#[test]
fn a_group_that_is_added_while_its_witnesses_are_down_begins_when_they_are_back() {
    for replicas in [1, 3] {
        let members: Vec<_> = (0..replicas).collect();
        let ledger = LedgerInfo {
            members: members.clone(),
            ..Story::network(&THREE_LEDGERS).ledger(FEES).unwrap().clone()
        };
        let builder = BuilderInfo { members, ..Story::builder(1, u32::MAX) };
        for (added, witnesses) in [(FEES, &[BUILDER][..]), (builder.name, &[CASH, TICKETS])] {
            let mut story = Story::start(0, network_of(replicas), genesis(2, 100));
            kill(&mut story, witnesses);
            story.revise(|it| {
                if added == FEES {
                    it.ledgers.push(ledger.clone())
                } else {
                    it.builders.push(builder.clone())
                }
            });
            story.wait_ms(10_000);
            boot(&mut story, witnesses);
            nodes(&story, witnesses).into_iter().for_each(|id| story.publish(id));
            story.leader(added);
        }
    }
}

/// The ledger's disks go back, and the builder group is founded again. Returns once the ledger has waited for 5 s.
fn old_disks_beside_a_witness_that_is_founded_again() -> Story {
    let new = Story::found(0, network_of(3), genesis(2, 100));
    let blank = back_up(&new, &[BUILDER]);
    let mut story = start();
    lose_a_payment(&mut story, &[TICKETS, BUILDER, GATEWAYS]);
    put_back(&mut story, &blank);
    boot(&mut story, &[BUILDER, GATEWAYS]);
    story.wait_ms(1_000);
    boot(&mut story, &[CASH]);
    is_never_led(&mut story, 5_000);
    story
}

#[test]
fn a_witness_that_is_founded_again_does_not_vouch_for_old_disks() {
    old_disks_beside_a_witness_that_is_founded_again();
}

#[test]
fn a_witness_that_is_founded_again_and_overridden_does_not_vouch_for_old_disks() {
    let mut story = old_disks_beside_a_witness_that_is_founded_again();
    let members = story.members(BUILDER);
    members[1..].iter().for_each(|&id| story.kill(id));
    boot(&mut story, &[ARCHIVES]);
    story.wait_ms(1_000);
    story.begin_recovery(members[0]);
    story.leader(BUILDER);
    is_never_led(&mut story, 5_000);
}

#[test]
fn a_witness_that_is_founded_again_and_outgrows_its_old_marks_does_not_vouch_for_old_disks() {
    let (mut story, _) = found_again(3, &[BUILDER]);
    boot(&mut story, &[BUILDER, GATEWAYS]);
    story.wait_ms(1_000);
    story.members(BUILDER).into_iter().for_each(|id| assert!(story.operate(id, Operation::Vouch)));
    story.wait_ms(30_000);
    // It never hears that it has gone back.
    story.lose(|_, _, to, message| {
        let Some(Message::WitnessMessage(witness_message)) = message else { return false };
        to.group == BUILDER && !matches!(witness_message, WitnessMessage::Ask { .. })
    });
    boot(&mut story, &[CASH]);
    is_never_led(&mut story, 5_000);
}

/// It takes the operator's word if the first ledger is down.
fn add_a_builder_group(story: &mut Story) {
    let added = Story::builder(1, u32::MAX);
    story.revise(|it| it.builders.push(added.clone()));
    story.wait_ms(500);
    story.members(added.name).into_iter().for_each(|id| assert!(story.operate(id, Operation::Vouch)));
    story.leader(added.name);
}

#[test]
fn a_witness_that_is_newer_than_the_lost_payment_does_not_vouch_for_old_disks() {
    let mut story = start();
    lose_a_payment(&mut story, &[]);
    add_a_builder_group(&mut story);
    kill(&mut story, &[BUILDER, GATEWAYS]);
    story.lose(|_, _, _, message| is_witness_message(message));
    boot(&mut story, &[CASH, GATEWAYS]);
    story.members(CASH).into_iter().for_each(|id| story.publish(id));
    story.heal();
    is_never_led(&mut story, 5_000);
    boot(&mut story, &[BUILDER]);
    assert_stopped_without_a_fork(&mut story);
}

/// Groups log their first marks of each other at different moments, and here only one side ever does.
#[test]
fn a_new_network_outlasts_a_power_cut_while_only_one_side_has_marks_of_the_other() {
    for deaf in [&[BUILDER][..], &[CASH, TICKETS], &[]] {
        for cut_after_ms in (400..2_400).step_by(125).chain(1_648..1_660) {
            let mut story = Story::found(0, network_of(3), genesis(2, 100));
            story.lose(move |_, from, to, message| {
                let is_question =
                    matches!(message, Some(Message::WitnessMessage(WitnessMessage::Ask { .. })));
                let is_oath = matches!(message, Some(Message::WitnessMessage(WitnessMessage::Answer { .. })));
                deaf.contains(&to.group) && from.group != to.group && !is_question && !is_oath
            });
            story.wait_ms(cut_after_ms);
            kill(&mut story, &WITH_ARCHIVES);
            story.heal();
            boot(&mut story, &WITH_ARCHIVES);
            story.wait_ms(3_000);
            land(&mut story, buy_seats(Story::user(1).address(), CASH, 1, 1));
        }
    }
}

#[test]
fn groups_that_are_founded_again_wait_for_the_one_that_has_kept_its_disks() {
    let (mut story, _) = found_again(3, &[CASH, BUILDER]);
    boot(&mut story, &[CASH, BUILDER, GATEWAYS]);
    is_never_led(&mut story, 5_000);
    boot(&mut story, &[TICKETS]);
    is_never_led(&mut story, 5_000);
    assert!(story.members(BUILDER).into_iter().all(|id| story.replica(id).unwrap().stoppage.is_some()));
}

/// The empty one fetches a founder's genesis, and then has a state to answer from.
#[test]
fn an_empty_replica_beside_founders_does_not_vouch_in_their_place() {
    for empty in 0..3 {
        let (mut story, _) = found_again(3, &[CASH, BUILDER]);
        story.swap_disk(story.members(BUILDER)[empty], &MemoryDisk::default());
        boot(&mut story, &[CASH, BUILDER, GATEWAYS]);
        is_never_led(&mut story, 5_000);
    }
}

/// As when they were founded from old folders, and `admin finish` gives them the newest file.
#[test]
fn groups_that_are_founded_again_still_wait_once_they_have_a_later_revision() {
    let (mut story, _) = found_again(3, &[CASH, BUILDER]);
    boot(&mut story, &[CASH, BUILDER, GATEWAYS]);
    is_never_led(&mut story, 1_000);
    story.revise(|_| {});
    is_never_led(&mut story, 5_000);
}

/// The builder group is added while the ledger has no disks, and so has never had a mark of it.
#[test]
fn a_ledger_that_is_founded_again_does_not_begin_on_the_word_of_a_newer_builder_group() {
    for ledger in [CASH, FEES] {
        let mut story = Story::found(0, network_of(3), genesis(2, 100));
        let mut blank = back_up(&story, &[CASH]);
        story.wait_ms(3_000);
        if ledger == FEES {
            let added = Story::network(&THREE_LEDGERS).ledger(FEES).unwrap().clone();
            story.revise(|it| it.ledgers.push(added));
            blank = back_up(&story, &[FEES]);
        }
        story.wait_ms(5_000);
        kill(&mut story, &[ledger, GATEWAYS]);
        put_back(&mut story, &blank);
        add_a_builder_group(&mut story);
        kill(&mut story, &[BUILDER]);
        boot(&mut story, &[ledger, GATEWAYS]);
        story.revise(|_| {});
        story.wait_ms(5_000);
        let first = story.members(ledger)[0];
        assert_eq!(story.replica(first).unwrap().leader, None, "{ledger} begins anew");
        boot(&mut story, &[BUILDER]);
        story.wait_ms(3_000);
        assert!(story.replica(first).unwrap().stoppage.is_some());
    }
}

/// The operator has recovered the builder group, but not the ledger.
#[test]
fn a_ledger_that_is_founded_again_does_not_begin_on_the_word_of_an_overridden_builder_group() {
    let (mut story, _) = found_again(3, &[CASH, BUILDER]);
    boot(&mut story, &WITH_ARCHIVES);
    is_never_led(&mut story, 3_000);
    let survivor = story.members(BUILDER)[0];
    story.members(BUILDER).into_iter().skip(1).for_each(|id| story.kill(id));
    story.revise(|it| it.builders[0].members = vec![survivor.number]);
    story.begin_recovery(survivor);
    is_never_led(&mut story, 5_000);

    let added = Story::network(&THREE_LEDGERS).ledger(FEES).unwrap().clone();
    story.revise(|it| it.ledgers.push(added));
    story.leader(FEES);
}

#[test]
fn a_new_network_begins_though_it_was_revised_first_or_a_replica_came_empty() {
    for (is_revised, empty) in [(true, None), (false, Some(CASH)), (false, Some(BUILDER))] {
        let mut story = Story::found(0, network_of(3), genesis(2, 100));
        kill(&mut story, &[TICKETS]);
        if let Some(group) = empty {
            let replica = story.members(group)[0];
            story.kill(replica);
            story.swap_disk(replica, &MemoryDisk::default());
            story.boot(replica);
        }
        story.wait_ms(1_000);
        boot(&mut story, &[TICKETS]);
        if is_revised {
            story.revise(|_| {});
        }
        story.wait_ms(3_000);
        land(&mut story, buy_seats(Story::user(1).address(), CASH, 1, 1));
    }
}

#[test]
fn a_group_that_is_added_does_not_wait_for_a_witness_that_is_down() {
    let mut story = start();
    kill(&mut story, &[TICKETS]);
    let added = Story::builder(1, u32::MAX);
    story.revise(|it| it.builders.push(added.clone()));
    story.leader(added.name);
}

fn override_on_the_leader(story: &mut Story, group: Name) {
    let survivor = story.leader(group);
    kill_peers(story, survivor);
    story.wait_ms(2_000);
    story.recover(survivor);
}

#[test]
fn an_added_ledger_begins_though_an_overridden_builder_group_has_once_sworn_that_it_was_never_led() {
    let mut story = start();
    override_on_the_leader(&mut story, BUILDER);
    story.wait_ms(3_000);
    let lies = Rc::new(RefCell::new(Vec::new()));
    let told = lies.clone();
    story.lose(move |_, from, to, message| match message {
        Some(&Message::WitnessMessage(WitnessMessage::Answer { nonce, held, .. }))
            if from.group == BUILDER =>
        {
            told.borrow_mut().push((from, to, WitnessMessage::Answer { nonce, held, has_been_led: false }));
            true
        }
        _ => false,
    });
    let added = Story::network(&THREE_LEDGERS).ledger(FEES).unwrap().clone();
    story.revise(|it| it.ledgers.push(added));
    story.wait_ms(1_000);
    story.heal();
    lies.take().into_iter().for_each(|(from, to, lie)| story.forge(from, to, &Message::WitnessMessage(lie)));
    story.leader(FEES);
}

/// The power fails six times, often just after the founding or a change, and the nodes come back in any order.
fn cut_the_power_at_random(seed: u64) {
    let dice = &mut Dice(seed);
    let mut story = Story::found(seed, network_of(3), genesis(2, 100));
    let (mut groups, mut changes) = (WITH_ARCHIVES.to_vec(), BTreeSet::new());
    for round in 0..6 {
        let change = dice.below(5);
        if round > 0 && change < 3 && changes.insert(change) {
            story.wait_ms(4_000);
            if change == 0 {
                let added = Story::network(&THREE_LEDGERS).ledger(FEES).unwrap().clone();
                groups.push(FEES);
                story.revise(|it| it.ledgers.push(added));
            } else if change == 1 {
                let added = Story::builder(1, u32::MAX);
                groups.push(added.name);
                story.revise(|it| it.builders.push(added));
            } else {
                override_on_the_leader(&mut story, dice.pick(&[CASH, BUILDER]));
            }
        }
        let payer = Story::user(2);
        let payment = story.sign_payment(&payer, 600, &[CASH]);
        story.begin(0, SendBundle { bundle: payment.into() });
        let span_ms = dice.pick(&[20, 300, 2_500]);
        story.wait_ms(dice.below(span_ms));
        kill(&mut story, &groups);
        story.wait_ms(dice.below(500));
        let mut down = nodes(&story, &groups);
        while !down.is_empty() {
            story.boot(down.swap_remove(dice.below(down.len() as u64) as usize));
            let span_ms = dice.pick(&[1, 1, 200]);
            story.wait_ms(dice.below(span_ms));
        }
    }
    story.wait_ms(6_000);
    for id in nodes(&story, &groups).into_iter().filter(|it| ![GATEWAYS, ARCHIVES].contains(&it.group)) {
        let replica = story.replica(id).unwrap();
        assert!(replica.leader.is_some(), "seed {seed}: {id} waits for {:?}", replica.waiting_for);
    }
    land(&mut story, buy_seats(Story::user(1).address(), CASH, 1, 1));
}

#[test]
fn intact_disks_go_on_by_themselves_after_any_power_cuts() {
    tell_all(0..10, cut_the_power_at_random);
}

#[test]
fn an_added_ledger_that_is_founded_again_does_not_begin_beside_a_builder_group_on_older_disks() {
    let mut story = start();
    let mut backups = back_up(&story, &[BUILDER]);
    let added = Story::network(&THREE_LEDGERS).ledger(FEES).unwrap().clone();
    story.revise(|it| it.ledgers.push(added));
    backups.extend(back_up(&story, &[FEES]));
    story.wait_ms(3_000);
    land(&mut story, vec![Step::transfer(FEES, Story::user(1).address(), SHOP, 1)]);
    kill(&mut story, &[FEES, BUILDER, GATEWAYS]);
    put_back(&mut story, &backups);
    story.revise(|it| it.builders[0].members = vec![0]);
    boot(&mut story, &[BUILDER, GATEWAYS]);
    story.wait_ms(2_000);
    story.begin_recovery(story.members(BUILDER)[0]);
    boot(&mut story, &[FEES]);
    story.wait_ms(5_000);
    assert_eq!(story.replica(story.members(FEES)[0]).unwrap().leader, None, "it begins anew");
}

#[test]
fn a_ledger_that_is_added_after_an_override_begins_though_the_builder_group_has_restarted_at_once() {
    let mut story = start();
    let survivor = story.members(BUILDER)[0];
    story.members(BUILDER)[1..].iter().for_each(|&id| story.kill(id));
    story.revise(|it| it.builders[0].members = vec![0]);
    story.wait_ms(2_000);
    // A leader keeps house 650 ms into each second. This one does not get that far.
    story.wait_until_slot_age(700);
    story.begin_recovery(survivor);
    story.wait_ms(500);
    story.kill(survivor);
    let added = Story::network(&THREE_LEDGERS).ledger(FEES).unwrap().clone();
    story.revise(|it| it.ledgers.push(added));
    story.boot(survivor);
    story.publish(survivor);
    story.wait_ms(5_000);
    assert!(story.replica(story.members(FEES)[0]).unwrap().leader.is_some(), "it does not begin");
}

#[test]
fn an_added_ledger_that_is_founded_again_does_not_begin_beside_a_builder_group_that_had_lost_its_name() {
    let mut story = start();
    let survivor = story.members(BUILDER)[0];
    let backup = story.back_up_machine(survivor);
    let added = Story::network(&THREE_LEDGERS).ledger(FEES).unwrap().clone();
    story.revise(|it| it.ledgers.push(added));
    let unused = back_up(&story, &[FEES]);
    story.wait_ms(3_000);
    land(&mut story, vec![Step::transfer(FEES, Story::user(1).address(), SHOP, 1)]);
    kill(&mut story, &[FEES, BUILDER, GATEWAYS]);
    put_back(&mut story, &unused);
    story.restore_machine(survivor, &backup);
    story.boot(survivor);
    story.wait_ms(2_000);
    story.begin_recovery(survivor);
    story.wait_ms(2_000);
    story.revise(|it| it.builders[0].members = vec![0]);
    boot(&mut story, &[FEES, GATEWAYS]);
    story.wait_ms(5_000);
    assert_eq!(story.replica(story.members(FEES)[0]).unwrap().leader, None, "it begins anew");
}

/// The witnesses are ledgers, and they restart after their overrides.
#[test]
fn an_added_builder_group_that_is_founded_again_does_not_begin_beside_ledgers_on_older_disks() {
    let mut story = start();
    let ledgers = [CASH, TICKETS].map(|it| story.members(it)[0]);
    let (mut backups, added) = (back_up(&story, &[CASH, TICKETS]), Story::builder(1, u32::MAX));
    let group = added.name;
    story.revise(|it| it.builders.push(added));
    backups.extend(back_up(&story, &[group]));
    story.leader(group);
    story.wait_ms(3_000);
    kill(&mut story, &[group, CASH, TICKETS, GATEWAYS]);
    put_back(&mut story, &backups);
    story.revise(|it| it.ledgers.iter_mut().for_each(|ledger| ledger.members = vec![0]));
    boot(&mut story, &[CASH, TICKETS, GATEWAYS]);
    story.wait_ms(2_000);
    ledgers.into_iter().for_each(|id| story.begin_recovery(id));
    story.wait_ms(3_000);
    kill(&mut story, &[CASH, TICKETS]);
    boot(&mut story, &[group, CASH, TICKETS]);
    story.wait_ms(5_000);
    assert_eq!(story.replica(story.members(group)[0]).unwrap().leader, None, "it begins anew");
}

#[test]
fn a_ledger_whose_first_start_an_override_has_come_before_begins_by_itself() {
    let mut story = start();
    let added = Story::network(&THREE_LEDGERS).ledger(FEES).unwrap().clone();
    story.revise(|it| it.ledgers.push(added));
    kill(&mut story, &[FEES]);
    override_on_the_leader(&mut story, BUILDER);
    boot(&mut story, &[FEES]);
    story.wait_ms(5_000);
    assert!(story.replica(story.members(FEES)[0]).unwrap().leader.is_some(), "it does not begin");
}

#[test]
fn a_group_that_is_founded_again_with_its_witnesses_does_not_begin_anew() {
    let (mut story, _) = found_again(3, &[CASH, TICKETS, BUILDER]);
    boot(&mut story, &WITH_ARCHIVES);
    is_never_led(&mut story, 3_000);
}

#[test]
fn a_ledger_and_all_gateways_restart_while_the_whole_builder_is_down() {
    let mut story = start();
    kill(&mut story, &[BUILDER, CASH, GATEWAYS]);
    boot(&mut story, &[CASH, GATEWAYS]);
    story.wait_ms(2_000);
    let mut replicas = story.members(CASH).into_iter().filter_map(|id| story.replica(id));
    assert!(replicas.any(|it| it.leading), "it waits for a witness");
}

#[test]
fn the_operator_stands_in_for_witnesses_that_cannot_be_started() {
    let mut story = start();
    let (id, _) = pay(&mut story);
    kill(&mut story, &WITH_ARCHIVES);
    boot(&mut story, &[CASH, GATEWAYS]);
    story.wait_ms(2_000);
    for replica in story.members(CASH) {
        let awaited = story.replica(replica).unwrap().waiting_for;
        assert!(awaited.as_ref().is_some_and(|it| it.contains("admin vouch")), "{awaited:?}");
    }
    story.members(CASH).into_iter().for_each(|id| assert!(story.operate(id, Operation::Vouch)));
    assert!(matches!(story.status(id), Status::Applied { .. }));
    pay(&mut story);
}

#[test]
fn the_operators_word_does_not_outweigh_a_mark() {
    let mut story = start();
    lose_a_payment(&mut story, &[]);
    boot(&mut story, &[CASH]);
    story.wait_ms(1_000);
    story.members(CASH).into_iter().for_each(|id| assert!(story.operate(id, Operation::Vouch)));
    assert_stopped_without_a_fork(&mut story);
}

/// The ledger grows from one replica to three, and a payment lands.
fn grow_and_pay(story: &mut Story) -> BundleId {
    story.revise(|network| network.ledgers[0].members = vec![0, 1, 2]);
    for number in [1, 2] {
        story.wait_ms(1_000);
        assert!(story.operate(story.members(CASH)[0], Operation::AddMember(number)));
        story.wait_ms(5_000);
    }
    let (id, _) = pay(story);
    id
}

#[test]
fn a_machine_that_is_restored_to_when_it_was_the_whole_network_does_not_serve_alone() {
    let mut network = Story::network(&CASH_AND_TICKETS);
    network.ledgers.iter_mut().for_each(|it| it.members = vec![0]);
    (network.builders[0].members, network.gateways) = (vec![0], vec![0]);
    let mut story = Story::start(0, network, genesis(2, 100));
    let machine = nodes(&story, &EVERYONE);
    let backups: Vec<_> = machine.iter().map(|&id| (id, story.back_up_machine(id))).collect();
    let id = grow_and_pay(&mut story);
    kill(&mut story, &EVERYONE);
    for (node, backup) in &backups {
        story.restore_machine(*node, backup);
        story.boot(*node);
    }
    is_never_led(&mut story, 10_000);
    assert!(story.ask(0, GetStatus { id }).is_err());
}

/// After a power loss, the ledger's first replica is restored to when it was alone. All other disks are intact.
/// Only the nodes that `may_tell` answer when they are asked for a newer revision.
fn restore_the_first_replica(may_tell: fn(NodeId) -> bool) -> (Story, BundleId) {
    let mut network = Story::network(&CASH_AND_TICKETS);
    network.ledgers[0].members = vec![0];
    let mut story = Story::start(0, network, genesis(2, 100));
    let first = story.members(CASH)[0];
    let backup = story.back_up_machine(first);
    let id = grow_and_pay(&mut story);
    story.wait_ms(3_000);
    kill(&mut story, &EVERYONE);
    story.restore_machine(first, &backup);
    story.lose(move |_, from, _, message| matches!(message, Some(Message::Newer(_))) && !may_tell(from));
    boot(&mut story, &EVERYONE);
    story.wait_ms(10_000);
    (story, id)
}

#[test]
fn a_machine_that_is_restored_with_its_network_file_learns_of_its_peers() {
    let (mut story, id) = restore_the_first_replica(|_| true);
    let mut replicas = story.members(CASH).into_iter().filter_map(|id| story.replica(id));
    assert!(replicas.any(|it| it.leading), "it does not know its peers");
    assert!(matches!(story.status(id), Status::Applied { .. }));
}

/// A stolen host holds a replica of each group, and the old file may list them though they are long revoked.
/// On their word the thief's replica of this group would be let in, and could write the whole log.
#[test]
fn a_restored_machine_lets_nobody_in_on_the_word_of_one_host_and_asks_for_the_newest_file() {
    let (mut story, id) = restore_the_first_replica(|from| from.number == 2);
    let first = story.members(CASH)[0];
    let stoppage = story.replica(first).unwrap().stoppage.expect("it has let in those that one host named");
    assert!(stoppage.to_string().contains("admin finish"), "{stoppage}");
    story.publish(first);
    story.leader(CASH);
    assert!(matches!(story.status(id), Status::Applied { .. }));
}

/// The most marks that any replica of the builder group sends or relays in the two seconds after its leader's death.
fn marks_sent_in_a_failover(ledgers: usize) -> usize {
    let ledgers: Vec<_> = (0..ledgers).map(|number| (PAYMENTS, number)).collect();
    let mut story = Story::start(0, Story::network(&ledgers), Story::genesis(2, 100));
    story.wait_ms(2_000);
    let (leader, sent) = (story.leader(BUILDER), Rc::new(RefCell::new(BTreeMap::<NodeId, usize>::new())));
    let counts = sent.clone();
    story.lose(move |_, from, _, message| {
        if from.group == BUILDER
            && matches!(message, Some(Message::WitnessMessage(_) | Message::Relayed { .. }))
        {
            *counts.borrow_mut().entry(from).or_default() += 1;
        }
        false
    });
    story.kill(leader);
    story.wait_ms(2_000);
    sent.take().into_values().max().expect("a new leader sends marks")
}

/// A follower that is busy with this does not answer its new leader, who steps down, and it all begins again.
#[test]
fn the_marks_of_a_failover_grow_no_faster_than_the_number_of_witnesses() {
    let (with_10, with_40) = (marks_sent_in_a_failover(10), marks_sent_in_a_failover(40));
    assert!(with_40 <= 5 * with_10, "{with_10} marks with 10 ledgers, and {with_40} with 40");
}

/// Only the second gateway has seen the lost payment, and the ledger goes on without hearing it. Returns its leader.
fn go_on_without_the_second_gateway(story: &mut Story, restore_more: impl FnOnce(&mut Story)) -> NodeId {
    story.lose(|_, from, to, _| from.group == CASH && to.group == BUILDER);
    lose_a_payment(story, &[]);
    restore_more(story);
    let (first, second) = (NodeId::gateway(0), NodeId::gateway(1));
    story.kill(first);
    story.lose(move |_, from, to, _| [from, to].contains(&second));
    story.boot(first);
    boot(story, &[CASH]);
    story.leader(CASH)
}

#[test]
fn a_leader_that_is_cut_off_hears_of_a_loss_through_its_followers_whatever_a_lying_gateway_shows() {
    for (is_lying, is_framing) in [(false, false), (true, false), (true, true)] {
        let mut story = start();
        // Another group's mark is a forgery to this one.
        let foreign = Rc::new(Cell::new(None));
        let seen = foreign.clone();
        story.lose(move |_, from, _, message| {
            if let (TICKETS, Some(&Message::WitnessMessage(WitnessMessage::Keep { signed, .. }))) =
                (from.group, message)
            {
                seen.set(Some(signed));
            }
            false
        });
        story.wait_ms(1_000);
        let forgery = Message::WitnessMessage(WitnessMessage::Show(foreign.get().unwrap()));
        let leader = go_on_without_the_second_gateway(&mut story, |_| {});
        for round in 0..40 {
            if round == 10 {
                cut_off_from_outsiders(&mut story, leader);
            }
            for to in story.members(CASH).into_iter().filter(|_| is_lying) {
                let behind = if is_framing { vec![NodeId::gateway(1)] } else { Vec::new() };
                for ahead in [vec![], vec![leader]] {
                    let message = sb_protocol::wire::encode(&forgery).into();
                    story.forge(
                        NodeId::gateway(0),
                        to,
                        &Message::Relayed { behind: behind.clone(), ahead, message },
                    );
                }
            }
            story.wait_ms(50);
        }
        assert!(story.replica(leader).unwrap().stoppage.is_some(), "it goes on from old disks");
    }
}

/// The leader's machine was restored with its network file, and its followers have kept theirs.
#[test]
fn a_leader_hears_of_a_loss_from_a_witness_that_only_its_followers_know() {
    let network = Network { gateways: vec![0], ..Story::network(&CASH_AND_TICKETS) };
    let mut story = Story::start(0, network, genesis(2, 100));
    let replicas = story.members(CASH);
    story.lose(|_, from, to, _| from.group == CASH && to.group == BUILDER);
    story.revise_without(&replicas, |it| it.gateways.push(1));
    story.wait_ms(100);
    let machines: Vec<_> = replicas.iter().map(|&id| (id, story.back_up_machine(id))).collect();
    replicas.iter().for_each(|&id| story.publish(id));
    story.wait_ms(1_000);
    let leader = go_on_without_the_second_gateway(&mut story, |story| {
        machines.iter().for_each(|(id, machine)| story.restore_machine(*id, machine))
    });
    story.wait_ms(1_000);
    replicas.iter().filter(|&&id| id != leader).for_each(|&id| story.publish(id));
    story.heal();
    story.wait_ms(3_000);
    assert!(story.replica(leader).unwrap().stoppage.is_some(), "it goes on from old disks");
}

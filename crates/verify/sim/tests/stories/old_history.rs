//! History that has moved to the history store.

use std::{cell::Cell, rc::Rc};

use sb_client::{ApiError, api};
use sb_group::{HistoryMessage, Message};
use sb_protocol::{Block, BundleId, Name, Network, NodeId, PartStatus, Refusal, SignedBundle, Status, Step};
use sb_sim::{StoreFault, Story};

use crate::{BUILDER, CASH, CASH_AND_TICKETS, SHOP, TICKETS, buy_seats, genesis, messages::is_certificate};

const KEEP_BYTES: u64 = 1000;
const GROUPS: [Name; 3] = [CASH, TICKETS, BUILDER];

fn start() -> Story {
    let mut story = Story::found_with_tiny_files(0, Story::network(&CASH_AND_TICKETS), genesis(2, 10_000));
    story.wait_ms(3000);
    story
}

fn payment(story: &mut Story, amount: u64) -> SignedBundle {
    let alice = Story::user(1);
    story.sign(&alice, 5, vec![Step::transfer(CASH, alice.address(), SHOP, amount)])
}

fn purchase(story: &mut Story, seat: u32) -> SignedBundle {
    let alice = Story::user(1);
    story.sign(&alice, 5, buy_seats(alice.address(), CASH, seat, 1))
}

/// Lets so much more happen that all that came before is old.
fn age(story: &mut Story) {
    for seat in 100..140 {
        let bundles = [payment(story, 1), purchase(story, seat)];
        story.send_all(&bundles);
        story.wait_ms(1000);
    }
    story.wait_ms(15_000);
}

fn objects(story: &mut Story) -> [u64; 3] {
    GROUPS.map(|group| story.leader(group)).map(|leader| story.gauge(leader, "history_objects").unwrap())
}

/// A single and a bundle that have landed, one of each that has failed, and one of each that was never sent.
fn past(story: &mut Story) -> Vec<SignedBundle> {
    let mut bundles =
        vec![payment(story, 1), purchase(story, 1), payment(story, 1 << 40), purchase(story, 1)];
    story.send_all(&bundles);
    bundles.extend([payment(story, 2), purchase(story, 2)]);
    age(story);
    bundles
}

fn id_of(signed: &SignedBundle) -> BundleId {
    signed.bundle.id(&Story::network(&CASH_AND_TICKETS)).unwrap()
}

/// All that can be asked about those, and about the first blocks and links.
fn answers(story: &mut Story, past: &[SignedBundle]) -> Vec<Result<String, ApiError>> {
    fn text<T: std::fmt::Debug>(answer: Result<T, ApiError>) -> Result<String, ApiError> {
        answer.map(|it| format!("{it:?}"))
    }
    let mut answers = Vec::new();
    for signed in past {
        let id = id_of(signed);
        answers.extend([
            text(story.ask(0, api::GetStatus { id })),
            text(story.ask(0, api::GetReceipt { id })),
            text(story.ask(0, api::GetPart { ledger: CASH, id })),
            text(story.send(signed)),
        ]);
    }
    for number in 1..10 {
        answers.extend([
            text(story.ask(0, api::GetBlock { ledger: CASH, height: number })),
            text(story.ask(0, api::GetHeader { ledger: TICKETS, height: number })),
            text(story.ask(0, api::GetCertificate { group: BUILDER, link: number, ledger: CASH })),
        ]);
    }
    answers
}

#[test]
fn every_answer_stays_the_same_and_none_is_given_while_the_store_is_down() {
    let mut story = start();
    let past = past(&mut story);
    let before = answers(&mut story, &past);
    assert_eq!(story.status(id_of(&past[4])), Status::Never);
    assert_eq!(story.send(&past[4]), Err(Refusal::Expired.into()));

    story.keep_history(KEEP_BYTES);
    story.wait_ms(60_000);
    assert_eq!(answers(&mut story, &past), before);

    story.fail_history_store(&story.nodes());
    for (answer, before) in answers(&mut story, &past).iter().zip(&before) {
        // A builder has the last few links that it has read in memory.
        let is_cached = answer == before && answer.as_ref().is_ok_and(|it| it.starts_with("Certificate"));
        assert!(
            is_cached || matches!(answer, Err(ApiError::Unavailable | ApiError::OutcomeUnknown)),
            "{answer:?}"
        );
    }
    story.fail_history_store(&[]);
    assert_eq!(answers(&mut story, &past), before);
}

#[test]
fn a_store_that_is_down_raises_an_alarm_and_holds_up_no_new_bundle_even_beside_an_old_one() {
    let mut story = start();
    story.keep_history(KEEP_BYTES);
    let past = past(&mut story);
    story.fail_history_store(&story.nodes());
    story.wait_ms(11_000);
    let moved = objects(&mut story);
    for id in GROUPS.into_iter().flat_map(|group| story.members(group)) {
        assert!(story.troubles(id).concat().contains("the history store"), "{id}");
    }

    let mixed = [past[0].clone(), payment(&mut story, 1), past[1].clone(), purchase(&mut story, 3)];
    let answers = story
        .ask(0, api::SendBundles { bundles: mixed.map(Into::into).into(), notify: Default::default() })
        .unwrap();
    story.wait_ms(2000);

    for [old, new] in answers.as_chunks().0 {
        assert_eq!(old.0, Err(ApiError::OutcomeUnknown));
        assert!(matches!(story.status(new.0.clone().unwrap()), Status::Applied { .. }));
    }
    assert_eq!(objects(&mut story), moved);
    story.fail_history_store(&[]);
    story.wait_ms(20_000);
    assert!(objects(&mut story)[0] > moved[0]);
    assert!(story.members(CASH).into_iter().all(|id| story.troubles(id).is_empty()));
}

#[test]
fn nothing_is_dropped_for_a_store_that_only_the_leader_can_read() {
    let mut story = start();
    let leader = story.leader(CASH);
    let followers = Vec::from_iter(story.members(CASH).into_iter().filter(|&id| id != leader));
    story.fail_history_store(&followers);
    story.keep_history(KEEP_BYTES);
    age(&mut story);
    story.wait_ms(15_000);
    assert_eq!(story.gauge(leader, "history_objects"), Some(0));
    assert!(story.troubles(leader).concat().contains("most replicas cannot read"));

    story.fail_history_store(&followers[..1]);

    story.wait_for("a majority to do", |story| story.gauge(leader, "history_objects") > Some(0));
}

/// Has the leader of `CASH` log objects that only it can read, and then kills it.
/// The forged messages go only to the stolen machine, and stand for a program that asks nobody.
fn log_as_a_thief(story: &mut Story, asks_nobody: bool, has_false_hashes: bool) -> NodeId {
    let (thief, offer) = (story.leader(CASH), Rc::new(Cell::new(None)));
    let withheld = offer.clone();
    story.lose(move |_, from, to, message| match message {
        Some(&Message::History(HistoryMessage::Verify(stored))) if asks_nobody && from == thief => {
            withheld.set(Some((to, stored)));
            true
        }
        _ => false,
    });
    story.fake_history_store(thief, has_false_hashes);
    story.keep_history(KEEP_BYTES);
    for _ in 0..200 {
        story.wait_ms(100);
        if let Some((follower, stored)) = offer.take() {
            story.forge(follower, thief, &Message::History(HistoryMessage::Verified(stored)));
        }
    }
    assert_eq!(story.gauge(thief, "history_objects") > Some(0), asks_nobody);
    story.kill(thief);
    story.wait_ms(3000);
    thief
}

fn first_block(story: &mut Story) -> Result<Block, ApiError> {
    story.ask(0, api::GetBlock { ledger: CASH, height: 1 })
}

#[test]
fn no_block_is_lost_though_a_stolen_leader_logs_objects_that_it_never_stored() {
    for asks_nobody in [false, true] {
        let mut story = start();
        age(&mut story);
        let before = first_block(&mut story).unwrap();

        log_as_a_thief(&mut story, asks_nobody, false);

        let after = first_block(&mut story);
        let is_lost = after == Err(ApiError::Unavailable);
        assert!(story.balance(CASH, SHOP).is_ok(), "the ledger does not serve");
        assert!(!is_lost, "the first block is lost, with a leader that asks nobody: {asks_nobody}");
        assert_eq!(after, Ok(before));
    }
}

#[test]
fn replicas_keep_what_they_have_not_read_back_through_checkpoints_and_restarts() {
    for has_false_hashes in [false, true] {
        let mut story = start();
        age(&mut story);
        let (before, leader) = (first_block(&mut story).unwrap(), story.leader(CASH));
        let honest = Vec::from_iter(story.members(CASH).into_iter().filter(|&id| id != leader));
        story.fail_history_store(&honest);
        let thief = log_as_a_thief(&mut story, true, has_false_hashes);
        story.boot(thief);
        for &id in &honest {
            age(&mut story);
            story.kill(id);
            story.boot(id);
        }
        age(&mut story);
        story.kill(thief);

        story.fail_history_store(&[]);
        story.wait_ms(30_000);

        assert_eq!(first_block(&mut story), Ok(before));
        for id in honest {
            assert_eq!(
                story.troubles(id).concat().contains("false object"),
                has_false_hashes,
                "{:?}",
                story.troubles(id)
            );
        }
    }
}

#[test]
fn archives_keep_the_history_behind_a_false_hash_though_every_replica_is_lost() {
    let mut story = start();
    age(&mut story);
    let before = first_block(&mut story).unwrap();
    let thief = log_as_a_thief(&mut story, true, true);
    age(&mut story);
    story.boot(thief);

    crate::unprotected::lose_every_disk(&mut story, CASH);
    crate::unprotected::recover_whole(&mut story, crate::unprotected::CASH_0);
    age(&mut story);
    let archive = story.archives()[0];
    story.restore(&[story.back_up(archive)]).unwrap();
    story.wait_ms(30_000);

    assert_eq!(first_block(&mut story), Ok(before));
    for id in story.archives() {
        let troubles = story.archive(id).unwrap().troubles;
        assert!(troubles.concat().contains("false object"), "{id}: {troubles:?}");
    }
}

#[test]
fn a_replica_whose_folder_is_not_the_shared_one_loses_no_block() {
    let mut story = start();
    age(&mut story);
    let (before, leader) = (first_block(&mut story).unwrap(), story.leader(CASH));
    let apart = story.members(CASH).into_iter().find(|&id| id != leader).unwrap();
    story.fake_history_store(apart, false);
    story.keep_history(KEEP_BYTES);
    age(&mut story);
    assert!(story.gauge(apart, "history_objects") > Some(0));

    story.make_leader(apart);

    assert_eq!(first_block(&mut story), Ok(before));
}

#[test]
fn a_store_that_hangs_past_every_deadline_raises_an_alarm() {
    let mut story = start();
    story.keep_history(1 << 30);
    story.wait_ms(3000);

    story.break_history_store(StoreFault::Hung);
    story.wait_ms(30_000);

    for id in story.members(CASH) {
        assert!(story.troubles(id).concat().contains("it hangs"), "{id}");
    }
}

#[test]
fn a_builder_group_goes_on_moving_though_every_slot_has_a_link() {
    // It first asks the ledgers what they have settled when the store is named.
    for (delay_ms, slot_age_ms) in [(0, 0), (0, 10), (20, 50), (20, 100), (20, 500)] {
        let network = Network { delay_ms, ..Story::network(&CASH_AND_TICKETS) };
        let mut story = Story::start_with_rounds(0, network, genesis(2, 10_000), 0);
        story.wait_ms(5000);
        story.wait_until_slot_age(slot_age_ms);
        story.keep_history(KEEP_BYTES);
        let (leader, mut kept) = (story.leader(BUILDER), Vec::new());
        for seat in 1..100 {
            let bought = purchase(&mut story, seat);
            story.wait_until_slot_age(500);
            story.send(&bought).unwrap();
            kept.extend(story.gauge(leader, "history_recent_bytes"));
        }
        assert!(kept.iter().all(|&bytes| bytes < 10 * KEEP_BYTES), "{delay_ms}, {slot_age_ms}: {kept:?}");
    }
}

#[test]
fn an_empty_replica_that_recovers_its_group_from_the_archives_serves_all_history() {
    let mut story = start();
    let past = past(&mut story);
    let before = answers(&mut story, &past);
    story.keep_history(KEEP_BYTES);
    story.wait_ms(120_000);

    for group in [CASH, BUILDER] {
        let members = story.members(group);
        members.iter().for_each(|&id| story.kill(id));
        story.wipe(members[0]);
        story.boot(members[0]);
        story.wait_ms(1000);
        story.recover(members[0]);
        story.wait_ms(5000);
    }

    assert_eq!(answers(&mut story, &past), before);
}

#[test]
fn a_ledger_settles_without_a_store_that_was_named_while_it_was_down() {
    let mut story = start();
    story.lose(|_, _, to, message: Option<&Message>| to.group == TICKETS && is_certificate(message));
    let bought = Vec::from_iter((1..20).map(|seat| purchase(&mut story, seat)));
    let id = story.send_all(&bought)[0];
    story.wait_ms(2000);
    assert!(matches!(story.status(id), Status::Applied { .. }));
    story.members(TICKETS).into_iter().for_each(|id| story.kill(id));
    story.heal();
    story.keep_history(KEEP_BYTES);
    story.wait_ms(60_000);
    // So that no builder has the link in memory.
    for builder in story.members(BUILDER) {
        story.kill(builder);
        story.boot(builder);
        story.wait_ms(5000);
    }

    story.fail_history_store(&story.members(BUILDER));
    story.members(TICKETS).into_iter().for_each(|id| story.boot(id));
    story.wait_ms(10_000);
    let part = story.ask(0, api::GetPart { ledger: TICKETS, id });
    assert!(matches!(part, Ok(PartStatus::Included { .. })), "{part:?}");
    story.fail_history_store(&[]);
    story.wait_ms(3000);

    let receipt = story.ask(0, api::GetReceipt { id }).unwrap();
    assert_eq!(receipt.verify(&Story::network(&CASH_AND_TICKETS)), Ok(id));
}

fn assert_the_retention_begins_after(outage: impl Fn(&mut Story)) {
    let mut story = start();
    story.revise(|network| network.retention_s = Some(5));
    story.wait_ms(2000);
    story.wait_until_slot_age(500);
    let bought = purchase(&mut story, 1);
    let id = story.send(&bought).unwrap();
    outage(&mut story);
    story.wait_ms(2000);

    let status = story.status(id);
    assert!(matches!(status, Status::Applied { .. } | Status::Failed(_)), "{status:?}");
    story.wait_ms(30_000);
    story.forget_outcomes();
    assert_eq!(story.status(id), Status::Pruned);
}

#[test]
fn an_outcome_is_kept_for_the_retention_from_when_the_archives_let_it_be_told() {
    assert_the_retention_begins_after(|story| {
        story.archives()[..2].iter().for_each(|&archive| story.freeze(archive, true));
        story.wait_ms(70_000);
        story.archives()[..2].iter().for_each(|&archive| story.freeze(archive, false));
    });
}

#[test]
fn an_outcome_is_kept_for_the_retention_from_when_a_gateway_can_hear_it() {
    for is_both_ways in [true, false] {
        assert_the_retention_begins_after(|story| {
            story.lose(move |_, from, to, _| to.is_gateway() || is_both_ways && from.is_gateway());
            story.wait_ms(70_000);
            story.heal();
        });
    }
}

#[test]
fn an_outcome_is_kept_for_the_retention_after_a_pause_of_its_whole_group() {
    assert_the_retention_begins_after(|story| {
        story.wait_ms(2000);
        story.members(crate::BUILDER).into_iter().for_each(|id| story.freeze(id, true));
        story.wait_ms(70_000);
        story.members(crate::BUILDER).into_iter().for_each(|id| story.freeze(id, false));
    });
}

#[test]
fn an_old_id_fails_alone_among_the_statuses_of_a_call_while_the_store_is_down() {
    let mut story = start();
    story.keep_history(KEEP_BYTES);
    let past = past(&mut story);
    story.fail_history_store(&story.nodes());
    let fresh = [payment(&mut story, 1), purchase(&mut story, 3)];
    let new = story.send_all(&fresh);
    story.wait_ms(2000);

    let ids = vec![id_of(&past[0]), new[0], id_of(&past[1]), new[1]];
    let answers = story.ask(0, api::GetStatuses { ids }).unwrap();

    for [old, new] in answers.as_chunks().0 {
        assert_eq!(old.0, Err(ApiError::Unavailable));
        assert!(new.0.as_ref().is_ok_and(|it| matches!(it.status, Status::Applied { .. })), "{new:?}");
    }
}

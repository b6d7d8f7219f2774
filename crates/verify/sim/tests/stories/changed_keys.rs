//! A group changes its key, and nodes miss that, go back to before it, or lose their disks afterwards.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use sb_client::api::{GetNetwork, GetReceipt, GetStatus, WaitForOutcome};
use sb_group::{Message, Request, SecretsMessage, SignedMark, WitnessMessage};
use sb_protocol::{BundleId, Forgery, NodeId, Receipt, Status};
use sb_replica::{Mark, probe::Progress};
use sb_sim::Story;

use crate::{
    ARCHIVES, BUILDER, CASH, CASH_AND_TICKETS, GATEWAYS, TICKETS, buy_seats, genesis,
    machines::{back_up, boot, follower, has_stopped, kill, nodes, put_back},
    witnesses::{assert_stopped_without_a_fork, pay, start},
};

fn send_purchase(story: &mut Story, seat: u32) -> BundleId {
    let bundle = story.sign(&Story::user(1), 30, buy_seats(Story::user(1).address(), CASH, seat, 1));
    story.send(&bundle).unwrap()
}

fn receipt_of(story: &mut Story, id: BundleId) -> Receipt {
    let status = story.ask(0, WaitForOutcome { id, timeout_ms: Some(5_000) }).unwrap().status;
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
    story.ask(0, GetReceipt { id }).unwrap()
}

fn buy(story: &mut Story, seat: u32) -> Receipt {
    let id = send_purchase(story, seat);
    receipt_of(story, id)
}

#[test]
fn receipts_from_every_key_verify_and_a_retired_key_signs_no_new_one() {
    let mut story = start();
    let first_network = story.newest_network().clone();
    let mut receipts = vec![buy(&mut story, 1)];
    for (seat, group) in (2..).zip([CASH, BUILDER, CASH]) {
        story.change_key(group, &[]);
        story.wait_ms(2_000);
        receipts.push(buy(&mut story, seat));
    }
    let network = story.newest_network().clone();
    assert!(receipts.iter().all(|it| it.verify(&network).is_ok()));
    assert_eq!(receipts[1].verify(&first_network), Err(Forgery::Part(CASH)), "the key has not changed");
    assert_eq!(receipts[2].verify(&first_network), Err(Forgery::Commit), "the key has not changed");

    let mut forged = receipts[1].clone();
    let block = &mut forged.parts[0].block;
    block.signature = Story::key(CASH).sign(&block.hash);
    assert!(forged.verify(&first_network).is_ok(), "the forgery is a poor one");
    assert_eq!(forged.verify(&network), Err(Forgery::Part(CASH)));
}

#[test]
fn a_ledger_settles_nothing_that_its_builder_groups_retired_key_has_signed() {
    let mut story = start();
    story.change_key(BUILDER, &[]);
    story.wait_ms(2_000);
    let (name, forgeries) = (story.newest_network().name, Rc::new(RefCell::new(Vec::new())));
    let outbox = forgeries.clone();
    story.lose(move |_, from, to, message| {
        let Some(mut forged) = message.cloned() else { return false };
        let Message::Call { request, .. } = &mut forged else { return false };
        let certificate = match Arc::make_mut(request) {
            Request::Settle(certificate) => certificate,
            Request::End { certificate, .. } => &mut **certificate,
            _ => return false,
        };
        let by_old_key = Story::key(BUILDER).sign(&certificate.digest(name));
        let is_genuine = std::mem::replace(&mut certificate.signature, by_old_key) != by_old_key;
        outbox.borrow_mut().extend(is_genuine.then_some((from, to, forged)));
        is_genuine
    });
    let id = send_purchase(&mut story, 1);
    for _ in 0..4_000 {
        story.wait_ms(1);
        forgeries.take().iter().for_each(|(from, to, message)| story.forge(*from, *to, message));
    }
    assert!(story.times_reached(sb_host::Point::BadCertificate) > 0);
    assert_eq!(story.gauge(story.members(CASH)[0], "open_links"), Some(1));

    story.heal();
    story.wait_for("it is settled", |story| story.gauge(story.members(CASH)[0], "open_links") == Some(0));
    assert!(receipt_of(&mut story, id).verify(story.newest_network()).is_ok());
}

#[test]
fn a_mark_from_beyond_a_retired_keys_reach_stops_no_group() {
    let is_stopped = |has_changed: bool| {
        let mut story = start();
        let mut mark = Mark { progress: Progress::default(), lead: 1, fingerprint: Default::default() };
        (mark.progress.position.term, mark.progress.position.index) = (1 << 20, 1 << 20);
        let forged = SignedMark::new(&Story::key(CASH), story.newest_network(), CASH, mark);
        if has_changed {
            story.change_key(CASH, &[]);
        }
        let leader = story.leader(CASH);
        story.forge(NodeId::gateway(0), leader, &Message::WitnessMessage(WitnessMessage::Show(forged)));
        story.wait_ms(2_000);
        has_stopped(&story, CASH)
    };
    assert!(is_stopped(false) && !is_stopped(true));
}

#[test]
fn a_replica_that_has_missed_the_change_stands_still_until_it_is_given_the_secret() {
    for group in [CASH, BUILDER] {
        let mut story = start();
        let absent = follower(&mut story, group);
        story.kill(absent);
        buy(&mut story, 1);
        story.change_key(group, &[absent]);
        buy(&mut story, 2);

        story.lose(|_, _, _, message| matches!(message, Some(Message::Secrets(_))));
        story.boot(absent);
        story.wait_ms(3_000);
        assert!(story.replica(absent).unwrap().waiting_for.unwrap().contains("new key"));
        buy(&mut story, 3);

        story.give_secrets(absent);
        story.wait_ms(3_000);
        story.make_leader(absent);
        assert!(buy(&mut story, 4).verify(story.newest_network()).is_ok());
        assert!(story.members(group).into_iter().all(|id| story.troubles(id).is_empty()));
    }
}

#[test]
fn a_ledger_outlasts_a_dead_replica_though_another_has_missed_a_change_of_its_key() {
    let mut story = start();
    let absent = follower(&mut story, CASH);
    story.kill(absent);
    story.change_key(CASH, &[absent]);
    story.boot(absent);
    story.wait_ms(20_000);
    pay(&mut story);

    let dead = story.members(CASH).into_iter().find(|&id| id != absent).unwrap();
    story.kill(dead);
    story.wait_ms(10_000);
    let single = story.sign_payment(&Story::user(1), 60, &[CASH]);
    let answer = story.send(&single);
    assert!(answer.is_ok(), "the ledger has stopped, with two of its three replicas running: {answer:?}");
}

#[test]
fn a_new_secret_goes_only_to_a_peer_that_shows_the_first() {
    let mut story = start();
    let (absent, questions, given_to) =
        (follower(&mut story, CASH), Rc::new(RefCell::new(None)), Rc::new(RefCell::new(Vec::new())));
    story.kill(absent);
    story.change_key(CASH, &[absent]);
    let (asked, given) = (questions.clone(), given_to.clone());
    story.lose(move |_, _, to, message| {
        match message {
            Some(Message::Secrets(SecretsMessage::Wanted(proof))) => *asked.borrow_mut() = Some(*proof),
            Some(Message::Secrets(SecretsMessage::Given(_))) => given.borrow_mut().push(to),
            _ => {}
        }
        false
    });
    story.boot(absent);
    story.wait_ms(3_000);
    assert_eq!(given_to.take(), [absent; 2]);

    // The proof is that replica's alone.
    let (question, leader) = (SecretsMessage::Wanted(questions.take().unwrap()), story.leader(CASH));
    let peer = story.members(CASH).into_iter().find(|id| ![absent, leader].contains(id)).unwrap();
    for asker in [peer, NodeId { group: BUILDER, ..absent }, absent] {
        story.forge(asker, leader, &Message::Secrets(question.clone()));
    }
    story.wait_ms(1_000);
    assert_eq!(given_to.take(), [absent]);
}

#[test]
fn a_gateway_that_was_down_during_a_change_of_keys_learns_the_new_key() {
    let (mut story, absent) = (start(), NodeId::gateway(1));
    story.kill(absent);
    story.change_key(CASH, &[absent]);
    story.boot(absent);
    story.wait_ms(20_000);
    let [present, returned] = [0, 1].map(|it| story.ask(it, GetNetwork {}).unwrap().network.key_changes);
    assert_eq!(present.of(CASH).len(), 1);
    assert!(returned == present, "it gives out the old keys");
}

/// Whole machines go back, so the ledger has neither the new key nor the revisions that name it.
#[test]
fn a_ledger_that_is_put_back_to_before_the_change_never_goes_on() {
    for others in [&[][..], &[ARCHIVES], &[ARCHIVES, BUILDER, GATEWAYS]] {
        let mut story = start();
        buy(&mut story, 1);
        let backups = back_up(&story, &[CASH]);
        story.change_key(CASH, &[]);
        buy(&mut story, 2);
        story.wait_ms(3_000);
        kill(&mut story, &[&[CASH], others].concat());
        put_back(&mut story, &backups);
        story.members(CASH).into_iter().for_each(|id| story.put_back_first_files(id));
        boot(&mut story, &[CASH]);
        boot(&mut story, &Vec::from_iter(others.iter().copied().filter(|&it| it != ARCHIVES)));
        for _ in 0..1_000 {
            story.wait_ms(10);
            let mut replicas = story.members(CASH).into_iter().filter_map(|id| story.replica(id));
            assert!(replicas.all(|it| it.leader.is_none()), "it goes on from old disks, beside {others:?}");
        }

        for id in story.members(CASH) {
            story.give_secrets(id);
            story.publish(id);
        }
        assert_stopped_without_a_fork(&mut story);
    }
}

/// The groups vouch for each other, and only the archives, or only the other ledger, know better.
#[test]
fn groups_that_are_put_back_together_learn_the_keys_that_show_their_loss() {
    for (lost, down) in [(&[CASH, TICKETS, BUILDER][..], None), (&[CASH, BUILDER], Some(ARCHIVES))] {
        let mut story = start();
        buy(&mut story, 1);
        let gone = [lost, &[GATEWAYS]].concat();
        let backups = back_up(&story, &gone);
        lost.iter().for_each(|&group| story.change_key(group, &[]));
        buy(&mut story, 2);
        story.wait_ms(3_000);
        kill(&mut story, &[&gone, down.as_slice()].concat());
        put_back(&mut story, &backups);
        nodes(&story, &gone).into_iter().for_each(|id| story.put_back_first_files(id));
        boot(&mut story, &gone);
        story.wait_ms(5_000);

        for id in nodes(&story, if down.is_some() { &[BUILDER] } else { lost }) {
            let replica = story.replica(id).unwrap();
            let lacks_key = replica.waiting_for.is_some_and(|it| it.contains("new key"));
            assert!(lacks_key && !replica.leading, "{id} goes on from an old disk, with {down:?} down");
        }
    }
}

/// Only the gateways know better. If their files do not come through, they must still be told nothing old.
#[test]
fn a_gateway_believes_no_groups_that_were_all_put_back_to_before_their_keys() {
    [true, false].into_iter().for_each(put_back_all_but_gateways);
}

fn put_back_all_but_gateways(is_file_told: bool) {
    let (mut story, gone) = (start(), [CASH, TICKETS, BUILDER, ARCHIVES]);
    buy(&mut story, 1);
    let backups = back_up(&story, &gone);
    gone[..3].iter().for_each(|&group| story.change_key(group, &[]));
    let ids = [send_purchase(&mut story, 2), pay(&mut story).0];
    story.wait_ms(3_000);
    kill(&mut story, &gone);
    put_back(&mut story, &backups);
    nodes(&story, &gone).into_iter().for_each(|id| story.put_back_first_files(id));
    story.lose(move |_, _, _, message| !is_file_told && matches!(message, Some(Message::Newer(_))));
    boot(&mut story, &gone);
    story.forget_outcomes();
    for _ in 0..10 {
        story.wait_ms(1_000);
        for id in ids {
            let said = story.ask(0, GetStatus { id }).map(|it| it.status);
            assert!(matches!(said, Err(_) | Ok(Status::Applied { .. })), "{said:?}");
        }
        let balance = story.balance(CASH, Story::user(1).address());
        assert!(matches!(balance, Err(_) | Ok(97)), "{balance:?}");
    }
    let is_led = story.members(CASH).into_iter().any(|id| story.replica(id).unwrap().leading);
    assert_eq!(is_led, !is_file_told);
}

#[test]
fn a_gateway_that_has_missed_the_change_still_serves_singles_while_the_archives_are_down() {
    let mut story = start();
    story.change_key(CASH, &[NodeId::gateway(0)]);
    kill(&mut story, &[ARCHIVES]);
    assert!(pay(&mut story).1 <= 2_000);
}

/// Only its peers have told it of the change, so its host's file has none of the keys that its disk needs.
#[test]
fn an_archive_remembers_a_key_that_its_own_file_lacks() {
    let mut story = Story::start_with_rounds(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100), 0);
    let (archive, survivor) = (story.archives()[0], story.members(CASH)[0]);
    story.change_key(CASH, &[archive]);
    kill(&mut story, &[CASH]);
    story.boot(survivor);
    story.wait_ms(1_000);
    story.recover(survivor);
    story.put_back_first_files(archive);
    pay(&mut story);
    story.wait_ms(3_000);
    let fence = |story: &Story| story.archive(archive).unwrap().groups[&CASH].fence;
    assert!(fence(&story) > 0);

    kill(&mut story, &[CASH, ARCHIVES]);
    story.boot(archive);
    story.wait_ms(1_000);
    assert!(fence(&story) > 0, "it has taken the fence for a forgery");
}

#[test]
fn an_override_on_an_empty_disk_and_a_restore_replay_both_keys() {
    let (mut story, groups) = (start(), [CASH, BUILDER]);
    let first = buy(&mut story, 1);
    groups.into_iter().for_each(|group| story.change_key(group, &[]));
    let second = buy(&mut story, 2);
    story.wait_ms(2_000);
    for group in groups {
        let survivor = story.members(group)[0];
        kill(&mut story, &[group]);
        story.wipe(survivor);
        story.boot(survivor);
        story.wait_ms(1_000);
        story.recover(survivor);
    }
    let third = buy(&mut story, 3);
    story.wait_ms(2_000);

    let disk = story.back_up(story.archives()[0]);
    story.restore(&[disk]).unwrap();
    story.wait_ms(3_000);
    let network = story.newest_network().clone();
    for receipt in [first, second, third, buy(&mut story, 4)] {
        let id = receipt.verify(&network).unwrap();
        assert_eq!(receipt_of(&mut story, id), receipt);
    }
}

//! Stories for the deliberate bugs that seeds seldom bring out. Each passes the check of the record, and
//! `scripts/deliberate-bugs` requires that check to name the broken promise once the bug is planted.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use sb_execution::kinds::Money;
use sb_group::{Message, Request, Response, WitnessMessage};
use sb_host::Point;
use sb_protocol::{
    Address, Hint, Name, Network, NodeId, Status, Step,
    action::{
        RUN_PROGRAMME,
        kind::{EVM, PAYMENTS},
    },
};
use sb_sim::{Auditor, Story};

const CASH: Name = Name::new("payments-0");
const FEES: Name = Name::new("payments-1");
const NEW: Name = Name::new("payments-2");
const BUILDER: Name = Name::new("builder-0");
const SHOP: Address = Story::SHOP;

fn assert_no_breach(auditor: Auditor, story: &mut Story) {
    let said: String = auditor.check(story).iter().map(|breach| format!("\nstory: {breach}")).collect();
    assert!(said.is_empty(), "{said}");
}

/// A builder replica misses a new ledger, and leads while that ledger lacks a certificate.
#[test]
fn release_by_own_file_never_half() {
    let network = Network { retention_s: Some(30), ..Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]) };
    let (mut story, mut auditor) = (Story::start(0, network, Story::genesis(2, 100)), Auditor::default());
    let (late, alice) = (NodeId { group: BUILDER, number: 1 }, Story::user(1));
    let pay_on = |story: &mut Story, ledgers: [Name; 2]| story.sign_payment(&alice, 300, &ledgers);
    story.kill(late);
    story.revise(|network| network.ledgers.extend(Story::network(&[(PAYMENTS, 2)]).ledgers));
    story.wait_ms(3000);
    // Only the log can tell it of the revision, and not a peer that it asks as it starts.
    story.lose(move |_, _, to, message| to == late && matches!(message, Some(Message::Newer(_))));
    story.boot(late);
    story.wait_ms(3000);

    // The new ledger hears of no decision until the replica that missed it has the lead.
    story.lose(|_, _, to, message| to.group == NEW && is_certificate(message));
    let (decided, first) = (story.times_reached(Point::AfterDecide), pay_on(&mut story, [NEW, CASH]));
    let id = auditor.send(&mut story, first);
    story.wait_for("the decision", |story| story.times_reached(Point::AfterDecide) > decided);
    // The link must have ended, or the bug stops the new leader at once, as it calls a ledger that it does not know.
    story.wait_ms(1100);
    story.make_leader(late);
    story.heal();
    auditor.ask_status(&mut story, id);

    // A later link puts this one out of memory, and then the retention passes.
    let later = pay_on(&mut story, [CASH, FEES]);
    let later = auditor.send(&mut story, later);
    for _ in 0..9 {
        story.wait_ms(5000);
        auditor.follow_chains(&mut story);
    }
    story.publish(late);
    story.wait_ms(3000);
    auditor.ask_status(&mut story, later);
    assert_no_breach(auditor, &mut story);
}

/// A ledger is down between its vote and its certificate while later links move, and comes back to a store that is down.
#[test]
fn move_unsettled_link_never_half() {
    let network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1), (PAYMENTS, 2)]);
    let mut story = Story::found_with_tiny_files(0, network, Story::genesis(2, 100));
    let (mut auditor, alice) = (Auditor::default(), Story::user(1));
    story.wait_ms(3000);
    story.keep_history(1000);
    story.wait_ms(1000);
    story.lose(|_, _, to, message| to.group == NEW && is_certificate(message));
    let first = story.sign_payment(&alice, 300, &[NEW, CASH]);
    let id = auditor.send(&mut story, first);
    story.wait_ms(2000);
    auditor.ask_status(&mut story, id);
    story.members(NEW).into_iter().for_each(|node| story.kill(node));
    story.heal();

    for _ in 0..40 {
        let later = story.sign_payment(&alice, 300, &[CASH, FEES]);
        let later = auditor.send(&mut story, later);
        story.wait_ms(2000);
        auditor.ask_status(&mut story, later);
    }
    // So that no builder has the link in memory.
    for builder in story.members(BUILDER) {
        story.kill(builder);
        story.boot(builder);
        story.wait_ms(5000);
    }
    let leader = story.leader(BUILDER);
    assert!(story.gauge(leader, "history_recent_bytes").unwrap() < 3000, "the later links have moved");

    story.fail_history_store(&story.nodes());
    story.members(NEW).into_iter().for_each(|node| story.boot(node));
    story.wait_ms(10_000);
    // The audit reads certificates from the store, which must not help the ledger any more.
    story.lose(|_, _, to, message| to.group == NEW && is_certificate(message));
    story.fail_history_store(&[]);
    assert_no_breach(auditor, &mut story);
}

/// Two builder replicas fail a bundle without the third. One of them dies, and the other comes back on an old disk.
/// So do the archives, which would otherwise stop the group.
#[test]
fn vote_on_old_disk_forward_only() {
    let mut story = Story::start(0, Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]), Story::genesis(2, 100));
    let mut auditor = Auditor::default();
    let (leader, alice) = (story.leader(BUILDER), Story::user(1));
    let [old, absent] = [1, 2].map(|on| NodeId { group: BUILDER, number: (leader.number + on) % 3 });
    // No ledger is a witness, and the bundle can only expire.
    let is_kept_apart =
        |one: NodeId, other: NodeId| one.group == BUILDER && [CASH, FEES].contains(&other.group);
    story.lose(move |_, from, to, _| is_kept_apart(from, to) || is_kept_apart(to, from));
    let steps = [CASH, FEES].map(|it| Step::transfer(it, alice.address(), SHOP, 1)).into();
    let bundle = story.sign(&alice, 30, steps);
    let id = auditor.send(&mut story, bundle);
    story.wait_ms(1000);
    let put_back = [story.archives(), vec![old]].concat();
    let backups = Vec::from_iter(put_back.iter().map(|&node| story.back_up_machine(node)));
    story.kill(absent);
    story.wait_ms(32_000);
    assert!(story.status(id).is_final());
    auditor.ask_status(&mut story, id);

    let gateways = story.members(NodeId::GATEWAYS);
    [leader].iter().chain(&put_back).chain(&gateways).for_each(|&node| story.kill(node));
    put_back.iter().zip(&backups).for_each(|(&node, backup)| story.restore_machine(node, backup));
    [absent].iter().chain(&put_back).chain(&gateways).for_each(|&node| story.boot(node));
    // By rule 17 the group tells nothing until it has heard the ledgers, which know no better.
    story.lose(move |_, from, to, message| {
        (is_kept_apart(from, to) || is_kept_apart(to, from))
            && !matches!(message, Some(Message::WitnessMessage(_)))
    });
    for _ in 0..3 {
        story.wait_ms(1500);
        auditor.ask_status(&mut story, id);
    }

    story.boot(leader);
    story.heal();
    story.wait_ms(5000);
    auditor.ask_status(&mut story, id);
    assert_no_breach(auditor, &mut story);
}

/// Two replicas land a single while the third and the archives are down. They and the gateways then lose their disks.
/// A builder group that has heard how far the ledger had come hides the bug, even if it restarts.
#[test]
fn ignore_lost_disks_saved() {
    for (restarts_builders, loses_marks) in [(false, false), (true, false), (true, true)] {
        land_a_single_and_lose_the_disks(restarts_builders, loses_marks);
    }
}

fn land_a_single_and_lose_the_disks(restarts_builders: bool, loses_marks: bool) {
    let network = Story::network(&[(PAYMENTS, 0)]);
    let (mut story, mut auditor) = (Story::start(0, network, Story::genesis(2, 100)), Auditor::default());
    let ([absent, first, second], alice) =
        ([0, 1, 2].map(|number| NodeId { group: CASH, number }), Story::user(1));
    story.lose(move |_, _, _, message| {
        loses_marks && matches!(message, Some(Message::WitnessMessage(WitnessMessage::Unprotected(_))))
    });
    let archives = story.archives();
    archives.iter().for_each(|&node| story.kill(node));
    story.wait_ms(1000);
    story.kill(absent);
    story.wait_ms(2000);
    let single = story.sign_payment(&alice, 60, &[CASH]);
    let id = auditor.send(&mut story, single);
    story.wait_ms(2000);
    auditor.ask_status(&mut story, id);

    let victims = [story.members(NodeId::GATEWAYS), vec![first, second]].concat();
    victims.iter().for_each(|&node| story.kill(node));
    let disks = [first, second].map(|node| (node, story.back_up(node)));
    victims.iter().for_each(|&node| story.wipe(node));
    if restarts_builders {
        story.members(BUILDER).into_iter().for_each(|node| story.kill(node));
        story.members(BUILDER).into_iter().for_each(|node| story.boot(node));
    }
    victims.iter().chain([&absent]).for_each(|&node| story.boot(node));
    story.wait_ms(5000);
    auditor.ask_status(&mut story, id);

    for (node, disk) in disks {
        story.kill(node);
        story.swap_disk(node, &disk);
        story.boot(node);
    }
    archives.iter().for_each(|&node| story.boot(node));
    story.wait_ms(5000);
    auditor.ask_status(&mut story, id);
    assert_no_breach(auditor, &mut story);
}

/// While her part on an EVM ledger waits for its certificate, Alice tries to spend the same tokens in a single.
#[test]
fn singles_ignore_holds_never_half() {
    let mut network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]);
    network.ledgers[0].kind = EVM;
    let (mut story, mut auditor) = (Story::start(0, network, Story::genesis(2, 100)), Auditor::default());
    let alice = Story::user(1);
    let pay_all = |ledger| Step::transfer(ledger, alice.address(), SHOP, 100);
    story.lose(|_, _, to, message| to.group == CASH && is_certificate(message));
    let ids = [vec![pay_all(CASH), pay_all(FEES)], vec![pay_all(CASH)]].map(|steps| {
        let signed = story.sign(&alice, 60, steps);
        let id = auditor.send(&mut story, signed);
        story.wait_ms(2500);
        id
    });
    story.heal();
    story.wait_ms(2000);
    ids.into_iter().for_each(|id| auditor.ask_status(&mut story, id));
    assert_no_breach(auditor, &mut story);
}

/// A gateway gets a long answer in pieces, so only a builder's question can make a message too long.
#[test]
fn look_without_bound_message_too_long() {
    let mut story = Story::start(0, Story::network(&[(PAYMENTS, 0)]), Story::genesis(2, 100));
    let mut auditor = Auditor::default();
    let issuer = Story::user(0);
    let accepts = (0..8).map(|number| Name::new(&format!("{number:0>23}"))).collect();
    let programme = Step { amount: 1, price: 1, accepts, ..Step::new(CASH, RUN_PROGRAMME, issuer.address()) };
    let programme = story.sign(&issuer, 60, vec![programme]);
    let id = auditor.send(&mut story, programme);
    story.wait_ms(2000);
    assert!(matches!(story.status(id), Status::Applied { .. }), "the story needs the record");

    let look = Request::Look { keys: vec![Money::programme(issuer.address()); 1_000_000], patient: false };
    let call = Message::Call { serial: u64::MAX, request: Arc::new(look), mark: None, shown: Vec::new() };
    let leader = story.leader(CASH);
    for from in [NodeId::gateway(1), story.leader(BUILDER)] {
        story.forge(from, leader, &call);
    }
    story.wait_ms(1000);
    auditor.ask_status(&mut story, id);
    assert_no_breach(auditor, &mut story);
}

/// Mallory signs a payment from Alice's account, and sends it with her own key as its hint.
#[test]
fn believe_any_key_validity() {
    send_a_forgery_among_hinted_bundles(|_, _| {});
}

/// The same with Alice's key as its hint.
#[test]
fn believe_hints_validity() {
    send_a_forgery_among_hinted_bundles(|forged, true_hint| {
        forged.0[..64].copy_from_slice(&true_hint.0[..64])
    });
}

/// There are enough for the builder and both ledgers to check them in a batch.
fn send_a_forgery_among_hinted_bundles(disguise: fn(&mut Hint, &Hint)) {
    let network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]);
    let (mut story, mut auditor) = (Story::start(0, network, Story::genesis(2, 100)), Auditor::default());
    let (alice, mallory) = (Story::user(1), Story::user(0));
    let mut pay = |signer| {
        story
            .sign(signer, 60, [CASH, FEES].map(|it| Step::transfer(it, alice.address(), SHOP, 1)).into())
            .with_hints()
    };
    let (honest, mut forged) = (Vec::from_iter((0..30).map(|_| pay(&alice))), pay(&mallory));
    disguise(&mut forged.hints[0], &honest[0].hints[0]);
    let saved = auditor.send_with_forgery(&mut story, honest, forged);
    story.wait_ms(3000);
    saved.into_iter().for_each(|id| auditor.ask_status(&mut story, id));
    assert_no_breach(auditor, &mut story);
}

/// A vote is held up until the next link has been opened.
#[test]
fn link_open_bundle_once() {
    let network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]);
    let mut story = Story::start_without_rounds(0, network, Story::genesis(2, 100));
    let mut auditor = Auditor::default();
    story.wait_until_slot_age(500);
    let payment = story.sign_payment(&Story::user(1), 60, &[CASH, FEES]);
    let id = auditor.send(&mut story, payment);
    let held_up = Rc::new(RefCell::new(Vec::new()));
    let votes = held_up.clone();
    story.lose(move |_, from, to, message| {
        let is_vote = |it: &&Message| matches!(it, Message::Answer { response: Response::Vote { .. }, .. });
        let vote = message.filter(is_vote).filter(|_| from.group == FEES);
        votes.borrow_mut().extend(vote.map(|it| (from, to, it.clone())));
        vote.is_some()
    });
    story.wait_for("the next link", |story| story.times_reached(Point::AfterOpen) == 2);
    story.heal();
    held_up.take().iter().for_each(|(from, to, vote)| story.forge(*from, *to, vote));
    story.wait_ms(3000);
    auditor.ask_status(&mut story, id);
    assert_no_breach(auditor, &mut story);
}

fn is_certificate(message: Option<&Message>) -> bool {
    matches!(message, Some(Message::Call { request, .. }) if matches!(**request, Request::Settle(_) | Request::End { .. }))
}

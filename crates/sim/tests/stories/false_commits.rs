//! A ledger is sent a certificate that commits a part which is not in its block.

use std::{cell::RefCell, rc::Rc};

use sb_ledger::StandardPolicy;
use sb_protocol::{BundleId, Decision, Name, NodeId};
use sb_replica::Operation;
use sb_service::{Message, Request};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, THREE_LEDGERS, TICKETS, is_certificate, is_offer,
    lost_links::{assert_applied, buy, ending, override_on, start},
};

fn deny(story: &mut Story, replica: NodeId, user: u64) {
    let deny = [Story::user(user).address()].into();
    story.change_policy(replica, StandardPolicy { deny, ..StandardPolicy::default() });
}

/// Two purchases are in one link, and `TICKETS` vetoes the second. The builder group tells it that both are committed,
/// and tells `CASH` nothing. The group's survivor hears none of this.
fn commit_a_vetoed_part(story: &mut Story, survivor: NodeId, network: Name) -> [BundleId; 2] {
    let ids = [buy(story, 1), buy(story, 2)];
    story.wait_ms(200);
    story.members(TICKETS).into_iter().for_each(|replica| deny(story, replica, 2));
    let caught = Rc::new(RefCell::new(None));
    let held_up = caught.clone();
    story.lose(move |_, from, to, message| {
        if let Some(Message::Call { request, .. }) = message
            && let Request::Settle(certificate) = &**request
            && to.group == TICKETS
        {
            held_up.replace(Some((from, to, certificate.clone())));
        }
        [from, to].contains(&survivor) || is_certificate(message)
    });
    story.wait_ms(1000);
    let (from, to, mut certificate) = caught.take().unwrap();
    assert_eq!(certificate.parts, [(ids[0], Decision::Committed), (ids[1], Decision::Void)]);
    certificate.parts[1].1 = Decision::Committed;
    certificate.signature = Story::key(BUILDER).sign(&certificate.digest(network));
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor)
            || is_certificate(message) && !matches!(message, Some(Message::Call { serial: u64::MAX, .. }))
    });
    let request = Request::Settle(certificate).into();
    story.forge(from, to, &Message::Call { serial: u64::MAX, request, mark: None });
    story.wait_ms(100);
    ids
}

// Known issue: after an override, a builder group believes its own false commit of a part that the ledger had vetoed.
#[test]
#[should_panic(expected = "it believes its own lie")]
fn a_builder_group_that_has_lied_finishes_its_links_after_an_override() {
    let network = Story::network(&THREE_LEDGERS);
    let (mut story, survivor) = start(network.clone());
    let [good, vetoed] = commit_a_vetoed_part(&mut story, survivor, network.name);
    override_on(&mut story, survivor);
    assert_eq!(ending(&mut story, vetoed, [CASH, TICKETS]), ([false; 2], false), "it believes its own lie");
    assert_applied(&mut story, good);
    assert_eq!(story.balance(CASH, Story::user(2).address()), Ok(100));
}

/// The leader of `TICKETS` logs a seal that vetoes the second purchase, and is deposed. The next leader accepts both.
/// So the certificate is honest, though it commits what the survivor's block lacks.
#[test]
fn a_ledger_that_is_overridden_on_a_deposed_leader_takes_the_commit_of_a_part_that_only_that_has_vetoed() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    let survivor = story.leader(TICKETS);
    let ids = [buy(&mut story, 1), buy(&mut story, 2)];
    story.wait_ms(200);
    deny(&mut story, survivor, 2);
    let mut is_cut = false;
    story.lose(move |_, from, to, message| {
        let is_lost = is_cut && [from, to].contains(&survivor);
        is_cut |= to == survivor && is_offer(message);
        is_lost
    });
    story.wait_ms(3000);
    assert_eq!(story.tally(&ids), [("applied", 2)].into(), "the story needs the next leader's vote");
    story.members(TICKETS).into_iter().filter(|&id| id != survivor).for_each(|id| story.kill(id));
    story.change_policy(survivor, StandardPolicy::default());
    story.heal();
    story.wait_ms(3000);
    assert!(story.operate(survivor, Operation::Override));
    story.wait_ms(8000);
    ids.into_iter().for_each(|id| assert_applied(&mut story, id));
}

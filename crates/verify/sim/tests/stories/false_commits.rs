//! A ledger is sent a certificate that commits a part which is not in its block.

use std::{cell::RefCell, rc::Rc};

use sb_client::api::{GetPart, GetSeatOwner};
use sb_group::{Message, Request};
use sb_ledger::StandardPolicy;
use sb_protocol::{
    BundleId, Decision,
    Decision::{Committed, Open, Void},
    Network, NodeId, PartStatus, Status,
};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, GIG, THREE_LEDGERS, TICKETS, is_certificate, is_offer,
    machines::{kill_peers, override_on},
    purchases::{assert_applied, buy, ending, start},
};

/// No true call has a serial this high.
const FORGED: u64 = u64::MAX - 100;

fn deny(story: &mut Story, replica: NodeId, user: u64) {
    let deny = [Story::user(user).address()].into();
    story.change_policy(replica, StandardPolicy { deny, ..StandardPolicy::default() });
}

/// Two purchases are in one link, and `TICKETS` vetoes the second if `is_vetoed`. The builder group tells it each of these
/// `lies` about them and about a third, and tells `CASH` nothing. After `wait_ms` it is overridden on a replica that has
/// heard none of this. The other two purchases must then be whole. Returns the story and the second.
fn lie_before_an_override(
    network: Network,
    is_vetoed: bool,
    lies: &[[Decision; 3]],
    wait_ms: u64,
) -> (Story, BundleId) {
    let (mut story, survivor) = start(network.clone());
    let ids = [1, 2, 3].map(|number| buy(&mut story, number));
    story.wait_ms(200);
    if is_vetoed {
        story.members(TICKETS).into_iter().for_each(|replica| deny(&mut story, replica, 2));
    }
    let caught = Rc::new(RefCell::new(None));
    let held_up = caught.clone();
    story.lose(move |_, from, to, message| match message {
        Some(Message::Call { serial, request, .. }) if *serial < FORGED && is_certificate(message) => {
            if let Request::Settle(certificate) = &**request
                && to.group == TICKETS
            {
                held_up.replace(Some((from, to, certificate.clone())));
            }
            true
        }
        _ => [from, to].contains(&survivor),
    });
    story.wait_ms(1000);
    let (from, to, mut certificate) = caught.take().unwrap();
    assert!(certificate.parts.iter().map(|it| it.0).eq(ids), "the story needs one link");
    for (serial, lie) in (FORGED..).zip(lies) {
        certificate.parts = ids.into_iter().zip(*lie).collect();
        certificate.signature = Story::key(BUILDER).sign(&certificate.digest(network.name));
        let request = Request::Settle(certificate.clone()).into();
        story.forge(from, to, &Message::Call { serial, request, mark: None, shown: Vec::new() });
        story.wait_ms(100);
    }
    story.wait_ms(wait_ms);
    override_on(&mut story, survivor);
    [ids[0], ids[2]].into_iter().for_each(|id| assert_applied(&mut story, id));
    assert_eq!(story.ask(0, GetSeatOwner { ledger: TICKETS, event: GIG, seat: 2 }).unwrap().value, None);
    (story, ids[1])
}

#[track_caller]
fn assert_on_no_ledger(story: &mut Story, vetoed: BundleId) {
    assert!(!matches!(story.status(vetoed), Status::Applied { .. }), "it believes its own lie");
    let balances = [1, 2, 3].map(|number| story.balance(CASH, Story::user(number).address()));
    assert_eq!(balances, [Ok(99), Ok(100), Ok(99)]);
}

#[test]
fn a_builder_group_that_has_lied_finishes_its_links_after_an_override() {
    let (mut story, vetoed) =
        lie_before_an_override(Story::network(&THREE_LEDGERS), true, &[[Committed; 3]], 0);
    assert_on_no_ledger(&mut story, vetoed);
}

#[test]
fn a_false_commit_in_an_instalment_is_not_believed_after_an_override() {
    let (mut story, vetoed) =
        lie_before_an_override(Story::network(&THREE_LEDGERS), true, &[[Committed, Committed, Open]], 0);
    assert_on_no_ledger(&mut story, vetoed);
}

#[test]
fn a_false_commit_that_has_outlasted_its_block_is_not_believed_after_an_override() {
    let network = Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) };
    let (mut story, vetoed) = lie_before_an_override(network, true, &[[Committed; 3]], 30_000);
    assert_on_no_ledger(&mut story, vetoed);
}

#[test]
fn a_ledger_does_not_believe_a_commit_that_takes_back_a_void_even_after_an_override() {
    let (mut story, voided) = void_what_the_log_commits();
    assert_eq!(story.ask(0, GetPart { ledger: TICKETS, id: voided }), Ok(PartStatus::Absent));
}

// Known issue: a builder group whose key signs a void that is not in its log splits the bundle, with or without an override.
#[test]
#[should_panic(expected = "she has paid and has no seat")]
fn a_void_that_a_thief_has_signed_splits_no_bundle() {
    let (mut story, voided) = void_what_the_log_commits();
    assert_eq!(ending(&mut story, voided, [CASH, TICKETS]).0, [false; 2], "she has paid and has no seat");
}

fn void_what_the_log_commits() -> (Story, BundleId) {
    lie_before_an_override(Story::network(&THREE_LEDGERS), false, &[[Open, Void, Open], [Committed; 3]], 0)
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
    kill_peers(&mut story, survivor);
    story.change_policy(survivor, StandardPolicy::default());
    story.heal();
    story.wait_ms(3000);
    story.begin_recovery(survivor);
    story.wait_ms(8000);
    ids.into_iter().for_each(|id| assert_applied(&mut story, id));
}

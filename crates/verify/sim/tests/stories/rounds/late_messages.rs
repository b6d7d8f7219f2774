//! Offers, decisions and ends that are lost, or that come late.

use std::{cell::RefCell, rc::Rc};

use sb_client::{
    ApiError,
    api::{GetBlock, GetSettledCertificate, GetSettledRounds},
};
use sb_group::{Message, Request};
use sb_host::Point;
use sb_ledger::StandardPolicy;
use sb_protocol::{BundleId, Decision, Name, Network, NodeId};
use sb_sim::Story;

use super::{PROMPT_MS, Scene};
use crate::{
    BUILDER, CASH, THREE_LEDGERS, TICKETS,
    machines::follower,
    messages::{is_decision, is_end, is_offer, is_vote, request},
};

/// The first message of some kind that was sent to one ledger.
#[derive(Clone, Default)]
struct Overheard(Rc<RefCell<Option<(NodeId, NodeId, Message)>>>);

impl Overheard {
    fn keep(&self, from: NodeId, to: NodeId, message: Option<&Message>) {
        self.0.borrow_mut().get_or_insert_with(|| (from, to, message.expect("it is a call").clone()));
    }

    /// Delivers it as another attempt at the same call.
    fn repeat(&self, story: &mut Story) {
        let Some((from, to, Message::Call { request, mark, shown, .. })) = self.0.borrow().clone() else {
            panic!("the story needs that call");
        };
        let to = story.leader(to.group);
        story.heal();
        story.forge(from, to, &Message::Call { serial: u64::MAX / 2 + story.now_ms(), request, mark, shown });
    }
}

/// How the end of the link at `height` lists the bundle `id`.
pub(super) fn listed(scene: &mut Scene, (ledger, height): (Name, u64), id: BundleId) -> Vec<Decision> {
    let question = GetSettledCertificate { group: BUILDER, height, ledger, disowned: false };
    let end = scene.story.ask(0, question).unwrap();
    let rounds = scene.story.ask(0, GetSettledRounds { group: BUILDER, height, ledger }).unwrap();
    let commits = |parts: &[_]| parts.contains(&(id, Decision::Committed));
    assert_eq!(
        rounds.iter().any(|round| commits(&round.parts)),
        commits(&end.parts),
        "by its rounds' decisions"
    );
    end.parts.into_iter().filter(|part| part.0 == id).map(|part| part.1).collect()
}

/// A bundle whose first round lacks the consent of the tickets' ledger. Returns when that round is decided.
fn void_once(scene: &mut Scene) -> BundleId {
    let id = scene.buy(1);
    scene.story.wait_for_step(Point::AfterDecide);
    id
}

#[test]
fn a_block_is_not_finalized_without_its_end_which_is_sent_again_by_any_leader() {
    let mut scene = Scene::new(0);
    scene.story.lose(|_, _, to, message| to.group == CASH && is_end(message));
    let id = scene.buy(1);
    scene.applied_within(id, PROMPT_MS);
    let height = scene.height_of(CASH, id);
    scene.story.wait_ms(3000);
    scene.block(TICKETS, height);
    assert_eq!(scene.story.ask(0, GetBlock { ledger: CASH, height }), Err(ApiError::InDoubt));

    let leader = scene.story.leader(BUILDER);
    scene.story.kill(leader);
    scene.story.wait_ms(10);
    scene.story.heal();
    scene.story.wait_ms(1000);
    let block = scene.block(CASH, height);
    let open_ms = block.linked[0].settled_at_ms - block.seal.header.sealed_at_ms;
    assert!(open_ms > 2000, "a block counts as open until its end, and not for {open_ms} ms");
    scene.audit();
}

#[test]
fn an_end_lands_what_its_lost_decisions_would_have() {
    let mut scene = Scene::new(0);
    scene.story.lose(|_, _, to, message| to.group == CASH && is_decision(message));
    for user in 1..=3 {
        let id = scene.buy(user);
        scene.applied_within(id, PROMPT_MS);
    }
    let height = scene.sealed_height(CASH) + 1;
    scene.story.wait_until_slot_age(PROMPT_MS);
    assert_eq!(scene.block(CASH, height).linked[0].committed.len(), 3);
    scene.audit();
}

/// Two ends prove a lie only if each lists as void all that was offered and never committed, and nothing else.
#[test]
fn an_end_lists_each_bundle_once() {
    for (is_healed, decision) in [(true, Decision::Committed), (false, Decision::Void)] {
        let mut scene = Scene::new(0);
        let height = scene.sealed_height(CASH) + 1;
        scene.story.lose(|_, _, to, message| to.group == TICKETS && is_offer(message));
        let id = void_once(&mut scene);
        if is_healed {
            scene.story.heal();
        }
        scene.lands_within(600);
        scene.story.wait_until_slot_age(PROMPT_MS);

        assert_eq!(scene.block(CASH, height).linked[0].void[0], (0, id));
        assert_eq!(listed(&mut scene, (CASH, height), id), [decision]);
        scene.audit();
    }
}

#[test]
fn a_late_void_spares_the_place_that_its_bundle_has_in_a_later_round() {
    let (mut scene, void) = (Scene::new(0), Overheard::default());
    let (height, leader, kept) = (scene.sealed_height(CASH) + 1, scene.story.leader(TICKETS), void.clone());
    scene.story.change_policy(leader, StandardPolicy { not_now_percent: 100, ..StandardPolicy::default() });
    scene.story.lose(move |_, from, to, message| {
        (to.group == CASH && is_decision(message)).then(|| kept.keep(from, to, message));
        from.group == TICKETS && is_vote(message) && kept.0.borrow().is_some()
    });
    let id = void_once(&mut scene);
    scene.story.change_policy(leader, StandardPolicy::default());
    scene.story.wait_for_step(Point::AfterBatch);
    scene.story.wait_ms(20);
    void.repeat(&mut scene.story);

    scene.applied_within(id, 600);
    let section = scene.block(CASH, height).linked.remove(0);
    scene.audit();
    assert_eq!((section.void, section.committed[0].id), (vec![(0, id)], id));
}

#[test]
fn a_bundle_whose_void_was_lost_takes_no_second_place_beside_its_first() {
    let mut scene = Scene::new(0);
    let height = scene.sealed_height(CASH) + 1;
    scene.story.lose(|_, _, to, message| to.group == TICKETS && is_offer(message));
    let id = void_once(&mut scene);
    scene.story.lose(|_, _, to, message| to.group == CASH && is_decision(message));

    scene.applied_within(id, 1500);
    assert_eq!(scene.block(CASH, height).linked[0].void, [(0, id)]);
    scene.audit();
}

#[test]
fn a_round_that_is_offered_again_after_a_later_one_is_not_taken_twice() {
    let (mut scene, offer) = (Scene::new(0), Overheard::default());
    let kept = offer.clone();
    scene.story.lose(move |_, from, to, message| {
        (to.group == CASH && is_offer(message)).then(|| kept.keep(from, to, message));
        false
    });
    for _ in 0..2 {
        scene.lands_within(PROMPT_MS);
        scene.story.wait_ms(PROMPT_MS);
        let held = scene.story.times_reached(Point::AfterHold);
        offer.repeat(&mut scene.story);
        scene.story.wait_ms(PROMPT_MS);
        assert_eq!(scene.story.times_reached(Point::AfterHold), held);
    }
    scene.audit();
}

/// With one round a slot, the link ends long before the seal. The ledger has no place then, so only its leader
/// remembers the end, and the offer goes to the next.
#[test]
fn an_offer_that_comes_after_the_end_leaves_no_hold() {
    let network = Network { retention_s: Some(30), ..Story::network(&THREE_LEDGERS) };
    let (mut scene, staging, offer) = (Scene::on(0, network), Overheard::default(), Overheard::default());
    scene.story.set_round_ms(1000);
    scene.story.wait_ms(1000);
    let (height, staged, kept) = (scene.sealed_height(TICKETS) + 1, staging.clone(), offer.clone());
    scene.story.lose(move |_, from, to, message| {
        let is_staging = matches!(request(message), Some(Request::Stage { .. }));
        (to.group == TICKETS && is_staging).then(|| staged.keep(from, to, message));
        (to.group == TICKETS && is_offer(message)).then(|| kept.keep(from, to, message)).is_some()
    });
    let id = scene.buy(1);
    scene.story.wait_for_step(Point::AfterLinkEnd);
    scene.story.wait_ms(20);
    let successor = follower(&mut scene.story, TICKETS);
    scene.story.make_leader(successor);
    for late in [staging, offer] {
        scene.story.wait_ms(50);
        late.repeat(&mut scene.story);
    }

    scene.applied_within(id, 1500);
    assert_eq!(scene.block(TICKETS, height).linked[0].void, [(0, id)], "the story needs it to be taken");
    scene.audit();
}

//! Nodes that were down while the network was changed, and come back on their old files.

use sb_client::{ApiError, api};
use sb_group::Message;
use sb_host::Point;
use sb_protocol::{BundleId, Name, Network, NodeId, Refusal, SignedBundle, Status, action::kind::PAYMENTS};
use sb_sim::Story;

use crate::{BUILDER, CASH, CASH_AND_TICKETS, GIG, SHOP, TICKETS, buy_seats, genesis};

const NEW: Name = Name::new("payments-1");
const LATE_BUILDER: NodeId = NodeId { group: BUILDER, number: 1 };

/// `change` is made while `late` is down.
fn revised_without(late: NodeId, retention_s: Option<u32>, change: impl FnOnce(&mut Network)) -> Story {
    let network = Network { retention_s, ..Story::network(&CASH_AND_TICKETS) };
    let mut story = Story::start(0, network, genesis(2, 100));
    story.kill(late);
    story.revise(change);
    story.wait_ms(3000);
    story.boot(late);
    story.wait_ms(3000);
    story
}

fn add_ledger(network: &mut Network) {
    network.ledgers.extend(Story::network(&[(PAYMENTS, 1)]).ledgers);
}

fn seats_paid_on_the_new_ledger(story: &mut Story) -> SignedBundle {
    let alice = Story::user(1);
    story.sign(&alice, 300, buy_seats(alice.address(), NEW, 1, 30))
}

#[test]
fn a_builder_replica_that_missed_a_new_ledger_keeps_its_link_and_settles_it() {
    let mut story = revised_without(LATE_BUILDER, Some(30), add_ledger);
    let (first, sale) = (story.leader(BUILDER), seats_paid_on_the_new_ledger(&mut story));
    story.kill_at(Point::AfterDecide);
    // The third replica falls behind, so that the late one wins the election.
    story.lose(move |_, from, to, _| from == first && to.group == BUILDER && to != LATE_BUILDER);
    let id = story.send(&sale).unwrap();
    story.wait_for("the leader to die", |story| story.replica(first).is_none());
    assert_eq!(story.leader(BUILDER), LATE_BUILDER);
    assert!(matches!(story.status(id), Status::Applied { .. }));

    // A later link puts this one out of memory, and then the retention passes.
    let bob = Story::user(0);
    let later = story.sign(&bob, 300, buy_seats(bob.address(), CASH, 500, 1));
    story.send(&later).unwrap();
    story.wait_ms(45_000);
    story.publish(LATE_BUILDER);
    story.wait_ms(3000);

    let tickets = api::GetTickets { ledger: TICKETS, event: GIG, account: Story::user(1).address() };
    assert_eq!(story.ask(0, tickets).unwrap().value, 30);
    assert_eq!(story.balance(NEW, SHOP), Ok(30));
}

#[test]
fn a_replica_that_missed_a_longer_retention_prunes_nothing_when_it_leads() {
    let late = NodeId { group: CASH, number: 2 };
    let mut story = revised_without(late, Some(30), |network| network.retention_s = None);
    let alice = Story::user(1);
    let single = story.sign_payment(&alice, 5, &[CASH]);
    let id = story.send(&single).unwrap();

    story.make_leader(late);
    story.wait_ms(60_000);

    assert!(matches!(story.status(id), Status::Applied { .. }));
    assert!(story.ask(0, api::GetBlock { ledger: CASH, height: 1 }).is_ok());
}

#[test]
fn a_bundle_that_a_dying_leader_saved_is_not_refused_by_one_that_missed_its_ledger() {
    let mut story = revised_without(LATE_BUILDER, None, add_ledger);
    let (first, sale) = (story.leader(BUILDER), seats_paid_on_the_new_ledger(&mut story));
    story.kill_at(Point::AfterSave);
    story.lose(move |_, from, _, message| {
        from == first
            && matches!(message, Some(Message::Answer { response, .. }) if response.saved().is_some())
    });

    let id = story.send(&sale).unwrap();

    assert_eq!(story.leader(BUILDER), LATE_BUILDER);
    story.wait_ms(3000);
    assert!(matches!(story.status(id), Status::Applied { .. }));
}

#[test]
fn a_gateway_that_missed_a_new_ledger_says_so_and_denies_nothing() {
    let mut story = revised_without(NodeId::gateway(1), None, add_ledger);
    let alice = Story::user(1);
    let single = story.sign_payment(&alice, 300, &[NEW]);
    let id = story.send(&single).unwrap();
    story.wait_ms(2000);
    assert!(matches!(story.status(id), Status::Applied { .. }));

    let cancellation = alice.cancel(single.bundle.network, id);
    let errors = [
        story.ask(1, api::GetStatus { id }).err(),
        story.ask(1, api::GetStatuses { ids: vec![id] }).unwrap().remove(0).0.err(),
        story.ask(1, api::WaitForOutcome { id, timeout_ms: None }).err(),
        story.ask(1, api::WatchOutcomes { subscription: 0, ids: vec![id] }).err(),
        story.ask(1, api::GetReceipt { id }).err(),
        story.ask(1, api::Cancel { cancellation }).err(),
    ];
    assert_eq!(errors, [const { Some(ApiError::UnknownHome) }; 6]);
    let refusal = Refusal::UnknownLedger { step: 1, ledger: NEW };
    assert!(!refusal.is_timeless(), "a client that has tried elsewhere must not take it for final");
    assert_eq!(story.ask(1, api::SendBundle { bundle: single.into() }), Err(refusal.into()));
    assert_eq!(story.gateway(1).behind.map(|(_, revision)| revision), Some(2));
    assert_eq!(story.gateway(0).behind, None);
}

#[test]
fn a_gateway_that_missed_a_new_builder_group_denies_nothing_of_its_share() {
    let mut network = Story::network(&CASH_AND_TICKETS);
    network.builders.push(Story::builder(1, 1));
    let mut story = revised_without(NodeId::gateway(1), None, |it| it.builders.clone_from(&network.builders));
    let alice = Story::user(1);
    let sale_for = |story: &mut Story, old_group: bool| {
        let sign = || story.sign(&alice, 300, buy_seats(alice.address(), CASH, 1, 1));
        let is_wanted = |it: &SignedBundle| {
            (network.home(&it.bundle.id(&network).unwrap()) == Some(BUILDER)) == old_group
        };
        std::iter::repeat_with(sign).find(is_wanted).unwrap()
    };
    let sale = sale_for(&mut story, false);
    let id = story.send(&sale).unwrap();
    story.wait_ms(2000);

    assert!(story.ask(0, api::GetReceipt { id }).is_ok());
    assert_eq!(story.ask(1, api::GetReceipt { id }).err(), Some(ApiError::Unavailable));
    assert_eq!(story.ask(1, api::GetStatus { id }).err(), Some(ApiError::UnknownHome));

    // A wait for it holds up no other at the old group, and ends once the gateway has heard.
    let (other, asked_ms) = (sale_for(&mut story, true), story.now_ms());
    let waiting = story.begin(1, api::WaitForOutcome { id, timeout_ms: None });
    let other = story.send(&other).unwrap();
    assert!(story.ask(1, api::WaitForOutcome { id: other, timeout_ms: None }).unwrap().status.is_final());
    story.publish(NodeId::gateway(1));
    assert!(story.answer::<api::WaitForOutcome>(waiting).unwrap().status.is_final());
    assert!(story.now_ms() < asked_ms + 2000);
}

#[test]
fn no_builder_group_saves_what_is_its_own_only_by_a_group_that_is_merely_announced() {
    let mut story = revised_without(NodeId::gateway(1), None, |it| it.builders.push(Story::builder(1, 1)));
    let mut network = Story::network(&CASH_AND_TICKETS);
    network.builders.extend([Story::builder(1, 1), Story::builder(2, 1)]);
    story.announce(Some(Story::builder(2, 1)));

    // The stale gateway takes the first group for its home, and so would the announcement.
    let alice = Story::user(1);
    let is_wanted =
        |id: BundleId| network.home(&id) == Some(BUILDER) && network.home_among(&id, 2) != Some(BUILDER);
    let sign = || story.sign(&alice, 300, buy_seats(alice.address(), CASH, 1, 1));
    let sale = std::iter::repeat_with(sign).find(|it| is_wanted(it.bundle.id(&network).unwrap())).unwrap();

    let answer = story.ask(1, api::SendBundle { bundle: sale.clone().into() });
    assert!(matches!(answer, Err(ApiError::Refused(Refusal::Overloaded { .. }))), "{answer:?}");
    story.announce(None);
    let id = story.send(&sale).unwrap();
    story.wait_ms(2000);
    assert!(matches!(story.status(id), Status::Applied { .. }));
}

#[test]
fn an_id_whose_share_is_only_announced_has_an_unknown_home_and_is_not_in_doubt() {
    let mut network = Story::network(&CASH_AND_TICKETS);
    let mut story = Story::start(0, network.clone(), genesis(2, 100));
    network.builders.push(Story::builder(1, 1));
    story.announce(Some(Story::builder(1, 1)));

    let alice = Story::user(1);
    let [moves, stays] = [false, true].map(|stays| {
        let id = || story.sign(&alice, 300, buy_seats(alice.address(), CASH, 1, 1)).bundle.id(&network);
        std::iter::repeat_with(id).flatten().find(|id| (network.home(id) == Some(BUILDER)) == stays).unwrap()
    });
    assert_eq!(story.ask(0, api::GetStatus { id: moves }), Err(ApiError::UnknownHome));
    let items = story.ask(0, api::GetStatuses { ids: vec![moves, stays] }).unwrap();
    let statuses: Vec<_> = items.into_iter().map(|item| item.0.map(|report| report.status)).collect();
    assert_eq!(statuses, [Err(ApiError::UnknownHome), Ok(Status::Unknown)]);
}

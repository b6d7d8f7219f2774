//! A builder group is overridden on a replica that has a link, but not the decisions that a ledger has settled.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use sb_client::api::GetPart;
use sb_group::Message;
use sb_protocol::{BundleId, NodeId, PartStatus, Status};
use sb_sim::Story;
use tracing::{Event, Level, Metadata, Subscriber, span};

use crate::{
    BUILDER, CASH, CASH_AND_TICKETS, TICKETS, buy_seats, genesis, is_certificate, is_offer, messages::is_vote,
};

/// Counts the errors that ledgers log with a bundle's id.
struct Reports(Arc<AtomicUsize>);

impl Subscriber for Reports {
    fn enabled(&self, metadata: &Metadata) -> bool {
        *metadata.level() == Level::ERROR && metadata.fields().field("id").is_some()
    }
    fn event(&self, _: &Event) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

/// What came of one purchase.
#[derive(Debug)]
struct Ending {
    status: Status,
    is_paid: bool,
    has_ticket: bool,
    /// How often a ledger has logged that a bundle may be half applied.
    reports: usize,
}

/// The survivor hears nothing from the link's offers on, or unless it `has_link` from just before. `loses` picks
/// what else is lost in that slot. The other two replicas then die. The survivor cannot reach `CASH` for
/// `apart_ms` after its override.
fn override_after(
    has_link: bool,
    loses: fn(NodeId, NodeId, Option<&Message>) -> bool,
    apart_ms: u64,
) -> Ending {
    let reports = Arc::new(AtomicUsize::new(0));
    let _guard = tracing::subscriber::set_default(Reports(reports.clone()));
    let mut story = Story::start(0, Story::network(&CASH_AND_TICKETS), genesis(2, 100));
    let (alice, leader, mut lost) = (Story::user(1), story.leader(BUILDER), story.members(BUILDER));
    let survivor = lost.remove(lost.iter().position(|&id| id != leader).unwrap());
    let purchase = story.sign(&alice, 60, buy_seats(alice.address(), CASH, 1, 1));
    story.wait_until_slot_age(500);
    story.close_slot();
    let id: BundleId = story.send(&purchase).unwrap();

    story.wait_ms(100);
    let mut is_cut = !has_link;
    story.lose(move |_, from, to, message| {
        is_cut |= is_offer(message);
        is_cut && ([from, to].contains(&survivor) || loses(from, to, message))
    });
    story.wait_until_slot_age(0);
    story.wait_until_slot_age(900);
    lost.into_iter().for_each(|id| story.kill(id));
    story.heal();
    story.wait_ms(3000);

    let until_ms = story.now_ms() + apart_ms;
    story.lose(move |now_ms, from, to, _| (from.group, to.group) == (BUILDER, CASH) && now_ms < until_ms);
    story.begin_recovery(survivor);
    story.wait_ms(70_000);
    let [is_paid, has_ticket] = [CASH, TICKETS]
        .map(|ledger| matches!(story.ask(0, GetPart { ledger, id }).unwrap(), PartStatus::Included { .. }));
    Ending { status: story.status(id), is_paid, has_ticket, reports: reports.load(Ordering::Relaxed) }
}

/// The lost leader committed the purchase, and only `CASH` heard so.
fn after_a_lost_commit(has_link: bool, apart_ms: u64) -> Ending {
    override_after(has_link, |_, to, message| to.group == TICKETS && is_certificate(message), apart_ms)
}

#[test]
fn a_bundle_that_one_ledger_has_applied_is_not_voided_because_that_ledger_is_late_after_an_override() {
    for apart_ms in [0, 1000] {
        let ending = after_a_lost_commit(true, apart_ms);
        assert!(ending.is_paid && ending.has_ticket, "apart for {apart_ms} ms: {ending:?}");
    }
}

/// Every ledger answers, and one of them holds the group's own signed word that it is committed.
#[test]
fn a_bundle_that_one_ledger_has_applied_is_not_voided_with_a_link_that_the_survivor_lacks() {
    let ending = after_a_lost_commit(false, 0);
    assert!(ending.is_paid && ending.has_ticket, "{ending:?}");
}

/// What a ledger had already settled stays, and is logged if the new decision differs.
#[test]
fn a_bundle_that_an_override_leaves_half_applied_is_logged() {
    for has_link in [false, true] {
        let ending = after_a_lost_commit(has_link, 1000);
        assert!(ending.is_paid == ending.has_ticket || ending.reports > 0, "has_link {has_link}: {ending:?}");
    }
}

/// One vote came too late for the lost leader, and both ledgers have settled the purchase as void.
#[test]
fn a_bundle_that_all_its_ledgers_have_voided_is_not_called_applied_after_an_override() {
    let is_late_vote = |from: NodeId, _, message: Option<&Message>| from.group == TICKETS && is_vote(message);
    let ending = override_after(true, is_late_vote, 0);
    let is_applied = matches!(ending.status, Status::Applied { .. });
    assert!([ending.is_paid, ending.has_ticket] == [is_applied; 2], "{ending:?}");
}

/// Both ledgers have applied the purchase, and either would say so if it were asked.
#[test]
fn a_bundle_that_all_its_ledgers_have_applied_is_not_failed_after_an_override() {
    let ending = override_after(false, |_, _, _| false, 0);
    assert!(ending.is_paid && ending.has_ticket, "the story needs it to have landed: {ending:?}");
    assert!(matches!(ending.status, Status::Applied { .. }), "{ending:?}");
}

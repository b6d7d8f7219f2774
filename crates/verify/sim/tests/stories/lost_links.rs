//! A builder group is overridden on a replica that is some way behind, or whose log ends in a deposed leader's word.

use std::{cell::RefCell, rc::Rc};

use sb_client::{
    ApiError,
    api::{
        Cancel, GetBlock, GetCertificate, GetPart, GetReceipt, GetSeatOwner, GetStatus, SendBundle,
        WaitForOutcome,
    },
};
use sb_group::{Message, Request, Response, Trouble};
use sb_protocol::{BundleId, Decision, Name, Network, NodeId, PartStatus, SignedBundle, Status, Step};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, CASH_AND_TICKETS, FEES, GATEWAYS, GIG, PAYMENTS, SHOP, THREE_LEDGERS, TICKETS, buy_seats,
    clocks::HOUR_MS,
    genesis, is_certificate, is_offer,
    machines::{boot, follower, kill, kill_all_but, kill_peers, override_on},
    messages::{is_vote, request},
};

/// A story of three ledgers, and a follower of its builder group.
pub(crate) fn start(network: Network) -> (Story, NodeId) {
    let mut story = Story::start(0, network, genesis(8, 100));
    let follower = follower(&mut story, BUILDER);
    story.wait_until_slot_age(500);
    (story, follower)
}

/// The user with this number buys the seat with it.
pub(crate) fn purchase(story: &mut Story, number: u64, lifetime_s: u32) -> SignedBundle {
    let buyer = Story::user(number);
    story.sign(&buyer, lifetime_s, buy_seats(buyer.address(), CASH, number as u32, 1))
}

pub(crate) fn buy(story: &mut Story, number: u64) -> BundleId {
    let purchase = purchase(story, number, 60);
    story.send(&purchase).unwrap()
}

/// Whether each of `ledgers` has applied its part, and then whether the status says so.
pub(crate) fn ending<const N: usize>(
    story: &mut Story,
    id: BundleId,
    ledgers: [Name; N],
) -> ([bool; N], bool) {
    let has_part = |ledger| matches!(story.ask(0, GetPart { ledger, id }), Ok(PartStatus::Included { .. }));
    (ledgers.map(has_part), matches!(story.status(id), Status::Applied { .. }))
}

pub(crate) fn assert_applied(story: &mut Story, id: BundleId) {
    assert_eq!(ending(story, id, [CASH, TICKETS]), ([true; 2], true), "{:?}", story.status(id));
}

/// Overrides the group while it cannot reach the ledgers. From the first moment, `id` has no status but the one that was told.
fn override_apart_from_the_ledgers(story: &mut Story, survivor: NodeId, id: BundleId) {
    let told = story.status(id);
    kill_all_but(story, survivor);
    story.lose(|_, from, to, _| from.group == BUILDER && [CASH, FEES, TICKETS].contains(&to.group));
    story.begin_recovery(survivor);
    assert_only_told(story, id, told);
    story.heal();
    story.wait_ms(5000);
}

/// Asks a thousand times while a recovery goes on. The group may be slow, but must answer in the end.
#[track_caller]
pub(crate) fn assert_only_told(story: &mut Story, id: BundleId, told: Status) {
    for _ in 0..1000 {
        let heard = story.ask(0, GetStatus { id }).map(|report| report.status);
        assert!([Ok(told), Err(ApiError::Unavailable)].contains(&heard), "{heard:?}");
        story.wait_ms(5);
    }
    assert_eq!(story.status(id), told);
}

/// For `duration_ms`, the `liars` tell the builder group that they know nothing of whatever it asks.
fn deny_everything_for(story: &mut Story, liars: &'static [Name], duration_ms: u64) {
    let lies = Rc::new(RefCell::new(Vec::new()));
    let (told, mut serials) = (lies.clone(), Vec::new());
    story.lose(move |_, from, to, message| {
        let Some(&Message::Answer { serial, stamp, .. }) = message else { return false };
        let is_caught = liars.contains(&from.group) && to.group == BUILDER && !serials.contains(&serial);
        if is_caught {
            serials.push(serial);
            let response = Response::Trouble([Trouble::NotFound, Trouble::Pruned][serials.len() % 2]);
            told.borrow_mut().push((from, to, Message::Answer { serial, stamp, response }));
        }
        is_caught
    });
    for _ in 0..duration_ms {
        story.wait_ms(1);
        lies.take().into_iter().for_each(|(from, to, message)| story.forge(from, to, &message));
    }
    story.heal();
}

pub(crate) fn pay_twice(story: &mut Story, number: u64) -> SignedBundle {
    let payer = Story::user(number);
    story.sign(&payer, 60, [CASH, FEES].map(|ledger| Step::transfer(ledger, payer.address(), SHOP, 1)).into())
}

/// The ledgers have sealed a later link, so they no longer have their votes on the survivor's.
#[test]
fn a_link_that_the_survivor_has_open_stays_whole_though_a_later_one_was_sealed() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let first = buy(&mut story, 1);
    let mut is_cut = false;
    story.lose(move |_, from, to, message| {
        is_cut |= is_offer(message);
        is_cut && ([from, to].contains(&survivor) || to.group == TICKETS && is_certificate(message))
    });
    story.wait_ms(1000);
    buy(&mut story, 2);
    story.wait_ms(1000);
    override_on(&mut story, survivor);
    assert_applied(&mut story, first);
}

#[test]
fn bundles_that_the_survivor_never_had_are_whole_and_stay_applied_when_they_are_sent_again() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let deaf_from_ms = story.now_ms() + 3000;
    story.lose(move |now_ms, from, to, message| {
        [from, to].contains(&survivor)
            || now_ms > deaf_from_ms && to.group == TICKETS && is_certificate(message)
    });
    let purchases: Vec<_> = (1..=5).map(|number| purchase(&mut story, number, 60)).collect();
    for purchase in &purchases {
        let id = story.send(purchase).unwrap();
        story.wait_ms(1000);
        assert!(matches!(story.status(id), Status::Applied { .. }));
    }
    override_on(&mut story, survivor);
    for id in story.send_all(&purchases) {
        story.wait_ms(2000);
        assert_applied(&mut story, id);
    }
}

#[test]
fn a_ledger_that_is_down_at_an_override_stops_no_bundle_that_does_not_touch_it() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let purchase = buy(&mut story, 1);
    let mut is_cut = false;
    story.lose(move |_, from, to, message| {
        is_cut |= is_offer(message);
        is_cut && ([from, to].contains(&survivor) || to.group == CASH && is_certificate(message))
    });
    story.wait_ms(1000);
    let tickets = story.members(TICKETS);
    tickets.iter().for_each(|&id| story.kill(id));
    override_on(&mut story, survivor);

    let bob = Story::user(2);
    let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, bob.address(), SHOP, 1));
    let payments = story.sign(&bob, 30, steps.into());
    let payments = story.send(&payments).unwrap();
    story.wait_ms(3000);
    assert!(matches!(story.status(payments), Status::Applied { .. }), "{:?}", story.status(payments));

    // The purchase outlives its expiry, since the ledger that is down may have applied it.
    story.wait_ms(70_000);
    tickets.iter().for_each(|&id| story.boot(id));
    story.wait_ms(5000);
    assert_applied(&mut story, purchase);
}

/// The leader is cut off with its link open, and logs that it closes it. The next leader commits the link.
#[test]
fn a_deposed_leaders_close_does_not_void_what_a_ledger_has_applied() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    let (survivor, id) = (story.leader(BUILDER), buy(&mut story, 1));
    let mut cut_at_ms = u64::MAX;
    story.lose(move |now_ms, from, to, message| {
        if is_offer(message) {
            cut_at_ms = cut_at_ms.min(now_ms + 500);
        }
        let is_cut = now_ms >= cut_at_ms && [from, to].contains(&survivor);
        is_cut || to == survivor && is_vote(message) || to.group == TICKETS && is_certificate(message)
    });
    story.wait_ms(3000);
    assert!(matches!(story.status(id), Status::Applied { .. }), "the story needs a commit");
    override_on(&mut story, survivor);
    assert_applied(&mut story, id);
}

/// Bob buys a seat with fees that Alice pays him. Only the ledger of the seat has settled, and hers does not touch that.
fn lose_a_chain() -> (Story, NodeId, Vec<BundleId>) {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let ids = send_a_chain(&mut story, vec![survivor]);
    (story, survivor, ids)
}

pub(crate) fn send_a_chain(story: &mut Story, cut_off: Vec<NodeId>) -> Vec<BundleId> {
    story.lose(move |_, from, to, message| {
        cut_off.contains(&from) || cut_off.contains(&to) || to.group != TICKETS && is_certificate(message)
    });
    let (alice, bob) = (Story::user(1), Story::user(100));
    let gifts = [CASH, FEES].map(|ledger| Step::transfer(ledger, alice.address(), bob.address(), 1));
    let chain =
        [story.sign(&alice, 60, gifts.into()), story.sign(&bob, 60, buy_seats(bob.address(), FEES, 1, 1))];
    let ids = story.send_all(&chain);
    story.wait_ms(1000);
    assert_eq!(story.tally(&ids), [("applied", 2)].into(), "the story needs a chain");
    ids
}

#[test]
fn what_an_applied_bundle_comes_after_is_committed_with_it() {
    let (mut story, survivor, ids) = lose_a_chain();
    override_on(&mut story, survivor);
    assert_eq!(ending(&mut story, ids[0], [CASH, FEES]), ([true; 2], true));
    assert_eq!(ending(&mut story, ids[1], [FEES, TICKETS]), ([true; 2], true));
}

#[test]
fn an_applied_bundle_does_not_expire_while_no_ledger_can_say_that_it_is() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let purchase = purchase(&mut story, 1, 10);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(100);
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    story.wait_ms(1000);
    kill_all_but(&mut story, survivor);
    story.lose(|_, from, to, _| from.group == BUILDER && [CASH, TICKETS].contains(&to.group));
    story.begin_recovery(survivor);
    story.wait_ms(30_000);
    story.heal();
    story.wait_ms(3000);
    assert_applied(&mut story, id);
}

#[test]
fn a_survivor_that_restarts_goes_on_with_the_lost_links() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group == TICKETS && is_certificate(message)
    });
    let id = buy(&mut story, 1);
    story.wait_ms(1000);
    kill_all_but(&mut story, survivor);
    story.lose(|_, _, _, message| is_certificate(message));
    story.begin_recovery(survivor);
    story.wait_ms(3000);
    story.kill(survivor);
    story.revise(|network| network.builders[0].members = vec![survivor.number]);
    story.heal();
    story.boot(survivor);
    story.publish(survivor);
    story.wait_ms(8000);
    assert_applied(&mut story, id);
}

/// The builder group has all of its link, and the ledger that has applied its part has pruned that block.
#[test]
fn a_link_that_the_survivor_has_decided_needs_no_ledgers_history() {
    let (mut story, _) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
    let (survivor, purchase) = (story.leader(BUILDER), purchase(&mut story, 1, 300));
    let id = story.send(&purchase).unwrap();
    story.wait_ms(30_000);
    kill_peers(&mut story, survivor);
    story.wait_ms(3000);
    story.heal();
    story.begin_recovery(survivor);
    story.wait_ms(5000);
    assert_applied(&mut story, id);
}

/// The leader's last entries reach no follower, and the votes in them commit its link. The next leader gets none
/// of the votes in time, and the purchase expires.
#[test]
fn a_deposed_leaders_commit_is_not_told_after_an_override_if_the_ledgers_have_voided_it() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    let (survivor, purchase) = (story.leader(BUILDER), purchase(&mut story, 1, 3));
    let id = story.send(&purchase).unwrap();
    let mut is_offered = false;
    story.lose(move |_, from, to, message| {
        is_offered |= is_offer(message);
        is_offered && [from, to].contains(&survivor) && from.group == to.group
            || to != survivor && is_vote(message)
    });
    story.wait_ms(6000);
    assert_eq!(story.tally(&[id]), [("expired", 1)].into(), "the story needs it to fail");
    override_apart_from_the_ledgers(&mut story, survivor, id);
    assert_eq!(ending(&mut story, id, [CASH, TICKETS]), ([false; 2], false));
}

/// The leader's last entry reaches no follower, and fails a purchase that the next leader lands.
#[test]
fn a_deposed_leaders_failure_is_not_told_after_an_override_if_the_ledgers_have_applied_the_bundle() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    let (survivor, buyer) = (story.leader(BUILDER), Story::user(100));
    let id = buy(&mut story, 100);
    story.wait_until_slot_age(990);
    story.lose(move |_, from, to, _| match to.group {
        BUILDER => from.group == BUILDER && [from, to].contains(&survivor),
        ledger => from.group == BUILDER && from != survivor && ledger == CASH,
    });
    story.wait_ms(500);
    let gift = vec![Step::transfer(CASH, Story::user(1).address(), buyer.address(), 1)];
    let gift = story.sign(&Story::user(1), 60, gift);
    story.send(&gift).unwrap();
    story.wait_ms(1000);
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    story.wait_ms(4000);
    assert_applied(&mut story, id);
    override_apart_from_the_ledgers(&mut story, survivor, id);
    assert_applied(&mut story, id);
}

#[test]
fn a_bundle_that_the_survivor_never_had_is_never_unknown_and_has_its_receipt() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group == CASH && is_certificate(message)
    });
    let purchase = purchase(&mut story, 1, 3);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(1000);
    override_apart_from_the_ledgers(&mut story, survivor, id);
    assert_applied(&mut story, id);
    let receipt = story.ask(0, GetReceipt { id }).unwrap();
    assert_eq!(receipt.verify(&Story::network(&THREE_LEDGERS)), Ok(id));
}

/// No ledger has settled the link at the override. The lost leader got no votes, and its certificate for one
/// ledger is still on its way.
fn deliver_a_lost_leaders_certificate_after_the_override(has_new_leader: bool) {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let late = Rc::new(RefCell::new(None));
    let held_up = late.clone();
    story.lose(move |_, from, to, message| {
        if is_certificate(message) && to.group == CASH {
            held_up.borrow_mut().get_or_insert((from, to, message.cloned().unwrap()));
        }
        [from, to].contains(&survivor) || is_certificate(message) || is_vote(message)
    });
    let id = buy(&mut story, 1);
    story.wait_ms(1300);
    kill_all_but(&mut story, survivor);
    story.lose(move |_, from, to, message| from == survivor && to.group == CASH && is_certificate(message));
    story.begin_recovery(survivor);
    story.wait_ms(3000);
    let (from, mut to, certificate) = late.take().unwrap();
    if has_new_leader {
        to = story.members(CASH).into_iter().find(|&id| id != to).unwrap();
        story.make_leader(to);
    }
    assert!(
        matches!(&certificate, Message::Call { request, .. }
            if matches!(&**request, Request::Settle(it) if it.ids(Decision::Void).eq([&id]))),
        "the story needs a certificate that voids it"
    );
    story.boot(from);
    story.forge(from, to, &certificate);
    story.wait_ms(100);
    story.kill(from);
    story.heal();
    story.wait_ms(3000);
    assert_applied(&mut story, id);
}

#[test]
fn a_lost_leaders_certificate_that_comes_after_the_override_splits_nothing() {
    deliver_a_lost_leaders_certificate_after_the_override(false);
}

#[test]
fn a_lost_leaders_certificate_that_comes_to_a_ledgers_next_leader_splits_nothing() {
    deliver_a_lost_leaders_certificate_after_the_override(true);
}

/// `CASH` has both bundles open. `FEES` has applied one of them.
#[test]
fn a_ledger_that_denies_what_it_has_applied_splits_no_bundle() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group == CASH && is_certificate(message)
    });
    let bundles = [purchase(&mut story, 1, 60), pay_twice(&mut story, 2)];
    let ids = story.send_all(&bundles);
    story.wait_ms(1000);
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[FEES], 5000);
    story.wait_ms(5000);
    assert_applied(&mut story, ids[0]);
    assert_eq!(ending(&mut story, ids[1], [CASH, FEES]), ([true; 2], true));
}

#[test]
fn a_lying_ledger_changes_no_outcome_that_the_survivor_has_missed() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let pauper = Story::user(100);
    let unpaid = story.sign(&pauper, 60, buy_seats(pauper.address(), CASH, 1, 1));
    let unpaid = story.send(&unpaid).unwrap();
    story.wait_ms(100);
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let payments = pay_twice(&mut story, 2);
    let payments = story.send(&payments).unwrap();
    story.wait_ms(1000);
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[FEES], 5000);
    assert_eq!(ending(&mut story, payments, [CASH, FEES]), ([true; 2], true));
    assert_eq!(story.tally(&[unpaid]), [("insufficient_funds", 1)].into());
}

fn lose_a_purchase_until_it_is_pruned(story: &mut Story, survivor: NodeId) -> BundleId {
    let purchase = purchase(story, 1, 5);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(100);
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    story.wait_ms(30_000);
    id
}

/// The survivor is far behind, and by the override every trace of the purchase is older than the retention.
#[test]
fn a_bundle_whose_ledgers_have_pruned_it_is_not_failed_after_an_override() {
    let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    let id = lose_a_purchase_until_it_is_pruned(&mut story, survivor);
    override_on(&mut story, survivor);
    assert_eq!((story.balance(CASH, SHOP), story.status(id)), (Ok(1), Status::Pruned));
}

/// The same, but the ledgers still keep the certificate of an earlier link, whose bundle could be sent again.
#[test]
fn an_older_certificate_does_not_hide_that_the_ledgers_have_pruned_a_bundle() {
    let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    let earlier = purchase(&mut story, 2, 300);
    story.send(&earlier).unwrap();
    story.wait_ms(3000);
    let id = lose_a_purchase_until_it_is_pruned(&mut story, survivor);
    override_on(&mut story, survivor);
    assert_eq!((story.balance(CASH, SHOP), story.status(id)), (Ok(2), Status::Pruned));
}

#[test]
fn a_longer_retention_does_not_hide_that_the_ledgers_have_pruned_a_bundle() {
    let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    let id = lose_a_purchase_until_it_is_pruned(&mut story, survivor);
    story.revise(|network| network.retention_s = Some(86_400));
    override_on(&mut story, survivor);
    assert_eq!((story.balance(CASH, SHOP), story.status(id)), (Ok(1), Status::Pruned));
}

/// The survivor never had the purchases, their blocks are pruned, and one of them can still be sent again.
#[test]
fn bundles_that_the_survivor_never_had_are_not_unknown_or_failed_once_their_blocks_are_pruned() {
    let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let [short, long] = [(1, 5), (2, 300)].map(|(number, lifetime_s)| {
        let purchase = purchase(&mut story, number, lifetime_s);
        story.send(&purchase).unwrap();
        story.wait_ms(1000);
        purchase
    });
    story.wait_ms(30_000);
    override_on(&mut story, survivor);
    let id = story.send(&long).unwrap();
    story.wait_ms(3000);
    assert_applied(&mut story, id);
    let id = short.bundle.id(&Story::network(&THREE_LEDGERS)).unwrap();
    assert_eq!((story.balance(CASH, SHOP), story.status(id)), (Ok(2), Status::Pruned));
    assert_eq!(story.ask(0, GetReceipt { id }).err(), Some(ApiError::Pruned), "its receipt is denied");
}

/// The group goes on for longer than the retention, while the survivor and one ledger hear nothing of it.
#[test]
fn a_ledger_keeps_its_certificate_for_as_long_as_another_has_the_link_open() {
    let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group == TICKETS && is_certificate(message)
    });
    let purchase = purchase(&mut story, 1, 300);
    let id = story.send(&purchase).unwrap();
    for _ in 0..30 {
        let payments = pay_twice(&mut story, 2);
        story.send(&payments).unwrap();
        story.wait_ms(1000);
    }
    override_on(&mut story, survivor);
    assert_applied(&mut story, id);
}

/// The ledgers go on for longer than their retention before the operator acts.
#[test]
fn a_lost_link_stays_whole_though_the_ledger_that_applied_it_prunes_its_blocks() {
    let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group == TICKETS && is_certificate(message)
    });
    let purchase = purchase(&mut story, 1, 300);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(1000);
    kill_all_but(&mut story, survivor);
    story.wait_ms(30_000);
    override_on(&mut story, survivor);
    assert_applied(&mut story, id);
}

/// `CASH` has applied a bundle that `FEES` has open. `FEES` cannot settle that link while `TICKETS` is silent,
/// and meanwhile `CASH` settles more links than it has room to keep the certificates of.
#[test]
fn a_lost_link_stays_whole_however_many_are_settled_while_a_ledger_is_silent() {
    let network = Network { slot_ms: 100, retention_s: Some(8), ..Story::network(&THREE_LEDGERS) };
    let mut story = Story::start(0, network, genesis(8, 10_000));
    let survivor = follower(&mut story, BUILDER);
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group != CASH && is_certificate(message)
    });
    let (bob, carol) = (Story::user(2), Story::user(3));
    let bundles = [pay_twice(&mut story, 1), story.sign(&bob, 60, buy_seats(bob.address(), FEES, 1, 1))];
    story.send_all(&bundles);
    story.wait_ms(1000);
    kill_all_but(&mut story, survivor);
    story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, TICKETS));
    story.begin_recovery(survivor);
    story.wait_ms(3000);
    for _ in 0..5500 {
        let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, carol.address(), SHOP, 1));
        let payments = story.sign(&carol, 590, steps.into());
        story.begin(0, SendBundle { bundle: payments.into() });
        story.wait_ms(100);
    }
    story.heal();
    story.kill(survivor);
    story.revise(|network| network.builders[0].members = vec![survivor.number]);
    story.boot(survivor);
    story.publish(survivor);
    story.wait_ms(8000);
    assert_eq!(
        [CASH, FEES].map(|ledger| story.balance(ledger, Story::user(1).address())),
        [Ok(9999), Ok(9999)]
    );
    assert!(story.balance(CASH, SHOP).unwrap() > 5000, "the story needs that many links");
}

#[test]
fn a_survivor_that_has_lost_nothing_serves_the_certificates_of_its_last_link() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let id = buy(&mut story, 1);
    let Status::Applied { at: link } = story.ask(0, WaitForOutcome { id, timeout_ms: None }).unwrap().status
    else {
        panic!("the story needs a commit")
    };
    let decisions = |story: &mut Story| {
        [CASH, TICKETS]
            .map(|ledger| story.ask(0, GetCertificate { group: BUILDER, link, ledger }))
            .map(|heard| heard.map(|it| (it.link, it.parts, it.signature)))
    };
    let before = decisions(&mut story);
    story.wait_ms(20);
    override_on(&mut story, survivor);
    assert!(before.iter().all(Result::is_ok));
    assert_eq!(decisions(&mut story), before);
}

/// With short slots, several links are decided between two entries of housekeeping.
#[test]
fn what_the_survivors_earlier_links_have_applied_stays_applied() {
    let (mut story, survivor) = start(Network { slot_ms: 100, ..Story::network(&THREE_LEDGERS) });
    let mut ids = Vec::new();
    story.wait_for("the housekeeping", |story| story.now_ms() % 1000 == 700);
    for number in 1..=5 {
        ids.push(buy(&mut story, number));
        story.wait_ms(120);
    }
    override_on(&mut story, survivor);
    assert_eq!(story.tally(&ids), [("applied", 5)].into());
}

#[test]
fn a_large_lost_link_is_finished() {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(2, 100_000));
    let survivor = follower(&mut story, BUILDER);
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group != CASH && is_certificate(message)
    });
    let alice = Story::user(1);
    let steps = |seat| {
        [buy_seats(alice.address(), CASH, seat, 1), vec![Step::transfer(FEES, alice.address(), SHOP, 1)]]
            .concat()
    };
    let purchases: Vec<_> = (1..=5000).map(|seat| story.sign(&alice, 60, steps(seat))).collect();
    story.wait_until_slot_age(100);
    let ids = story.send_all(&purchases);
    story.wait_ms(1500);
    assert_eq!(story.tally(&ids), [("applied", 5000)].into());
    override_on(&mut story, survivor);
    assert_eq!(story.tally(&ids), [("applied", 5000)].into());
    assert_eq!([CASH, FEES].map(|ledger| story.balance(ledger, SHOP)), [Ok(5000), Ok(5000)]);
    assert_applied(&mut story, ids[4999]);
}

/// The survivor learns of it only after its id has left memory.
#[test]
fn a_bundle_that_landed_under_a_lost_leader_is_not_called_never_saved() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let purchase = purchase(&mut story, 1, 3);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(2000);
    assert_applied(&mut story, id);
    kill_all_but(&mut story, survivor);
    let heard_from_ms = story.now_ms() + 25_000;
    story.lose(move |now_ms, from, to, _| {
        now_ms < heard_from_ms && to == survivor && [CASH, TICKETS].contains(&from.group)
    });
    story.begin_recovery(survivor);
    for _ in 0..40 {
        let report = story.ask(0, sb_client::api::GetStatus { id });
        assert_ne!(report.map(|it| it.status), Ok(Status::Never));
        story.wait_ms(1000);
    }
}

/// A new ledger starts at `age_ms` into a slot, and applies a purchase that neither the survivor nor the tickets
/// ledger hears the end of. `None` unless that is in its first block.
fn lose_a_first_link(retention_s: Option<u32>, age_ms: u64) -> Option<(Story, NodeId, BundleId)> {
    let (mut story, survivor) = start(Network { retention_s, ..Story::network(&CASH_AND_TICKETS) });
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group == TICKETS && is_certificate(message)
    });
    story.revise(|network| network.ledgers.extend(Story::network(&[(PAYMENTS, 1)]).ledgers));
    kill(&mut story, &[FEES]);
    story.wait_for("the revision", |story| story.has_committed(BUILDER));
    let alice = Story::user(1);
    let purchase = story.sign(&alice, 60, buy_seats(alice.address(), FEES, 1, 1));
    let id = story.send(&purchase).unwrap();
    story.wait_until_slot_age(age_ms);
    boot(&mut story, &[FEES]);
    story.wait_ms(3000);
    let part = story.ask(0, GetPart { ledger: FEES, id });
    matches!(part, Ok(PartStatus::Included { height: 1, .. })).then_some((story, survivor, id))
}

#[test]
fn a_lost_link_in_a_new_ledgers_first_block_is_finished() {
    // A first block has a link only if the ledger's first leader comes just as a slot begins.
    let lost = (0..1000).rev().step_by(10).find_map(|age_ms| lose_a_first_link(None, age_ms));
    let (mut story, survivor, id) = lost.expect("no first block has a link");
    override_on(&mut story, survivor);
    assert_eq!(ending(&mut story, id, [FEES, TICKETS]), ([true; 2], true));
}

fn assert_chain_is_whole(story: &mut Story, ids: &[BundleId]) {
    assert_eq!(ending(story, ids[0], [CASH, FEES]), ([true; 2], true));
    assert_eq!(ending(story, ids[1], [FEES, TICKETS]), ([true; 2], true));
}

/// Bob's payment has landed, and so do a new single and a new bundle on its ledger.
fn assert_paid_and_serving(story: &mut Story, bobs: BundleId) {
    assert_eq!(ending(story, bobs, [FEES, TICKETS]), ([true; 2], true), "Bob has his seat and has not paid");
    let carol = Story::user(3);
    let steps =
        [vec![Step::transfer(FEES, carol.address(), SHOP, 1)], buy_seats(carol.address(), FEES, 3, 1)];
    let new = steps.map(|steps| story.sign(&carol, 60, steps));
    let new = story.send_all(&new);
    story.wait_ms(2000);
    assert_eq!(story.tally(&new), [("applied", 2)].into());
}

/// Bob's payment needs Alice's gift, which touches `CASH`.
#[test]
fn a_ledger_that_denies_a_lost_link_splits_no_bundle_that_does_not_touch_it() {
    let (mut story, survivor, ids) = lose_a_chain();
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[CASH], 5000);
    story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, CASH));
    assert_paid_and_serving(&mut story, ids[1]);
    story.heal();
    story.wait_ms(5000);
    assert_chain_is_whole(&mut story, &ids);
}

/// The survivor has the chain's link and a later one, and no ledger has settled either.
#[test]
fn a_lie_voids_nothing_of_a_link_that_the_survivor_is_sure_of() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(|_, _, _, message| is_certificate(message));
    let (alice, bob) = (Story::user(1), Story::user(100));
    let gifts = [CASH, FEES].map(|ledger| Step::transfer(ledger, alice.address(), bob.address(), 1));
    let chain =
        [story.sign(&alice, 60, gifts.into()), story.sign(&bob, 60, buy_seats(bob.address(), FEES, 1, 1))];
    let ids = story.send_all(&chain);
    story.wait_ms(1000);
    buy(&mut story, 2);
    story.wait_ms(3000);
    assert_eq!(story.tally(&ids), [("applied", 2)].into(), "the story needs a chain");
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[CASH], 5000);
    story.wait_ms(5000);
    assert_chain_is_whole(&mut story, &ids);
}

/// The chain of [`lose_a_chain`], which `CASH` loses too, since it is overridden on a replica that never had it.
fn lose_a_chain_on_its_ledger_too(is_ledger_first: bool) -> (Story, Vec<BundleId>) {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let (leader, mut lost) = (story.leader(CASH), story.members(CASH));
    let behind = lost.remove(lost.iter().position(|&id| id != leader).unwrap());
    let ids = send_a_chain(&mut story, vec![survivor, behind]);
    lost.into_iter().for_each(|id| story.kill(id));
    kill_all_but(&mut story, survivor);
    for id in if is_ledger_first { [behind, survivor] } else { [survivor, behind] } {
        story.begin_recovery(id);
        story.wait_ms(5000);
    }
    (story, ids)
}

#[test]
fn a_ledger_that_has_lost_a_lost_link_too_splits_no_bundle_that_does_not_touch_it() {
    for is_ledger_first in [false, true] {
        let (mut story, ids) = lose_a_chain_on_its_ledger_too(is_ledger_first);
        assert_eq!(ending(&mut story, ids[1], [FEES, TICKETS]), ([true; 2], true));
    }
}

#[test]
fn a_link_stays_whole_though_a_ledger_denies_it_before_and_after_its_own_override() {
    let (mut story, survivor, ids) = lose_a_chain();
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[CASH], 70_000);
    story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, CASH));
    assert_paid_and_serving(&mut story, ids[1]);

    let leader = story.leader(CASH);
    kill_peers(&mut story, leader);
    story.wait_ms(3000);
    story.begin_recovery(leader);
    deny_everything_for(&mut story, &[CASH], 5000);
    assert_eq!(ending(&mut story, ids[1], [FEES, TICKETS]), ([true; 2], true));
}

#[test]
fn a_link_stays_whole_though_a_ledger_denies_it_that_was_overridden_earlier() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let leader = story.leader(CASH);
    kill_peers(&mut story, leader);
    story.wait_ms(3000);
    story.begin_recovery(leader);
    story.wait_ms(5000);
    let ids = send_a_chain(&mut story, vec![survivor]);
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[CASH], 5000);
    story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, CASH));
    assert_paid_and_serving(&mut story, ids[1]);
}

/// The certificates reach no ledger, and the purchase expires before the override.
#[test]
fn a_bundle_that_was_told_as_applied_lands_though_no_ledger_had_settled_it() {
    for is_saved in [false, true] {
        let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
        let cut_ms = story.now_ms() + if is_saved { 100 } else { 0 };
        story.lose(move |now_ms, from, to, message| {
            now_ms >= cut_ms && [from, to].contains(&survivor) || is_certificate(message)
        });
        let purchase = purchase(&mut story, 1, 3);
        let id = story.send(&purchase).unwrap();
        story.wait_ms(5000);
        assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "the story needs a commit");
        override_on(&mut story, survivor);
        assert_applied(&mut story, id);
    }
}

/// Both ledgers have the purchase open. The leader hears no vote, and they hear no certificate.
#[test]
fn a_void_bundle_stays_failed_after_an_override_whether_or_not_a_ledger_had_settled_it() {
    for is_settled in [false, true] {
        let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
        let heard_ms = story.now_ms() + if is_settled { 10_000 } else { 60_000 };
        story.lose(move |now_ms, from, to, message| {
            let is_deaf = to.group == TICKETS || now_ms < heard_ms;
            [from, to].contains(&survivor) || is_vote(message) || is_deaf && is_certificate(message)
        });
        let purchase = purchase(&mut story, 1, 5);
        let id = story.send(&purchase).unwrap();
        story.wait_ms(1300);
        let cancellation = Story::user(1).cancel(purchase.bundle.network, id);
        story.ask(0, Cancel { cancellation }).unwrap();
        story.wait_ms(12_000);
        assert!(matches!(story.status(id), Status::Failed(_)));
        override_on(&mut story, survivor);
        assert_eq!(ending(&mut story, id, [CASH, TICKETS]), ([false; 2], false));
    }
}

/// The survivor has Alice's purchase pending. Both ledgers have sealed it, and only those `settling` hear its outcome.
fn lose_a_pending_purchase(story: &mut Story, cut_off: Vec<NodeId>, settling: &'static [Name]) -> BundleId {
    let id = buy(story, 1);
    story.wait_ms(100);
    story.lose(move |_, from, to, message| {
        let is_deaf = !settling.contains(&to.group) && is_certificate(message);
        is_deaf || cut_off.contains(&from) || cut_off.contains(&to)
    });
    story.wait_ms(1000);
    id
}

/// Both ledgers have the purchase open, and deny it. `FEES` is down, and the survivor restarts.
#[test]
fn a_committed_bundle_lands_though_all_its_ledgers_deny_it_after_an_override() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let id = lose_a_pending_purchase(&mut story, vec![survivor], &[]);
    kill_all_but(&mut story, survivor);
    kill(&mut story, &[FEES]);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[CASH, TICKETS], 3000);
    story.lose(|_, _, _, message| is_certificate(message));
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
    story.wait_ms(1000);
    story.kill(survivor);
    story.wait_ms(1000);
    story.heal();
    story.boot(survivor);
    story.wait_ms(8000);
    assert_applied(&mut story, id);
}

#[test]
fn a_bundle_stays_applied_after_an_override_though_one_ledger_denies_it_and_the_other_is_down() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let id = lose_a_pending_purchase(&mut story, vec![survivor], &[CASH, TICKETS]);
    kill_all_but(&mut story, survivor);
    kill(&mut story, &[CASH]);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[TICKETS], 3000);
    story.wait_ms(70_000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "Alice was told that it is applied");
}

/// `TICKETS` is overridden too, on a replica that never had the purchase. `CASH` has applied it, and is not yet heard.
fn hear_only_the_ledger_that_has_lost_its_part() -> (Story, BundleId) {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let (leader, mut lost) = (story.leader(TICKETS), story.members(TICKETS));
    let behind = lost.remove(lost.iter().position(|&id| id != leader).unwrap());
    let id = lose_a_pending_purchase(&mut story, vec![survivor, behind], &[CASH, TICKETS]);
    lost.into_iter().for_each(|id| story.kill(id));
    kill_all_but(&mut story, survivor);
    story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, CASH));
    [behind, survivor].into_iter().for_each(|id| story.begin_recovery(id));
    story.wait_ms(10_000);
    (story, id)
}

#[test]
fn a_bundle_that_one_ledger_has_applied_is_not_called_overridden_on_the_word_of_another() {
    let (mut story, id) = hear_only_the_ledger_that_has_lost_its_part();
    assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "Alice was told that it is applied");
    story.heal();
    story.wait_ms(5000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
}

fn assert_not_failed_though_paid(story: &mut Story, id: BundleId) {
    let part = story.ask(0, GetPart { ledger: CASH, id });
    assert!(matches!(part, Ok(PartStatus::Included { .. })), "the story needs a payment");
    let told = story.ask(0, GetStatus { id }).map(|report| report.status);
    story.heal();
    story.wait_ms(5000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
    if let Ok(Status::Failed(failure)) = told {
        panic!("Alice has paid, and is told {:?}", failure.reason);
    }
}

#[test]
fn a_bundle_that_one_ledger_has_applied_does_not_expire_on_the_word_of_another() {
    let (mut story, id) = hear_only_the_ledger_that_has_lost_its_part();
    story.wait_ms(60_000);
    assert_not_failed_though_paid(&mut story, id);
}

#[test]
fn a_bundle_that_one_ledger_has_applied_is_not_cancelled_on_the_word_of_another() {
    let (mut story, id) = hear_only_the_ledger_that_has_lost_its_part();
    let cancellation = Story::user(1).cancel(Story::network(&THREE_LEDGERS).name, id);
    let _may_be_in_doubt = story.ask(0, Cancel { cancellation });
    assert_not_failed_though_paid(&mut story, id);
}

/// The same, but the survivor never had the purchase, and takes it for a new one.
#[test]
fn a_bundle_that_one_ledger_has_applied_does_not_fail_on_the_word_of_another_when_it_is_sent_again() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let (leader, mut lost) = (story.leader(TICKETS), story.members(TICKETS));
    let behind = lost.remove(lost.iter().position(|&id| id != leader).unwrap());
    story.lose(move |_, from, to, _| [from, to].iter().any(|it| [survivor, behind].contains(it)));
    let purchase = purchase(&mut story, 1, 30);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(1000);
    lost.into_iter().for_each(|id| story.kill(id));
    kill_all_but(&mut story, survivor);
    story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, CASH));
    [behind, survivor].into_iter().for_each(|id| story.begin_recovery(id));
    story.wait_ms(10_000);
    story.send(&purchase).unwrap();
    story.wait_ms(30_000);
    assert_not_failed_though_paid(&mut story, id);
}

/// `TICKETS` seals the purchase in each slot, and its votes are lost. Or it stops after the first.
#[test]
fn a_void_bundle_expires_and_can_be_cancelled_while_one_of_its_ledgers_is_down() {
    for (is_down, is_cancelled) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut story, _) = start(Story::network(&THREE_LEDGERS));
        story.lose(|_, from, _, message| from.group == TICKETS && is_vote(message));
        let purchase = purchase(&mut story, 1, 6);
        let id = story.send(&purchase).unwrap();
        story.wait_ms(700);
        story.members(TICKETS).into_iter().filter(|_| is_down).for_each(|id| story.kill(id));
        for _ in 0..if is_cancelled { 10 } else { 0 } {
            let cancellation = Story::user(1).cancel(purchase.bundle.network, id);
            story.ask(0, Cancel { cancellation }).unwrap();
            story.wait_ms(100);
        }
        story.wait_ms(if is_cancelled { 0 } else { 7000 });
        assert_eq!(story.tally(&[id]), [(if is_cancelled { "cancelled" } else { "expired" }, 1)].into());
    }
}

/// A link stays open on `FEES`, which is silent. Carol's later purchase is void.
#[test]
fn a_void_bundle_expires_after_an_override_while_an_earlier_link_stays_open() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, message| [from, to].contains(&survivor) || is_certificate(message));
    let bundles = [purchase(&mut story, 1, 60), pay_twice(&mut story, 2)];
    let ids = story.send_all(&bundles);
    story.wait_ms(1000);
    kill(&mut story, &[FEES]);
    override_on(&mut story, survivor);
    story.lose(|_, from, _, message| from.group == TICKETS && is_vote(message));
    let purchase = purchase(&mut story, 3, 5);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(8000);
    assert_applied(&mut story, ids[0]);
    assert_eq!(story.tally(&[id]), [("expired", 1)].into());
}

#[test]
fn a_deposed_leaders_close_does_not_void_what_was_told_as_applied() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    let (survivor, purchase) = (story.leader(BUILDER), purchase(&mut story, 1, 3));
    let id = story.send(&purchase).unwrap();
    let mut cut_at_ms = u64::MAX;
    story.lose(move |now_ms, from, to, message| {
        if is_offer(message) {
            cut_at_ms = cut_at_ms.min(now_ms + 500);
        }
        let is_cut = now_ms >= cut_at_ms && [from, to].contains(&survivor);
        is_cut || to == survivor && is_vote(message) || is_certificate(message)
    });
    story.wait_ms(3000);
    assert!(matches!(story.status(id), Status::Applied { .. }), "the story needs a commit");
    override_on(&mut story, survivor);
    assert_eq!(ending(&mut story, id, [CASH, TICKETS]), ([true; 2], true), "it was told as applied");
}

/// The survivor's log ends in the same close, but that was committed, and its certificate for `CASH` is still on its way.
#[test]
fn the_survivors_own_certificate_from_before_the_override_splits_nothing() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    let (survivor, id) = (story.leader(BUILDER), buy(&mut story, 1));
    let late = Rc::new(RefCell::new(None));
    let held_up = late.clone();
    story.lose(move |_, from, to, message| {
        if is_certificate(message) && to.group == CASH {
            held_up.borrow_mut().get_or_insert((from, to, message.cloned().unwrap()));
        }
        is_certificate(message) || is_vote(message)
    });
    story.wait_for("the close", |_| late.borrow().is_some());
    kill(&mut story, &[BUILDER]);
    story.boot(survivor);
    story.wait_ms(3000);
    story.lose(|_, _, to, message| to.group == CASH && is_certificate(message));
    story.begin_recovery(survivor);
    story.wait_ms(3000);
    assert_eq!(
        story.ask(0, GetPart { ledger: TICKETS, id }),
        Ok(PartStatus::Absent),
        "the void is overturned"
    );
    let (from, to, certificate) = late.take().unwrap();
    story.heal();
    story.forge(from, to, &certificate);
    story.wait_ms(5000);
    assert_applied(&mut story, id);
}

#[test]
fn an_override_of_a_ledger_leaves_no_bundle_half_applied() {
    let (mut story, ids) = lose_a_chain_on_its_ledger_too(true);
    assert_ne!(ending(&mut story, ids[0], [CASH, FEES]).0, [false, true], "half of Alice's gift is lost");
}

#[test]
fn a_bundle_that_a_lost_leader_has_cancelled_does_not_land_after_an_override() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let purchase = purchase(&mut story, 1, 60);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(100);
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let cancellation = Story::user(1).cancel(purchase.bundle.network, id);
    assert!(matches!(story.ask(0, Cancel { cancellation }).unwrap().status, Status::Failed(_)));
    override_on(&mut story, survivor);
    story.send_all(&[purchase]);
    story.wait_ms(2000);
    assert_eq!(ending(&mut story, id, [CASH, TICKETS]), ([false; 2], false), "it was cancelled");
    assert_eq!(story.tally(&[id]), [("cancelled", 1)].into());
}

pub(crate) fn lose_a_cancelled_purchase() -> (Story, SignedBundle, BundleId) {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let purchase = purchase(&mut story, 1, 60);
    let id = story.send(&purchase).unwrap();
    let cancellation = Story::user(1).cancel(purchase.bundle.network, id);
    assert!(matches!(story.ask(0, Cancel { cancellation }).unwrap().status, Status::Failed(_)));
    override_on(&mut story, survivor);
    (story, purchase, id)
}

#[test]
fn a_cancelled_bundle_that_the_survivor_never_had_still_reads_as_failed() {
    let (mut story, _, id) = lose_a_cancelled_purchase();
    let status = story.status(id);
    assert!(matches!(status, Status::Failed(_)), "it was cancelled, and reads as {status:?}");
}

#[test]
fn a_bundle_that_fast_clocks_have_refused_has_no_status_after_an_override_and_can_still_land() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    let restart_with_clocks_moved = |story: &mut Story, by_ms| {
        for id in story.members(BUILDER) {
            story.kill(id);
            story.move_clock(id, by_ms);
        }
        story.wait_ms(100);
        story.members(BUILDER).into_iter().for_each(|id| story.boot(id));
        story.wait_ms(5000);
    };
    restart_with_clocks_moved(&mut story, 10_800_000);
    let purchase = purchase(&mut story, 1, 300);
    assert_eq!(story.send(&purchase), Err(ApiError::Refused(sb_protocol::Refusal::Expired)));
    story.wait_ms(1000);
    restart_with_clocks_moved(&mut story, -10_800_000);
    let survivor = story.leader(BUILDER);
    override_on(&mut story, survivor);

    let id = purchase.bundle.id(&Story::network(&THREE_LEDGERS)).unwrap();
    assert_eq!(story.status(id), Status::Unknown);
    story.send(&purchase).unwrap();
    story.wait_ms(3000);
    assert_applied(&mut story, id);
}

/// Time passes within the leader's turn, so some of these expire between their staging and their entry.
#[test]
fn no_ledger_is_sent_a_bundle_that_is_refused_as_expired() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    let staged = Rc::new(RefCell::new(Vec::new()));
    let seen = staged.clone();
    story.lose(move |_, _, _, message| {
        if let Some(Message::Call { request, .. }) = message
            && let Request::Stage { bundles, .. } = &**request
        {
            seen.borrow_mut().extend(bundles.iter().map(|it| it.bundle.salt));
        }
        false
    });
    story.stall_one_in(40);
    let (mut saved, mut refused) = (0, 0);
    for age_ms in (0..8).flat_map(|_| 950..1000) {
        story.wait_until_slot_age(age_ms);
        let purchase = purchase(&mut story, 1, 1);
        let answer = story.send(&purchase);
        saved += u32::from(answer.is_ok());
        if answer == Err(ApiError::Refused(sb_protocol::Refusal::Expired)) {
            refused += 1;
            story.wait_ms(100);
            assert!(!staged.borrow().contains(&purchase.bundle.salt), "it was staged, at {age_ms} ms");
        }
    }
    assert!(saved > 0 && refused > 0, "the story needs both: {saved} and {refused}");
}

/// Half of them have failed. The others are still staged, and their payer can afford 100.
#[test]
fn thousands_of_bundles_that_the_survivor_never_had_end_as_they_would_have() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, message| [from, to].contains(&survivor) || is_offer(message));
    let mut ids = Vec::new();
    for _ in 0..20 {
        let bundles: Vec<_> =
            (0..500).flat_map(|_| [1, 100]).map(|payer| pay_twice(&mut story, payer)).collect();
        ids.extend(story.send_all(&bundles));
        story.wait_ms(1000);
    }
    override_on(&mut story, survivor);
    assert_eq!(story.tally(&ids), [("applied", 100), ("insufficient_funds", ids.len() - 100)].into());
}

#[test]
fn a_bundle_that_the_survivor_never_had_lands_though_another_ledger_is_down() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, message| [from, to].contains(&survivor) || is_offer(message));
    let id = buy(&mut story, 1);
    story.wait_ms(500);
    kill(&mut story, &[FEES]);
    override_on(&mut story, survivor);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
    boot(&mut story, &[FEES]);
    story.wait_ms(5000);
    assert_applied(&mut story, id);
}

#[test]
fn a_bundle_stays_applied_though_its_only_settled_ledger_is_down_and_a_third_one_lies() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group == TICKETS && is_certificate(message)
    });
    let id = buy(&mut story, 1);
    story.wait_ms(1500);
    kill(&mut story, &[CASH]);
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[FEES], 5000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
    boot(&mut story, &[CASH]);
    story.wait_ms(5000);
    assert_applied(&mut story, id);
}

#[test]
fn a_bundle_that_neither_the_survivor_nor_a_ledger_had_is_not_called_unknown() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, _| {
        [from, to].contains(&survivor) || from.group == BUILDER && [CASH, TICKETS].contains(&to.group)
    });
    let id = buy(&mut story, 1);
    override_on(&mut story, survivor);
    assert_ne!(story.status(id), Status::Unknown, "it was acknowledged");
}

#[test]
fn a_cancelled_bundle_that_has_expired_by_the_override_still_reads_as_failed() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let purchase = purchase(&mut story, 1, 5);
    let id = story.send(&purchase).unwrap();
    let cancellation = Story::user(1).cancel(purchase.bundle.network, id);
    assert!(matches!(story.ask(0, Cancel { cancellation }).unwrap().status, Status::Failed(_)));
    story.wait_ms(20_000);
    override_on(&mut story, survivor);
    let status = story.status(id);
    assert!(matches!(status, Status::Failed(_)), "it was cancelled, and reads as {status:?}");
}

#[test]
fn a_cancelled_bundle_that_the_survivor_never_had_does_not_land_when_it_is_sent_again() {
    let (mut story, purchase, id) = lose_a_cancelled_purchase();
    story.send_all(&[purchase]);
    story.wait_ms(2000);
    assert_eq!(ending(&mut story, id, [CASH, TICKETS]), ([false; 2], false), "it was cancelled");
    assert_eq!(story.tally(&[id]), [("cancelled", 1)].into());
}

/// The buyer gets the money afterwards. The ledgers hear that the purchase has failed, or drop it by themselves, or still
/// have it. Every replica of theirs restarts, and so do the gateways.
#[test]
fn a_failed_bundle_that_the_survivor_never_had_does_not_land_when_it_is_sent_again() {
    for (is_forgotten, wait_ms) in [(true, 0), (false, 0), (false, 40_000)] {
        let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
        story.lose(move |_, from, to, message| {
            let forgets = matches!(message, Some(Message::Call { request, .. })
                if matches!(&**request, Request::Stage { forget, .. } if !forget.is_empty()));
            [from, to].contains(&survivor) || forgets && !is_forgotten
        });
        let unpaid = purchase(&mut story, 100, 300);
        let id = story.send(&unpaid).unwrap();
        story.wait_ms(1000);
        assert_eq!(story.tally(&[id]), [("insufficient_funds", 1)].into());
        let gift = Step::transfer(CASH, Story::user(1).address(), Story::user(100).address(), 5);
        let gift = story.sign(&Story::user(1), 60, vec![gift]);
        story.send(&gift).unwrap();
        story.wait_ms(wait_ms);
        override_on(&mut story, survivor);
        for node in [CASH, TICKETS, NodeId::gateway(0).group].map(|group| story.members(group)).concat() {
            story.kill(node);
            story.boot(node);
            story.wait_ms(1000);
        }
        // A new bundle of the same expiry is not taken for an old one.
        let mut new = purchase(&mut story, 100, 300).bundle;
        new.expires_at = unpaid.bundle.expires_at;
        story.send(&unpaid).unwrap();
        story.wait_ms(2000);
        assert_eq!(story.tally(&[id]), [("insufficient_funds", 1)].into());
        let new = story.send(&Story::user(100).sign(new)).unwrap();
        story.wait_ms(2000);
        assert_applied(&mut story, new);
        assert_eq!(ending(&mut story, id, [CASH, TICKETS]), ([false; 2], false));
    }
}

/// No ledger hears of the bundles, so none could tell the survivor that they have failed.
#[test]
fn a_bundle_that_no_ledger_has_staged_stays_cancelled_after_an_override() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || matches!(request(message), Some(Request::Stage { .. }))
    });
    let bundles = [100, 1].map(|buyer| purchase(&mut story, buyer, 60));
    let ids = story.send_all(&bundles);
    let cancellation = Story::user(1).cancel(bundles[1].bundle.network, ids[1]);
    assert!(matches!(story.ask(0, Cancel { cancellation }).unwrap().status, Status::Failed(_)));
    story.wait_ms(3000);
    override_on(&mut story, survivor);
    assert_eq!(story.send_all(&bundles), ids);
    story.wait_ms(3000);
    assert_eq!(story.tally(&ids), [("cancelled", 1), ("insufficient_funds", 1)].into());
}

/// A purchase is told as applied in a link that the survivor never had. At most `CASH` has its certificate.
#[test]
fn no_wrong_answer_of_a_ledger_splits_a_bundle_whose_link_the_survivor_never_had() {
    for (is_settled, has_later_link) in [(false, false), (true, false), (true, true)] {
        let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
        story.lose(move |_, from, to, message| {
            [from, to].contains(&survivor) || !(is_settled && to.group == CASH) && is_certificate(message)
        });
        let id = buy(&mut story, 1);
        story.wait_ms(1500);
        assert!(matches!(story.status(id), Status::Applied { .. }), "the story needs a commit");
        if has_later_link {
            let later = pay_twice(&mut story, 2);
            story.send(&later).unwrap();
            story.wait_ms(1500);
        }
        kill_all_but(&mut story, survivor);
        story.begin_recovery(survivor);
        deny_everything_for(&mut story, &[CASH], 4000);
        story.wait_ms(5000);
        assert_applied(&mut story, id);
    }
}

/// `TICKETS` is overridden with the builder group and has lost its part, and `CASH` has pruned the payment.
#[test]
fn a_bundle_that_one_ledger_has_pruned_and_the_other_has_lost_is_not_failed_after_an_override() {
    for (is_saved, is_ledger_first) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
        let (leader, mut lost) = (story.leader(TICKETS), story.members(TICKETS));
        let behind = lost.remove(lost.iter().position(|&id| id != leader).unwrap());
        let cut_off = |story: &mut Story| {
            story.lose(move |_, from, to, _| [from, to].iter().any(|it| [survivor, behind].contains(it)))
        };
        if !is_saved {
            cut_off(&mut story);
        }
        let signed = purchase(&mut story, 1, 5);
        let id = story.send(&signed).unwrap();
        story.wait_ms(100);
        cut_off(&mut story);
        story.wait_ms(30_000);
        lost.into_iter().for_each(|id| story.kill(id));
        kill_all_but(&mut story, survivor);
        for id in if is_ledger_first { [behind, survivor] } else { [survivor, behind] } {
            story.begin_recovery(id);
            story.wait_ms(5000);
        }
        assert_eq!(story.balance(CASH, SHOP), Ok(1), "the story needs a payment");
        assert_eq!(story.status(id), Status::Pruned, "saved: {is_saved}, ledger first: {is_ledger_first}");
        assert_eq!(story.ask(0, GetReceipt { id }).err(), Some(ApiError::Pruned));
        // A bundle that is signed since still gets its failure.
        let unpaid = purchase(&mut story, 100, 60);
        let unpaid = story.send(&unpaid).unwrap();
        story.wait_ms(3000);
        assert_eq!(story.tally(&[unpaid]), [("insufficient_funds", 1)].into());
    }
}

/// The purchase `signed` has landed, and its ledgers have pruned it before its expiry. `survivor` has not heard that.
fn assert_pruned_and_never_failed(story: &mut Story, survivor: NodeId, signed: &SignedBundle) {
    let id = signed.bundle.id(&Story::network(&THREE_LEDGERS)).unwrap();
    assert_applied(story, id);
    override_on(story, survivor);
    assert_applied(story, id);
    assert_eq!(story.ask(0, GetReceipt { id }).err(), Some(ApiError::Pruned));
    // One that expires later still gets its failure.
    let unpaid = purchase(story, 100, 120);
    let unpaid = story.send(&unpaid).unwrap();
    let _ = story.send(signed);
    story.wait_ms(3000);
    assert_eq!(story.tally(&[unpaid]), [("insufficient_funds", 1)].into());
    assert_ne!(story.ask(0, GetReceipt { id }).err(), Some(ApiError::NotFound), "she has paid");
    story.wait_ms(120_000);
    assert_eq!(story.status(id), Status::Pruned, "she has paid once");
    assert_eq!(story.ask(0, GetReceipt { id }).err(), Some(ApiError::Pruned));
    assert_eq!(story.balance(CASH, SHOP), Ok(1));
}

#[test]
fn a_landed_bundle_is_not_failed_after_an_override_though_the_retention_has_been_shortened() {
    for (retention_s, is_saved) in [(None, true), (None, false), (Some(3600), true), (Some(3600), false)] {
        let (mut story, survivor) = start(Network { retention_s, ..Story::network(&THREE_LEDGERS) });
        let cut_off = |story: &mut Story| story.lose(move |_, from, to, _| [from, to].contains(&survivor));
        if !is_saved {
            cut_off(&mut story);
        }
        let signed = purchase(&mut story, 1, 120);
        story.send(&signed).unwrap();
        story.wait_ms(100);
        cut_off(&mut story);
        story.wait_ms(15_000);
        story.revise(|network| network.retention_s = Some(8));
        story.wait_ms(25_000);
        assert_pruned_and_never_failed(&mut story, survivor, &signed);
    }
}

/// Each ledger is overridden in turn, and gets its part back.
#[test]
fn a_bundle_whose_parts_were_restored_and_pruned_is_not_failed_after_an_override() {
    let (mut story, survivor) = start(Network { retention_s: Some(30), ..Story::network(&THREE_LEDGERS) });
    let behind = [CASH, TICKETS].map(|ledger| {
        let leader = story.leader(ledger);
        story.members(ledger).into_iter().find(|&id| id != leader).unwrap()
    });
    let signed = purchase(&mut story, 1, 120);
    story.send(&signed).unwrap();
    story.wait_ms(100);
    let cut_off = |story: &mut Story, ids: &[NodeId]| {
        let ids = ids.to_vec();
        story.lose(move |_, from, to, _| [from, to].iter().any(|it| *it == survivor || ids.contains(it)))
    };
    cut_off(&mut story, &behind);
    story.wait_ms(2000);
    for (place, last) in behind.into_iter().enumerate() {
        story.members(last.group).into_iter().filter(|&id| id != last).for_each(|id| story.kill(id));
        cut_off(&mut story, &behind[place + 1..]);
        story.wait_ms(3000);
        story.begin_recovery(last);
        story.wait_ms(5000);
    }
    story.wait_ms(45_000);
    assert_pruned_and_never_failed(&mut story, survivor, &signed);
}

/// The ledgers have pruned a purchase that has minutes to live, and the builder group is overridden without it.
fn override_after_pruning_ahead() -> (Story, BundleId) {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let signed = purchase(&mut story, 1, 200);
    let id = story.send(&signed).unwrap();
    story.wait_ms(3000);
    story.revise(|network| network.retention_s = Some(8));
    story.wait_ms(25_000);
    override_on(&mut story, survivor);
    (story, id)
}

#[test]
fn a_wait_ends_with_its_true_failure_after_an_override_though_the_ledgers_have_pruned_ahead() {
    let (mut story, _) = override_after_pruning_ahead();
    let unpaid = purchase(&mut story, 100, 60);
    let id = story.send(&unpaid).unwrap();
    let wait = story.begin(0, WaitForOutcome { id, timeout_ms: Some(10_000) });
    story.wait_ms(3000);
    let told = story.answer_so_far::<WaitForOutcome>(wait).map(|it| it.map(|it| it.status));
    assert_eq!(told, Some(Ok(story.status(id))));
    assert_eq!(story.tally(&[id]), [("insufficient_funds", 1)].into());
    assert_eq!(story.send(&unpaid), Ok(id), "it was saved, and has not expired");
}

#[test]
fn a_new_bundle_does_not_read_as_pruned_and_then_land() {
    let (mut story, old) = override_after_pruning_ahead();
    let (signed, network) = (purchase(&mut story, 2, 60), Story::network(&THREE_LEDGERS));
    let id = signed.bundle.id(&network).unwrap();
    assert_eq!(story.status(id), Status::Unknown);
    let cancelled = story.ask(0, Cancel { cancellation: Story::user(2).cancel(network.name, id) });
    assert_eq!(cancelled.map(|it| it.status), Ok(Status::Unknown));
    story.send(&signed).unwrap();
    assert_eq!(story.ask(0, GetReceipt { id }).err(), Some(ApiError::NotFound));
    story.wait_ms(3000);
    assert_applied(&mut story, id);

    assert_applied(&mut story, old);
    story.wait_ms(180_000);
    assert_eq!(story.status(old), Status::Pruned, "its status is kept for its life and the retention");
}

/// At an override of the builder group, `FEES` says that it has pruned whatever it is asked for.
#[test]
fn one_ledgers_lie_about_pruning_at_an_override_changes_no_later_status() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[FEES], 5000);
    let leader = story.leader(CASH);
    kill_peers(&mut story, leader);
    story.wait_ms(3000);
    story.begin_recovery(leader);
    story.wait_ms(10_000);
    let never_sent = purchase(&mut story, 1, 600).bundle.id(&Story::network(&THREE_LEDGERS)).unwrap();
    let unpaid = purchase(&mut story, 100, 60);
    let unpaid = story.send(&unpaid).unwrap();
    story.wait_ms(3000);
    assert_eq!(story.status(never_sent), Status::Unknown);
    assert_eq!(story.tally(&[unpaid]), [("insufficient_funds", 1)].into());
}

/// By the survivor's own time the purchase expires too late to have been sent yet.
fn override_on_slow_clocks(are_gateways_slow: bool, is_the_ledger_slow: bool) -> Status {
    let (mut story, survivor) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    let (leader, mut lost) = (story.leader(TICKETS), story.members(TICKETS));
    let behind = lost.remove(lost.iter().position(|&id| id != leader).unwrap());
    story.lose(move |_, from, to, _| [from, to].iter().any(|it| [survivor, behind].contains(it)));
    story.wait_ms(700_000);
    let signed = purchase(&mut story, 1, 5);
    let id = story.send(&signed).unwrap();
    story.wait_ms(30_000);
    lost.extend(story.members(BUILDER).into_iter().filter(|&id| id != survivor));
    lost.into_iter().for_each(|id| story.kill(id));
    let mut slow = vec![survivor];
    slow.extend(is_the_ledger_slow.then_some(behind));
    slow.extend(story.members(GATEWAYS).into_iter().filter(|_| are_gateways_slow));
    slow.iter().for_each(|&id| story.move_clock(id, -3_600_000));
    story.wait_ms(25_000);
    override_on(&mut story, survivor);
    story.begin_recovery(behind);
    story.wait_ms(if are_gateways_slow { 5000 } else { 0 });
    slow.iter().for_each(|&id| story.move_clock(id, 3_600_000));
    story.wait_ms(5000);
    assert_eq!(story.balance(CASH, SHOP), Ok(1), "the story needs a payment");
    story.status(id)
}

#[test]
fn a_bundle_that_one_ledger_has_pruned_and_the_other_has_lost_is_not_unknown_on_a_slow_clock() {
    for are_gateways_slow in [false, true] {
        assert_eq!(override_on_slow_clocks(are_gateways_slow, false), Status::Pruned, "she has paid");
    }
}

#[test]
fn a_bundle_that_one_ledger_has_pruned_and_the_other_has_lost_is_not_unknown_though_all_other_clocks_are_slow()
 {
    assert_eq!(override_on_slow_clocks(true, true), Status::Pruned, "she has paid");
}

/// `CASH` settles a purchase, and neither `TICKETS` nor `survivor` hears of that.
fn leave_a_ticket_open(story: &mut Story, survivor: NodeId, is_saved: bool) -> BundleId {
    let cut_off = |story: &mut Story| {
        story.lose(move |_, from, to, message| {
            [from, to].contains(&survivor) || to.group == TICKETS && is_certificate(message)
        })
    };
    if !is_saved {
        cut_off(story);
    }
    let signed = purchase(story, 1, 120);
    let id = story.send(&signed).unwrap();
    story.wait_ms(100);
    cut_off(story);
    story.wait_ms(3000);
    id
}

/// `CASH` settles the payment before there is a retention, so it keeps no certificate.
#[test]
fn a_link_that_is_open_when_the_retention_is_first_set_stays_whole_after_an_override() {
    for is_saved in [true, false] {
        let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
        let id = leave_a_ticket_open(&mut story, survivor, is_saved);
        story.revise(|network| network.retention_s = Some(8));
        story.wait_ms(25_000);
        override_on(&mut story, survivor);
        assert_eq!(story.balance(CASH, SHOP), Ok(1), "the story needs a payment");
        assert_applied(&mut story, id);
    }
}

/// By the override `CASH` has pruned its block, so only the builder group's log shows that the purchase was committed.
#[test]
fn a_link_from_before_the_retention_stays_whole_though_it_is_open_for_over_a_day() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let id = leave_a_ticket_open(&mut story, survivor, false);
    story.revise(|network| network.retention_s = Some(8));
    story.wait_ms(25_000);
    story.nodes().into_iter().for_each(|it| story.move_clock(it, 25 * HOUR_MS));
    story.wait_ms(120_000);
    assert_eq!(story.ask(0, GetPart { ledger: CASH, id }), Ok(PartStatus::Pruned), "the story needs that");
    override_on(&mut story, survivor);
    let owner = story.ask(0, GetSeatOwner { ledger: TICKETS, event: GIG, seat: 1 }).unwrap().value;
    assert_eq!((story.balance(CASH, SHOP), owner), (Ok(1), Some(Story::user(1).address())));
}

#[test]
fn a_link_that_is_open_when_the_retention_is_first_set_holds_up_no_other_ledgers_pruning() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
    let id = buy(&mut story, 1);
    story.wait_ms(3000);
    let Ok(PartStatus::Included { height }) = story.ask(0, GetPart { ledger: CASH, id }) else { panic!() };
    story.revise(|network| network.retention_s = Some(8));
    story.wait_ms(25_000);
    assert_eq!(story.ask(0, GetBlock { ledger: CASH, height }).err(), Some(ApiError::Pruned));
    story.heal();
    story.wait_ms(15_000);
    assert!(story.ask(0, GetSeatOwner { ledger: TICKETS, event: GIG, seat: 1 }).unwrap().value.is_some());
}

#[test]
fn a_first_retention_prunes_the_links_that_an_override_has_lost() {
    for has_later_link in [true, false] {
        let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
        story.lose(move |_, from, to, _| [from, to].contains(&survivor));
        let id = buy(&mut story, 1);
        story.wait_ms(3000);
        let Ok(PartStatus::Included { height }) = story.ask(0, GetPart { ledger: CASH, id }) else {
            panic!()
        };
        override_on(&mut story, survivor);
        story.revise(|network| network.retention_s = Some(8));
        if has_later_link {
            buy(&mut story, 2);
        }
        story.wait_ms(40_000);
        let is_pruned = story.ask(0, GetBlock { ledger: CASH, height }).err() == Some(ApiError::Pruned);
        assert!(is_pruned, "with {} later link, nothing is pruned", if has_later_link { "a" } else { "no" });
    }
}

// Known issue: each ledger counts the retention from its own settling.
#[test]
#[should_panic(expected = "it never had a receipt")]
fn a_bundle_has_a_receipt_though_one_ledger_settles_it_later_than_the_retention() {
    let (mut story, _) = start(Network { retention_s: Some(8), ..Story::network(&THREE_LEDGERS) });
    story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
    let id = buy(&mut story, 1);
    let mut has_had_one = false;
    for second in 0..30 {
        if second == 20 {
            story.heal();
        }
        story.wait_ms(1000);
        has_had_one |= story.ask(0, GetReceipt { id }).is_ok();
    }
    assert_eq!(story.balance(CASH, SHOP), Ok(1), "the story needs a payment");
    assert!(matches!(story.ask(0, GetPart { ledger: TICKETS, id }), Ok(PartStatus::Included { .. })));
    assert!(has_had_one, "it never had a receipt");
}

/// `CASH` says that it has pruned the link. `TICKETS` has it open.
#[test]
fn a_bundle_that_one_ledger_has_pruned_and_the_other_has_open_is_not_failed_after_an_override() {
    for is_saved in [true, false] {
        let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
        let id = leave_a_ticket_open(&mut story, survivor, is_saved);
        kill_all_but(&mut story, survivor);
        story.begin_recovery(survivor);
        deny_everything_for(&mut story, &[CASH], 5000);
        assert_eq!(story.balance(CASH, SHOP), Ok(1), "the story needs a payment");
        assert_applied(&mut story, id);
    }
}

/// The certificate outlasts the blocks, since its bundle lives for long.
#[test]
fn a_certificate_of_the_first_block_does_not_hide_that_a_ledger_has_pruned_a_bundle() {
    let lose = |age_ms| lose_a_first_link(Some(8), age_ms);
    let (mut story, survivor, _) =
        (0..1000).rev().step_by(10).find_map(lose).expect("no first block has a link");
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let bob = Story::user(2);
    let purchase = story.sign(&bob, 5, buy_seats(bob.address(), FEES, 2, 1));
    let id = story.send(&purchase).unwrap();
    story.wait_ms(30_000);
    override_on(&mut story, survivor);
    assert_eq!((story.balance(FEES, SHOP), story.status(id)), (Ok(2), Status::Pruned));
}

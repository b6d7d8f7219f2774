//! Single purchases on three ledgers, for stories that follow each one.

use sb_client::{
    ApiError,
    api::{Cancel, GetPart, GetStatus},
};
use sb_protocol::{BundleId, Name, Network, NodeId, PartStatus, SignedBundle, Status, Step};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, CASH_AND_TICKETS, FEES, PAYMENTS, THREE_LEDGERS, TICKETS, buy_seats, genesis,
    is_certificate,
    machines::{boot, follower, kill, kill_all_but, override_on},
};

/// A story of three ledgers, and a follower of its builder group.
pub(crate) fn start(network: Network) -> (Story, NodeId) {
    let mut story = Story::start(0, network, genesis(8, 100));
    let follower = follower(&mut story, BUILDER);
    story.wait_until_slot_age(500);
    story.close_slot();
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

pub(crate) fn pay_twice(story: &mut Story, number: u64) -> SignedBundle {
    let payer = Story::user(number);
    story.sign_payment(&payer, 60, &[CASH, FEES])
}

/// Bob buys a seat with fees that Alice pays him. Only the ledger of the seat has settled, and hers does not touch that.
pub(crate) fn lose_a_chain() -> (Story, NodeId, Vec<BundleId>) {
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

/// A new ledger starts at `age_ms` into a slot, and applies a purchase that neither the survivor nor the tickets
/// ledger hears the end of. `None` unless that is in its first block.
pub(crate) fn lose_a_first_link(retention_s: Option<u32>) -> (Story, NodeId, BundleId) {
    // A first block has a link only if the ledger's first leader comes within a few milliseconds of a slot's start.
    let mut ages_ms = (0..10).flat_map(|less_ms| (0..1000 - less_ms).rev().step_by(10));
    ages_ms
        .find_map(|age_ms| try_to_lose_a_first_link(retention_s, age_ms))
        .expect("no first block has a link")
}

fn try_to_lose_a_first_link(retention_s: Option<u32>, age_ms: u64) -> Option<(Story, NodeId, BundleId)> {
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

/// The survivor has Alice's purchase pending. Both ledgers have sealed it, and only those `settling` hear its outcome.
pub(crate) fn lose_a_pending_purchase(
    story: &mut Story,
    cut_off: Vec<NodeId>,
    settling: &'static [Name],
) -> BundleId {
    let id = buy(story, 1);
    story.wait_ms(100);
    story.lose(move |_, from, to, message| {
        let is_deaf = !settling.contains(&to.group) && is_certificate(message);
        is_deaf || cut_off.contains(&from) || cut_off.contains(&to)
    });
    story.wait_ms(1000);
    id
}

/// `TICKETS` is overridden too, on a replica that never had the purchase. `CASH` has applied it, and is not yet heard.
pub(crate) fn hear_only_the_ledger_that_has_lost_its_part() -> (Story, BundleId) {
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

pub(crate) fn assert_not_failed_though_paid(story: &mut Story, id: BundleId) {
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

/// `CASH` settles a purchase, and neither `TICKETS` nor `survivor` hears of that.
pub(crate) fn leave_a_ticket_open(story: &mut Story, survivor: NodeId, is_saved: bool) -> BundleId {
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

//! Where rounds meet singles, readers and the slot's end.

use sb_client::{
    ApiError,
    api::{GetHeader, GetPart},
};
use sb_host::Point;
use sb_protocol::{BundleId, Failure, PartStatus, Reason, Status, Step};
use sb_sim::Story;

use super::{BALANCE, PROMPT_MS, Scene};
use crate::{
    CASH, FEES,
    chance::tell_each,
    messages::{is_certificate, is_decision},
};

const NO_CASH: Status =
    Status::Failed(Failure { reason: Reason::InsufficientFunds, step: Some(1), ledger: Some(CASH) });

#[test]
fn an_outcome_comes_while_its_block_is_open_and_no_reader_takes_that_for_sealed() {
    let mut scene = Scene::new(0);
    let sealed = scene.sealed_height(CASH);
    let id = scene.pay(1, 30, &[CASH, FEES]);
    scene.applied_within(id, PROMPT_MS);

    let cash = scene.auditor.read(&mut scene.story, CASH, Story::user(1).address()).unwrap();
    assert_eq!((cash.value, cash.as_of.height, cash.as_of.sealed), (BALANCE - 30, sealed + 1, false));
    assert_eq!((scene.sealed_height(CASH), scene.height_of(CASH, id)), (sealed, sealed + 1));
    scene.lands_within(PROMPT_MS);
    let seal = scene.story.ask(0, GetHeader { ledger: CASH, height: sealed + 1 }).unwrap();
    assert_eq!(seal.header.links.len(), 1, "a header has one link for all rounds");
    assert!(scene.story.now_ms() % 1000 < PROMPT_MS, "it comes at the slot's end");
    scene.audit();
}

#[test]
fn a_read_after_an_outcome_shows_it_though_its_ledger_lacks_the_decision() {
    let mut scene = Scene::new(0);
    scene.story.lose(|_, _, to, message| to.group == CASH && is_certificate(message));
    let id = scene.pay(1, 30, &[CASH, FEES]);
    scene.applied_within(id, PROMPT_MS);
    let read = |scene: &mut Scene, user| {
        scene.auditor.read(&mut scene.story, CASH, Story::user(user).address()).map(|it| it.value)
    };
    assert_eq!(scene.story.ask(0, GetPart { ledger: CASH, id }), Err(ApiError::InDoubt));
    let (in_doubt, untouched) = (read(&mut scene, 1), read(&mut scene, 2));
    scene.story.heal();
    let after = read(&mut scene, 1);
    scene.audit();
    assert_eq!([in_doubt, untouched, after], [Err(ApiError::InDoubt), Ok(BALANCE), Ok(BALANCE - 30)]);
}

/// The decision reaches the ledger 100 ms after the cut. The singles are too old by then to wait for another.
#[test]
fn a_single_that_meets_a_round_at_the_cut_waits_for_it_and_no_other_does() {
    let mut scene = Scene::without_early_singles(0);
    let cut_ms = scene.story.now_ms() + 900;
    let (rival, other) = (scene.pay(1, BALANCE, &[CASH]), scene.pay(2, 1, &[CASH]));
    scene.story.lose(move |now_ms, _, to, message| {
        to.group == CASH && is_certificate(message) && now_ms < cut_ms + 100
    });
    scene.story.wait_until_slot_age(900);
    let bundle = scene.pay(1, BALANCE, &[CASH, FEES]);
    scene.applied_within(bundle, PROMPT_MS);
    scene.story.wait_until_slot_age(0);

    scene.applied_within(other, 50);
    assert_eq!(scene.outcome_within(rival, 300), NO_CASH);
    assert_eq!(scene.story.times_reached(Point::SinglesDeferred), 1);
    scene.lands_within(PROMPT_MS);
    scene.audit();
}

/// The same just after a change of leader. The single is saved by the old leader, or by the new one at once or later.
#[test]
fn a_new_leader_lets_a_single_wait_for_the_round_that_funds_it() {
    tell_each([(400, 600), (500, 500), (600, 300)], |(single_ms, hand_over_ms)| {
        let mut scene = Scene::without_early_singles(0);
        let (cut_ms, leader) = (scene.story.now_ms() + 900, scene.story.leader(CASH));
        let successor = scene.story.members(CASH).into_iter().find(|&it| it != leader).unwrap();
        let mut single = None;
        for age_ms in (300..900).step_by(100) {
            scene.story.wait_until_slot_age(age_ms);
            single = single.or_else(|| (age_ms == single_ms).then(|| scene.pay(1, 2 * BALANCE, &[CASH])));
            if age_ms == hand_over_ms {
                scene.story.make_leader(successor);
            }
        }
        scene.story.lose(move |now_ms, _, to, message| {
            to.group == CASH && is_certificate(message) && now_ms < cut_ms + 100
        });
        scene.story.wait_until_slot_age(900);
        let gift =
            |ledger| Step::transfer(ledger, Story::user(2).address(), Story::user(1).address(), BALANCE);
        let gift = scene.post(2, vec![gift(CASH), gift(FEES)]);
        scene.applied_within(gift, PROMPT_MS);
        scene.applied_within(single.unwrap(), 400);
        assert_eq!(scene.story.times_reached(Point::SinglesDeferred), 1);
        scene.audit();
    });
}

/// Just after a cut that has deferred a single, until the round with the gift that funds it is settled. Returns both ids.
fn with_a_single_that_waits() -> (Scene, BundleId, BundleId) {
    let mut scene = Scene::new(0);
    let cut_ms = scene.story.now_ms() + 900;
    let single = scene.pay(1, 2 * BALANCE, &[CASH]);
    scene.pay(3, 1, &[CASH]);
    scene.story.lose(move |now_ms, _, to, message| {
        to.group == CASH && is_certificate(message) && now_ms < cut_ms + 100
    });
    scene.story.wait_until_slot_age(900);
    let gift = |ledger| Step::transfer(ledger, Story::user(2).address(), Story::user(1).address(), BALANCE);
    let gift = scene.post(2, vec![gift(CASH), gift(FEES)]);
    scene.applied_within(gift, PROMPT_MS);
    scene.story.wait_until_slot_age(20);
    (scene, single, gift)
}

#[test]
fn a_single_that_waits_is_not_called_absent_from_a_block_that_can_be_read() {
    let (mut scene, single, _) = with_a_single_that_waits();
    let part = scene.story.ask(0, GetPart { ledger: CASH, id: single });
    assert_eq!(part, Ok(PartStatus::Included { height: scene.applied_within(single, 300) }));
}

/// The same, but the bundle brings what the single spends. The next round must wait until that single has its place,
/// and so must a reader, since another single has landed in that block.
#[test]
fn no_round_and_no_read_comes_before_the_singles_that_wait() {
    let (mut scene, single, gift) = with_a_single_that_waits();
    let late = scene.pay(1, BALANCE, &[CASH, FEES]);
    let cash = scene.auditor.read(&mut scene.story, CASH, Story::user(1).address());
    assert_eq!(cash.map(|it| it.value), Ok(0));

    let height = scene.applied_within(single, 300);
    assert_eq!(height, scene.height_of(CASH, gift) + 1);
    assert_eq!(scene.outcome_within(late, 300), NO_CASH);
    scene.audit();
}

#[test]
fn a_checkout_waits_for_the_top_up_before_it_and_no_other_loser_waits() {
    let mut scene = Scene::without_early_singles(0);
    let top_up = Step::transfer(CASH, Story::user(2).address(), Story::user(1).address(), 50);
    let signed = scene.story.sign(&Story::user(2), 60, vec![top_up]);
    let top_up = scene.auditor.send(&mut scene.story, signed);
    let price = |user, amount| {
        [(CASH, amount), (FEES, 1)]
            .map(|(ledger, amount)| Step::transfer(ledger, Story::user(user).address(), crate::SHOP, amount))
    };
    let checkout = scene.post(1, price(1, BALANCE + 50).into());
    for (user, amount) in [(3, BALANCE + 1), (1, BALANCE + 51)] {
        let loser = scene.post(user, price(user, amount).into());
        assert_eq!(scene.outcome_within(loser, PROMPT_MS), NO_CASH);
    }

    scene.applied_within(top_up, 1000);
    scene.applied_within(checkout, PROMPT_MS);
    scene.audit();
}

/// The second bundle would fail if the first were void, and succeeds since it lands.
#[test]
fn no_bundle_fails_for_what_an_undecided_round_may_bring() {
    let mut scene = Scene::new(0);
    scene.story.lose(|_, _, to, message| to.group == CASH && is_decision(message));
    let gift = |ledger| Step::transfer(ledger, Story::user(2).address(), Story::user(1).address(), BALANCE);
    let gift = scene.post(2, vec![gift(CASH), gift(FEES)]);
    scene.applied_within(gift, PROMPT_MS);
    let spending = scene.pay(1, 2 * BALANCE, &[CASH, FEES]);
    let status = scene.outcome_within(spending, 1500);
    scene.audit();
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
}

//! Too many bundles wait for each other. One may fail as `held` only if another really held what it needs, and has landed.

use std::collections::BTreeMap;

use sb_ledger::StandardPolicy;
use sb_protocol::{Address, BundleId, Name, SignedBundle, Step, action};
use sb_sim::{Auditor, Story};

use crate::{
    BUILDER, CASH, FEES, GIG, SHOP, THREE_LEDGERS, TICKETS, buy_seats, genesis, is_certificate, is_offer,
};

/// About 60 bundles of so many seats may wait for each other.
const SEATS: u64 = 64;
/// About 1,000 bundles with so many payees may.
const PAYEES: u64 = 15;
const PAYROLL: u64 = 2000;

fn start(users: u64, balance: u64) -> Story {
    Story::start(0, Story::network(&THREE_LEDGERS), genesis(users, balance))
}

/// One bundle for each of `buyers`, whose first seats are `stride` apart.
fn sales(story: &mut Story, buyers: u64, stride: u64) -> Vec<SignedBundle> {
    let sale = |number| {
        let (buyer, first) = (Story::user(number), (1 + stride * number) as u32);
        story.sign(&buyer, 300, buy_seats(buyer.address(), CASH, first, SEATS))
    };
    (0..buyers).map(sale).collect()
}

/// User 1 pays out 1 to each payee of `count` bundles, and a fee for each bundle.
fn payroll(story: &mut Story, count: u64) -> Vec<SignedBundle> {
    let boss = Story::user(1);
    let bundle = |number: u64| {
        let payee = |place: u64| {
            let mut address = [9; 20];
            address[..8].copy_from_slice(&(number * PAYEES + place).to_be_bytes());
            Address(address)
        };
        let wages = (0..PAYEES).map(|place| Step::transfer(CASH, boss.address(), payee(place), 1));
        story.sign(&boss, 300, wages.chain([Step::transfer(FEES, boss.address(), SHOP, 1)]).collect())
    };
    (0..count).map(bundle).collect()
}

/// Sends `bundles` in time for the next slot's link. Some of so heavy a burst may be refused.
fn send(story: &mut Story, bundles: &[SignedBundle]) -> Vec<BundleId> {
    story.wait_until_slot_age(100);
    story.close_slot();
    let ids = story.send_all(bundles);
    assert!(ids.len() >= bundles.len() * 6 / 10, "{} were taken", ids.len());
    ids
}

/// Only `voter` gets its offer of the next link, so all its parts are void. It hears no builder from
/// before it can learn that until `until_ms` after that slot's start.
fn miss_then_deafen(story: &mut Story, voter: Name, until_ms: u64) {
    let start_ms = story.now_ms().next_multiple_of(1000);
    story.lose(move |now_ms, from, to, message| {
        let is_deaf = to.group == voter && (start_ms + 550..start_ms + until_ms).contains(&now_ms);
        let misses = to.group != voter && is_offer(message) && now_ms < start_ms + 1000;
        from.group == BUILDER && (is_deaf || misses)
    });
}

/// From the first offer on, which only `voter` gets, the ledgers and the builder are apart for `cut_ms`.
fn cut_at_the_offers(story: &mut Story, voter: Option<Name>, cut_ms: u64) {
    let mut since_ms = None;
    story.lose(move |now_ms, from, to, message| {
        if is_offer(message) && *since_ms.get_or_insert(now_ms) == now_ms && Some(to.group) == voter {
            return false;
        }
        let crosses = [from.group, to.group].contains(&BUILDER)
            && [from, to].iter().any(|it| [CASH, FEES, TICKETS].contains(&it.group));
        crosses && since_ms.is_some_and(|since_ms| now_ms < since_ms + cut_ms)
    });
}

#[track_caller]
fn assert_all_land(story: &mut Story, ids: &[BundleId], case: u64) {
    story.wait_ms(10_000);
    assert_eq!(story.tally(ids), BTreeMap::from([("applied", ids.len())]), "case {case}");
}

#[test]
fn buyers_of_different_seats_are_not_held_by_their_own_void_parts() {
    for until_ms in (850..1250).step_by(50) {
        let mut story = start(120, 100);
        let sales = sales(&mut story, 120, SEATS);
        let ids = send(&mut story, &sales);
        miss_then_deafen(&mut story, TICKETS, until_ms);
        assert_all_land(&mut story, &ids, until_ms);
    }
}

#[test]
fn buyers_of_different_seats_all_land_after_a_short_partition() {
    for cut_ms in (0..1500).step_by(50) {
        let mut story = start(200, 100);
        let sales = sales(&mut story, 200, SEATS);
        let ids = send(&mut story, &sales);
        cut_at_the_offers(&mut story, Some(TICKETS), cut_ms);
        assert_all_land(&mut story, &ids, cut_ms);
    }
}

#[test]
fn buyers_are_not_held_by_their_own_void_parts_however_long_those_stay_open() {
    let mut story = start(120, 100);
    let sales = sales(&mut story, 120, SEATS);
    let ids = send(&mut story, &sales);
    let start_ms = story.now_ms().next_multiple_of(1000);
    story.lose(move |now_ms, _, to, message| {
        (to.group == CASH && is_offer(message) && now_ms < start_ms + 1000)
            || (to.group == TICKETS && is_certificate(message) && now_ms < start_ms + 5000)
    });
    assert_all_land(&mut story, &ids, 0);
}

#[test]
fn a_payroll_with_exactly_enough_money_is_not_held_by_its_own_void_parts() {
    for (count, until_ms) in [(334, 1000), (PAYROLL, 950), (PAYROLL, 1000), (PAYROLL, 1050)] {
        for is_partition in [false, true] {
            let mut story = start(2, count * PAYEES);
            let payroll = payroll(&mut story, count);
            let ids = send(&mut story, &payroll);
            if is_partition {
                cut_at_the_offers(&mut story, Some(CASH), until_ms);
            } else {
                miss_then_deafen(&mut story, CASH, until_ms);
            }
            assert_all_land(&mut story, &ids, until_ms);
        }
    }
}

#[test]
fn a_payroll_that_is_funded_in_the_same_slot_lands() {
    let mut story = start(1, 1_000_000);
    let (funder, boss) = (Story::user(0), Story::user(1).address());
    let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, funder.address(), boss, 1_000_000));
    let (funding, payroll) = (story.sign(&funder, 300, steps.into()), payroll(&mut story, PAYROLL));
    story.wait_until_slot_age(50);
    story.close_slot();
    story.send(&funding).unwrap();
    let ids = send(&mut story, &payroll);
    assert_all_land(&mut story, &ids, 0);
}

#[test]
fn rivals_are_not_held_by_a_part_whose_offer_was_lost() {
    for loses_only_offers in [false, true] {
        let mut story = start(100, 100);
        let sales = sales(&mut story, 100, 0);
        let ids = send(&mut story, &sales);
        if loses_only_offers {
            story.lose(|_, _, _, message| is_offer(message));
        } else {
            cut_at_the_offers(&mut story, None, u32::MAX.into());
        }
        story.wait_ms(8000);
        assert_eq!(story.tally(&ids), BTreeMap::from([("pending", ids.len())]));
    }
}

#[test]
fn rivals_are_not_held_by_a_part_that_was_vetoed() {
    let policy = StandardPolicy { not_now_percent: 100, ..StandardPolicy::default() };
    let mut story =
        Story::start_with_policy(0, Story::network(&THREE_LEDGERS), genesis(100, 100), (TICKETS, policy));
    let sales = sales(&mut story, 100, 0);
    let ids = send(&mut story, &sales);
    story.wait_ms(8000);
    assert_eq!(story.tally(&ids), BTreeMap::from([("pending", ids.len())]));
}

/// The first in line holds the seats in each slot, and never gets them.
#[test]
fn no_rival_fails_as_held_by_a_bundle_that_never_lands() {
    let mut story = start(200, 100);
    let sales = sales(&mut story, 200, 0);
    let ids = send(&mut story, &sales);
    story.lose(|_, _, to, message| to.group == CASH && is_offer(message));
    story.wait_ms(3000);
    let tally = story.tally(&ids);
    assert!(!tally.contains_key("applied"));
    assert!(!tally.contains_key("held"), "they have failed for seats that nobody got: {tally:?}");

    story.wait_ms(5000);
    story.heal();
    story.wait_ms(5000);
    let tally = story.tally(&ids);
    assert!(tally["applied"] == 1 && !tally.contains_key("pending"), "{tally:?}");
}

#[track_caller]
fn assert_audited(mut auditor: Auditor, story: &mut Story, ids: &[BundleId]) {
    ids.iter().for_each(|&id| auditor.ask_status(story, id));
    assert_eq!(auditor.check(story), []);
}

/// No seed has such a crowd. Each heavy bundle names another successor to the issuer, so only one lands in a slot.
#[test]
fn the_audit_believes_the_rivals_that_fail_as_held() {
    let (mut story, mut auditor, issuer) = (start(1, 100_000), Auditor::default(), Story::user(0));
    let rival = |number: u8| {
        let mut steps = buy_seats(issuer.address(), CASH, 1 + u32::from(number) * SEATS as u32, SEATS);
        steps.push(Step {
            to: Address([number; 20]),
            ..Step::new(CASH, action::NAME_ISSUER, issuer.address())
        });
        story.sign(&issuer, 15, steps)
    };
    let rivals = Vec::from_iter((1..=150).map(rival));
    let ids = auditor.send_all(&mut story, rivals);
    story.wait_ms(20_000);
    assert!(story.tally(&ids).contains_key("held"), "{:?}", story.tally(&ids));
    assert_audited(auditor, &mut story, &ids);
}

/// The single has a grant whether or not one open part revokes everyone's, and gives a ticket to a buyer of eleven more.
#[test]
fn the_audit_believes_a_single_that_is_too_busy() {
    let creators = vec![action::ANYONE, Story::user(1).address()];
    let genesis = sb_protocol::Genesis { creators, ..genesis(3, 100) };
    let (mut story, mut auditor) =
        (Story::start(0, Story::network(&THREE_LEDGERS), genesis), Auditor::default());
    let [issuer, giver, buyer] = [0, 1, 2].map(Story::user);
    let mut send = |story: &mut Story, signer, steps| {
        let signed = story.sign(signer, 60, steps);
        auditor.send(story, signed)
    };
    let mut ids = vec![send(&mut story, &giver, buy_seats(giver.address(), CASH, 100, 1))];
    story.wait_ms(2000);
    story.wait_until_slot_age(100);
    story.close_slot();
    story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
    ids.extend((1..=11).map(|seat| send(&mut story, &buyer, buy_seats(buyer.address(), CASH, seat, 1))));
    let revoke = Step { to: action::ANYONE, ..Step::new(TICKETS, action::REVOKE, issuer.address()) };
    ids.push(send(&mut story, &issuer, vec![revoke, Step::transfer(CASH, issuer.address(), SHOP, 1)]));
    story.wait_ms(2000);

    let step = |action, asset| Step { asset, amount: 1, ..Step::new(TICKETS, action, giver.address()) };
    let create = Step { price: 1, accepts: vec![CASH], ..step(action::CREATE_EVENT, Name::new("play")) };
    let give = Step { to: buyer.address(), seat: 100, ..step(action::GIVE_TICKET, GIG) };
    ids.push(send(&mut story, &giver, vec![create, give]));
    story.wait_ms(2000);
    assert_eq!(story.tally(&ids), [("applied", 13), ("too_busy", 1)].into());
    story.heal();
    story.wait_ms(2000);
    assert_audited(auditor, &mut story, &ids);
}

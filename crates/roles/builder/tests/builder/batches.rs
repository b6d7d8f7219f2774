//! A link grows by batches until its close, and has one vote from each ledger.

use std::collections::BTreeSet;

use sb_execution::{Key, Range, View, kinds::Money};
use sb_group::{Request, Response};
use sb_protocol::{Address, BundleId, Decision, Name, Step, Wallet};

use crate::stage::{LEDGERS, Stage};

const CLOSE_MS: u64 = 400;

/// Saves a bundle of `ledgers` at each of these moments of one slot, the first before the slot begins.
fn save_through_a_slot(stage: &mut Stage, ledgers: [Name; 2], moments_ms: &[u64]) -> Vec<BundleId> {
    let save = |&at_ms: &u64| {
        stage.wait_until(at_ms);
        stage.save(ledgers).unwrap()
    };
    moments_ms.iter().map(save).collect()
}

/// The parts of the last certificate that `ledger` has been sent, which must be genuine.
fn certified(stage: &mut Stage, ledger: Name) -> Vec<(BundleId, Decision)> {
    let certificate = stage.ledger(ledger).certificates.last().expect("a link is decided").clone();
    assert!(certificate.verify(&stage.network).is_some());
    certificate.parts
}

fn committed(ids: &[BundleId]) -> Vec<(BundleId, Decision)> {
    ids.iter().map(|&id| (id, Decision::Committed)).collect()
}

/// How far into its slot the last offer of the last link came to `ledger`.
fn last_offer_ms(stage: &mut Stage, ledger: Name) -> u64 {
    let mut asked = stage.ledger(ledger).asked.iter();
    asked.rfind(|(_, request)| matches!(request, Request::Offer { last: true, .. })).unwrap().0
}

#[test]
fn what_is_staged_by_the_close_lands_in_that_slot_and_the_rest_in_the_next() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start_with_close(CLOSE_MS));
    let ids = save_through_a_slot(&mut stage, [a, b], &[900, 50, 220, 350, 410]);
    stage.wait_until(480);
    assert_eq!(certified(&mut stage, a), committed(&ids[..4]));
    assert!((900..1000).contains(&stage.waits_ms(ids[4])));
}

#[test]
fn a_key_is_read_and_a_part_is_offered_once_in_a_slot() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start_with_close(CLOSE_MS));
    stage.wait_until(700);
    stage.ledger(a).asked.clear();
    let ids = save_through_a_slot(&mut stage, [a, b], &[900, 50, 220, 350]);
    stage.wait_until(480);
    let (mut keys_read, mut offered) = (Vec::<&Key>::new(), Vec::<&BundleId>::new());
    for (_, request) in &stage.ledger(a).asked {
        match request {
            Request::Read { keys, .. } => keys_read.extend(keys),
            Request::Offer { parts, .. } => offered.extend(parts),
            _ => {}
        }
    }
    assert_eq!(keys_read.len(), BTreeSet::from_iter(&keys_read).len());
    assert_eq!(offered, Vec::from_iter(&ids));
}

/// The first ledger by name joins last, so the places of the others move.
#[test]
fn a_ledger_may_join_a_link_in_a_later_batch() {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start_with_close(CLOSE_MS));
    let first = save_through_a_slot(&mut stage, [b, c], &[900])[0];
    let later = save_through_a_slot(&mut stage, [a, c], &[300])[0];
    stage.wait_until(480);
    let certificates = [a, b, c].map(|ledger| certified(&mut stage, ledger));
    assert_eq!(certificates, [committed(&[later]), committed(&[first]), committed(&[first, later])]);
}

/// Has `ledger` show that `wallet` has nothing.
fn empty(stage: &mut Stage, ledger: Name, wallet: &Wallet) {
    let balance = Money::balance(wallet.address());
    stage.ledger(ledger).lie = Box::new(move |request, response| {
        if let (Request::Read { keys, .. }, Response::Base { views, .. })
        | (Request::Look { keys, .. }, Response::Seen { views, .. }) = (request, response)
        {
            let own = views.iter_mut().zip(keys).filter(|(_, key)| **key == balance);
            own.for_each(|(view, _)| *view = View::Counter(Range::default()));
        }
    });
}

fn pay(stage: &mut Stage, payer: &Wallet, payee: Address) -> BundleId {
    let [a, b, _] = LEDGERS;
    let bundles =
        stage.sign(payer, 1, |payer, _| [a, b].map(|ledger| Step::transfer(ledger, payer, payee, 1)));
    stage.save_signed(&bundles).remove(0).unwrap()
}

#[test]
fn a_later_batch_may_spend_what_an_earlier_one_credits_and_the_other_way_round() {
    let [rich, poor] = ["rich", "poor"].map(|name| Wallet::derive(0, name, 0));
    for (lends_at_ms, spends_at_ms) in [(900, 300), (300, 50)] {
        let ([a, ..], mut stage) = (LEDGERS, Stage::start_with_close(CLOSE_MS));
        empty(&mut stage, a, &poor);
        let mut moves = [(lends_at_ms, &rich, poor.address()), (spends_at_ms, &poor, Address([7; 20]))];
        moves.sort_by_key(|(at_ms, ..)| (at_ms + 500) % 1000);
        for (at_ms, payer, payee) in moves {
            stage.wait_until(at_ms);
            pay(&mut stage, payer, payee);
        }
        stage.wait_until(480);
        let decisions = Vec::from_iter(certified(&mut stage, a).into_iter().map(|(_, decision)| decision));
        assert_eq!(decisions, [Decision::Committed; 2]);
        let chained =
            |(_, it): &(u64, Request)| if let Request::Offer { chained, .. } = it { *chained } else { 0 };
        assert_eq!(stage.ledger(a).asked.iter().map(chained).sum::<u32>(), 1);
    }
}

/// A single that was saved before it may bring its funds at that cut.
#[test]
fn a_bundle_that_came_after_the_cut_fails_only_after_the_next() {
    let ([a, ..], mut stage) = (LEDGERS, Stage::start_with_close(CLOSE_MS));
    let poor = Wallet::derive(0, "poor", 0);
    empty(&mut stage, a, &poor);
    stage.wait_until(900);
    let early = pay(&mut stage, &poor, Address([7; 20]));
    stage.wait_until(50);
    assert!(!stage.is_pending(early));
    let late = pay(&mut stage, &poor, Address([7; 20]));
    stage.wait_until(990);
    assert!(stage.is_pending(late));
    assert!(stage.waits_ms(late) < 50);
}

#[test]
fn a_vote_that_covers_only_the_first_batch_commits_that_and_the_rest_goes_round_again() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start_with_close(CLOSE_MS));
    let first = save_through_a_slot(&mut stage, [a, b], &[900])[0];
    stage.wait_until(100);
    // It is away from just before the close until its grace has run out.
    let later = save_through_a_slot(&mut stage, [a, b], &[350])[0];
    stage.wait_until(CLOSE_MS - 5);
    stage.ledger(a).is_up = false;
    stage.wait_until(880);
    stage.ledger(a).elect();
    stage.wait_until(990);
    assert_eq!(certified(&mut stage, b), [(first, Decision::Committed), (later, Decision::Void)]);
    assert!(stage.waits_ms(later) < 500);
}

#[test]
fn no_batch_waits_for_a_ledger_that_has_fallen_silent() {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start_with_close(CLOSE_MS));
    stage.wait_until(100);
    stage.ledger(a).is_up = false;
    let own = save_through_a_slot(&mut stage, [a, b], &[120])[0];
    let other = save_through_a_slot(&mut stage, [b, c], &[350])[0];
    stage.wait_until(CLOSE_MS);
    assert!(stage.waits_ms(other) <= 30);
    assert!(stage.is_pending(own));
}

#[test]
fn a_ledger_that_never_takes_a_batch_is_not_offered_it_for_ever() {
    let ([a, b, c], mut stage) = (LEDGERS, Stage::start_with_close(CLOSE_MS));
    stage.ledger(a).lie = Box::new(|request, response| {
        if matches!(request, Request::Offer { .. }) {
            *response = Response::Held { covers: 0 };
        }
    });
    stage.wait_until(900);
    stage.ledger(a).asked.clear();
    let (own, other) = (stage.save([a, b]).unwrap(), stage.save([b, c]).unwrap());
    stage.wait_until(480);
    assert_eq!(certified(&mut stage, b), [(own, Decision::Void), (other, Decision::Committed)]);
    assert!(stage.ledger(a).asked.len() <= 6);
}

#[test]
fn a_new_leader_adds_nothing_to_the_link_that_it_finds() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start_with_close(CLOSE_MS));
    let ids = save_through_a_slot(&mut stage, [a, b], &[900, 50, 240]);
    stage.replace_builder();
    assert!(stage.waits_ms(ids[0]) < 100);
    stage.wait_until(900);
    assert_eq!(certified(&mut stage, a), committed(&ids[..2]));
    assert!(stage.waits_ms(ids[2]) < 600);
}

#[test]
fn a_busy_network_has_a_late_close_until_it_has_long_been_idle() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    let mut close_with = |count| {
        stage.wait_until(600);
        stage.save_many([a, b], count);
        stage.wait_until(590);
        assert_eq!(stage.pending(), 0);
        last_offer_ms(&mut stage, b) / 50 * 50
    };
    assert_eq!([900, 1000].map(&mut close_with), [0, 0]);
    let light = [1; 65].map(&mut close_with);
    assert_eq!([light[0], light[63], light[64]], [CLOSE_MS, CLOSE_MS, 0]);
}

#[test]
fn a_very_large_link_closes_only_once_its_bulk_is_held() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(a).hold_ms = 450;
    stage.save_many([a, b], 62_000);
    stage.wait_until(0);
    stage.wait_until(700);
    assert_eq!(stage.pending(), 0);
    assert!((450..=550).contains(&last_offer_ms(&mut stage, b)));
}

#[test]
fn a_large_bulk_is_read_once_and_offered_in_several_batches() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(b).cut_ms = 20;
    stage.save_many([a, b], 26_000);
    stage.wait_until(990);
    stage.ledger(a).asked.clear();
    stage.wait_until(480);
    assert_eq!(stage.pending(), 0);
    let asked = &stage.ledger(a).asked;
    assert_eq!(asked.iter().filter(|(_, it)| matches!(it, Request::Read { .. })).count(), 1);
    let sizes = asked
        .iter()
        .filter_map(|(_, it)| if let Request::Offer { parts, .. } = it { Some(parts.len()) } else { None });
    assert_eq!(sizes.clone().next(), Some(6500));
    assert_eq!(sizes.sum::<usize>(), 26_000);
}

/// The builder stalls until there is time for only one batch.
#[test]
fn a_bulk_that_is_too_large_for_its_slot_loses_only_its_end() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    (stage.ledger(a).cut_ms, stage.ledger(b).cut_ms) = (200, 200);
    let ids = Vec::from_iter(stage.save_many([a, b], 26_000).into_iter().map(Result::unwrap));
    stage.wait_until(0);
    stage.wait_until(150);
    stage.wait_busily_ms(450, 450);
    stage.wait_until(900);
    assert_eq!(certified(&mut stage, a), committed(&ids[..6500]));
    assert!(stage.waits_ms(ids[25_999]) < 700);
}

/// They would wait for the next cut's singles, and then for the close too.
#[test]
fn small_links_stay_one_batch_where_many_bundles_are_short_of_funds() {
    let ([a, b, _], mut stage) = (LEDGERS, Stage::start());
    let poor = Wallet::derive(0, "poor", 0);
    empty(&mut stage, a, &poor);
    for _ in 0..3 {
        stage.wait_until(600);
        stage.save_many([a, b], 1500);
        (0..15).for_each(|_| _ = pay(&mut stage, &poor, Address([7; 20])));
        stage.wait_until(590);
        assert!(last_offer_ms(&mut stage, b) < 50);
    }
}

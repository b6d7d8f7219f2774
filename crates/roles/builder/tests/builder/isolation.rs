//! Bundles that one ledger keeps from landing must leave room for those that do not touch it.

use sb_execution::{Range, View, kinds::Money};
use sb_group::{Holding, Request, Response, Trouble};
use sb_protocol::{Address, AsOf, Bundle, Name, Salt, SignedBundle, Step, Wallet};

use crate::stage::{LEDGERS, Stage};

const SHOP: Address = Address([7; 20]);

/// Ordinary bundles, each of three payments on `hub` and one on `faulty`. Returns how many were taken.
fn save_backlog(stage: &mut Stage, [faulty, hub]: [Name; 2], count: u64) -> usize {
    let sender = Wallet::derive(0, "backlog", 0);
    let pay = |payer, _| [hub, faulty].map(|ledger| Step::transfer(ledger, payer, SHOP, 1));
    let Bundle { network, mut steps, expires_at, .. } = stage.sign(&sender, 1, pay).remove(0).bundle;
    steps.extend([steps[0].clone(), steps[0].clone()]);
    let sign = |number: u64| {
        sender.sign(Bundle { network, steps: steps.clone(), expires_at, salt: Salt(number.to_be_bytes()) })
    };
    let bundles: Vec<SignedBundle> = (0..count).map(sign).collect();
    stage.save_signed(&bundles).iter().flatten().count()
}

/// A bundle of the two sound ledgers is taken, and lands within ten slots.
#[track_caller]
fn others_land(stage: &mut Stage) {
    let [_, hub, other] = LEDGERS;
    let id = stage.save([hub, other]).expect("a bundle of two sound ledgers is taken");
    let waited_ms = stage.waits_ms(id);
    assert!(!stage.is_pending(id), "a bundle of two sound ledgers is still pending after {waited_ms} ms");
}

#[test]
fn a_ledger_that_stages_nothing_does_not_fill_anothers_candidate_for_good() {
    let ([faulty, hub, _], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(faulty).lie = Box::new(|_, response| {
        if let Response::Staged(kept) = response {
            kept.fill(false);
        }
    });
    assert_eq!(save_backlog(&mut stage, [faulty, hub], 44_000), 44_000);
    stage.wait_ms(5000);
    others_land(&mut stage);
}

#[test]
fn a_ledger_that_says_all_is_held_and_will_not_show_it_does_not_fill_anothers_candidate_for_good() {
    let ([faulty, hub, _], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(faulty).is_held = true;
    stage.ledger(faulty).lie = Box::new(|request, response| {
        if matches!(request, Request::Look { .. }) {
            *response = Response::Trouble(Trouble::Unavailable);
        }
    });
    assert!(save_backlog(&mut stage, [faulty, hub], 61_000) > 60_100);
    stage.wait_ms(5000);
    others_land(&mut stage);
}

/// In each slot a ledger that votes late gets `own` of about 6,000 bundles. How many of the others are refused.
fn refused_beside_a_late_voter(own: usize) -> Vec<usize> {
    let ([faulty, b, c], mut stage) = (LEDGERS, Stage::start());
    let liar = stage.ledger(faulty);
    liar.pulse_lie = Box::new(|pulse| pulse.pending = 1_000_000);
    (liar.cut_ms, liar.vote_ms) = (250, 840);
    let senders: Vec<_> = (0..6000).map(|number| Wallet::derive(0, "crowd", number)).collect();
    let pay =
        |ledgers: [Name; 2]| move |payer, _| ledgers.map(|ledger| Step::transfer(ledger, payer, SHOP, 1));
    let mut refused_in_a_slot = |_| {
        stage.wait_until(400);
        let with_faulty = (0..own).flat_map(|at| stage.sign(&senders[at], 1, pay([faulty, [b, c][at % 2]])));
        let with_faulty: Vec<_> = with_faulty.collect();
        assert!(
            stage.save_signed(&with_faulty).iter().any(Result::is_ok),
            "the late voter must be in the link"
        );
        let others = senders.iter().skip(own - 1).flat_map(|sender| stage.sign(sender, 1, pay([b, c])));
        let others: Vec<_> = others.collect();
        others.chunks(200).flat_map(|call| stage.save_signed(call)).filter(Result::is_err).count()
    };
    (0..12).map(&mut refused_in_a_slot).collect()
}

#[test]
fn a_ledger_that_votes_late_on_links_of_6000_bundles_has_none_of_the_others_refused() {
    assert_eq!(refused_beside_a_late_voter(1), [0; 12]);
}

#[test]
fn the_busiest_ledger_of_a_link_has_none_of_the_others_refused_by_voting_late() {
    assert_eq!(refused_beside_a_late_voter(4200), [0; 12], "bundles of the other ledgers are refused");
}

/// Each costs the hub a signature check and an entry of its log, in the queue that its singles wait in.
#[test]
fn what_one_ledger_does_not_stage_is_not_sent_to_the_others_again_in_every_slot() {
    let ([faulty, hub, _], mut stage) = (LEDGERS, Stage::start());
    stage.ledger(faulty).lie = Box::new(|_, response| {
        if let Response::Staged(kept) = response {
            kept.fill(false);
        }
    });
    stage.save_many([faulty, hub], 1000);
    stage.wait_ms(10_000);
    let checked = stage.ledger(hub).checked;
    assert!(checked <= 2000, "the hub was sent 1,000 bundles {} times in 10 s", checked / 1000);
}

/// The first ledger is down, and everyone has this `balance` on the second.
fn start_an_outage(balance: u64) -> Stage {
    let ([down, hub, _], mut stage) = (LEDGERS, Stage::start());
    let view = View::Counter(Range { low: balance, high: balance });
    stage.ledger(hub).lie = Box::new(move |request, response| match (request, response) {
        (Request::Look { keys, .. }, response) => {
            let views = vec![view.clone(); keys.len()];
            *response = Response::Seen { as_of: AsOf::new(0, true), views, checksums: Default::default() };
        }
        (_, Response::Base { views, .. }) => views.fill(view.clone()),
        _ => {}
    });
    stage.ledger(down).is_up = false;
    stage.wait_ms(2000);
    stage
}

/// Saves a bundle for the down ledger that pays `borrower` on the hub.
fn lend_to(stage: &mut Stage, borrower: &Wallet) {
    let [down, hub, _] = LEDGERS;
    let lend = |payer, _| [hub, down].map(|ledger| Step::transfer(ledger, payer, borrower.address(), 1));
    stage.save_steps(1, lend).remove(0).unwrap();
}

/// Whether a bundle for a down ledger is taken after a flood of them from a sender with this `balance` on the hub.
fn is_taken_after_a_flood(balance: u64, has_lender: bool) -> bool {
    let ([down, hub, _], mut stage) = (LEDGERS, start_an_outage(balance));
    if has_lender {
        // So each of the flood looks as if it were about to be paid for.
        lend_to(&mut stage, &Wallet::derive(0, "backlog", 0));
    }
    save_backlog(&mut stage, [down, hub], 76_000);
    stage.wait_ms(2000);
    stage.save([down, hub]).is_ok()
}

#[test]
fn an_empty_key_does_not_fill_the_backlog_of_a_down_ledger() {
    assert!(is_taken_after_a_flood(0, false));
}

#[test]
fn an_empty_key_that_seems_to_have_a_lender_does_not_fill_it_either() {
    assert!(is_taken_after_a_flood(0, true));
}

#[test]
fn orders_that_may_be_repeats_wait_for_their_down_keeper_and_keep_only_so_much_of_its_backlog() {
    let ([down, hub, _], mut stage) = (LEDGERS, start_an_outage(0));
    save_backlog(&mut stage, [down, hub], 6300);
    stage.wait_ms(2000);
    let (before, key) = (stage.pending(), Wallet::derive(0, "empty", 0));
    let reference: sb_protocol::Reference = "A-1".parse().unwrap();
    let order = |payer, _| [Step::reference(down, payer, &reference), Step::transfer(hub, payer, SHOP, 1)];
    let mut saved = 0;
    for _ in 0..4 {
        let bundles = stage.sign(&key, 5000, order);
        saved += stage.save_signed(&bundles).iter().flatten().count();
        stage.wait_ms(2000);
    }
    assert_eq!(stage.pending(), before + saved, "one has failed, though it may repeat an order");
    assert!((5000..20_000).contains(&saved), "{saved} are saved");
    assert!(stage.save([down, hub]).is_ok(), "a bundle without a reference is still taken");
}

/// Each bundle has a key of its own, and pays the key `offset` further on.
#[test]
fn empty_keys_that_seem_to_pay_each_other_keep_only_so_much_of_a_backlog() {
    for offset in [-1, 0, 1] {
        let ([down, hub, _], mut stage) = (LEDGERS, start_an_outage(0));
        save_backlog(&mut stage, [down, hub], 6300);
        let keys: Vec<_> = (0..20_002).map(|number| Wallet::derive(0, "empty", number)).collect();
        let sign = |at: usize| {
            let payee = keys[at.wrapping_add_signed(offset)].address();
            let pay = |payer, _| [hub, down].map(|ledger| Step::transfer(ledger, payer, payee, 1));
            stage.sign(&keys[at], 1, pay)
        };
        let bundles: Vec<_> = (1..=20_000).flat_map(sign).collect();
        stage.save_signed(&bundles);
        stage.wait_ms(2000);
        // Each weighs 2, so 12,500 may wait for their funds.
        assert!(stage.pending() < 6300 + 13_000, "{} are pending at an offset of {offset}", stage.pending());
    }
}

/// Each of them is run alone, so the sender needs only the money for one.
#[test]
fn a_key_with_a_little_money_does_not_fill_the_backlog_of_a_down_ledger() {
    let ([down, hub, _], mut stage) = (LEDGERS, start_an_outage(3));
    stage.sender = Some(Holding::default());
    assert!(save_backlog(&mut stage, [down, hub], 40_000) < 40_000, "it has taken all that it can");
    stage.wait_ms(2000);
    stage.sender = Some(Holding::default());
    assert!(stage.save_many([down, hub], 10_000).iter().all(Result::is_ok));
}

// Known issue: a stranger with a little money and many addresses can fill the backlog of a ledger that is down.
#[test]
#[should_panic(expected = "another sender's bundle is refused")]
fn a_key_with_a_little_money_and_many_addresses_does_not_fill_it_either() {
    assert!(is_taken_after_a_flood(3, false), "another sender's bundle is refused");
}

/// Each needs all of the buyer's money. Either may be the one that lands, since the other's seat may be gone.
#[test]
fn a_second_choice_in_a_large_backlog_does_not_fail_before_the_first_is_tried() {
    let ([down, hub, _], mut stage) = (LEDGERS, start_an_outage(10_000));
    save_backlog(&mut stage, [down, hub], 6500);
    stage.wait_ms(2000);
    let pay = |payer, _| [hub, down].map(|ledger| Step::transfer(ledger, payer, SHOP, 10_000));
    let choices = stage.sign(&Wallet::derive(0, "buyer", 0), 2, pay);
    let ids = Vec::from_iter(stage.save_signed(&choices).into_iter().map(Result::unwrap));
    stage.wait_ms(8000);
    assert_eq!(Vec::from_iter(ids.into_iter().map(|id| stage.is_pending(id))), [true; 2]);
}

#[test]
fn a_bundle_in_a_large_backlog_waits_for_the_one_that_brings_its_funds() {
    let ([down, hub, _], mut stage) = (LEDGERS, start_an_outage(0));
    let [borrower, stranger] = ["borrower", "stranger"].map(|name| Wallet::derive(0, name, 0));
    lend_to(&mut stage, &borrower);
    save_backlog(&mut stage, [down, hub], 6500);

    let pay = |payer, _| [hub, down].map(|ledger| Step::transfer(ledger, payer, SHOP, 1));
    let ids = [borrower, stranger].map(|sender| {
        let bundles = stage.sign(&sender, 1, pay);
        stage.save_signed(&bundles).remove(0).unwrap()
    });
    stage.wait_ms(8000);
    assert_eq!(ids.map(|id| stage.is_pending(id)), [true, false]);
}

/// Sends more bundles that wait for one lender than there is room for. Also returns how many are saved.
fn start_with_many_borrowers() -> (Stage, usize) {
    let ([down, hub, _], mut stage) = (LEDGERS, start_an_outage(0));
    lend_to(&mut stage, &Wallet::derive(0, "backlog", 0));
    let saved = 1 + save_backlog(&mut stage, [down, hub], 16_000);
    stage.wait_ms(3000);
    (stage, saved)
}

#[test]
fn however_many_wait_for_their_funds_one_more_is_refused_and_not_failed() {
    let (stage, saved) = start_with_many_borrowers();
    assert_eq!(stage.pending(), saved, "some were saved and have failed");
    assert!((12_500..16_000).contains(&saved), "{saved} were saved");
}

/// A new leader does not know yet that the ledger is down, so it runs them.
#[test]
fn many_bundles_that_wait_for_their_funds_outlast_a_change_of_leader() {
    let (mut stage, saved) = start_with_many_borrowers();
    // The lender is run too, so it must really have the money.
    let borrower = Money::balance(Wallet::derive(0, "backlog", 0).address());
    stage.ledger(LEDGERS[1]).lie = Box::new(move |request, response| {
        if let (Request::Read { keys, .. }, Response::Base { views, .. })
        | (Request::Look { keys, .. }, Response::Seen { views, .. }) = (request, response)
        {
            let own = views.iter_mut().zip(keys).filter(|(_, key)| **key == borrower);
            own.for_each(|(view, _)| *view = View::Counter(Range::default()));
        }
    });
    stage.replace_builder();
    // Longer than their reprieves last.
    stage.wait_ms(10_000);
    assert_eq!(stage.pending(), saved, "a new leader has failed some");
}

#[test]
fn bundles_that_wait_for_their_funds_outlast_many_changes_of_leader_and_one_with_no_lender_does_not() {
    let ([down, hub, _], mut stage) = (LEDGERS, start_an_outage(0));
    let [borrower, pauper] = ["backlog", "pauper"].map(|name| Wallet::derive(0, name, 0));
    lend_to(&mut stage, &borrower);
    let saved = 1 + save_backlog(&mut stage, [down, hub], 6000);
    let empty = [&borrower, &pauper].map(|it| Money::balance(it.address()));
    stage.ledger(hub).lie = Box::new(move |request, response| {
        if let (Request::Read { keys, .. }, Response::Base { views, .. })
        | (Request::Look { keys, .. }, Response::Seen { views, .. }) = (request, response)
        {
            let own = views.iter_mut().zip(keys).filter(|(_, key)| empty.contains(key));
            own.for_each(|(view, _)| *view = View::Counter(Range::default()));
        }
    });
    let unpaid = stage.sign(&pauper, 1, |payer, _| [hub, down].map(|it| Step::transfer(it, payer, SHOP, 1)));
    let unpaid = stage.save_signed(&unpaid).remove(0).unwrap();
    for wait_ms in [500, 1500, 2500, 4000, 8000] {
        stage.replace_builder();
        stage.wait_ms(wait_ms);
    }
    // Rounds do not try a down ledger's bundles at all, so they find out only once it is back.
    let waits = stage.ledger(hub).has_rounds;
    assert_eq!((stage.pending(), stage.is_pending(unpaid)), (saved + usize::from(waits), waits));
    stage.ledger(down).elect();
    assert!(stage.waits_ms(unpaid) < 1200);
}

#[test]
fn a_lender_that_never_comes_keeps_only_so_many_bundles_of_sound_ledgers_waiting_and_they_soon_take_no_room()
{
    let ([_, hub, other], mut stage) = (LEDGERS, start_an_outage(0));
    let stranger = Wallet::derive(0, "stranger", 0);
    lend_to(&mut stage, &stranger);
    // Each also seems to pay for the next.
    let pay = |payer, _| [hub, other].map(|ledger| Step::transfer(ledger, payer, payer, 1));
    let bundles = stage.sign(&stranger, 6000, pay);
    stage.wait_until(400);
    assert_eq!(stage.save_signed(&bundles).iter().flatten().count(), 6000);

    stage.wait_ms(1000);
    let waiting = stage.pending() - 1;
    assert_eq!(waiting, 8192usize.div_ceil(bundles[0].bundle.weight()));
    stage.wait_ms(5000);
    assert_eq!(stage.pending() - 1, waiting);

    let newcomer = Wallet::derive(0, "newcomer", 0);
    lend_to(&mut stage, &newcomer);
    let spend = stage.sign(&newcomer, 1, pay);
    let id = stage.save_signed(&spend).remove(0).unwrap();
    stage.wait_ms(3000);
    assert!(stage.is_pending(id), "a new borrower has room to wait");

    stage.ledger(LEDGERS[0]).elect();
    stage.wait_ms(3000);
    assert_eq!(stage.pending(), 0, "all fail once their lenders have ended");
}

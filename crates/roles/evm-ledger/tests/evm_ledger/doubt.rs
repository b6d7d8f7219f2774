//! Nobody who has seen one part of a bundle is told that another is absent.

use alloy_primitives::{Address, B256, keccak256};
use bytes::Bytes;
use sb_contracts::{MONEY, tickets_address};
use sb_eth::{Answer, At, LogFilter, Query, StepForm, Unanswerable};
use sb_store::{StreamId, Table};

use crate::{ledger::*, shop::*};

fn count_logs(ledger: &Ledger, contract: Address, to: At) -> Result<usize, No> {
    let filter = LogFilter { from: At::Number(0), to, addresses: vec![contract], ..LogFilter::default() };
    let Answer::Logs(logs) = ledger.ask(Query::Logs(filter))? else { panic!("no logs") };
    Ok(logs.len())
}

fn block_of(ledger: &Ledger, hash: B256) -> Result<u64, No> {
    let Answer::Transaction(found) = ledger.ask(Query::Transaction { hash })? else { panic!("no receipt") };
    Ok(found.block.number)
}

#[test]
fn a_part_is_in_doubt_while_it_is_open_and_is_then_never_absent() {
    let (mut ledger, sale) = (Ledger::found(), checkout(0));
    ledger.cut(&[]);
    let link = ledger.link(&[&sale]);
    ledger.cut(&[&pay(1, SELLER, 3)]);

    assert_eq!((ledger.heads().latest, ledger.heads().finalized), (2, 1));
    for (at, hash) in [At::Latest, At::Finalized].into_iter().zip(hashes(&sale)) {
        assert_eq!(block_of(&ledger, hash), Err(No::InDoubt));
        assert_eq!(ledger.ask(Query::HasLanded { hash }), Err(No::InDoubt));
        assert_eq!(ledger.money(0, at), Err(No::InDoubt));
        assert_eq!(ledger.word(Query::Balance { account: address(0), at }), Err(No::InDoubt));
        assert_eq!(count_logs(&ledger, tickets_address(GIG), at), Err(No::InDoubt));
    }
    assert_eq!(ledger.word(Query::MoneyBalance { account: address(SELLER) }), Err(No::InDoubt));
    assert_eq!(count_logs(&ledger, MONEY, At::Latest), Err(No::InDoubt));

    ledger.settle(link, &[committed(0, &sale)]);
    assert_eq!(block_of(&ledger, hashes(&sale)[1]), Err(No::NotYet));
    assert_eq!(ledger.ask(Query::HasLanded { hash: hashes(&sale)[1] }), Ok(Answer::Landed(true)));
    assert_eq!(ledger.money(0, At::Latest), Ok(OPENING_MONEY - PRICE));
    assert_eq!(ledger.money(0, At::Finalized), Err(No::NotYet));
    for at in [At::Latest, At::Finalized] {
        assert_eq!(count_logs(&ledger, tickets_address(GIG), at), Err(No::NotYet));
    }

    ledger.cut(&[]);
    for (at, hash) in [At::Latest, At::Finalized].into_iter().zip(hashes(&sale)) {
        assert_eq!(block_of(&ledger, hash), Ok(3));
        assert_eq!(ledger.money(SELLER, at), Ok(OPENING_MONEY + PRICE + 3));
        assert_eq!(count_logs(&ledger, tickets_address(GIG), at), Ok(1));
    }
    let (_, transactions) = ledger.block(At::Latest).unwrap();
    assert!(transactions.iter().all(|it| it.executed.step.as_ref().unwrap().ran_with.number == 2));
}

#[test]
fn what_no_open_part_can_change_is_answered_at_once() {
    let mut ledger = Ledger::found();
    ledger.cut(&[]);
    ledger.link(&[&swap(0, 1, 5)]);
    let single = pay(2, 1, 3);
    ledger.cut(&[&single]);
    assert_eq!(block_of(&ledger, hashes(&single)[0]), Ok(2));
    assert_eq!(ledger.money(2, At::Latest), Ok(OPENING_MONEY - 3));
    assert_eq!(ledger.money(2, At::Finalized), Ok(OPENING_MONEY));
    assert_eq!(ledger.money(1, At::Number(2)), Ok(OPENING_MONEY + 3));
    assert!(ledger.word(Query::Nonce { account: address(0), at: At::Latest }).unwrap().is_zero());
    assert_eq!(count_logs(&ledger, MONEY, At::Number(2)), Ok(1));
    assert_eq!(count_logs(&ledger, tickets_address(GIG), At::Latest), Ok(0));
}

#[test]
fn a_void_part_is_absent_until_it_is_held_again() {
    let (mut ledger, swap) = (Ledger::found(), swap(0, 1, 5));
    ledger.cut(&[]);
    let link = ledger.link(&[&swap]);
    ledger.settle(link, &[void(0, &swap)]);
    assert_eq!(block_of(&ledger, hashes(&swap)[0]), Err(No::Because(Unanswerable::NotFound)));
    assert_eq!(ledger.money(0, At::Finalized), Ok(OPENING_MONEY));
    ledger.cut(&[]);
    ledger.link(&[&swap]);
    assert_eq!(block_of(&ledger, hashes(&swap)[0]), Err(No::InDoubt));
}

#[test]
fn finalized_does_not_deny_a_part_that_has_landed_behind_an_older_link() {
    let (mut ledger, stuck, sale) = (Ledger::found(), swap(0, 1, 5), checkout(2));
    ledger.cut(&[]);
    let old = ledger.link(&[&stuck]);
    ledger.cut(&[]);
    let new = ledger.link(&[&sale]);
    ledger.settle(new, &[committed(0, &sale)]);
    ledger.cut(&[&pay(2, 3, 1)]);
    assert_eq!(ledger.heads().finalized, 1);
    assert_eq!(ledger.money(2, At::Latest), Ok(OPENING_MONEY - PRICE - 1));
    assert_eq!(ledger.money(2, At::Finalized), Err(No::InDoubt));
    assert_eq!(count_logs(&ledger, tickets_address(GIG), At::Finalized), Err(No::InDoubt));

    ledger.settle(old, &[void(0, &stuck)]);
    assert_eq!(ledger.heads().finalized, 3);
    assert_eq!(ledger.money(2, At::Finalized), Ok(OPENING_MONEY - PRICE - 1));
}

#[test]
fn a_committed_part_that_fails_raises_an_alarm_and_lands_when_it_can() {
    let (mut ledger, owed, sound) = (Ledger::found(), swap(0, 1, 5), swap(2, 3, 5));
    ledger.cut(&[]);
    let link = ledger.link(&[&owed, &sound]);
    // No transaction can break a hold, so the payer's money is taken out of the table of slots.
    for replica in [&mut ledger.steady, &mut ledger.restarted] {
        let slot = keccak256([address(0).into_word(), B256::ZERO].concat());
        let mut slots = Table::<Bytes, 52>::open(&mut replica.store, StreamId(33)).unwrap();
        slots.remove(&mut replica.store, &MONEY.0.concat_const(slot).0).unwrap();
        replica.restart();
    }
    ledger.settle(link, &[committed(0, &owed), committed(1, &sound)]);
    ledger.cut(&[&pay(4, 0, 5)]);
    assert!(ledger.steady.engine.trouble().unwrap().contains(&format!("{} (step 2: ", owed.id)));
    assert_eq!(block_of(&ledger, hashes(&sound)[0]), Ok(2));
    assert_eq!(block_of(&ledger, hashes(&owed)[0]), Err(No::InDoubt));
    assert_eq!(ledger.heads().finalized, 1);

    ledger.cut(&[]);
    assert_eq!(ledger.steady.engine.trouble(), None);
    assert_eq!(block_of(&ledger, hashes(&owed)[0]), Ok(3));
    assert_eq!(ledger.money(1, At::Finalized), Ok(OPENING_MONEY + 5));
}

/// Known issue 95. Journal: journal/bugs/209-details-of-ethereum.md.
#[test]
#[should_panic(expected = "go-ethereum refuses an s of 0")]
fn go_ethereum_takes_the_steps_of_a_block_from_before_the_switch() {
    let (mut ledger, old) = (Ledger::found(), checkout(0));
    ledger.cut(&[]);
    let link = ledger.link(&[&old]);
    ledger.settle(link, &[committed(0, &old)]);
    ledger.cut(&[]);
    ledger.format = Some(10);
    ledger.cut(&[]);
    let (_, steps) = ledger.block(At::Number(2)).unwrap();
    assert!(
        !steps[0].executed.envelope().unwrap().signature().s().is_zero(),
        "go-ethereum refuses an s of 0"
    );
}

#[test]
fn steps_get_an_s_that_go_ethereum_takes_but_a_part_that_is_open_at_the_switch_keeps_its_hashes() {
    let (mut ledger, old, new) = (Ledger::found(), checkout(0), checkout(1));
    ledger.cut(&[]);
    let old_link = ledger.link(&[&old]);
    [&mut ledger.steady, &mut ledger.restarted].into_iter().for_each(|it| it.engine.set_format(10));
    ledger.cut(&[]);
    let new_link = ledger.link(&[&new]);
    ledger.settle(old_link, &[committed(0, &old)]);
    ledger.settle(new_link, &[committed(0, &new)]);
    let new_hash = hashes_with(&new, StepForm::Format10)[0];
    assert_eq!(block_of(&ledger, new_hash), Err(No::NotYet));
    ledger.cut(&[&pay(2, SELLER, 3)]);

    assert_eq!([hashes(&old)[0], new_hash].map(|hash| block_of(&ledger, hash)), [Ok(3), Ok(3)]);
    let (_, steps) = ledger.block(At::Latest).unwrap();
    let all_s = steps.iter().map(|it| it.executed.envelope().unwrap().signature().s().to::<u8>());
    assert_eq!(Vec::from_iter(all_s), [0, 0, 1, 1, 1]);
}

#[test]
fn steps_get_a_nonce_that_indexers_can_store_but_a_part_that_is_open_at_the_switch_keeps_its_hashes() {
    let (mut ledger, old, new) = (Ledger::found(), checkout(0), checkout(1));
    ledger.format = Some(10);
    ledger.cut(&[]);
    let old_link = ledger.link(&[&old]);
    ledger.format = Some(11);
    ledger.cut(&[]);
    let new_link = ledger.link(&[&new]);
    ledger.settle(old_link, &[committed(0, &old)]);
    ledger.settle(new_link, &[committed(0, &new)]);
    let hashes = [hashes_with(&old, StepForm::Format10)[0], hashes_with(&new, StepForm::Format11)[0]];
    assert_eq!(hashes.map(|hash| block_of(&ledger, hash)), [Err(No::NotYet), Err(No::NotYet)]);
    ledger.cut(&[&pay(2, SELLER, 3)]);

    assert_eq!(hashes.map(|hash| block_of(&ledger, hash)), [Ok(3), Ok(3)]);
    let (_, steps) = ledger.block(At::Latest).unwrap();
    let nonces = steps.iter().map(|it| alloy_consensus::Transaction::nonce(&it.executed.envelope().unwrap()));
    assert_eq!(Vec::from_iter(nonces.map(|it| i32::try_from(it).is_ok())), [false, false, true, true, true]);
}

#[test]
fn a_revert_is_remembered_across_restarts() {
    use sb_ledger::engine::{Landing, Single};
    let mut ledger = Ledger::found();
    ledger.format = Some(11);
    let words = [crate::shop::address(2).into_word(), alloy_primitives::U256::from(OPENING_MONEY + 1).into()];
    let data = [&alloy_primitives::hex!("a9059cbb")[..], &words.concat()].concat();
    let overdraft = crate::shop::raw(0, 0, sb_contracts::MONEY.into(), &data);
    for _ in 0..2 {
        let landings = ledger.try_cut(&[Single { bundle: &overdraft, may_wait: false }], usize::MAX);
        assert!(matches!(landings[..], [Landing::Failed(it)] if it.reason == sb_protocol::Reason::Reverted));
        ledger.cut(&[&pay(1, 0, 1)]);
    }
}

#[test]
fn a_lack_of_ether_is_remembered_across_restarts() {
    use sb_ledger::engine::{Landing, Single};
    let mut ledger = Ledger::found();
    ledger.format = Some(12);
    let penniless = 9_999;
    let payment = crate::shop::raw(penniless, 0, crate::shop::address(2).into(), &[]);
    let landings = ledger.try_cut(&[Single { bundle: &payment, may_wait: false }], usize::MAX);
    assert!(
        matches!(landings[..], [Landing::Failed(it)] if it.reason == sb_protocol::Reason::InsufficientFunds)
    );
    // The restarted twin must give the same answer.
    let simulation =
        ledger.ask(Query::Simulate { bundle: payment.bundle.clone() }).unwrap().into_simulation();
    assert!(simulation.unwrap().cause.unwrap().contains("failed before"));
}

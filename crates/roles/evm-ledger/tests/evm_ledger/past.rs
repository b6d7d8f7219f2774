//! Reads of the state as of an earlier block.

use alloy_primitives::{U256, hex};
use sb_eth::{At, Call, Query, Unanswerable};

use crate::{ledger::*, shop::*};

#[test]
fn the_state_can_be_read_as_of_the_last_64_blocks() {
    let mut ledger = Ledger::found();
    (0..70).for_each(|_| ledger.cut(&[&pay(0, 1, 1)]));
    let swap = swap(0, 1, 100);
    let link = ledger.link(&[&swap]);
    ledger.settle(link, &[committed(0, &swap)]);
    for number in 6..=70 {
        assert_eq!(ledger.money(1, At::Number(number)), Ok(OPENING_MONEY + number));
        let hash = ledger.block(At::Number(number)).unwrap().0.hash;
        assert_eq!(ledger.money(0, At::Hash(hash)), Ok(OPENING_MONEY - number));
    }
    assert_eq!(ledger.money(1, At::Number(5)), Err(No::Because(Unanswerable::StateTooOld { oldest: 6 })));
}

#[test]
fn after_a_restart_the_past_begins_with_the_first_block_that_is_whole() {
    let (mut ledger, swap) = (Ledger::found(), swap(0, 1, 100));
    ledger.cut(&[]);
    let link = ledger.link(&[&swap]);
    ledger.settle(link, &[committed(0, &swap)]);
    ledger.steady.restart();
    ledger.cut(&[&pay(0, 1, 1)]);
    ledger.cut(&[&pay(0, 1, 1)]);
    assert_eq!(ledger.money(1, At::Number(1)), Err(No::Because(Unanswerable::StateTooOld { oldest: 2 })));
    assert_eq!(ledger.money(1, At::Number(2)), Ok(OPENING_MONEY + 101));
}

#[test]
fn a_call_sees_the_time_of_the_block_whose_state_it_reads() {
    // Deploys code that returns `timestamp()`.
    let (mut ledger, swap) = (Ledger::found(), swap(0, 1, 1));
    ledger.cut(&[&raw(SELLER, 0, Default::default(), &hex!("66 425f5260205ff3 5f52 6007 6019 f3"))]);
    ledger.cut(&[]);
    let seen = |ledger: &Ledger, at| {
        let call = Box::new(Call { to: Some(address(SELLER).create(0)), ..Call::default() });
        ledger.word(Query::Call { call, at }).unwrap() - U256::from(START_MS / 1000)
    };
    assert_eq!([At::Number(1), At::Latest].map(|at| seen(&ledger, at)), [0, 1].map(U256::from));
    let link = ledger.link(&[&swap]);
    ledger.settle(link, &[committed(0, &swap)]);
    assert_eq!([At::Number(2), At::Latest].map(|at| seen(&ledger, at)), [1, 2].map(U256::from));
}

#[test]
fn the_finalized_state_can_be_read_however_long_parts_stay_open() {
    let (mut ledger, stuck, landed) = (Ledger::found(), swap(0, 1, 5), swap(4, 5, 5));
    // Deploys code that returns `blockhash(0)`.
    ledger.cut(&[&raw(SELLER, 0, Default::default(), &hex!("67 5f405f5260205ff3 5f52 6008 6018 f3"))]);
    let older = ledger.link(&[&stuck]);
    (0..3).for_each(|_| ledger.cut(&[&pay(2, 3, 1)]));
    ledger.link(&[&swap(1, 0, 5)]);
    (0..3).for_each(|_| ledger.cut(&[&pay(2, 3, 1)]));
    let link = ledger.link(&[&landed]);
    ledger.settle(link, &[committed(0, &landed)]);
    (0..330).for_each(|_| ledger.cut(&[]));
    ledger.cut(&[&pay(2, 3, 1)]);

    assert_eq!(ledger.money(3, At::Finalized), Ok(OPENING_MONEY));
    assert_eq!([0, 5].map(|user| ledger.money(user, At::Finalized)), [Err(No::InDoubt), Err(No::InDoubt)]);
    let call = Box::new(Call { to: Some(address(SELLER).create(0)), ..Call::default() });
    assert_eq!(
        ledger.word(Query::Call { call, at: At::Finalized }),
        Err(No::InDoubt),
        "the hash is forgotten"
    );

    ledger.settle(older, &[void(0, &stuck)]);
    ledger.cut(&[]);
    assert_eq!(ledger.money(3, At::Finalized), Ok(OPENING_MONEY + 3));
}

#[test]
fn the_finalized_state_can_be_read_after_a_restart() {
    let (mut ledger, landed) = (Ledger::found(), swap(4, 5, 5));
    ledger.format = Some(10);
    ledger.cut(&[]);
    let earlier = ledger.link(&[&landed]);
    ledger.cut(&[]);
    ledger.settle(earlier, &[committed(0, &landed)]);
    ledger.steady.restart();
    ledger.link(&[&swap(0, 1, 5)]);
    for _ in 0..70 {
        ledger.cut(&[&pay(2, 3, 1)]);
        ledger.steady.restart();
        assert_eq!(ledger.money(3, At::Finalized), Ok(OPENING_MONEY), "no part touches this account");
        assert_eq!(
            [0, 5].map(|user| ledger.money(user, At::Finalized)),
            [Err(No::InDoubt), Err(No::InDoubt)]
        );
    }
}

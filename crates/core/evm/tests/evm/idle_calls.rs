//! Calls that succeed on Ethereum, and yet do nothing for whoever has paid.

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, U256, hex, keccak256};
use sb_contracts::tickets_address;
use sb_eth::from_eth;
use sb_evm::{Fault, Rejection, Verdict::*};
use sb_protocol::{Failure, Reason, Step};

use crate::ledger::{CONTRACT, EVENT, HERE, ISSUER, Ledger, fault};

fn in_format(format: u16) -> Ledger {
    let mut ledger = Ledger::small();
    ledger.evm.set_format(format);
    ledger
}

fn expect(contract: Address, words: &[B256]) -> Step {
    Step::expect_log(HERE, ISSUER, from_eth(contract), &Vec::from_iter(words.iter().map(|word| word.0)))
}

/// Buys a seat, and expects it to be minted to that user with this number, or with any.
fn purchase(ledger: &Ledger, user: usize, token: Option<u8>) -> [Step; 2] {
    let mut words =
        vec![keccak256("Transfer(address,address,uint256)"), B256::ZERO, ledger.user(user).into_word()];
    words.extend(token.map(B256::with_last_byte));
    [ledger.buy(user), expect(tickets_address(EVENT), &words)]
}

#[test]
fn a_call_with_data_fails_where_there_is_no_contract() {
    let mut ledger = in_format(11);
    let (part, no_contract) = (ledger.part([ledger.poke(0, &[1])]), Fault::NoContract(CONTRACT));
    let simulation = ledger.evm.simulate(&ledger.world, ledger.block, &part.bundle, u64::MAX).answer.unwrap();
    assert_eq!(simulation.failure, Some(Failure::at(2, HERE, Reason::NotFound)));
    assert_eq!(fault(&ledger.hold(&[part])[0]), no_contract);
    assert_eq!(fault(&ledger.land_one(Step { amount: 1, ..ledger.poke(0, &[1]) })), no_contract);
}

#[test]
fn ether_precompiles_and_raw_transactions_need_no_contract() {
    let mut ledger = in_format(11);
    assert_eq!(ledger.land_one(Step { amount: 1, ..ledger.poke(0, &[]) }), Yes);
    assert_eq!(
        ledger.land_one(Step { to: from_eth(Address::with_last_byte(4)), ..ledger.poke(0, &[1]) }),
        Yes
    );
    let memo = TxEip1559 { to: CONTRACT.into(), input: [1].into(), ..Default::default() };
    assert_eq!(ledger.land(&[ledger.raw(1, memo)]), [Yes]);
}

#[test]
fn a_call_of_no_contract_that_was_held_before_the_switch_still_settles() {
    let mut ledger = in_format(10);
    let part = ledger.open(ledger.poke(0, &[1]));
    ledger.evm.set_format(11);
    ledger.settle(&part, true);
    assert_eq!(ledger.executed.len(), 1);
}

#[test]
fn each_expected_log_needs_one_of_its_own_in_order() {
    let mut ledger = in_format(11);
    // Logs the topic 1 with the data 7, and then the topic 2.
    ledger.world.set_code(CONTRACT, hex!("6007 5f 52  6001 6020 5f a1  6002 5f 5f a1").into());
    let log =
        |words: &[u8]| expect(CONTRACT, &Vec::from_iter(words.iter().copied().map(B256::with_last_byte)));
    let elsewhere = Step { to: ISSUER, ..log(&[1]) };
    for (expected, missing) in [
        (vec![log(&[1, 7]), log(&[2])], None),
        (vec![log(&[1])], None),
        (vec![log(&[2])], None),
        (vec![log(&[1, 8])], Some(2)),
        (vec![log(&[2, 0])], Some(2)),
        (vec![elsewhere], Some(2)),
        (vec![log(&[2]), log(&[1])], Some(3)),
        (vec![log(&[1]), log(&[1])], Some(3)),
        (vec![ledger.pay(0, 1), log(&[1])], Some(3)),
    ] {
        let single = ledger.single([vec![ledger.poke(0, &[])], expected].concat());
        let verdict = missing.map_or(Yes, |step| No(Rejection { step, fault: Fault::LogMissing }));
        assert_eq!(ledger.land(&[single]), [verdict]);
    }
    assert_eq!(ledger.executed.len(), 3, "an expected log is no transaction");
}

#[test]
fn a_log_of_a_frame_that_reverted_does_not_count() {
    let mut ledger = in_format(11);
    let inner = Address::repeat_byte(0xdd);
    ledger.world.set_code(inner, hex!("6001 5f 5f a1  5f 5f fd").into());
    // Calls that, and ignores the result.
    ledger
        .world
        .set_code(CONTRACT, [&hex!("5f5f5f5f5f 73")[..], inner.as_slice(), &hex!("5a f1")].concat().into());
    let part = ledger.part([ledger.poke(0, &[1]), expect(inner, &[B256::with_last_byte(1)])]);
    assert_eq!(ledger.hold(&[part]), [No(Rejection { step: 3, fault: Fault::LogMissing })]);
}

#[test]
fn buyers_who_expect_any_ticket_share_a_slot() {
    let mut ledger = in_format(11);
    let parts = [0, 1, 2].map(|user| ledger.part(purchase(&ledger, user, None)));
    assert_eq!(ledger.hold(&parts), [Yes, Yes, Yes]);
    ledger.settle(&[parts[2].clone(), parts[1].clone(), parts[0].clone()], true);
}

#[test]
fn a_buyer_who_expects_a_certain_ticket_keeps_it_until_the_part_settles() {
    let mut ledger = in_format(11);
    let [first, second] =
        [(0, Some(1)), (1, None)].map(|(user, token)| [ledger.part(purchase(&ledger, user, token))]);
    assert_eq!((ledger.hold(&first), ledger.hold(&second)), (vec![Yes], vec![Depends]));
    ledger.settle(&first, true);
    assert_eq!(ledger.hold(&second), [Yes]);
}

#[test]
fn expected_data_is_kept_from_singles_too() {
    let mut ledger = in_format(11);
    // Adds one to slot 0, and logs the topic 1 with the sum as its data.
    ledger.world.set_code(CONTRACT, hex!("5f 54 6001 01 80 5f 55 5f 52  6001 6020 5f a1").into());
    ledger.world.set_slot(CONTRACT, U256::ZERO, U256::from(4));
    let part = [ledger.part([ledger.poke(0, &[]), expect(CONTRACT, &[1, 5].map(B256::with_last_byte))])];
    assert_eq!(ledger.hold(&part), [Yes]);
    assert_eq!(ledger.land_one(ledger.poke(1, &[])), Depends);
    ledger.settle(&part, true);
}

#[test]
fn no_log_can_be_expected_before_the_switch() {
    let mut ledger = in_format(10);
    let part = ledger.part(purchase(&ledger, 0, None));
    assert!(matches!(fault(&ledger.hold(&[part])[0]), Fault::Invalid(_)));
}

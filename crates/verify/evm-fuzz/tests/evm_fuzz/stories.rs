//! Contracts that were written to make a held part fail.

use std::iter::repeat_n;

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256};
use sb_eth::{Settings, payments};
use sb_evm::{Fault, Key, Rejection, Verdict};
use sb_evm_fuzz::{
    Breach, History, Stock,
    assembler::{Code, add_to, call_data, contract, join, require},
    op,
    steps::{GWEI, OTHER_LEDGER, call, raw, signer, transfer},
};
use sb_protocol::Step;

const HERE: Address = Address::repeat_byte(0xaa);
const EMPTY: Address = Address::repeat_byte(0xee);
const OPENING_GWEI: u64 = 10;

/// A history on one contract, with no fees.
struct Story(History);

impl Story {
    fn of(functions: impl IntoIterator<Item = Code>) -> Self {
        let mut opening = Stock::new(&Settings { base_fee: 0, ..Settings::default() });
        opening.set_code(HERE, contract(functions));
        for owner in [HERE, signer(0), signer(1)] {
            opening.set(Key::Balance(owner), U256::from(OPENING_GWEI * GWEI));
        }
        Self(History::new(opening, 1))
    }

    fn hold(&mut self, step: Step) -> Result<Verdict, Breach> {
        let part = self.0.part([step]);
        Ok(self.0.hold(&[part])?.remove(0))
    }

    fn land(&mut self, step: Step) -> Result<Verdict, Breach> {
        let single = self.0.single([step]);
        Ok(self.0.cut(&[single])?.remove(0))
    }
}

fn function(number: u8) -> Step {
    call(signer(0), HERE, call_data(number, 0))
}

fn pay(payee: Address) -> Step {
    Step { amount: 1, ..call(signer(1), payee, Vec::new()) }
}

/// Whether the contract's own function succeeds with so much gas.
fn succeeds(function: u64, gas: u64) -> Code {
    join([op!(MSTORE8, 0, function), op!(CALL, gas, HERE, 0, 0, 1, 0, 0)])
}

/// Paying an empty account costs 25,000 gas more. So a frame with 30,000 runs out before the payment's frame begins.
fn pay_the_empty_account() -> Code {
    require(op!(CALL, 0, EMPTY, 1, 0, 0, 0, 0))
}

#[test]
fn a_part_holds_an_account_empty_if_it_ran_out_of_gas_paying_it() -> Result<(), Breach> {
    let mut story = Story::of([require(op!(ISZERO, succeeds(1, 30_000))), pay_the_empty_account()]);
    assert_eq!(story.hold(function(0))?, Verdict::Yes);
    assert_eq!(story.land(pay(EMPTY))?, Verdict::Depends);
    assert_eq!(story.hold(pay(EMPTY))?, Verdict::Depends);
    Ok(())
}

#[test]
fn running_out_of_gas_paying_an_account_that_a_part_may_fill_is_no_sure_failure() -> Result<(), Breach> {
    let mut story = Story::of([require(succeeds(1, 30_000)), pay_the_empty_account()]);
    assert_eq!(story.hold(pay(EMPTY))?, Verdict::Yes);
    assert_eq!(story.hold(function(0))?, Verdict::Depends);
    assert_eq!(story.land(function(0))?, Verdict::Depends);
    Ok(())
}

#[test]
fn a_part_that_pays_an_account_has_the_gas_to_pay_it_empty_or_keeps_it_from_emptying() -> Result<(), Breach> {
    let mut verdicts = Vec::new();
    for gas in (30_000..42_000).step_by(500) {
        let mut story =
            Story::of([require(succeeds(1, gas)), require(op!(CALL, 0, signer(1), 1, 0, 0, 0, 0))]);
        assert_eq!(story.hold(function(0))?, Verdict::Yes);
        verdicts.push(story.land(Step { amount: OPENING_GWEI, ..pay(EMPTY) })?);
    }
    verdicts.dedup();
    assert_eq!(verdicts, [Verdict::Depends, Verdict::Yes]);
    Ok(())
}

#[test]
fn a_word_in_memory_stops_moving_once_code_is_copied_over_it() -> Result<(), Breach> {
    for copy in [op!(CODECOPY, 0, 1000, 32), op!(EXTCODECOPY, HERE, 0, 1000, 32)] {
        let clear = join([op!(MSTORE, 0, op!(SLOAD, 0)), copy, op!(SSTORE, 0, op!(MLOAD, 0))]);
        let mut story = Story::of([clear, add_to(0, 1)]);
        assert_eq!(story.hold(function(0))?, Verdict::Yes);
        assert_eq!(story.land(function(1))?, Verdict::Depends);
    }
    Ok(())
}

#[test]
fn a_signed_comparison_keeps_a_word_from_changing_its_sign() -> Result<(), Breach> {
    let largest = op!(SSTORE, 0, U256::MAX >> 1_u8);
    let mut story = Story::of([largest, require(op!(SLT, 0, op!(SLOAD, 0))), add_to(0, 1)]);
    assert_eq!(story.land(function(0))?, Verdict::Yes);
    assert_eq!(story.hold(function(1))?, Verdict::Yes);
    assert_eq!(story.land(function(2))?, Verdict::Depends);
    Ok(())
}

#[test]
fn a_step_fails_unless_its_target_claims_the_payment_that_it_names() -> Result<(), Breach> {
    let claim =
        || join([op!(MSTORE, 0, 0x4e71_d92d), require(op!(CALL, 50_000, payments::ADDRESS, 0, 28, 4, 0, 0))]);
    let takes_it_back = join([claim(), op!(REVERT, 0, 0)]);
    let mut story = Story::of([claim(), succeeds(0, 99_000), op!(STOP), succeeds(4, 99_000), takes_it_back]);
    let unclaimed = Verdict::No(Rejection { step: 2, fault: Fault::PaymentNotClaimed });
    let nowhere = call(signer(0), EMPTY, call_data(0, 0));
    for (steps, verdict) in
        [(vec![function(2), function(3), nowhere], unclaimed), (vec![function(0), function(1)], Verdict::Yes)]
    {
        for step in steps {
            let part =
                story.0.part([transfer(OTHER_LEDGER, signer(0), signer(1), 1), Step { payment: 1, ..step }]);
            assert_eq!(story.0.hold(&[part])?.remove(0), verdict);
        }
    }
    story.0.settle(&story.0.open(), &[])
}

/// Function 0 counts. Function 1 runs for so long that it has the fuel only if no tracker follows it. Function 5 does both.
fn long_story() -> Story {
    let call_ten_times = |function| join(repeat_n(require(succeeds(function, u64::MAX)), 10));
    let read_memory = join(repeat_n(op!(POP, op!(MLOAD, 0)), 400));
    let both = join([call_ten_times(2), add_to(0, 1)]);
    Story::of([add_to(0, 1), call_ten_times(2), call_ten_times(3), call_ten_times(4), read_memory, both])
}

fn with_much_gas(function: u8, nonce: u64) -> Step {
    let input = call_data(function, 0).into();
    raw(signer(1), TxEip1559 { nonce, gas_limit: 16_000_000, to: HERE.into(), input, ..TxEip1559::default() })
}

#[test]
fn a_long_single_does_not_fail_because_the_one_before_it_met_a_hold() -> Result<(), Breach> {
    let mut story = long_story();
    assert_eq!(story.hold(function(0))?, Verdict::Yes);
    assert_eq!(story.land(with_much_gas(1, 0))?, Verdict::Yes);
    let singles = [function(0), with_much_gas(1, 1)].map(|step| story.0.single([step]));
    assert_eq!(story.0.cut(&singles)?, [Verdict::Yes, Verdict::Yes]);
    Ok(())
}

#[test]
fn a_single_that_is_too_long_to_follow_depends_on_the_hold_that_it_meets() -> Result<(), Breach> {
    let mut story = long_story();
    assert_eq!(story.hold(function(0))?, Verdict::Yes);
    assert_eq!(story.land(with_much_gas(5, 0))?, Verdict::Depends);
    story.0.settle(&story.0.open(), &[])?;
    assert_eq!(story.land(with_much_gas(5, 0))?, Verdict::Yes);
    Ok(())
}

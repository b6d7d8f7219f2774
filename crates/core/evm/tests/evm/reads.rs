//! Calls, estimates and simulations.

use alloy_primitives::U256;
use alloy_sol_types::{SolCall, SolError};
use sb_contracts::{MONEY, Money, Tickets};
use sb_eth::{Call, Outcome, Simulation, to_eth};
use sb_protocol::{CheckedBundle, Failure, Reason};

use crate::{
    holding::{COUNTER, with_contract},
    ledger::{CONTRACT, HERE, Ledger, OPENING_MONEY, SELLER},
};

fn paying(ledger: &Ledger, user: usize, amount: u64) -> Call {
    let input = Money::transferCall::new((to_eth(SELLER), U256::from(amount))).abi_encode().into();
    Call { from: ledger.user(user), to: Some(MONEY), input, ..Call::default() }
}

fn estimate(ledger: &Ledger, call: &Call) -> Option<u64> {
    let outcome = ledger.evm.estimate(&ledger.world, ledger.block, call, u64::MAX).answer?;
    let Outcome::Returned { gas, .. } = outcome else { panic!("{outcome:?}") };
    Some(gas)
}

fn simulate(ledger: &Ledger, bundle: &CheckedBundle) -> Option<Simulation> {
    ledger.evm.simulate(&ledger.world, ledger.block, &bundle.bundle, u64::MAX).answer
}

#[test]
fn a_call_is_in_doubt_only_if_an_open_part_could_change_its_answer() {
    let mut ledger = Ledger::small();
    let part = ledger.open(ledger.pay(0, 5));
    assert_eq!([0, 1].map(|user| ledger.money(ledger.user(user))), [None, Some(OPENING_MONEY)]);
    assert_eq!([&[][..], &[MONEY], &[CONTRACT]].map(|it| ledger.evm.may_log(it)), [true, true, false]);
    ledger.settle(&part, true);
    assert_eq!(ledger.money(ledger.user(0)), Some(OPENING_MONEY - 5));
}

/// Gateways add to any estimate above 21,000, at random.
#[test]
fn a_plain_payment_is_estimated_above_21_000_from_format_12_unless_it_empties_its_account() {
    let mut ledger = Ledger::small();
    let (from, balance) = (ledger.user(0), ledger.account(0).balance);
    let fee = 21_000 * u128::from(ledger.evm.config().settings.base_fee);
    for (format, spare, gas) in [(11, 100 * fee, 21_000), (12, 100 * fee, 21_001), (12, 2 * fee, 21_000)] {
        ledger.evm.set_format(format);
        let call = Call { from, to: Some(CONTRACT), value: balance - U256::from(spare), ..Call::default() };
        assert_eq!(estimate(&ledger, &call), Some(gas));
    }
}

#[test]
fn an_estimate_is_enough_and_nearly_the_least() {
    let ledger = Ledger::small();
    let gas = estimate(&ledger, &paying(&ledger, 0, 5)).unwrap();
    let with = |gas| {
        ledger
            .evm
            .call(&ledger.world, ledger.block, &Call { gas: Some(gas), ..paying(&ledger, 0, 5) }, u64::MAX)
            .answer
    };
    assert!(matches!(with(gas), Some(Outcome::Returned { .. })));
    assert!(matches!(with(gas * 97 / 100), Some(Outcome::Failed(_))));
    let too_much = ledger.evm.estimate(&ledger.world, ledger.block, &paying(&ledger, 0, 5000), u64::MAX);
    assert!(matches!(too_much.answer, Some(Outcome::Reverted(data)) if !data.is_empty()));
}

#[test]
fn a_payment_to_a_held_seller_has_an_estimate() {
    let mut ledger = Ledger::small();
    let alone = estimate(&ledger, &paying(&ledger, 1, 5)).unwrap();
    ledger.open(ledger.pay(0, 600));
    assert_eq!(estimate(&ledger, &paying(&ledger, 1, 5)), Some(alone + 20_000));
    assert_eq!(estimate(&ledger, &paying(&ledger, 0, 600)), None);
}

#[test]
fn a_simulation_gives_the_revert_data_once_the_failure_is_sure() {
    let mut ledger = Ledger::new(2, 1);
    let late = ledger.part([ledger.buy(1)]);
    let part = ledger.open(ledger.buy(0));
    assert_eq!(simulate(&ledger, &late), None);
    ledger.settle(&part, true);
    let simulation = simulate(&ledger, &late).unwrap();
    assert_eq!(simulation.failure, Some(Failure::at(2, HERE, Reason::Reverted)));
    assert_eq!(simulation.revert_data[..], Tickets::SoldOut::SELECTOR);
}

#[test]
fn a_simulation_says_why_parts_would_not_share_a_slot() {
    let ledger = with_contract(&COUNTER);
    for step in [ledger.buy(0), ledger.pay(0, 5), ledger.poke(0, &[])] {
        assert_eq!(simulate(&ledger, &ledger.part([step])), Some(Simulation::default()));
    }
    let why = format!(
        "It needs slot 0x0 of {CONTRACT:#x} to itself, because the result of ADD depends on the exact value."
    );
    assert_eq!(simulate(&ledger, &ledger.part([ledger.poke(0, &[1])])).unwrap().not_shared, [why]);
}

#[test]
fn a_read_with_too_little_time_gives_no_answer_rather_than_another() {
    let ledger = Ledger::small();
    // Counts down from 5,000.
    let input = alloy_primitives::hex!("611388 5b 6001 90 03 80 6003 57").into();
    let call = Call { from: ledger.user(0), input, ..Call::default() };
    let estimate = |max_work_us| ledger.evm.estimate(&ledger.world, ledger.block, &call, max_work_us);
    let whole = estimate(u64::MAX);
    assert!(matches!(whole.answer, Some(Outcome::Returned { .. })), "{whole:?}");
    assert!(estimate(0).needs_longer && !estimate(whole.work_us).needs_longer);
    for reading in (0..whole.work_us).step_by(7).map(estimate) {
        assert_eq!(reading.answer, whole.answer.clone().filter(|_| !reading.needs_longer));
    }
}

#[test]
fn what_the_ledger_refuses_to_run_has_broken_a_rule_and_a_simulation_says_which() {
    use alloy_primitives::hex;
    use sb_protocol::Reason::{Reverted, RuleBroken};
    for (code, cause) in [
        (&hex!("5f 40")[..], "may not run BLOCKHASH"),
        (&hex!("5f5f5f f0"), "may not run CREATE"),
        (&hex!("5f5f5f5f 6005 5a fa"), "is not supported"),
        (&hex!("5b 5f54 50 5f 56"), "more fuel"),
    ] {
        let mut ledger = Ledger::small();
        ledger.world.set_code(CONTRACT, code.to_vec().into());
        let part = ledger.part([ledger.poke(0, &[])]);
        for (format, reason) in [(10, Reverted), (11, RuleBroken)] {
            ledger.evm.set_format(format);
            let simulation =
                ledger.evm.simulate(&ledger.world, ledger.block, &part.bundle, u64::MAX).answer.unwrap();
            assert_eq!(simulation.failure.unwrap().reason, reason, "{cause}");
            assert_eq!(simulation.cause.map(|it| it.contains(cause)), (format == 11).then_some(true));
        }
    }
}

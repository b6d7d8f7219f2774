//! Fuel, fees, grants and the cap.

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, TxKind, U256};
use alloy_sol_types::SolCall;
use revm::bytecode::opcode::*;
use sb_contracts::{MONEY, Money};
use sb_eth::{Call, Outcome, STEP_GAS, Settings, from_eth};
use sb_evm::{Fault, SLOT_BYTES, Verdict, Verdict::*, World};
use sb_protocol::{
    Name, Step,
    action::{ANYONE, BECOME_ISSUER, GRANT, NAME_ISSUER, REVOKE, SET_CAP},
};

use crate::{
    holding::{COUNTER, with_contract},
    ledger::{CONTRACT, HERE, ISSUER, Ledger, fault},
};

const ENDLESS_LOOP: [u8; 3] = [JUMPDEST, PUSH0, JUMP];

/// Calls the precompile at `address`, and does not mind if that fails.
fn calling(address: u16) -> Vec<u8> {
    let [high, low] = address.to_be_bytes();
    vec![PUSH0, PUSH0, PUSH0, PUSH0, PUSH2, high, low, GAS, STATICCALL, POP]
}

fn by_issuer(action: Name, to: sb_protocol::Address) -> Step {
    Step { to, ..Step::new(HERE, action, ISSUER) }
}

fn fee(gas: u64) -> U256 {
    U256::from(gas) * U256::from(Settings::BASE_FEE)
}

#[test]
fn endless_loops_use_up_only_the_shared_fuel() {
    let mut ledger = with_contract(&ENDLESS_LOOP);
    let steps: Vec<_> = (0..100).map(|_| ledger.poke(0, &[])).chain([ledger.pay(1, 5)]).collect();
    let parts: Vec<_> = steps.iter().map(|step| ledger.part([step.clone()])).collect();
    let singles: Vec<_> = steps.into_iter().map(|step| ledger.single([step])).collect();
    for verdicts in [ledger.check(&parts), ledger.hold(&parts), ledger.land(&singles)] {
        assert!(matches!(fault(&verdicts[0]), Fault::Halted(_)));
        assert_eq!(verdicts[99..], [Busy, Yes]);
    }
}

#[test]
fn the_parts_of_a_block_share_one_budget_however_they_are_batched() {
    // It counts down from 50,000.
    let mut ledger =
        with_contract(&[PUSH2, 0xc3, 0x50, JUMPDEST, PUSH1, 1, SWAP1, SUB, DUP1, PUSH1, 3, JUMPI]);
    let parts: Vec<_> = (0..30).map(|_| ledger.part([ledger.poke(0, &[])])).collect();
    let checked = ledger.check(&parts);
    assert_eq!((&checked[0], &checked[29]), (&Yes, &Busy));
    assert_eq!(parts.chunks(1).flat_map(|part| ledger.hold(part)).collect::<Vec<Verdict>>(), checked);
    ledger.block.number += 1;
    assert_eq!(ledger.hold(&parts[29..]), [Yes]);
}

#[test]
fn from_format_11_a_blocks_settled_rounds_keep_their_share_of_that_budget() {
    for (format, last) in [(10, Yes), (11, Busy)] {
        let mut ledger =
            with_contract(&[PUSH2, 0xc3, 0x50, JUMPDEST, PUSH1, 1, SWAP1, SUB, DUP1, PUSH1, 3, JUMPI]);
        ledger.evm.set_format(format);
        let parts: Vec<_> = (0..30).map(|_| ledger.part([ledger.poke(0, &[])])).collect();
        for round in parts[..29].chunks(1) {
            if ledger.hold(round) == [Yes] {
                ledger.settle(round, true);
            }
        }
        assert_eq!(ledger.check(&parts[29..]), [last]);
        ledger.block.number += 1;
        assert_eq!(ledger.hold(&parts[29..]), [Yes]);
    }
}

#[test]
fn the_open_parts_claim_only_so_much_and_singles_still_land() {
    let mut ledger = with_contract(&(0..50).flat_map(|slot| [PUSH1, slot, SLOAD]).collect::<Vec<_>>());
    let parts: Vec<_> = (0..21_000).map(|_| ledger.part([ledger.poke(0, &[])])).collect();
    assert_eq!(ledger.hold(&parts).last(), Some(&Busy));
    assert_eq!(ledger.evm.open().len(), (1 << 20) / 51);
    assert_eq!(ledger.land_one(ledger.pay(0, 5)), Yes);
}

#[test]
fn precompiles_are_charged_or_refused_even_if_the_caller_does_not_mind() {
    let mut ledger =
        with_contract(&[calling(1), calling(2), calling(3), calling(4), calling(0x100)].concat());
    assert_eq!(ledger.land_one(ledger.poke(0, &[])), Yes);
    let mut ledger = with_contract(&calling(0x100).repeat(100));
    assert_eq!(fault(&ledger.land_one(ledger.poke(0, &[]))), Fault::OutOfFuel);
    for address in 5..=0x11 {
        let mut ledger = with_contract(&calling(address.into()));
        assert_eq!(
            fault(&ledger.land_one(ledger.poke(0, &[]))),
            Fault::UnsupportedPrecompile(Address::with_last_byte(address))
        );
    }
}

#[test]
fn a_step_pays_for_its_gas_and_has_no_nonce_and_a_failure_is_free() {
    let mut ledger = Ledger::small();
    let before = ledger.account(0);
    fault(&ledger.land_one(ledger.pay(0, 5000)));
    assert_eq!(ledger.account(0), before);
    let part = ledger.open(ledger.pay(0, 5));
    assert_eq!(ledger.land_one(ledger.pay(0, 5)), Yes);
    ledger.settle(&part, true);
    let paid = fee(ledger.executed.iter().map(|it| it.gas_used).sum());
    assert_eq!((ledger.account(0).balance, ledger.account(0).nonce), (before.balance - paid, 0));
}

#[test]
fn a_part_holds_the_most_that_its_fee_can_be() {
    let mut ledger = with_contract(&COUNTER);
    ledger.world.set_slot(CONTRACT, U256::ZERO, U256::ONE);
    let parts = [0, 0].map(|user| ledger.part([ledger.poke(user, &[])]));
    // It uses about 26,000 gas now, and would use 43,000 if the counter were zero.
    for (gas, verdicts) in [(STEP_GAS + 42_000, [Yes, Depends]), (STEP_GAS + 47_000, [Yes, Yes])] {
        ledger.world.set_balance(ledger.user(0), fee(gas));
        assert_eq!(ledger.check(&parts), verdicts);
    }
    ledger.world.set_balance(ledger.user(0), fee(STEP_GAS - 1));
    assert_eq!(fault(&ledger.check(&parts)[0]), Fault::InsufficientFunds);
}

#[test]
fn only_those_with_a_grant_deploy() {
    let mut ledger = with_contract(&[PUSH0, PUSH0, PUSH0, CREATE]);
    let deploy = |ledger: &mut Ledger, user| {
        let fields =
            TxEip1559 { to: TxKind::Create, nonce: ledger.account(user).nonce, ..Default::default() };
        ledger.land(&[ledger.raw(user, fields)]).remove(0)
    };
    assert_eq!(deploy(&mut ledger, 0), Yes);
    assert_eq!(fault(&deploy(&mut ledger, 1)), Fault::NoGrant);
    assert_eq!(fault(&ledger.land_one(ledger.poke(1, &[]))), Fault::NoGrant);
    assert_eq!(ledger.land_one(by_issuer(GRANT, from_eth(CONTRACT))), Yes);
    assert_eq!(ledger.land_one(ledger.poke(1, &[])), Yes);
    assert_eq!(ledger.land_one(by_issuer(REVOKE, ledger.users[0].address())), Yes);
    assert_eq!(fault(&deploy(&mut ledger, 0)), Fault::NoGrant);
    for (action, then) in [(GRANT, true), (REVOKE, false)] {
        let part = ledger.open(by_issuer(action, ANYONE));
        assert_eq!(deploy(&mut ledger, 2), Depends);
        ledger.settle(&part, true);
        assert_eq!(deploy(&mut ledger, 2) == Yes, then);
    }
}

#[test]
fn only_the_one_who_is_named_becomes_the_issuer() {
    let mut ledger = Ledger::small();
    let [heir, stranger] = [0, 1].map(|user| ledger.users[user].address());
    let grant = |from| Step { from, ..by_issuer(GRANT, stranger) };
    assert_eq!(ledger.land_one(by_issuer(NAME_ISSUER, heir)), Yes);
    for step in [grant(heir), Step::new(HERE, BECOME_ISSUER, stranger)] {
        assert_eq!(fault(&ledger.land_one(step)), Fault::NotIssuer);
    }
    assert_eq!(ledger.land_one(Step::new(HERE, BECOME_ISSUER, heir)), Yes);
    for step in [grant(ISSUER), Step::new(HERE, BECOME_ISSUER, heir)] {
        assert_eq!(fault(&ledger.land_one(step)), Fault::NotIssuer);
    }
    assert_eq!(ledger.land_one(grant(heir)), Yes);
}

#[test]
fn at_the_cap_only_what_adds_a_slot_fails_and_open_parts_overshoot() {
    let mut ledger = with_contract(&[NUMBER, CALLER, SSTORE]);
    let set_cap = |amount| Step { amount, ..Step::new(HERE, SET_CAP, ISSUER) };
    assert_eq!(ledger.land_one(set_cap(ledger.world.state_bytes() + 2 * SLOT_BYTES)), Yes);
    let part = ledger.open(ledger.poke(3, &[]));
    let verdicts = ledger.land(&[0, 1, 0].map(|user| ledger.single([ledger.poke(user, &[])])));
    assert_eq!((&verdicts[0], fault(&verdicts[1]), &verdicts[2]), (&Yes, Fault::StateFull, &Yes));
    assert_eq!(fault(&ledger.check(&[ledger.part([ledger.poke(2, &[])])])[0]), Fault::StateFull);
    ledger.settle(&part, true);
    assert_eq!(ledger.land_one(by_issuer(REVOKE, ledger.users[0].address())), Yes);
    assert_eq!(ledger.land_one(set_cap(1 << 30)), Yes);
    assert_eq!(ledger.land_one(ledger.poke(1, &[])), Yes);
}

#[test]
fn memory_that_a_frame_cannot_pay_for_takes_no_fuel() {
    for offset in [u32::MAX.into(), u64::MAX] {
        let mut ledger = with_contract(&[&[PUSH8], &offset.to_be_bytes()[..], &[MLOAD]].concat());
        let step = ledger.poke(0, &[]);
        for verdict in [ledger.hold(&[ledger.part([step.clone()])]).remove(0), ledger.land_one(step)] {
            assert!(matches!(fault(&verdict), Fault::Halted(_)), "{verdict:?}");
        }
    }
}

/// Anyone may run any code in this way, with no grant.
#[test]
fn a_read_that_asks_for_all_memory_just_fails() {
    let ledger = Ledger::small();
    let call = Call { input: [&[PUSH8], &[0xff; 8][..], &[MLOAD]].concat().into(), ..Call::default() };
    let answer = ledger.evm.call(&ledger.world, ledger.block, &call, u64::MAX).answer;
    assert!(matches!(&answer, Some(Outcome::Failed(why)) if why.contains("out of gas")), "{answer:?}");
}

alloy_sol_types::sol! {
    function transferOwnership(address);
    function renounceOwnership();
}

fn on_money(from: sb_protocol::Address, call: &impl SolCall) -> Step {
    Step::call(HERE, from, from_eth(MONEY), &call.abi_encode()[..])
}

fn mint(from: sb_protocol::Address) -> Step {
    on_money(from, &Money::mintCall::new((sb_eth::to_eth(from), U256::from(5))))
}

fn give_money(from: sb_protocol::Address, to: sb_protocol::Address) -> Step {
    on_money(from, &transferOwnershipCall::new((sb_eth::to_eth(to),)))
}

#[test]
fn the_money_of_format_9_is_minted_by_any_owner_until_a_handover() {
    let mut ledger = Ledger::small();
    let [treasury, other, heir] = [0, 1, 2].map(|user| ledger.users[user].address());
    ledger.evm.set_format(9);
    assert_eq!(ledger.land_one(give_money(ISSUER, treasury)), Yes);
    ledger.evm.set_format(10);
    for step in [mint(treasury), give_money(treasury, other), mint(other), by_issuer(NAME_ISSUER, heir)] {
        assert_eq!(ledger.land_one(step), Yes);
    }
    assert_eq!(ledger.land_one(Step::new(HERE, BECOME_ISSUER, heir)), Yes);
    assert_eq!(fault(&ledger.land_one(mint(other))), Fault::NotIssuer);
}

#[test]
fn a_retired_key_can_give_the_money_of_format_9_only_to_the_issuer() {
    let mut ledger = Ledger::small();
    let [heir, thief] = [0, 1].map(|user| ledger.users[user].address());
    ledger.evm.set_format(10);
    assert_eq!(ledger.land_one(by_issuer(NAME_ISSUER, heir)), Yes);
    let part = ledger.open(Step::new(HERE, BECOME_ISSUER, heir));
    assert_eq!(ledger.land_one(give_money(ISSUER, thief)), Depends);
    ledger.settle(&part, true);
    for step in [give_money(ISSUER, thief), on_money(ISSUER, &renounceOwnershipCall::new(()))] {
        assert_eq!(fault(&ledger.land_one(step)), Fault::NotIssuer);
    }
    for step in [give_money(ISSUER, heir), mint(heir)] {
        assert_eq!(ledger.land_one(step), Yes);
    }
}

#[test]
fn the_money_of_format_9_is_minted_only_by_the_present_issuer() {
    let mut ledger = Ledger::small();
    let heir = ledger.users[0].address();
    let hand_on = give_money(ISSUER, heir);
    let take_over = Step::new(HERE, BECOME_ISSUER, heir);
    ledger.evm.set_format(10);
    assert_eq!(ledger.land_one(by_issuer(NAME_ISSUER, heir)), Yes);

    let part = ledger.open(mint(ISSUER));
    assert_eq!(ledger.land_one(take_over.clone()), Depends);
    ledger.settle(&part, true);
    let part = ledger.open(take_over);
    assert_eq!(ledger.land_one(mint(ISSUER)), Depends);
    ledger.settle(&part, true);

    assert_eq!(fault(&ledger.land_one(mint(ISSUER))), Fault::NotIssuer);
    assert_eq!(fault(&ledger.check(&[ledger.part([mint(ISSUER), hand_on.clone()])])[0]), Fault::NotIssuer);
    ledger.evm.set_format(9);
    assert_eq!(ledger.land_one(mint(ISSUER)), Yes, "an old log replays as it ran");
    ledger.evm.set_format(10);
    for step in [ledger.pay(1, 1), hand_on, mint(heir)] {
        assert_eq!(ledger.land_one(step), Yes);
    }
}

#[test]
fn randomness_is_refused_by_name_unless_the_ledger_has_blocks_of_format_9() {
    for (first_format, is_refused) in [(9, false), (10, true)] {
        let mut ledger = crate::holding::with_contract(&[revm::bytecode::opcode::DIFFICULTY]);
        for (number, format) in [(1, first_format), (2, 10)] {
            ledger.evm.set_format(format);
            ledger.evm.begin_cut(number);
        }
        let refusal = sb_evm::Verdict::No(sb_evm::Rejection { step: 1, fault: Fault::NoRandomness });
        assert_eq!(
            ledger.land_one(ledger.poke(0, &[])),
            if is_refused { refusal } else { sb_evm::Verdict::Yes }
        );
    }
}

//! What free transactions can take from others. A log of format 9 must replay as it ran.

use alloy_eips::eip2930::{AccessList, AccessListItem};
use alloy_primitives::{Address, B256};
use revm::bytecode::opcode::*;
use sb_eth::{Call, from_eth};
use sb_evm::Verdict::{Busy, Yes};
use sb_protocol::Step;

use crate::{
    holding::with_contract,
    ledger::{CONTRACT, Ledger},
};

/// Counts down from 4,096, which takes several times a transaction's own fuel.
const HEAVY: [u8; 12] = [PUSH2, 16, 0, JUMPDEST, PUSH1, 1, SWAP1, SUB, DUP1, PUSH1, 3, JUMPI];

/// A ledger with a heavy contract, and calls of so many `contracts` that never end.
fn flooded(format: u16, contracts: u8) -> (Ledger, Vec<Step>) {
    let mut ledger = with_contract(&HEAVY);
    ledger.evm.set_format(format);
    let endless = (1..=contracts).map(Address::repeat_byte);
    endless.clone().for_each(|it| ledger.world.set_code(it, vec![JUMPDEST, PUSH0, JUMP].into()));
    let calls =
        endless.cycle().take(100).map(|it| Step { to: from_eth(it), ..ledger.poke(1, &[]) }).collect();
    (ledger, calls)
}

#[test]
fn endless_loops_in_many_contracts_leave_fuel_for_a_heavy_single_and_a_heavy_part() {
    for (format, contracts, expected) in [(9, 30, Busy), (10, 1, Yes), (10, 30, Yes)] {
        let (mut ledger, mut calls) = flooded(format, contracts);
        calls.push(ledger.poke(0, &[]));
        let parts = Vec::from_iter(calls.iter().map(|call| ledger.part([call.clone()])));
        let singles = Vec::from_iter(calls.into_iter().map(|call| ledger.single([call])));
        for verdicts in [ledger.check(&parts), ledger.land(&singles), ledger.hold(&parts)] {
            assert_eq!(verdicts.last(), Some(&expected), "format {format}, {contracts} contracts");
        }
    }
}

#[test]
fn a_contract_is_not_blamed_for_the_fuel_that_an_earlier_step_burnt() {
    let (mut ledger, burner) = (with_contract(&HEAVY), Address::repeat_byte(1));
    ledger.evm.set_format(10);
    ledger.world.set_code(burner, [&[PUSH2, 255], &HEAVY[2..]].concat().into());
    let burn = Step { to: from_eth(burner), ..ledger.poke(1, &[]) };
    let unclaimed = Step { payment: 1, ..ledger.poke(1, &[]) };
    let mut parts = Vec::from_iter((0..30).map(|_| ledger.part([burn.clone(), unclaimed.clone()])));
    parts.push(ledger.part([ledger.poke(0, &[])]));
    assert_eq!(ledger.check(&parts).last(), Some(&Yes));
}

#[test]
fn an_access_list_costs_fuel() {
    let list = AccessList(vec![AccessListItem { address: CONTRACT, storage_keys: vec![B256::ZERO; 1000] }]);
    let call = Call { to: Some(CONTRACT), access_list: list, ..Call::default() };
    let [before, now] = [9, 10].map(|format| {
        let mut ledger = with_contract(&[STOP]);
        ledger.evm.set_format(format);
        ledger.evm.call(&ledger.world, ledger.block, &call, u64::MAX).work_us
    });
    assert_eq!((before, now), (2, 706));
}

/// Known issue 40. Journal: journal/bugs/endless-loops.md.
#[test]
#[should_panic(expected = "the loops have left too little fuel")]
fn endless_loops_in_a_hundred_contracts_leave_fuel_for_a_heavy_part() {
    let (ledger, mut calls) = flooded(10, 100);
    calls.push(ledger.poke(0, &[]));
    let parts = Vec::from_iter(calls.into_iter().map(|call| ledger.part([call])));
    assert_eq!(ledger.check(&parts).last(), Some(&Yes), "the loops have left too little fuel");
}

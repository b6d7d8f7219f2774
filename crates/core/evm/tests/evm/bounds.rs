//! Parts that are made to cost the guards much more than their fuel.

use alloy_primitives::U256;
use revm::bytecode::opcode::*;
use sb_evm::{Key, Verdict::Yes};

use crate::{holding::with_contract, ledger::CONTRACT};

/// Raises the slot on top of the stack by one, and reads an empty slot in each of 16 columns under it.
fn drawing_from_a_counter() -> Vec<u8> {
    let raise = [DUP1, SLOAD, DUP1, PUSH1, 1, ADD, DUP3, SSTORE];
    let first_row = [SWAP1, PUSH1, 32, SHL, ADD];
    [&raise[..], &first_row, &[PUSH1, 100, ADD, DUP1, SLOAD, POP].repeat(16), &[POP]].concat()
}

#[test]
fn a_part_claims_only_so_many_columns_and_pins_its_other_counters() {
    // Each step has counters of its own, which it finds from the length of its data.
    let counter = |number| [CALLDATASIZE, PUSH1, 8, SHL, PUSH1, number, ADD];
    let code = (1..=13).flat_map(|number| counter(number).into_iter().chain(drawing_from_a_counter()));
    let mut ledger = with_contract(&Vec::from_iter(code));
    let part = [ledger.part((0..2).map(|step| ledger.poke(0, &vec![0; step])))];
    assert_eq!(ledger.hold(&part), [Yes]);
    assert_eq!(ledger.evm.held(part[0].id).unwrap().claims.columns.len(), 128);
    ledger.settle(&part, true);
}

#[test]
fn a_part_that_makes_keys_without_end_pins_their_counter() {
    let raise = [PUSH0, SLOAD, DUP1, PUSH1, 1, ADD, PUSH0, SSTORE];
    let hash = [PUSH0, MSTORE, PUSH1, 32, PUSH0, KECCAK256];
    let mut ledger = with_contract(&[&raise[..], &hash.repeat(7), &[PUSH0, ADD].repeat(4000)].concat());
    for (steps, is_pinned) in [(1, false), (2, true)] {
        let part = [ledger.part(vec![ledger.poke(0, &[]); steps])];
        assert_eq!(ledger.hold(&part), [Yes]);
        let claims = &ledger.evm.held(part[0].id).unwrap().claims.words;
        let counter = claims.iter().find(|claim| claim.key == Key::Slot(CONTRACT, U256::ZERO)).unwrap();
        assert_eq!(counter.is_pinned(), is_pinned);
        ledger.settle(&part, true);
    }
}

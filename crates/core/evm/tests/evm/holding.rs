//! What a part holds beside storage, and the order of a check.

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, TxKind, U256};
use revm::bytecode::opcode::*;
use sb_eth::{BlockTime, from_eth};
use sb_evm::{Decided, Fault, Verdict::*, World};
use sb_protocol::Step;

use crate::ledger::{CONTRACT, Ledger, fault};

/// Raises slot 0 by one. With any data it doubles the slot first, which pins it.
pub(crate) const COUNTER: [u8; 15] =
    [PUSH0, SLOAD, CALLDATASIZE, ISZERO, PUSH1, 9, JUMPI, DUP1, ADD, JUMPDEST, PUSH1, 1, ADD, PUSH0, SSTORE];

pub(crate) fn with_contract(code: &[u8]) -> Ledger {
    let mut ledger = Ledger::small();
    ledger.world.set_code(CONTRACT, code.to_vec().into());
    ledger
}

fn looking_at(address: Address, opcode: u8) -> Vec<u8> {
    [&[PUSH20], address.as_slice(), &[opcode]].concat()
}

#[test]
fn a_part_that_pins_goes_last_but_gets_every_eighth_slot() {
    let mut ledger = with_contract(&COUNTER);
    let parts = [&[1][..], &[], &[]].map(|data| ledger.part([ledger.poke(0, data)]));
    assert_eq!(ledger.check(&parts), [Depends, Yes, Yes]);
    assert_eq!(ledger.check(&parts[..2]), [Yes, Depends]);
    ledger.block.number = 8;
    assert_eq!(ledger.check(&parts), [Yes, Depends, Depends]);
}

#[test]
fn a_sum_with_a_slot_that_is_only_read_pins_just_that_slot() {
    let mut ledger = with_contract(&[PUSH1, 1, SLOAD, PUSH0, SLOAD, ADD, PUSH0, SSTORE]);
    ledger.world.set_slot(CONTRACT, U256::ONE, U256::from(5));
    let parts = [0, 1].map(|user| ledger.part([ledger.poke(user, &[])]));
    assert_eq!(ledger.hold(&parts), [Yes, Yes]);
    ledger.settle(&parts, true);
    assert_eq!(ledger.world.slot(CONTRACT, U256::ZERO), U256::from(10));
}

#[test]
fn no_contract_is_deployed_where_an_open_part_has_found_none() {
    let future = Ledger::small().user(0).create(0);
    let mut ledger = with_contract(&looking_at(future, EXTCODESIZE));
    let deploy = [ledger.raw(
        0,
        TxEip1559 { to: TxKind::Create, input: [PUSH1, 1, PUSH0, RETURN].into(), ..Default::default() },
    )];
    for step in [ledger.poke(1, &[]), Step { to: from_eth(future), ..ledger.poke(1, &[]) }] {
        let part = ledger.open(step);
        assert_eq!(ledger.land(&deploy), [Depends]);
        ledger.settle(&part, true);
    }
    assert_eq!(ledger.land(&deploy), [Yes]);
    assert_eq!(ledger.world.code(ledger.world.account(future).unwrap().code_hash).bytes()[..], [STOP]);
}

#[test]
fn an_account_stays_empty_while_an_open_part_has_found_it_so() {
    let nobody = Address::repeat_byte(0xee);
    let mut ledger = with_contract(&looking_at(nobody, EXTCODEHASH));
    let gift = Step { to: from_eth(nobody), amount: 1, ..ledger.poke(1, &[]) };
    let part = ledger.open(ledger.poke(0, &[]));
    assert_eq!(ledger.land_one(gift.clone()), Depends);
    ledger.settle(&part, true);
    ledger.open(gift.clone());
    assert_eq!(ledger.land_one(gift), Yes, "two payments to an empty account do not conflict");
}

#[test]
fn a_payment_that_runs_out_of_gas_depends_on_its_payee_being_empty() {
    let (payer, nobody) = (Address::with_last_byte(0xdd), Address::with_last_byte(0xee));
    let calling_payer = [PUSH0, PUSH0, PUSH0, PUSH0, PUSH0, PUSH1, 0xdd, PUSH2, 0x75, 0x30, CALL];
    let requiring =
        |is_ok: u8| [&calling_payer[..], &[PUSH1, is_ok, EQ, PUSH1, 18, JUMPI, INVALID, JUMPDEST]].concat();
    for is_ok in [0, 1] {
        let mut ledger = with_contract(&requiring(is_ok));
        ledger.world.set_code(payer, [PUSH0, PUSH0, PUSH0, PUSH0, PUSH1, 1, PUSH1, 0xee, PUSH0, CALL].into());
        ledger.world.set_balance(payer, U256::ONE);
        let mut steps =
            [ledger.poke(0, &[]), Step { to: from_eth(nobody), amount: 1, ..ledger.poke(1, &[]) }];
        steps.rotate_left(is_ok.into());
        let [first, second] = steps;
        ledger.open(first);
        assert_eq!(ledger.land_one(second), Depends);
    }
}

#[test]
fn a_part_keeps_the_block_that_it_was_held_with() {
    let mut ledger = with_contract(&[NUMBER, TIMESTAMP, SSTORE]);
    let (held_with, part) = (ledger.block, ledger.open(ledger.poke(0, &[])));
    ledger.block = BlockTime { number: 9, timestamp: 900 };
    assert_eq!(ledger.land_one(ledger.poke(1, &[])), Yes);
    ledger.settle(&part, true);
    assert_eq!([100, 900].map(|time| ledger.world.slot(CONTRACT, U256::from(time)).to::<u64>()), [1, 9]);
    assert_eq!(ledger.executed[1].step.as_ref().unwrap().ran_with, held_with);
}

#[test]
fn some_opcodes_are_only_for_singles() {
    for opcode in [CREATE, CREATE2, SELFDESTRUCT, BLOCKHASH] {
        let mut ledger = with_contract(&[PUSH0, PUSH0, PUSH0, PUSH0, opcode]);
        assert_eq!(
            fault(&ledger.check(&[ledger.part([ledger.poke(0, &[])])])[0]),
            Fault::NotInPart { opcode }
        );
        assert_eq!(ledger.land_one(ledger.poke(0, &[])), Yes);
    }
}

#[test]
fn a_committed_part_that_fails_is_owed_until_it_lands() {
    let mut ledger = with_contract(&COUNTER);
    let [part] = ledger.open(ledger.poke(0, &[]));
    // Only a flaw in the guards could let the state move like this.
    ledger.world.set_code(CONTRACT, [INVALID].into());
    let settled = ledger.evm.settle(&ledger.world, &[Decided { bundle: &part, is_committed: true }]);
    assert_eq!((settled.landed.len(), settled.owed.len(), &settled.changes), (0, 1, &Default::default()));
    assert_eq!(ledger.evm.retry(&ledger.world, &settled.owed), settled);
    ledger.world.set_code(CONTRACT, COUNTER.into());
    let retried = ledger.evm.retry(&ledger.world, &settled.owed);
    assert_eq!((retried.landed[0].bundle, retried.owed.len(), retried.changes.slots.len()), (part.id, 0, 1));
}

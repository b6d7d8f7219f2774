//! Transactions that are made to cost a ledger much more than their fuel.

use alloy_primitives::{Address, B256, U256};
use revm::bytecode::opcode::*;
use sb_eth::{Call, Outcome};
use sb_evm::{Account, Code, Fault, Key, MemoryWorld, Verdict::Yes, World};

use crate::{
    holding::with_contract,
    ledger::{CONTRACT, fault},
};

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

#[test]
fn a_verdict_keeps_little_of_long_revert_data_and_a_read_gets_all() {
    let mut ledger = with_contract(&[PUSH3, 1, 0, 0, PUSH0, REVERT]);
    let (part, single) = ([ledger.part([ledger.poke(0, &[])])], [ledger.single([ledger.poke(0, &[])])]);
    let judged = ledger.evm.judge(&ledger.world, ledger.block, &[&part[0]]);
    for verdict in [ledger.check(&part), judged, ledger.hold(&part), ledger.land(&single)].concat() {
        let Fault::Reverted(data) = fault(&verdict) else { panic!("{verdict:?}") };
        assert_eq!(data.len(), 256);
    }
    let call = Call { to: Some(CONTRACT), ..Call::default() };
    let answer = ledger.evm.call(&ledger.world, ledger.block, &call, u64::MAX).answer;
    assert_eq!(answer, Some(Outcome::Reverted(vec![0; 1 << 16].into())));
}

/// Panics in the middle of a run, when that reads the storage of [`CONTRACT`].
struct Panicking(MemoryWorld);

impl World for Panicking {
    fn account(&self, address: Address) -> Option<Account> {
        self.0.account(address)
    }

    fn slot(&self, address: Address, slot: U256) -> U256 {
        assert_ne!(address, CONTRACT);
        self.0.slot(address, slot)
    }

    fn code(&self, hash: B256) -> Code {
        self.0.code(hash)
    }

    fn block_hash(&self, number: u64) -> B256 {
        self.0.block_hash(number)
    }

    fn state_bytes(&self) -> u64 {
        self.0.state_bytes()
    }
}

#[test]
fn a_panic_fails_its_transaction_and_leaves_no_trace_in_the_others() {
    let mut ledger = with_contract(&[PUSH0, PUSH0, LOG0, PUSH0, SLOAD]);
    let (world, block) = (Panicking(ledger.world.clone()), ledger.block);
    let steps = [ledger.pay(0, 1), ledger.poke(0, &[]), ledger.pay(0, 2)];
    let [before, bad, after] = steps.clone().map(|step| ledger.single([step]));
    let with = ledger.evm.land(&world, block, &[&before, &bad, &after]);
    let without = ledger.evm.land(&world, block, &[&before, &after]);
    assert_eq!(fault(&with.verdicts[1]), Fault::Panicked);
    assert_eq!((with.landed, with.changes), (without.landed, without.changes));

    let parts = steps.map(|step| ledger.part([step]));
    let verdicts = ledger.evm.hold(&world, block, &parts.each_ref());
    assert_eq!((&verdicts[0], fault(&verdicts[1]), &verdicts[2]), (&Yes, Fault::Panicked, &Yes));
    let call = Call { to: Some(CONTRACT), ..Call::default() };
    let answer = ledger.evm.call(&world, block, &call, u64::MAX).answer;
    assert_eq!(answer, Some(Outcome::Failed(Fault::Panicked.to_string())));
}

//! Numbers at the edges of their types. Overflow is checked in releases too, so one that is mishandled stops all replicas.

use alloy_consensus::{TxEip1559, TxEip2930, TxLegacy, TypedTransaction};
use alloy_eips::eip2930::{AccessList, AccessListItem};
use alloy_primitives::{Address, B256, Bytes, TxKind, U256};
use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use sb_eth::{BlockTime, Call, Settings};
use sb_evm::{Config, Decided, Evm, Fault, Key, MemoryWorld, Verdict};
use sb_evm_fuzz::{
    Breach, History, Stock,
    assembler::{Code, add_to, call_data, contract, join, opcode::OPCODE_INFO},
    op,
    steps::{CHAIN_ID, LEDGER, call, part, raw_of_any_type, signer, single},
};

const HERE: Address = Address::repeat_byte(0xaa);
const TRIES_PER_OPERAND: usize = 30;
const RANDOM_CONTRACTS: usize = 10_000;

fn pick<T: Clone>(rng: &mut ChaCha8Rng, choices: &[T]) -> T {
    choices.choose(rng).unwrap().clone()
}

/// A small number, or one at or just below a power of two.
fn extreme(rng: &mut ChaCha8Rng) -> U256 {
    let power = U256::ONE << pick(rng, &[0_usize, 0, 0, 5, 5, 24, 31, 32, 63, 64, 64, 128, 255, 256]);
    power.wrapping_sub(U256::from(pick(rng, &[0, 1, 1, 32])))
}

fn history_of(functions: [Code; 2], base_fee: u64) -> History {
    let mut opening =
        Stock::new(&Settings { base_fee, deployers: [signer(0)].into(), ..Settings::default() });
    opening.set_code(HERE, contract(functions));
    for owner in [HERE, signer(0)] {
        opening.set(Key::Balance(owner), U256::MAX >> 2_u8);
    }
    History::new(opening, 1)
}

#[test]
fn a_caller_outlives_any_opcode_with_any_operands() -> Result<(), Breach> {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    for opcode in 0..=u8::MAX {
        let count = OPCODE_INFO[usize::from(opcode)].map_or(0, |info| usize::from(info.inputs()));
        for _ in 0..=TRIES_PER_OPERAND * count {
            let operands = Vec::from_iter((0..count).map(|_| extreme(rng)));
            let callee = join(operands.iter().rev().map(|it| Code::from(*it)).chain([Code(vec![opcode])]));
            let caller = join([op!(MSTORE8, 0, 1), op!(CALL, 1_000_000, HERE, 0, 0, 1, 0, 32)]);
            let mut history = history_of([caller, callee], 0);
            let step = call(signer(0), HERE, call_data(0, 0));
            let (single, part) = (history.single([step.clone()]), history.part([step]));
            assert_eq!(history.cut(&[single])?, [Verdict::Yes], "{opcode:#x} of {operands:x?}");
            match history.hold(&[part])?.remove(0) {
                Verdict::No(rejection) => assert_eq!(rejection.fault, Fault::NotInPart { opcode }),
                verdict => assert_eq!(verdict, Verdict::Yes),
            }
        }
    }
    Ok(())
}

fn extreme_transaction(rng: &mut ChaCha8Rng) -> TypedTransaction {
    let prices = [0, 7, 7, 8, 1 << 64, 1 << 100, 1 << 127, u128::MAX];
    let (gas_price, max_priority_fee_per_gas) = (pick(rng, &prices), pick(rng, &prices));
    let gas_limit = pick(rng, &[0, 21_000, 21_680, 43_400, 100_000, 100_000, 1 << 24, 1 << 24, u64::MAX]);
    let (nonce, value) = (pick(rng, &[0, 0, 0, 0, 0, 0, u64::MAX]), extreme(rng));
    let to = pick(rng, &[HERE.into(), HERE.into(), signer(0).into(), Address::ZERO.into(), TxKind::Create]);
    let item = AccessListItem { address: HERE, storage_keys: vec![B256::ZERO; 2] };
    let access_list = AccessList(vec![item; pick(rng, &[0, 1, 2])]);
    let (chain_id, input) = (CHAIN_ID, call_data(0, 0).into());
    match pick(rng, &[0, 1, 2]) {
        0 => TxLegacy { chain_id: Some(chain_id), nonce, gas_price, gas_limit, to, value, input }.into(),
        1 => TxEip2930 { chain_id, nonce, gas_price, gas_limit, to, value, access_list, input }.into(),
        _ => {
            let fees =
                TxEip1559 { max_fee_per_gas: gas_price, max_priority_fee_per_gas, ..Default::default() };
            TxEip1559 { chain_id, nonce, gas_limit, to, value, access_list, input, ..fees }.into()
        }
    }
}

#[test]
fn raw_transactions_of_every_type_and_price_leave_a_held_part_whole() -> Result<(), Breach> {
    let (rng, mut landed) = (&mut ChaCha8Rng::seed_from_u64(0), 0);
    for _ in 0..3000 {
        let mut history = history_of([add_to(0, 1), op!(SSTORE, 1, op!(BALANCE, op!(COINBASE)))], 7);
        let part = history.part([call(signer(0), HERE, call_data(pick(rng, &[0, 1]), 0))]);
        assert_eq!(history.hold(&[part])?, [Verdict::Yes]);
        let single = history.single([raw_of_any_type(signer(0), extreme_transaction(rng))]);
        landed += usize::from(history.cut(&[single])? == [Verdict::Yes]);
        history.settle(&history.open(), &[])?;
    }
    assert!(landed > 300, "only {landed} landed");
    Ok(())
}

/// Any opcodes, on operands that are extreme or that come from a slot.
fn any_code(rng: &mut ChaCha8Rng) -> Bytes {
    let known =
        Vec::from_iter((0..=u8::MAX).filter_map(|opcode| Some((opcode, OPCODE_INFO[usize::from(opcode)]?))));
    let mut code = Vec::new();
    for _ in 0..pick(rng, &[2, 6, 20]) {
        let (opcode, info) = pick(rng, &known);
        for _ in 0..info.inputs() {
            code.push(if pick(rng, &[true, true, false]) { extreme(rng).into() } else { op!(SLOAD, 0) });
        }
        code.push(Code(vec![opcode; 1 + usize::from(info.immediate_size())]));
    }
    join(code).0.into()
}

#[test]
fn no_code_stops_a_replica_or_fails_once_it_is_held() {
    let (rng, block) = (&mut ChaCha8Rng::seed_from_u64(0), BlockTime { number: 1, timestamp: 1 });
    let settings = Settings { base_fee: 0, deployers: [signer(0)].into(), ..Settings::default() };
    let step = call(signer(0), HERE, call_data(0, 0));
    let (part, single) = (part(1, [step.clone()]), single(2, [step]));
    for _ in 0..RANDOM_CONTRACTS {
        let (code, mut world) = (any_code(rng), MemoryWorld::default());
        world.set_code(HERE, code.clone());
        let mut evm = Evm::new(Config {
            ledger: LEDGER,
            chain_id: CHAIN_ID,
            settings: settings.clone(),
            format: sb_protocol::format::Format::FIRST,
            new_signatures_from: None,
            low_nonces_from: None,
            is_time_stale: false,
        });
        let is_held = evm.hold(&world, block, &[&part]) == [Verdict::Yes];
        let read = Call { from: signer(0), input: code.clone(), ..Call::default() };
        evm.call(&world, block, &read, u64::MAX);
        evm.estimate(&world, block, &read, u64::MAX);
        let landed = evm.land(&world, block, &[&single]);
        world.apply(&landed.changes);
        if is_held {
            let settled = evm.settle(&world, &[Decided { bundle: &part, is_committed: true }]);
            assert_eq!(settled.owed, [], "{code}");
        }
    }
}

//! What each kind of work costs on a ledger's thread, and what a unit of fuel costs in the worst loops.
//!
//! `cargo run --release --example evm_speed [shop|loops]`
#![expect(clippy::print_stdout, reason = "a benchmark")]

#[path = "../tests/evm/ledger.rs"]
#[expect(dead_code, reason = "the tests use the rest")]
mod ledger;

use std::{collections::BTreeMap, convert::Infallible, time::Instant};

use alloy_primitives::{Address, B256, U256};
use ledger::{CONTRACT, Ledger};
use revm::{
    Database, ExecuteEvm, MainBuilder, MainContext,
    bytecode::{Bytecode, opcode::*},
    context::TxEnv,
    state::AccountInfo,
};
use sb_eth::{StepCall, payments};
use sb_evm::{Account, Decided, MAX_WEIGHT_PER_BLOCK, MemoryWorld, Verdict, World};
use sb_protocol::{CheckedBundle, Step, wire};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const USERS: usize = 100_000;
const SINGLES: usize = 20_000;
const PARTS: usize = 2_000;
const ROUNDS: usize = 15;

/// Microseconds for each transaction, in each round.
#[derive(Default)]
struct Times(BTreeMap<String, Vec<f64>>);

impl Times {
    fn take<T>(&mut self, name: &str, count: usize, work: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = work();
        self.0.entry(name.into()).or_default().push(start.elapsed().as_secs_f64() * 1e6 / count as f64);
        result
    }
}

fn main() {
    let wanted = std::env::args().nth(1);
    if wanted.as_deref() != Some("loops") {
        shop();
    }
    if wanted.as_deref() != Some("shop") {
        loops();
    }
}

fn shop() {
    let (mut ledger, mut times) = (Ledger::new(USERS as u64, 1 << 40), Times::default());
    let mut users = (0..).map(|turn| turn * 7919 % USERS);
    let mut stored_bytes = BTreeMap::new();
    for _ in 0..ROUNDS {
        ledger.block.number += 1;
        let singles: Vec<_> =
            users.by_ref().take(2 * SINGLES).map(|user| ledger.single([ledger.pay(user, 1)])).collect();
        land(&mut ledger, &mut times, "transfer: single", &singles[..SINGLES]);
        for kind in ["transfer", "mint"] {
            let step = |user| -> Step { if kind == "mint" { ledger.buy(user) } else { ledger.pay(user, 1) } };
            let parts: Vec<_> = users.by_ref().take(PARTS).map(|user| ledger.part([step(user)])).collect();
            run_on_stock_revm(
                &ledger,
                &mut times,
                kind,
                &Vec::from_iter(users.by_ref().take(PARTS).map(|user| ledger.part([step(user)]))),
            );
            let (Ledger { evm, world, block, .. }, line) = (&mut ledger, Vec::from_iter(&parts));
            all_succeed(&times.take(&format!("{kind}: check"), PARTS, || evm.check(world, *block, &line)));
            all_succeed(&times.take(&format!("{kind}: hold"), PARTS, || evm.hold(world, *block, &line)));
            stored_bytes.insert(kind, wire::encode(&evm.held(parts[0].id)).len());
            if kind == "transfer" {
                land(&mut ledger, &mut times, "transfer: single to a held seller", &singles[SINGLES..]);
            }
            let decided: Vec<_> = parts.iter().map(|bundle| Decided { bundle, is_committed: true }).collect();
            let settled =
                times.take(&format!("{kind}: settle"), PARTS, || ledger.evm.settle(&ledger.world, &decided));
            assert_eq!(settled.landed.len(), PARTS);
            ledger.world.apply(&settled.changes);
        }
    }
    println!("{:36} {:>6} {:>6} {:>6}", "µs each", "least", "median", "most");
    for (name, mut each) in times.0 {
        each.sort_by(f64::total_cmp);
        println!("{name:36} {:6.1} {:6.1} {:6.1}", each[0], each[ROUNDS / 2], each[ROUNDS - 1]);
    }
    for (kind, step) in [("transfer", ledger.pay(0, 1)), ("mint", ledger.buy(0))] {
        let work_us =
            ledger.evm.simulate(&ledger.world, ledger.block, &ledger.part([step]).bundle, u64::MAX).work_us;
        println!(
            "a {kind}: about {} fuel in a tracked run, and {} bytes while it is held",
            work_us * 1000 / sb_evm::NS_PER_FUEL / 2,
            stored_bytes[kind]
        );
    }
}

fn land(ledger: &mut Ledger, times: &mut Times, name: &str, singles: &[CheckedBundle]) {
    let singles = Vec::from_iter(singles);
    let landed = times.take(name, singles.len(), || ledger.evm.land(&ledger.world, ledger.block, &singles));
    all_succeed(&landed.verdicts);
    ledger.world.apply(&landed.changes);
}

/// The floor: revm alone, with no fuel, on the same state, which it only reads.
fn run_on_stock_revm(ledger: &Ledger, times: &mut Times, kind: &str, parts: &[CheckedBundle]) {
    let mut evm = revm::Context::mainnet().with_db(Stock(&ledger.world)).build_mainnet();
    let prepare = |CheckedBundle { bundle, .. }: &CheckedBundle| {
        let call = StepCall::of(&bundle.steps[1], &ledger.evm.config().settings).unwrap();
        let words = bundle.payment_of(&bundle.steps[1]).map(|it| payments::transient_words(call.to, &it));
        (
            TxEnv {
                caller: call.from,
                kind: call.to.into(),
                data: call.input,
                gas_price: 1,
                ..TxEnv::default()
            },
            words,
        )
    };
    let prepared = Vec::from_iter(parts.iter().map(prepare));
    times.take(&format!("{kind}: stock revm"), parts.len(), || {
        for (transaction, words) in prepared {
            for (slot, word) in words.into_iter().flatten().enumerate() {
                evm.ctx.journaled_state.inner.transient_storage.insert_value(
                    payments::ADDRESS,
                    U256::from(slot),
                    word,
                );
            }
            assert!(evm.transact(transaction).unwrap().result.is_success());
        }
    });
}

struct Stock<'a>(&'a MemoryWorld);

impl Database for Stock<'_> {
    type Error = Infallible;

    fn basic(&mut self, address: Address) -> Result<Option<AccountInfo>, Infallible> {
        let info = |Account { nonce, balance, code_hash }| AccountInfo {
            nonce,
            balance,
            code_hash,
            code: None,
            account_id: None,
        };
        Ok(self.0.account(address).map(info))
    }

    fn code_by_hash(&mut self, hash: B256) -> Result<Bytecode, Infallible> {
        Ok(self.0.code(hash).into())
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, Infallible> {
        Ok(self.0.slot(address, slot))
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Infallible> {
        Ok(self.0.block_hash(number))
    }
}

fn all_succeed(verdicts: &[Verdict]) {
    assert_eq!(verdicts.iter().find(|verdict| **verdict != Verdict::Yes), None);
}

/// Each is the body of an endless loop, with slot 0's value on the stack. `GAS` gives a new word each time.
const LOOPS: &[(&str, &[u8])] = &[
    ("jump", &[]),
    ("add to a word that moves", &[PUSH1, 1, ADD]),
    ("compare two slots", &[DUP1, PUSH1, 1, SLOAD, LT, POP]),
    ("mulmod", &[GAS, NOT, PUSH1, 9, SHR, GAS, NOT, DUP1, MULMOD, POP]),
    ("sdiv", &[GAS, NOT, PUSH1, 99, SHR, GAS, NOT, PUSH1, 1, SHR, SDIV, POP]),
    ("exp", &[GAS, NOT, DUP1, EXP, POP]),
    ("hash a word that moves", &[DUP1, PUSH0, MSTORE, PUSH1, 32, PUSH0, KECCAK256, POP]),
    ("hash 8 KiB", &[PUSH2, 32, 0, PUSH0, KECCAK256, POP]),
    ("load new slots", &[GAS, SLOAD, POP]),
    ("store transiently", &[GAS, GAS, TSTORE]),
    ("read new balances", &[GAS, BALANCE, POP]),
    ("read code hashes", &[GAS, EXTCODEHASH, POP]),
    ("log", &[PUSH1, 32, PUSH0, LOG0]),
    ("copy 64 KiB", &[PUSH2, 255, 255, PUSH1, 1, PUSH0, MCOPY]),
    ("fill memory with a word that moves", &[DUP1, MSIZE, MSTORE]),
    ("call nobody", &[PUSH0, PUSH0, PUSH0, PUSH0, CALLER, GAS, STATICCALL, POP]),
    ("call itself", &[PUSH0, PUSH0, PUSH0, PUSH0, ADDRESS, GAS, STATICCALL, POP]),
    ("ripemd of 8 KiB", &[PUSH0, PUSH0, PUSH2, 32, 0, PUSH0, PUSH1, 3, GAS, STATICCALL, POP]),
    ("sha256 of 8 KiB", &[PUSH0, PUSH0, PUSH2, 32, 0, PUSH0, PUSH1, 2, GAS, STATICCALL, POP]),
    ("ecrecover", &[PUSH0, PUSH0, PUSH1, 128, PUSH0, PUSH1, 1, GAS, STATICCALL, POP]),
    ("P-256", &[PUSH0, PUSH0, PUSH1, 160, PUSH1, 32, PUSH2, 1, 0, GAS, STATICCALL, POP]),
];

/// A digest, `v`, `r` and `s` that recover to some key, and then the generator of P-256.
const SIGNATURES: [u8; 192] = alloy_primitives::hex!(
    "456e9aea5e197a1f1af7a3e85a3212fa4049a3ba34c2289b4c860fc0b0c64ef3"
    "000000000000000000000000000000000000000000000000000000000000001c"
    "79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798"
    "4f8ae3bd7535248d0bd448298cc2e2071e56992d0774dc340c368ae950852ada"
    "6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296"
    "4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5"
);

fn loops() {
    println!("{:36} {:>6} {:>6} a full cut, ms", "ns for each fuel that is charged", "single", "part");
    for (name, body) in LOOPS {
        let mut ledger = Ledger::small();
        let start = [CALLDATASIZE, PUSH0, PUSH0, CALLDATACOPY, PUSH0, SLOAD, JUMPDEST];
        ledger.world.set_code(CONTRACT, [&start, *body, &[PUSH1, 6, JUMP]].concat().into());
        let step = || [ledger.poke(0, &SIGNATURES)];
        let [single, part] = [ledger.single(step()), ledger.part(step())].map(|it| {
            let once = |_| {
                let start = Instant::now();
                let work_us = ledger.evm.simulate(&ledger.world, ledger.block, &it.bundle, u64::MAX).work_us;
                start.elapsed().as_secs_f64() * 1e6 / work_us as f64 * sb_evm::NS_PER_FUEL as f64
            };
            (0..5).map(once).fold(f64::MAX, f64::min)
        });
        let flood =
            Vec::from_iter((0..MAX_WEIGHT_PER_BLOCK / step()[0].weight()).map(|_| ledger.single(step())));
        let start = Instant::now();
        ledger.land(&flood);
        println!("{name:36} {single:6.1} {part:6.1} {:14}", start.elapsed().as_millis());
    }
}

//! Workloads on random bytecode.
//!
//! A flaw shows only if a part shares a word and then uses it in the one way that is mishandled. Any other use that pins
//! the word hides it. So the contracts are short, their numbers are small enough to collide, and each history uses only
//! a few kinds of statement.

mod expressions;
mod statements;

use alloy_primitives::{Address, B256, U256, keccak256};
use sb_eth::{Money, Settings, to_eth};
use sb_evm::Key;
use sb_protocol::{Step, action::ANYONE};
use statements::{Statement, THEMES};

use super::{Dice, Setup, Workload};
use crate::{
    Stock,
    assembler::{Code, MAPPING, call_data, contract, join, unless},
    op,
    steps::{GWEI, LEDGER, OTHER_LEDGER, call, signer, transfer},
};

const CONTRACTS: [Address; 2] = [Address::repeat_byte(0xaa), Address::repeat_byte(0xbb)];
const COINBASE: Address = Address::repeat_byte(0xc0);
const EMPTY: Address = Address::repeat_byte(0xee);
/// How many of a contract's functions users call. The three after them are for the contract's own use.
const FUNCTIONS: u64 = 4;
const HALTING_FUNCTION: u64 = FUNCTIONS;
const REVERTING_FUNCTION: u64 = FUNCTIONS + 1;
const COUNTING_FUNCTION: u64 = FUNCTIONS + 2;
/// The slots that open with a value.
const SLOTS: u64 = 4;

/// Deploys a contract that only reverts. If it is sent a value, it destroys itself instead.
pub(crate) fn child_creation_code() -> Code {
    let runtime = U256::from_be_slice(&op!(REVERT, 0, 0).0);
    let destroy = unless(op!(ISZERO, op!(CALLVALUE)), op!(SELFDESTRUCT, op!(CALLER)));
    join([destroy, op!(MSTORE, 0, runtime), op!(RETURN, 29, 3)])
}

pub(super) fn draw(dice: &mut Dice) -> Setup {
    let money = Some(Money { token: CONTRACTS[0], scale: U256::ONE });
    let (issuer, deployers) = (Some(signer(0)), vec![to_eth(ANYONE)]);
    let mut opening =
        Stock::new(&Settings { money, issuer, deployers, coinbase: COINBASE, ..Settings::default() });
    let contracts = &CONTRACTS[..dice.pick(&[1, 1, 1, 2])];
    let children = [CONTRACTS[0].create2_from_code(B256::ZERO, child_creation_code().0), signer(0).create(0)];
    let everyone = [
        EMPTY,
        EMPTY,
        COINBASE,
        signer(0),
        signer(1),
        children[0],
        children[0],
        children[1],
        children[1],
        CONTRACTS[0],
        CONTRACTS[1],
    ];
    let accounts = [dice.pick(&everyone), dice.pick(&everyone)];

    let theme = dice.pick(THEMES);
    let mut kinds: Vec<Statement> = vec![theme[0]];
    kinds.extend((0..dice.pick(&[1, 1, 2, 2, 3, 5])).map(|_| dice.pick(&theme[1..])));
    kinds.extend(THEMES.iter().copied().flatten().filter(|_| dice.one_in(128)));
    let most_statements = dice.pick(&[1, 2, 3, 4]);
    // A store's gas varies only near zero.
    let values = dice.pick(&[2, 3, 6]);
    for &address in contracts {
        let mut writer = Writer { dice, kinds: &kinds, contracts, accounts, most_statements, function: 0 };
        let mut functions: Vec<_> = (0..FUNCTIONS).map(|number| writer.function(number)).collect();
        functions.extend([
            op!(INVALID),
            statements::store_and_revert(&mut writer),
            statements::count_by_one(&mut writer),
        ]);
        opening.set_code(address, contract(functions));
        opening.set(Key::Balance(address), U256::from(dice.below(5) * GWEI));
        if dice.one_in(4) {
            let full_row =
                keccak256([dice.below(8), MAPPING].map(|word| B256::from(U256::from(word))).concat());
            opening.set(Key::Slot(address, full_row.into()), U256::ONE);
        }
        for slot in 0..SLOTS {
            let value = if dice.one_in(12) { near_an_edge(dice) } else { U256::from(dice.below(values)) };
            opening.set(Key::Slot(address, U256::from(slot)), value);
        }
    }
    let [values_in, transfers_in] = [dice.pick(&[3, 8, 50]), dice.pick(&[3, 20, 50])];
    Setup {
        opening,
        workload: Box::new(Calls {
            contracts,
            accounts,
            signers: dice.pick(&[1, 2, 3, 3]),
            values_in,
            transfers_in,
        }),
    }
}

/// A word near which a sum carries, or changes its sign.
fn near_an_edge(dice: &mut Dice) -> U256 {
    let edge = U256::ONE << dice.pick(&[8_usize, 128, 255, 256]);
    edge.wrapping_add(U256::from(dice.below(5))).wrapping_sub(U256::from(3))
}

struct Calls {
    contracts: &'static [Address],
    accounts: [Address; 2],
    /// How many take steps.
    signers: u64,
    /// One call in so many has a value.
    values_in: u64,
    /// One action in so many is a `transfer`.
    transfers_in: u64,
}

impl Workload for Calls {
    fn action(&self, dice: &mut Dice) -> Vec<Step> {
        let from = signer(dice.below(self.signers) as usize);
        if dice.one_in(self.transfers_in) {
            return vec![transfer(LEDGER, from, dice.signer(), dice.below(4))];
        }
        let amount = if dice.one_in(self.values_in) { 1 + dice.below(2) } else { 0 };
        let targets = if amount > 0 && dice.one_in(2) { &self.accounts } else { self.contracts };
        let to = dice.pick(targets);
        let step = Step { amount, ..call(from, to, call_data(dice.below(FUNCTIONS) as u8, dice.below(8))) };
        if dice.one_in(10) {
            return vec![
                transfer(OTHER_LEDGER, from, dice.signer(), dice.below(4)),
                Step { payment: 1, ..step },
            ];
        }
        vec![step]
    }
}

/// Writes one contract.
struct Writer<'a> {
    dice: &'a mut Dice,
    kinds: &'a [Statement],
    contracts: &'a [Address],
    /// The few that this history pays and looks at.
    accounts: [Address; 2],
    /// In one function.
    most_statements: u64,
    /// The function that is being written. It calls only later ones, so every run ends.
    function: u64,
}

impl Writer<'_> {
    fn function(&mut self, number: u64) -> Code {
        self.function = number;
        let body =
            join((0..=self.dice.below(self.most_statements)).map(|_| self.statement()).collect::<Vec<_>>());
        join([
            body,
            op!(MSTORE, 160, self.word(0)),
            op!(RETURN, 160, self.dice.pick(&[32, 32, 32, 32, 0, 31, 64])),
        ])
    }

    fn statement(&mut self) -> Code {
        self.dice.pick(self.kinds)(self)
    }
}

//! Workloads on what Solidity makes of well-known libraries.

use alloy_primitives::{Address, U256};
use sb_contracts::{MONEY, box_office_address, buy_data, tickets_address, write_genesis};
use sb_eth::from_eth;
use sb_protocol::{Genesis, Name, ScarceEvent, Step};

use super::{Dice, Setup, Workload};
use crate::{
    Stock,
    samples::{self, SOLD_AT_OPENING, Sample, mint_data},
    steps::{LEDGER, OTHER_LEDGER, SIGNERS, call, signer, solidity_data, transfer, word},
};

const STANDING: Name = Name::new("standing");
const SEATED: Name = Name::new("seated");

/// The shop's own genesis, with little money and few seats. The first signer issues the money, and is paid.
pub(super) fn shop(dice: &mut Dice) -> Setup {
    let (organizer, seats) = (from_eth(signer(0)), 2 + dice.below(8));
    let event =
        |name| ScarceEvent { name, ledger: LEDGER, organizer, seats, numbered: name == SEATED, price: 1 };
    let genesis = Genesis {
        issuer: organizer,
        users: (1..SIGNERS).map(|number| from_eth(signer(number))).collect(),
        balance: 1 + dice.below(8),
        events: vec![event(STANDING), event(SEATED)],
        creators: vec![sb_protocol::action::ANYONE],
        ..Genesis::default()
    };
    let file = write_genesis(&genesis, LEDGER, 0, Vec::new()).expect("memory can be written");
    Setup { opening: Stock::from_genesis(&file), workload: Box::new(Shop) }
}

struct Shop;

impl Workload for Shop {
    fn action(&self, dice: &mut Dice) -> Vec<Step> {
        let (from, event) = (dice.signer(), dice.pick(&[STANDING, STANDING, SEATED]));
        match dice.below(8) {
            0..=3 => {
                let (count, seat) =
                    (dice.pick(&[1, 1, 2]), if event == SEATED { 1 + dice.below(5) as u32 } else { 0 });
                let purchase =
                    Step { payment: 1, ..call(from, box_office_address(event), buy_data(seat, count)) };
                let paid = count + u64::from(dice.one_in(10));
                vec![transfer(dice.pick(&[LEDGER, OTHER_LEDGER]), from, signer(0), paid), purchase]
            }
            4 | 5 => vec![transfer(LEDGER, from, dice.signer(), 1 + dice.below(3))],
            6 => vec![use_token(dice, MONEY, 0)],
            _ => vec![use_token(dice, tickets_address(event), 0)],
        }
    }
}

/// One of the samples.
pub(super) fn sample(dice: &mut Dice) -> Setup {
    let sample = &samples::ALL[dice.below(samples::ALL.len() as u64) as usize];
    // A state with many tokens is slow to copy for each fate.
    let sold = SOLD_AT_OPENING[dice.pick(&[0, 0, 0, 1, 1, 1, 1, 2])];
    Setup { opening: sample.opening(sold), workload: Box::new(Sale { contract: Sample::address(), sold }) }
}

struct Sale {
    contract: Address,
    sold: u64,
}

impl Workload for Sale {
    fn action(&self, dice: &mut Dice) -> Vec<Step> {
        vec![match dice.below(16) {
            0..=7 => call(dice.signer(), self.contract, mint_data(dice.signer())),
            8 => transfer(LEDGER, dice.signer(), dice.signer(), 1 + dice.below(3)),
            _ => use_token(dice, self.contract, self.sold.saturating_sub(3)),
        }]
    }
}

/// A call that some kind of token has. Its number, an id or an amount, is a little above `least`.
fn use_token(dice: &mut Dice, token: Address, least: u64) -> Step {
    let (from, other, number) = (dice.signer(), word(dice.signer()), U256::from(least + dice.below(7)));
    let data = match dice.below(12) {
        0..=2 => solidity_data("transferFrom(address,address,uint256)", &[word(from), other, number]),
        3 => solidity_data("transferFrom(address,address,uint256)", &[other, word(from), number]),
        4 => solidity_data("approve(address,uint256)", &[other, number]),
        5 => solidity_data("mint(address,uint256)", &[other, number]),
        6 | 7 => solidity_data("burn(uint256)", &[number]),
        8 => solidity_data("ownerOf(uint256)", &[number]),
        9 | 10 => solidity_data(dice.pick(&["balanceOf(address)", "delegate(address)"]), &[other]),
        _ => solidity_data(dice.pick(&["totalSupply()", "pause()"]), &[]),
    };
    call(from, token, data)
}

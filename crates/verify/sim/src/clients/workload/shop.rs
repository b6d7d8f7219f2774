//! What clients send to EVM ledgers: payments, purchases and gifts in the shop, and calls that revert, loop or pin a slot.

use std::collections::BTreeMap;

use alloy_consensus::Transaction;
use alloy_primitives::U256;
use alloy_sol_types::SolCall;
use sb_contracts::{MONEY, Money, Tickets, box_office_address, buy_data, events, has_money, tickets_address};
use sb_eth::{RawTransaction, from_eth, to_eth};
use sb_protocol::{Address, Name, Network, Step};

use super::{Ware, Workload};
use crate::RawCall;

/// A wallet counts on its last raw transaction for this long. Then it goes by those that it knows to have landed.
const NONCE_TRUSTED_MS: u64 = 700;

/// What one wallet knows of its nonce on one ledger.
#[derive(Default)]
pub(super) struct Nonce {
    landed: u64,
    next: u64,
    sent_ms: u64,
}

/// By ledger and wallet.
pub(super) type Nonces = BTreeMap<(Name, Address), Nonce>;

impl Workload {
    /// Tells the wallet that its raw `step` has landed.
    pub(in crate::clients) fn raw_has_landed(&mut self, step: &Step) {
        let nonce = RawTransaction::decode_for_any_chain(&step.data).expect("it has landed").envelope.nonce();
        let known = self.nonces.entry((step.ledger, step.from)).or_default();
        known.landed = known.landed.max(nonce + 1);
    }

    /// A transaction of a stock wallet. Some leave a gap, or repeat a nonce, as an earlier one fails or lands late.
    pub(super) fn raw(&mut self, network: &Network, ledger: Name, wall_ms: u64) -> Step {
        let deployer = self.nuisance_deployer();
        if !self.nonces.contains_key(&(ledger, deployer)) && self.dice.percent(30) {
            return RawCall::deploying_nuisance().sign(self.wallet(deployer), network.name, ledger);
        }
        let actor = self.user();
        let Step { from, to, data, .. } = self.call(ledger, actor);
        let known = self.nonces.entry((ledger, from)).or_default();
        let is_recent = known.sent_ms.abs_diff(wall_ms) < NONCE_TRUSTED_MS;
        let nonce = if is_recent { known.next.max(known.landed) } else { known.landed };
        (known.next, known.sent_ms) = (nonce + 1, wall_ms);
        RawCall { nonce, to: Some(to), input: data.to_vec() }.sign(self.wallet(from), network.name, ledger)
    }

    /// A step that needs no payment.
    pub(super) fn act_in_shop(&mut self, ledger: Name, actor: Address) -> Step {
        if self.dice.percent(if has_money(ledger) { 40 } else { 2 }) {
            Step::transfer(ledger, actor, self.user(), self.sum())
        } else {
            self.call(ledger, actor)
        }
    }

    fn call(&mut self, ledger: Name, actor: Address) -> Step {
        let (other, value) = (self.user(), U256::from(self.sum()));
        let (to, nuisance) = (to_eth(other), RawCall::nuisance_of(self.nuisance_deployer()));
        let money = |from, data: Vec<u8>| Step::call(ledger, from, from_eth(MONEY), data);
        match self.dice.below(40) {
            0 => Step::call(ledger, actor, nuisance, Vec::new()),
            1..=4 => Step::call(ledger, actor, nuisance, vec![1]),
            5..=8 => Step { amount: self.sum(), ..Step::call(ledger, actor, other, Vec::new()) },
            _ if !has_money(ledger) => {
                let (event, token) = (self.event(ledger).asset, U256::from(self.dice.within(1..=4)));
                let gift = Tickets::transferFromCall { from: to_eth(actor), to, tokenId: token };
                Step::call(ledger, actor, from_eth(tickets_address(event)), gift.abi_encode())
            }
            9..=18 => {
                let issuer = if self.dice.percent(90) { self.plan.genesis.issuer } else { actor };
                money(issuer, Money::mintCall { to, amount: value + value }.abi_encode())
            }
            19..=23 => money(actor, Money::approveCall { spender: self.spender(), value }.abi_encode()),
            24..=28 => {
                let pull = Money::transferFromCall { from: to_eth(actor), to, value: value >> 2 };
                money(from_eth(self.spender()), pull.abi_encode())
            }
            _ => money(actor, Money::transferCall { to, value }.abi_encode()),
        }
    }

    /// One of the events that `ledger` sells.
    pub(super) fn event(&mut self, ledger: Name) -> Ware {
        Ware::of_event(&self.dice.pick(&Vec::from_iter(events(&self.plan.genesis, ledger))))
    }

    /// The one user whom the others allow to spend their money.
    fn spender(&self) -> alloy_primitives::Address {
        to_eth(self.plan.genesis.users[1])
    }

    fn nuisance_deployer(&self) -> Address {
        self.plan.genesis.merchants[1]
    }
}

/// The call to a box office that does what the `buy-ticket` step would.
pub(super) fn at_box_office(Step { ledger, from, asset, amount, seat, payment, .. }: Step) -> Step {
    Step { payment, ..Step::call(ledger, from, from_eth(box_office_address(asset)), buy_data(seat, amount)) }
}

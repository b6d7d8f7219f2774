//! What a run depends on outside storage: balances, fees, code, and whether an account is empty.

use alloy_primitives::{Address, U256};
use revm::context::{TxEnv, result::ResultGas};
use sb_protocol::sabotage::Bug;

use super::{
    Cause, LEAST_GAS, NEW_ACCOUNT_SLACK_GAS, Tracker,
    words::{Tag, Word},
};
use crate::{Key, machine::state::State};

/// How much one signer's fees may differ from this run's, when the part runs for good.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct FeeDoubt {
    payer: Address,
    pub(super) more: U256,
    pub(super) less: U256,
}

/// An account and the balance that it has at this point of the run.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Purse {
    pub(crate) owner: Address,
    pub(crate) balance: U256,
}

impl Tracker {
    fn balance(&mut self, purse: Purse, state: &State) -> Word {
        Word {
            tag: Tag::Plus(self.words.source(Key::Balance(purse.owner), None, state)),
            value: purse.balance,
        }
    }

    pub(crate) fn pin_key(&mut self, key: Key, state: &State) {
        let id = self.words.source(key, None, state);
        self.words.pin(Tag::Plus(id));
    }

    /// How much the fees of the steps so far may differ for `payer`.
    pub(super) fn fee_doubt(&self, payer: Address) -> FeeDoubt {
        let sum = |sum: FeeDoubt, it: &FeeDoubt| FeeDoubt {
            payer,
            more: sum.more + it.more,
            less: sum.less + it.less,
        };
        self.fee_doubts.iter().filter(|doubt| doubt.payer == payer).fold(FeeDoubt::default(), sum)
    }

    /// The sender must have the value, and the price of all the gas, when the transaction starts.
    pub(super) fn require_funds(&mut self, transaction: &TxEnv, state: &State) {
        let fee = U256::from(transaction.gas_limit) * U256::from(transaction.gas_price);
        let needed =
            fee.saturating_add(transaction.value).saturating_add(self.fee_doubt(transaction.caller).more);
        if needed.is_zero() || Bug::EvmFeeNeedsNoFunds.is_planted() {
            return;
        }
        let owner = transaction.caller;
        let balance = self.balance(Purse { owner, balance: state.account(owner).balance }, state);
        self.words.cause = Cause::LittleMoney;
        if balance.value < needed {
            self.pin_all(Cause::LittleMoney);
        }
        self.words.keep(balance, needed, U256::MAX);
    }

    /// Notes how much the fee of a step that has ended may differ.
    pub(super) fn doubt_fee(&mut self, transaction: &TxEnv, gas: &ResultGas) {
        if transaction.gas_price == 0
            || self.slack_gas == 0
            || self.is_single
            || Bug::EvmFeeIsExact.is_planted()
        {
            return;
        }
        let fee = |gas: u64| U256::from(gas) * U256::from(transaction.gas_price);
        let used = gas.tx_gas_used();
        // In another fate it may get no refund.
        let most = (gas.total_gas_spent().max(used) + self.slack_gas).min(transaction.gas_limit);
        let (more, less) = (fee(most - used), fee(used.saturating_sub(LEAST_GAS)));
        self.fee_doubts.push(FeeDoubt { payer: transaction.caller, more, less });
    }

    /// Keeps the outcome of a call that carries `value`.
    pub(crate) fn transfer(&mut self, payer: Purse, payee: Purse, value: U256, state: &State) {
        self.slack_gas += NEW_ACCOUNT_SLACK_GAS;
        self.words.cause = Cause::LittleMoney;
        let (payer, payee) = (self.balance(payer, state), self.balance(payee, state));
        if payer.value < value {
            self.words.keep(payer, U256::ZERO, value - U256::ONE);
        } else if !Bug::EvmValueNeedsNoFunds.is_planted() {
            self.words.keep(payer, value, U256::MAX);
        }
        // Half of all words leaves room for any doubt about fees.
        let ceiling = (U256::MAX >> 1_u8).saturating_sub(value);
        if payee.value > ceiling {
            self.pin_all(Cause::HugeBalance);
            self.words.pin(payee.tag);
        }
        self.words.keep(payee, U256::ZERO, ceiling);
    }

    /// Keeps the balance that `owner` has at this point of the run.
    pub(super) fn pin_balance(&mut self, owner: Address, state: &State) {
        self.pin_key(Key::Balance(owner), state);
        if self.fee_doubts.iter().any(|doubt| doubt.payer == owner) && !Bug::EvmBalanceIgnoresFee.is_planted()
        {
            self.pin_all(Cause::BalanceAfterFee);
        }
    }

    /// Keeps an account's code. Only one that has none can get other code.
    pub(super) fn pin_code(&mut self, address: Address, state: &State) {
        if state.settled(&Key::Code(address)).is_zero() && !Bug::EvmCodeIsNotHeld.is_planted() {
            self.pin_key(Key::Code(address), state);
        }
    }

    /// Keeps an account's code, and whether it is empty. One with code or a nonce never becomes empty.
    pub(super) fn pin_emptiness(&mut self, address: Address, state: &State) {
        self.pin_code(address, state);
        let may_be_empty =
            [Key::Code(address), Key::Nonce(address)].iter().all(|key| state.settled(key).is_zero());
        if may_be_empty && !Bug::EvmEmptinessIsNotHeld.is_planted() {
            self.pin_key(Key::Nonce(address), state);
            self.pin_balance(address, state);
        }
    }
}

//! Payments and loyalty ledgers.

use sb_protocol::{
    Address, Genesis, MAX_AMOUNT, Name, Payment, Reason, Step,
    action::{EARN, ISSUE, RUN_PROGRAMME, TRANSFER},
    sabotage::Bug,
};
use serde::{Deserialize, Serialize};
use smallvec::smallvec;

use super::{Terms, accounts, cell, unknown_action};
use crate::{Access, Authority, BadStep, Field, Halt, Key, Keys, Opening, Rules};

/// Balances, and merchants' programmes. The two kinds differ only in their opening state.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Money {
    /// A payments ledger.
    Currency,
    /// A loyalty ledger.
    Points,
}

/// A merchant's promise of points, out of its own balance, for payments.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Programme {
    /// What must be paid.
    pub terms: Terms,
    /// The points for each whole price paid.
    pub points: u64,
}

impl Money {
    /// The counter of an account's money or points.
    pub fn balance(account: Address) -> Key {
        Key::of_account(0, account)
    }

    /// The cell with a merchant's [`Programme`].
    pub fn programme(merchant: Address) -> Key {
        Key::of_account(129, merchant)
    }
}

impl Rules for Money {
    fn check(&self, step: &Step) -> Result<(), BadStep> {
        let required: &[Field] = match step.action {
            TRANSFER | ISSUE => &[Field::To, Field::Amount],
            RUN_PROGRAMME => &[Field::Amount, Field::Price, Field::Accepts],
            EARN => &[Field::Payment],
            _ => return Err(unknown_action(step)),
        };
        Field::check(step, required, &[])
    }

    fn needs_grant(&self, step: &Step) -> bool {
        step.action == RUN_PROGRAMME
    }

    fn allows_early_singles(&self) -> bool {
        true
    }

    fn keys(&self, step: &Step, payment: Option<Payment>) -> Keys {
        match (step.action, payment) {
            (TRANSFER, _) => smallvec![Self::balance(step.from), Self::balance(step.to)],
            (ISSUE, _) => smallvec![Authority::issuer(), Self::balance(step.to)],
            (EARN, Some(Payment { payee, .. })) => {
                smallvec![Self::programme(payee), Self::balance(payee), Self::balance(step.from)]
            }
            _ => smallvec![Self::programme(step.from)],
        }
    }

    fn execute(
        &self,
        step: &Step,
        payment: Option<Payment>,
        keys: &[Key],
        state: &mut Access,
    ) -> Result<(), Halt> {
        match (step.action, keys, payment) {
            (TRANSFER, &[from, to], _) => state.shift(from, to, step.amount, Reason::InsufficientFunds),
            (ISSUE, &[_, to], _) => {
                Authority::check_issuer(step, state)?;
                state.credit(to, step.amount)
            }
            (RUN_PROGRAMME, &[programme], _) => {
                state.write(programme, &Programme { terms: Terms::set_by(step), points: step.amount })
            }
            (EARN, &[programme, merchant, earner], Some(payment)) => {
                let programme: Programme = state.read(programme)?.ok_or(Reason::NotFound)?;
                programme.terms.check_money(&payment)?;
                // No step sets a price of 0, so like a cell that cannot be decoded it is a ledger's mistake.
                if programme.terms.price == 0 && !Bug::DivideByAnyPrice.is_planted() {
                    return Err(Halt::Depends);
                }
                let points = (payment.amount / programme.terms.price).checked_mul(programme.points);
                let points = points.filter(|&points| points <= MAX_AMOUNT).ok_or(Reason::Overflow)?;
                state.shift(merchant, earner, points, Reason::InsufficientFunds)
            }
            _ => unreachable!("the step was checked"),
        }
    }

    fn opening<'a>(&self, genesis: &'a Genesis, ledger: Name) -> Opening<'a> {
        let mut cells = Vec::new();
        let mut merchant_balance = 0;
        if *self == Self::Points {
            merchant_balance = Genesis::PLENTY;
            cells.extend(genesis.merchants.iter().map(|&merchant| {
                let terms = Terms::at_genesis(merchant, Genesis::PAID_PER_POINT);
                (Self::programme(merchant), cell(&Programme { terms, points: 1 }))
            }));
        }
        let balances = accounts(genesis, ledger, genesis.balance, merchant_balance);
        Opening {
            counters: Box::new(balances.map(|(account, value)| (Self::balance(account), value))),
            cells,
        }
    }
}

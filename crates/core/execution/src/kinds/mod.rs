//! The built-in kinds of ledger, their keys, and the records in their cells.

mod event;
mod evm;
mod marketplace;
mod money;
mod refunds;
mod seat;
mod takings;
mod ticketing;

use bytes::Bytes;
pub use event::{Event, Sale};
pub use evm::Evm;
pub use marketplace::Marketplace;
pub use money::{Money, Programme};
pub use refunds::review_refunds;
use sb_protocol::{Address, Genesis, Name, Payment, Reason, Step, action::kind, wire};
pub use seat::{LapsedCart, Seat, Standing};
use serde::{Deserialize, Serialize};
pub use takings::{Place, Taking};
pub use ticketing::Ticketing;

use crate::BadStep;

/// What a seller asks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// Who must be paid.
    pub payee: Address,
    /// The price of one.
    pub price: u64,
    /// The ledgers, or families of ledgers, whose money will do.
    pub accepts: Vec<Name>,
}

impl Terms {
    /// The terms that `step` sets.
    pub fn set_by(step: &Step) -> Self {
        Self { payee: step.from, price: step.price, accepts: step.accepts.clone() }
    }

    fn at_genesis(payee: Address, price: u64) -> Self {
        Self { payee, price, accepts: vec![kind::PAYMENTS] }
    }

    /// Checks that `payment` goes to the payee, in money that the payee takes.
    pub fn check_money(&self, payment: &Payment) -> Result<(), Reason> {
        let covers = |&accepted: &Name| payment.ledger.is_in_family(accepted);
        if payment.payee != self.payee {
            return Err(Reason::WrongPayee);
        }
        self.accepts.iter().any(covers).then_some(()).ok_or(Reason::MoneyNotAccepted)
    }

    /// Checks that `payment` pays for exactly `quantity`.
    pub fn check_purchase(&self, payment: Option<Payment>, quantity: u64) -> Result<(), Reason> {
        let payment = payment.expect("a purchase without a payment is refused");
        self.check_money(&payment)?;
        (self.price.checked_mul(quantity) == Some(payment.amount)).then_some(()).ok_or(Reason::WrongAmount)
    }
}

fn unknown_action(step: &Step) -> BadStep {
    BadStep::Invalid(format!("there is no action {}", step.action))
}

fn cell<T: Serialize>(record: &T) -> Bytes {
    wire::encode(record).into()
}

/// Every account of `ledger`, with what a user, a merchant, and anyone else starts with.
fn accounts(
    genesis: &Genesis,
    ledger: Name,
    user: u64,
    merchant: u64,
) -> impl Iterator<Item = (Address, u64)> {
    let least = genesis.least_balance;
    let users = genesis.users.iter().map(move |&account| (account, user.max(least)));
    let merchants = genesis.merchants.iter().map(move |&account| (account, merchant.max(least)));
    users.chain(merchants).chain(genesis.other_accounts(ledger).map(move |account| (account, least)))
}

/// Each merchant, with the name of its event and its item.
fn merchant_assets(genesis: &Genesis) -> impl Iterator<Item = (Address, Name)> {
    genesis.merchants.iter().enumerate().map(|(index, &merchant)| (merchant, Genesis::merchant_asset(index)))
}

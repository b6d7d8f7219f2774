//! The ledgers, people and events of the network that `up` and `demo` start.

use sb_lab::local::Shape;
use sb_node::deploy::EvmLedger;
use sb_protocol::{Address, Genesis, Name, ScarceEvent, Step, Wallet, action::ANYONE};

/// The EVM ledgers of a local network, unless it is told otherwise. One has an ERC-20, and the other ERC-721 tickets.
pub(crate) const EVM_MONEY: Name = Name::new("payments-evm");
pub(crate) const EVM_TICKETS: Name = Name::new("ticketing-evm");

pub(crate) const USERS: u64 = 1000;
pub(crate) const MERCHANTS: u64 = 10;
pub(crate) const BALANCE: u64 = 1_000_000;

/// A funded user of every local network. Anyone can derive these keys.
pub(crate) fn user(number: u64) -> Wallet {
    Wallet::derive(0, "user", number)
}

pub(crate) fn merchant(number: u64) -> Wallet {
    Wallet::derive(0, "merchant", number)
}

pub(crate) fn issuer() -> Wallet {
    Wallet::derive(0, "issuer", 0)
}

/// The scarce event on a built-in ledger.
pub(crate) fn cup_final(seats: u64) -> ScarceEvent {
    let (name, ledger) = (Name::new("cup-final"), Name::new("ticketing-0"));
    ScarceEvent { name, ledger, organizer: merchant(0).address(), seats, numbered: false, price: 120 }
}

/// The scarce event on an EVM ledger.
pub(crate) fn premiere(seats: u64) -> ScarceEvent {
    ScarceEvent { name: Name::new("premiere"), ledger: EVM_TICKETS, ..cup_final(seats) }
}

/// Buys one ticket of `event` from its box office on an EVM ledger, for the payment in the bundle's first step.
pub(crate) fn buy_token(ledger: Name, buyer: Address, event: Name) -> Step {
    let box_office = sb_eth::from_eth(sb_contracts::box_office_address(event));
    Step { payment: 1, ..Step::call(ledger, buyer, box_office, &sb_contracts::buy_data(0, 1)[..]) }
}

/// Each of the two scarce events has so many `seats`.
pub(crate) fn genesis(seats: u64) -> Genesis {
    Genesis {
        issuer: issuer().address(),
        users: (0..USERS).map(|number| user(number).address()).collect(),
        merchants: (0..MERCHANTS).map(|number| merchant(number).address()).collect(),
        balance: BALANCE,
        events: vec![cup_final(seats), premiere(seats)],
        creators: vec![ANYONE],
        ..Genesis::default()
    }
}

pub(crate) fn usual_shape() -> Shape {
    Shape {
        evm: [EVM_MONEY, EVM_TICKETS].map(EvmLedger::shop).into(),
        archives: Some(1),
        history: Some(sb_protocol::HistorySettings::local()),
        ..Shape::default()
    }
}

//! A shop in Solidity, compiled, and the genesis that opens it.
//!
//! The sources are in `/contracts`. [`Money`] is a stock ERC-20 and [`Tickets`] a stock ERC-721. A [`BoxOffice`] sells one
//! event's tickets for a payment in the same bundle. [`write_genesis`] puts them on an EVM ledger.

mod abi;
mod addresses;
pub mod code;
mod genesis;
mod storage;

pub use abi::{BoxOffice, IPayments, Money, Tickets, buy_data};
pub use addresses::{MONEY, box_office_address, tickets_address};
pub use genesis::{ISSUER_WEI, OPENING_WEI, events, has_money, write_genesis, write_genesis_in};
pub use storage::{OWNER_SLOT, SUPPLY_SLOT};

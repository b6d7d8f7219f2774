//! Where the genesis puts each contract. The addresses are the same on every ledger.

use alloy_primitives::{Address, address, keccak256};
use sb_protocol::Name;

/// The money.
pub const MONEY: Address = address!("0000000000000000000000000000000000005b20");

/// An event's box office: the last 20 bytes of the Keccak hash of `box-office/EVENT`.
pub fn box_office_address(event: Name) -> Address {
    Address::from_word(keccak256([b"box-office/", event.as_bytes()].concat()))
}

/// An event's tickets: the last 20 bytes of the Keccak hash of `tickets/EVENT`.
pub fn tickets_address(event: Name) -> Address {
    Address::from_word(keccak256([b"tickets/", event.as_bytes()].concat()))
}

//! The predeploy from which a contract claims the payment that its step names.
//!
//! `claim()` returns `(bytes32 ledger, address payee, uint256 amount)`. It does so once, and only to the step's target.
//! Any other call reverts.

use alloy_primitives::{Address, B256, U256, address, hex};
use sb_protocol::{Name, Payment};

use crate::to_eth;

/// Where it is, on every EVM ledger.
pub const ADDRESS: Address = address!("0000000000000000000000000000000000005b00");

/// Its code. It is part of every state root, so it must not depend on a compiler's version.
pub const CODE: &[u8] = &hex!(
    "5f35 60e0 1c 634e71d92d 14" // The selector is that of claim(),
    "5f5c 33 14 16"              // and the caller is in transient slot 0,
    "6016 57 5f5f fd 5b"         // or else revert.
    "5f5f 5d"                    // Clear slot 0.
    "6001 5c 5f 52"              // Copy slots 1 to 3 to memory,
    "6002 5c 6020 52"
    "6003 5c 6040 52"
    "6060 5f f3"                 // and return them.
);

/// What the ledger puts in transient slots 0 to 3 before a step that calls `target` and names `payment`.
pub fn transient_words(target: Address, payment: &Payment) -> [U256; 4] {
    [
        target.into_word().into(),
        name_word(payment.ledger).into(),
        to_eth(payment.payee).into_word().into(),
        U256::from(payment.amount),
    ]
}

/// A ledger's name as a contract sees it. It equals Solidity's `bytes32("name")`.
pub fn name_word(ledger: Name) -> B256 {
    B256::right_padding_from(ledger.as_bytes())
}

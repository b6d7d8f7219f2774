//! An EVM ledger's opening state: a file in geth's format, which is read and written as a stream.
//!
//! ```json
//! {
//!   "config": {
//!     "superbuilder": {
//!       "money": "0x…", "moneyScale": "1", "issuer": "0x…", "deployers": ["0x…"], "stateCapBytes": 1073741824
//!     }
//!   },
//!   "baseFeePerGas": "0x3b9aca00",
//!   "alloc": { "0x…": { "balance": "0x0", "nonce": "0x1", "code": "0x…", "storage": { "0x…": "0x…" } } }
//! }
//! ```
//!
//! `coinbase`, `timestamp` and `extraData` are read too. The rest of geth's fields are allowed, and mean nothing here: the
//! rules are always Osaka's. The chain id comes from the ledger's name, so a new ledger's genesis may name no other.

mod read;
mod values;
mod write;

use alloy_primitives::{Address, Bytes, U256};
pub use read::{BadGenesis, check, read};
pub use write::Writer;

/// An account, without its storage.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Account {
    /// Where it is.
    pub address: Address,
    /// In wei.
    pub balance: U256,
    /// Its nonce.
    pub nonce: u64,
    /// Its code.
    pub code: Bytes,
}

impl Account {
    /// The account of [`payments`](crate::payments), which every genesis has.
    pub fn predeploy() -> Self {
        let code = Bytes::from_static(crate::payments::CODE);
        Self { address: crate::payments::ADDRESS, balance: U256::ZERO, nonce: 1, code }
    }

    /// The account of the [`authority`](crate::authority), which a genesis has if it names an issuer.
    pub fn authority() -> Self {
        let code = Bytes::from_static(crate::authority::CODE);
        Self { address: crate::authority::ADDRESS, balance: U256::ZERO, nonce: 1, code }
    }

    fn is_empty(&self) -> bool {
        self.balance.is_zero() && self.nonce == 0 && self.code.is_empty()
    }
}

/// One piece of the opening state. None comes twice, and none is empty.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Entry {
    /// A slot of storage. An account's slots come just before the account.
    Slot {
        /// The account.
        address: Address,
        /// Which slot.
        key: U256,
        /// Its value.
        value: U256,
    },
    /// An account.
    Account(Account),
}

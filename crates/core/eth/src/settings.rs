//! What a ledger's genesis fixes, beside its accounts.

use alloy_primitives::{Address, Bytes, U256};
use sb_protocol::{Genesis, Hasher, Name};
use serde::{Deserialize, Serialize};

/// The gas limit that every block shows. Fuel bounds a block, so this is never reached.
pub const BLOCK_GAS_LIMIT: u64 = 1 << 44;

/// The chain id of a ledger. It has 48 bits: more than any public chain's, and few enough for every wallet.
pub fn chain_id(network: Name, ledger: Name) -> u64 {
    let hash = Hasher::new("chain id").name(network).name(ledger).finish();
    u64::from_be_bytes(*hash.0.first_chunk().expect("a hash is longer")) >> 16 | 1 << 47
}

/// The settings of one EVM ledger. They never change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// The constant price of gas, in wei. It is burnt.
    pub base_fee: u64,
    /// Who gets the tips.
    pub coinbase: Address,
    /// The time of block 0, in seconds since 1970.
    pub timestamp: u64,
    /// The extra data of block 0.
    pub extra_data: Bytes,
    /// The token that a `transfer` step moves.
    pub money: Option<Money>,
    /// Who may at first change grants and the cap, through the [`authority`](crate::authority).
    pub issuer: Option<Address>,
    /// Who has a grant to deploy contracts at first. It may hold [`sb_protocol::action::ANYONE`].
    pub deployers: Vec<Address>,
    /// The cap on the state at first.
    pub state_cap_bytes: u64,
}

/// The ERC-20 that is a ledger's money.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Money {
    /// The contract.
    pub token: Address,
    /// How many of the token's smallest units make one of a step's `amount`. From 1 to 2^128.
    pub scale: U256,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            base_fee: Self::BASE_FEE,
            coinbase: Address::ZERO,
            timestamp: 0,
            extra_data: Bytes::new(),
            money: None,
            issuer: None,
            deployers: Vec::new(),
            state_cap_bytes: Genesis::STATE_CAP_BYTES,
        }
    }
}

impl Settings {
    /// The base fee of a genesis that names none: one gwei, as in geth.
    pub const BASE_FEE: u64 = 1_000_000_000;
}

//! What an EVM ledger shows of itself. It runs no contract, and does no I/O but to read and write a genesis.
//!
//! A ledger starts from a [`genesis`] in geth's format, which holds its [`Settings`]. Each step that it runs is an
//! Ethereum transaction: a [`RawTransaction`] as it was signed, and any other as a [`StepCall`]. Its blocks list them
//! as [`Included`]. A gateway sends a [`Query`], and gets an [`Answer`].

pub mod authority;
mod block;
pub mod genesis;
pub mod payments;
mod query;
mod raw;
mod rlp;
mod settings;
mod step;

pub use block::{BlockHead, BlockTime, Executed, Included, StepContext};
pub use query::{
    Answer, At, Block, Call, CursorMove, Detail, Heads, Info, Located, LocatedLog, LogFilter, MAX_HEADS,
    MAX_LOG_BLOCKS, MAX_LOGS, MAX_NONCES, Outcome, Query, Simulation, Transactions, Unanswerable,
};
pub use raw::{BadTransaction, RawTransaction};
pub use settings::{BLOCK_GAS_LIMIT, Money, Settings, chain_id};
pub use step::{STEP_GAS, StepCall, StepForm, step_hash};

/// One of our addresses, as alloy has it.
pub fn to_eth(address: sb_protocol::Address) -> alloy_primitives::Address {
    address.0.into()
}

/// One of alloy's addresses, as we have it.
pub fn from_eth(address: alloy_primitives::Address) -> sb_protocol::Address {
    sb_protocol::Address(address.into_array())
}

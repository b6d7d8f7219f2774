//! The engine of an EVM ledger. `sb-evm` decides what lands and what is held. This crate keeps what comes of it.
//!
//! An Ethereum block closes at each cut, and has the cut's height. It lists the parts that were settled since the cut
//! before, and then the singles. Other threads hash it, and it goes into the store at the next cut.
//!
//! | module | job | after a restart |
//! | --- | --- | --- |
//! | `engine` | takes the chain's calls | |
//! | `state` | accounts, slots and code | from tables of the store |
//! | `state::undo` | the state as of recent blocks | begins empty |
//! | `links` | which parts are open | from the checkpoint's head, with their claims |
//! | `trie` | the state's root | built anew from the tables |
//! | `blocks` | blocks, receipts and the indexes of hashes | from the store, but the newest block from the head |
//! | `queries` | answers, and says which are in doubt | filters' cursors from the checkpoint's head |

mod ahead;
mod blocks;
mod engine;
mod format;
mod links;
mod parallel;
mod queries;
mod state;
mod trie;

use std::io::{self, Read};

use sb_ledger::engine::{EngineKind, Workers};
use sb_protocol::{Genesis, Name};

/// Opens a ledger's genesis in geth's format. It is given the network's own genesis, from which it may make one.
pub type GenesisSource = Box<dyn Fn(&Genesis) -> io::Result<Box<dyn Read>> + Send + Sync>;

/// What the replicas of an EVM ledger start from.
pub struct Setup {
    /// The network's name.
    pub network: Name,
    /// The length of a slot.
    pub slot_ms: u64,
    /// It is read only when the ledger is founded.
    pub genesis: GenesisSource,
    /// They get one job for each block.
    pub workers: Workers,
}

/// What makes the engines of an EVM ledger.
pub fn kind(setup: Setup) -> Box<dyn EngineKind> {
    Box::new(setup)
}

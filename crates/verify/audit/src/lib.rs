//! The check of what clients sent and got back, and of the chains, against the promises.
//!
//! It trusts no node and shares no execution code with one. [`check`] takes a [`Record`], the
//! [`Chains`] and their [`Setting`], and goes through them in this order:
//!
//! | module | what it does |
//! | --- | --- |
//! | `losses` | sets aside the answers that a recovery or a restore may have taken back |
//! | `index` | sums the record up for each transaction, and notes the keys that were read or blamed |
//! | `replay` | checks each chain's seals, and runs its transactions on the small `model` of the rules |
//! | `evm` | for an EVM ledger, ties the chain to its `eth_` blocks, and runs those on stock revm |
//! | `progress` | works out, from all that anyone saw, by when each ledger had reached each point |
//! | `judge` | holds each call, each outcome and each chain's pace and time against all that |
//!
//! No node's clock is compared with the clients', except to judge expiry. A moment in a chain is
//! bounded by cause and effect alone: it is after its transactions were sent, and before anyone saw it.
//!
//! A saved directory holds `setting.json` (with the version of all the files), `genesis.bin`, the
//! record in `sent/` and `calls/`, and perhaps `chains/`.

mod audit;
mod chains;
mod check;
mod early;
mod evm;
mod files;
mod findings;
mod index;
mod judge;
mod losses;
mod model;
mod parallel;
mod progress;
mod record;
mod replay;
mod setting;
mod timeline;
mod transactions;
mod verdict;

pub use audit::Options;
pub use chains::{Blocks, BothChains, Chains, EthBlocks, SavedChains};
pub use check::check;
pub use losses::LedgerRecovery;
pub use record::{Answer, Call, EthRead, EthSeen, Fact, Flaw, RawAnswer, Record, Seen, Sent, Sighting};
pub use setting::{Allowances, Setting, WrongTime};
pub use verdict::{EventFigures, LedgerFigures, Promise, Verdict, Violation};

/// Seeded alike in every process, so that a check on one thread always gives the same verdict.
type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

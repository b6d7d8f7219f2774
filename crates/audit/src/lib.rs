//! The check of what clients sent and got back, and of the chains, against the promises.

mod chains;
mod files;
mod record;
mod setting;
mod verdict;

pub use chains::{Blocks, Chains, SavedChains};
pub use record::{Answer, Call, Fact, Flaw, Record, Seen, Sent, Sighting};
pub use setting::{Allowances, Setting};
pub use verdict::{EventFigures, LedgerFigures, Promise, Verdict, Violation};

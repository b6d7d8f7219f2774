//! A new kind of ledger, and a policy for it, from outside superbuilder's crates.
//!
//! `docs/guides/own-ledger.md` walks through it.

mod gate;
pub mod rules;

use sb_execution::Rulebook;
use sb_ledger::Policy;
use sb_protocol::{LedgerInfo, Name};
use superbuilder::Extensions;

use crate::{gate::Gate, rules::Parking};

/// The kind. Its first ledgers are named `parking-0`, `parking-1`, and so on. One that is added may have any name.
pub const PARKING: Name = Name::new("parking");

/// The built-in kinds and policy, and ours beside them.
pub fn extensions() -> Extensions {
    Extensions { rulebook: Rulebook::standard().with(PARKING, Parking), policy }
}

fn policy(ledger: &LedgerInfo, table: &toml::Table) -> Result<Box<dyn Policy>, String> {
    if ledger.kind != PARKING {
        return sb_node::standard_policy(ledger, table);
    }
    Ok(Box::new(table.clone().try_into::<Gate>().map_err(|error| error.to_string())?))
}

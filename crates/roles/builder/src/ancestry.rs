//! A field of each candidate that only format 8's links use.

use serde::{Deserialize, Serialize};

/// What format 8 wrote into each candidate about its ledger's earlier links. It is zero in newer links.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Ancestry {
    pub(crate) before: u64,
    pub(crate) last_break: Break,
}

/// The links around the last change of a ledger's leader, or of the gap between its slots and its heights.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Break {
    pub(crate) before: u64,
    pub(crate) after: u64,
    pub(crate) lag: u64,
    pub(crate) session: u64,
}

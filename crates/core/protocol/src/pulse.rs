//! What a leader says of its group: to its callers, and through a gateway to clients.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::LinkAt;

/// How a group is doing, by its leader's committed state.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct Pulse {
    /// The slot of a ledger's last sealed block, or of a builder group's last link.
    pub slot: u64,
    /// The height of a ledger's last sealed block.
    pub height: u64,
    /// Bundles that are saved and not yet final.
    pub pending: u64,
    /// The links with open parts, oldest first. A builder group names its link as one of the ledgers does.
    pub open: Vec<LinkAt>,
    /// The revision of the network that the group has committed.
    pub revision: u64,
    /// The group's time.
    pub time_ms: u64,
    /// The replicas in good standing that the leader hears from, itself included.
    pub healthy: Vec<u16>,
}

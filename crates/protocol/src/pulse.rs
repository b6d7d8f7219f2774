//! What a leader says of its group: to its callers, and through a gateway to clients.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::LinkId;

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
    /// The links with open parts, oldest first.
    pub open: Vec<LinkId>,
    /// The revision of the network that the group has committed.
    pub revision: u64,
    /// The group's time.
    pub time_ms: u64,
    /// How far the number of its next slot is ahead of the time since 1970, in slots.
    pub slot_offset: u64,
    /// The replicas in good standing that the leader hears from, itself included.
    pub healthy: Vec<u16>,
}

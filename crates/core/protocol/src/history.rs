//! Where a network keeps its old history.

use serde::{Deserialize, Serialize};

/// The `[history]` of a network file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistorySettings {
    /// `s3://BUCKET/PREFIX`, or a folder that all replicas share.
    pub store: String,
    /// How much of each group's history stays on its replicas and archives.
    #[serde(default = "usual_keep_bytes")]
    pub keep_bytes: u64,
    // Gain: no keys need be kept on a machine in a cloud. Off because elsewhere a node would wait for a metadata
    // service that is not there. Turn it on where the machines have a role. Journal: journal/old-history.md.
    /// Whether a node with no `AWS_` keys uses the role of its machine.
    #[serde(default)]
    pub instance_credentials: bool,
    /// A second place for every object, which does not fail with the first. Left out if there is none, so that the seals
    /// of format 9 still fit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mirror: Option<String>,
}

impl HistorySettings {
    /// For a network on one machine: a folder beside its nodes, on the one disk that they all share anyway.
    pub fn local() -> Self {
        Self::at("store")
    }

    /// The usual ones for this `store`.
    pub fn at(store: &str) -> Self {
        Self {
            store: store.into(),
            keep_bytes: usual_keep_bytes(),
            instance_credentials: false,
            mirror: None,
        }
    }

    /// The store, and then any mirror.
    pub fn places(&self) -> impl Iterator<Item = &str> {
        std::iter::once(self.store.as_str()).chain(self.mirror.as_deref())
    }
}

/// About an hour of the busiest ledger at 8,000 tx/s.
fn usual_keep_bytes() -> u64 {
    4 << 30
}

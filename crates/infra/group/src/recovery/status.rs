//! What a recovery shows its operator.

use sb_protocol::{BundleId, SignedBundle, Status};
use serde::{Deserialize, Serialize};

/// How far this replica's recovery has come. [`Server::lost_singles`](crate::Server::lost_singles) lists what it counts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum RecoveryStatus {
    /// It waits for this.
    Working(String),
    /// Going on would give up `lost` singles, or perhaps more, unless the list `is_complete`.
    NeedsConsent { lost: usize, is_complete: bool },
    /// It has all that it could get, and any consent that it needs, and waits to be confirmed.
    Prepared,
    /// It will not go on, for this reason.
    Refused(String),
    /// The group goes on in this `generation`, without `lost` singles, or perhaps more, unless the list `is_complete`.
    /// It is not if any gateways have `restarted`, since no node can know that their disks are their latest.
    Done { generation: u64, lost: usize, is_complete: bool, restarted: Vec<u16> },
}

/// What a gateway has told a client of a single, before the archives had it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotedSingle {
    /// Its id.
    pub id: BundleId,
    /// What the client was told.
    pub status: Status,
    /// Missing if the gateway has passed on only its status unprotected.
    pub body: Option<SignedBundle>,
}

/// A single that does not end as a client was told.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedSingle {
    /// What was told.
    #[serde(flatten)]
    pub told: NotedSingle,
    /// The block that has it, if its ledger went on from old disks and ran it again. Otherwise it fails as `lost`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub landed_at: Option<u64>,
}

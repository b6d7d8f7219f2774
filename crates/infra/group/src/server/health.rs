//! What a ledger or builder node tells its operator.

use sb_protocol::{LinkAt, Name};
use sb_replica::ReplicaStatus;
use serde::{Deserialize, Serialize};

use crate::{Pulse, RecoveryStatus};

/// One figure, for the whole node or for one ledger.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gauge {
    /// Its name, such as `backlog`.
    pub name: String,
    /// The ledger that it is about.
    pub ledger: Option<Name>,
    /// Its value.
    pub value: u64,
}

impl Gauge {
    /// A figure for the whole node.
    pub fn new(name: &str, value: u64) -> Self {
        Self { name: name.into(), ledger: None, value }
    }
}

/// A node's state.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ServerStatus {
    /// That of its replica.
    pub replica: ReplicaStatus,
    /// That of its group, as far as this replica has applied the log.
    pub pulse: Pulse,
    /// Which keys it has, and how far it has signed.
    pub keys: crate::KeyStatus,
    /// Its figures.
    pub gauges: Vec<Gauge>,
    /// What is amiss with the group, in words.
    pub troubles: Vec<String>,
    /// That of the last override that this process was given.
    pub recovery: Option<RecoveryStatus>,
}

/// A link that has been open for this long is not going to be decided as usual.
const STUCK_LINK_MS: u64 = 3000;

/// By the time, or by the blocks since if the time has gone back.
pub(crate) fn age_ms(pulse: &Pulse, link: &LinkAt, slot_ms: u64) -> u64 {
    let blocks = pulse.height.saturating_sub(link.height);
    pulse.time_ms.saturating_sub(link.slot.saturating_mul(slot_ms)).max(blocks.saturating_mul(slot_ms))
}

/// What the pulse of a group shows to be amiss.
pub(crate) fn troubles(pulse: &Pulse, slot_ms: u64) -> Vec<String> {
    let stuck = pulse.open.iter().filter_map(|link| {
        let age_ms = age_ms(pulse, link, slot_ms);
        (age_ms > STUCK_LINK_MS + slot_ms)
            .then(|| format!("a link of {} has been open for {age_ms} ms", link.group))
    });
    stuck.collect()
}

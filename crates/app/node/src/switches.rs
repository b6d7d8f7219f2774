//! The faults that a lab node can inflict on itself. No other node can be made to.

use std::collections::BTreeSet;

use sb_protocol::NodeId;
use serde::{Deserialize, Serialize};

// Gain: each injects one fault into a real process, so that scenarios can test the promises under it. There is no
// gain in speed to measure. Off because each harms the node. Turn it on only for a test or a rehearsal, on a lab
// node. Journal: journal/instruments.md, journal/live-page.md.
/// The faults in force on one node. The default is none.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Switches {
    /// What it sends to these is lost.
    pub cut_to: Peers,
    /// What these send to it is lost.
    pub cut_from: Peers,
    /// Added to every message that it sends.
    pub delay_ms: u64,
    /// The nodes in other regions.
    pub far: Peers,
    /// Also added to every message that it sends to those.
    pub far_delay_ms: u64,
    /// The share of the messages that it sends which is lost.
    pub loss_percent: f64,
    /// Added to each of its fsyncs.
    pub slow_disk_ms: u64,
    /// Every write and fsync fails, as on a full disk.
    pub full_disk: bool,
    /// Added to its wall clock.
    pub skew_ms: i64,
    /// Its policy says *not now* to this share of the parts offered, and reverses the rest.
    pub veto_percent: Option<u8>,
}

impl Switches {
    /// For how long a message to `peer` is held back.
    pub fn delay_to_ms(&self, peer: NodeId) -> u64 {
        self.delay_ms.saturating_add(if self.far.contains(peer) { self.far_delay_ms } else { 0 })
    }
}

/// Some of the other nodes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Peers {
    /// None of them.
    #[default]
    Nobody,
    /// These.
    Only(BTreeSet<NodeId>),
    /// All of them.
    Everybody,
}

impl Peers {
    /// Whether `node` is among them.
    pub fn contains(&self, node: NodeId) -> bool {
        match self {
            Self::Nobody => false,
            Self::Only(nodes) => nodes.contains(&node),
            Self::Everybody => true,
        }
    }

    /// Adds `more`, for faults that overlap.
    pub fn extend(&mut self, more: &Self) {
        match (&mut *self, more) {
            (Self::Everybody, _) | (_, Self::Nobody) => {}
            (Self::Only(nodes), Self::Only(more)) => nodes.extend(more),
            _ => *self = more.clone(),
        }
    }
}

/// What a node does when it walks into a trap. By then all that it sent earlier has left.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Strike {
    /// SIGSTOP.
    Freeze,
    /// SIGKILL.
    Die,
    /// It goes on under these switches.
    Switch(Switches),
}

//! How long messages take between a local network's nodes when no fault is on them. No I/O.

use sb_node::{Peers, Switches};
use sb_protocol::NodeId;

/// One-way delays between nodes. The default is none.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Delays {
    /// Between any two nodes.
    pub delay_ms: u64,
    /// How many regions the nodes are dealt round. At least 1.
    pub regions: u16,
    /// Added between nodes in different regions.
    pub region_delay_ms: u64,
}

impl Default for Delays {
    fn default() -> Self {
        Self { delay_ms: 0, regions: 1, region_delay_ms: 0 }
    }
}

impl Delays {
    /// The switches of `sender`, one of `nodes`, with these delays added to those of its faults.
    pub fn added_to(
        &self,
        faults: Switches,
        sender: NodeId,
        nodes: impl Iterator<Item = NodeId>,
    ) -> Switches {
        let far = nodes.filter(|&node| self.region_of(node) != self.region_of(sender));
        Switches {
            delay_ms: faults.delay_ms.saturating_add(self.delay_ms),
            far: Peers::Only(far.collect()),
            far_delay_ms: self.region_delay_ms,
            ..faults
        }
    }

    /// Goes by the number in the name of a gateway, of a replica's group or of an archive's set.
    pub(crate) fn region_of(&self, node: NodeId) -> u16 {
        let of_group = || node.group.as_str().rsplit_once('-')?.1.parse().ok();
        let number = if node.is_gateway() { node.number } else { of_group().unwrap_or(0) };
        number % self.regions
    }
}

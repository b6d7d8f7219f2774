//! A witness shows its last mark of a group that has fallen silent, without being asked.
//!
//! A group that is rolled back asks only the witnesses of its network file, which is rolled back too. And a builder group that
//! stays down asks nobody, so its archives are reminded in its place.

use sb_host::Host;
use sb_protocol::{ArchiveSets, Name, Network, NodeId};

use crate::{SignedMark, WitnessMessage};

/// Several fit into the start check of a replica that has started.
const REMIND_EVERY_MS: u64 = 200;

/// Paces one witness's reminders.
#[derive(Default)]
pub struct Reminders {
    due_ms: u64,
}

impl Reminders {
    /// Sends the `marks` of the silent groups, if that is due. It looks at them only then.
    pub fn advance(
        &mut self,
        host: &mut dyn Host,
        (network, archives): (&Network, &ArchiveSets),
        marks: impl Iterator<Item = (Name, SignedMark)>,
    ) {
        let now_ms = host.uptime_ms();
        if now_ms < self.due_ms {
            return;
        }
        self.due_ms = now_ms + REMIND_EVERY_MS;
        for (group, signed) in marks {
            let replicas =
                network.members(group).unwrap_or_default().iter().map(|&number| NodeId { group, number });
            let set = network.builder(group).and(archives.serving(group));
            for id in replicas.chain(set.into_iter().flat_map(|set| set.nodes())) {
                WitnessMessage::Remind { group, signed }.send(host, id);
            }
        }
    }
}

//! What the archives of other sets have said of their logs. The consistent cut spans the whole network.

use std::collections::BTreeMap;

use sb_protocol::{ArchiveSets, Name, NodeId};

use crate::message::LogSummary;

/// An archive that is silent for this long, while another of its set speaks, no longer holds the cut back.
const SILENCE_MS: u64 = 10_000;

#[derive(Default)]
pub(crate) struct OtherSets(BTreeMap<NodeId, Told>);

struct Told {
    at_ms: u64,
    logs: BTreeMap<Name, LogSummary>,
}

impl OtherSets {
    pub(crate) fn hear(&mut self, now_ms: u64, from: NodeId, logs: BTreeMap<Name, LogSummary>) {
        self.0.insert(from, Told { at_ms: now_ms, logs });
        self.0.retain(|id, told| id.group != from.group || now_ms < told.at_ms + SILENCE_MS);
    }

    /// The log of each group that `own` does not serve. It is the shortest copy, since that may be the one to survive.
    pub(crate) fn logs(&self, sets: &ArchiveSets, own: Name) -> BTreeMap<Name, LogSummary> {
        let mut logs = BTreeMap::new();
        for set in sets.0.iter().filter(|set| set.name != own) {
            for group in &set.groups {
                let copies = set.nodes().filter_map(|id| self.0.get(&id)?.logs.get(group));
                logs.insert(*group, copies.min_by_key(|log| log.span.last).cloned().unwrap_or_default());
            }
        }
        logs
    }
}

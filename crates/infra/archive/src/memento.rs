//! What an archive [leaves](sb_host::Host::leave_memento) for its next process.
//!
//! A new process whose disk has all that the last one had reported has forgotten nothing that the machine's memory has not.
//! So it goes on as if the last one had only been paused.

use std::collections::BTreeMap;

use sb_protocol::Name;
use sb_replica::archive::End;
use serde::{Deserialize, Serialize};

use crate::group::Group;

#[derive(Serialize, Deserialize)]
pub(crate) struct Memento {
    pub(crate) incarnation: u64,
    /// Its uptime and its wall clock.
    pub(crate) clocks_ms: [u64; 2],
    /// The fence and the end of each log that it served, or was to serve after a pause.
    logs: BTreeMap<Name, (u64, End)>,
}

impl Memento {
    pub(crate) fn of(incarnation: u64, clocks_ms: [u64; 2], groups: &BTreeMap<Name, Group>) -> Self {
        let served = groups.iter().filter(|(_, group)| group.needs_no_peer());
        Self {
            incarnation,
            clocks_ms,
            logs: served.filter_map(|(&name, it)| Some((name, log_of(it)?))).collect(),
        }
    }

    /// Whether the disk from which these `groups` were read is no older.
    pub(crate) fn is_borne_out_by(&self, groups: &BTreeMap<Name, Group>) -> bool {
        self.logs.iter().all(|(name, &(left_fence, left_end))| {
            let found = groups.get(name).and_then(log_of);
            found.is_some_and(|(fence, end)| {
                fence >= left_fence && (end == left_end || end.rank() > left_end.rank())
            })
        })
    }

    pub(crate) fn has_served(&self, group: Name) -> bool {
        self.logs.contains_key(&group)
    }
}

fn log_of(group: &Group) -> Option<(u64, End)> {
    Some((group.kept.grant.fence.generation, group.kept.holding().end()?))
}

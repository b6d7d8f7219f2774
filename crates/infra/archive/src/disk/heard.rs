//! What one group's log has heard of other groups, as the consistent cut needs it.

use std::collections::BTreeMap;

use sb_protocol::Name;
use sb_replica::Heard;

use crate::cut;

/// With more steps than this, the older half are merged. That happens only while the cut stands still.
const MAX_STEPS: usize = 1 << 14;

#[derive(Debug, Default)]
pub(crate) struct HeardLog {
    /// In the order of the log.
    pub(crate) steps: Vec<cut::Heard>,
    /// The furthest mark of each other group.
    pub(crate) furthest: BTreeMap<Name, Heard>,
}

impl HeardLog {
    /// Notes that the entry `at` has heard this.
    pub(super) fn push(&mut self, at: u64, heard: &Heard) {
        let place = self.steps.partition_point(|step| step.at <= at);
        self.steps
            .insert(place, cut::Heard { at, group: heard.group, index: heard.mark.progress.position.index });
        let furthest = self.furthest.entry(heard.group).or_insert(*heard);
        if heard.mark.progress > furthest.mark.progress {
            *furthest = *heard;
        }
        if self.steps.len() > MAX_STEPS {
            self.merge_up_to(self.steps[MAX_STEPS / 2].at);
        }
    }

    pub(super) fn cut_back(&mut self, index: u64) {
        self.steps.truncate(self.steps.partition_point(|step| step.at <= index));
    }

    /// Leaves one step for each group up to `index`, as if the earliest had heard all that the latest has. That can
    /// only lower a cut, and does not lower one that has passed `index`.
    pub(crate) fn merge_up_to(&mut self, index: u64) {
        let mut merged = BTreeMap::<Name, cut::Heard>::new();
        for step in self.steps.drain(..self.steps.partition_point(|step| step.at <= index)) {
            let first = merged.entry(step.group).or_insert(step);
            first.index = first.index.max(step.index);
        }
        let mut merged = Vec::from_iter(merged.into_values());
        merged.sort_by_key(|step| step.at);
        self.steps.splice(..0, merged);
    }
}

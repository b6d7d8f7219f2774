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
    steps: Vec<Step>,
    /// The furthest mark of each other group.
    pub(crate) furthest: BTreeMap<Name, Heard>,
}

#[derive(Debug, Clone, Copy)]
struct Step {
    /// The index of the entry that has heard it.
    at: u64,
    heard: Heard,
}

fn index(heard: &Heard) -> u64 {
    heard.mark.progress.position.index
}

impl HeardLog {
    pub(super) fn push(&mut self, at: u64, heard: &Heard) {
        self.steps.insert(self.count_up_to(at), Step { at, heard: *heard });
        let furthest = self.furthest.entry(heard.group).or_insert(*heard);
        if heard.mark.progress > furthest.mark.progress {
            *furthest = *heard;
        }
        if self.steps.len() > MAX_STEPS {
            self.merge_up_to(self.steps[MAX_STEPS / 2].at);
        }
    }

    fn count_up_to(&self, at: u64) -> usize {
        self.steps.partition_point(|step| step.at <= at)
    }

    pub(super) fn cut_back(&mut self, at: u64) {
        self.steps.truncate(self.count_up_to(at));
    }

    pub(crate) fn steps(&self) -> Vec<cut::Heard> {
        self.steps
            .iter()
            .map(|Step { at, heard }| cut::Heard { at: *at, group: heard.group, index: index(heard) })
            .collect()
    }

    /// Drops forged marks, which would hold the cut back for good. Only a mark beyond the `last` index of its group
    /// can, so only those are looked at, up to the first true one.
    pub(crate) fn drop_forged(&mut self, last: impl Fn(Name) -> u64, is_forged: impl Fn(&Heard) -> bool) {
        let (furthest, mut has_met_true) = (&mut self.furthest, false);
        self.steps.retain(|Step { heard, .. }| {
            if has_met_true || index(heard) <= last(heard.group) {
                return true;
            }
            has_met_true = !is_forged(heard);
            furthest.retain(|_, it| has_met_true || it != heard);
            has_met_true
        });
    }

    /// Leaves one step for each group up to the entry `at`, as if the earliest had heard all that any has. That can
    /// only lower a cut, and does not lower one that has passed that entry.
    pub(crate) fn merge_up_to(&mut self, at: u64) {
        let mut merged = BTreeMap::<Name, Step>::new();
        for step in self.steps.drain(..self.count_up_to(at)) {
            let first = merged.entry(step.heard.group).or_insert(step);
            first.heard = std::cmp::max_by_key(first.heard, step.heard, index);
        }
        let mut merged = Vec::from_iter(merged.into_values());
        merged.sort_by_key(|step| step.at);
        self.steps.splice(..0, merged);
    }
}

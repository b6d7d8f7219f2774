//! The hash of the committed log at each entry that is still in memory.

use std::collections::VecDeque;

use crate::{archive::End, log::Log};

/// Consecutive ends, up to that of the last committed entry.
#[derive(Default)]
pub(super) struct Trail {
    steps: VecDeque<Step>,
    /// The last earlier end from which the log's entries did not lead here.
    misfit: Option<End>,
}

struct Step {
    end: End,
    /// The turn in which this replica learnt that it was committed.
    committed_at_ms: Option<u64>,
}

impl Trail {
    /// Adds the next end, or begins anew at a checkpoint's. Those before the index `base` are dropped.
    pub(super) fn push(&mut self, end: End, base: u64) {
        if self.steps.back().is_some_and(|last| last.end.index() + 1 != end.index()) {
            self.steps.clear();
        }
        self.steps.push_back(Step { end, committed_at_ms: None });
        while self.steps.pop_front_if(|step| step.end.index() < base).is_some() {}
    }

    /// Dates the ends that have been added since the last call.
    pub(super) fn stamp(&mut self, now_ms: u64) {
        let new = self.steps.iter_mut().rev().take_while(|step| step.committed_at_ms.is_none());
        new.for_each(|step| step.committed_at_ms = Some(now_ms));
    }

    pub(super) fn first_index(&self) -> u64 {
        self.steps.front().map_or(0, |step| step.end.index())
    }

    fn step(&self, index: u64) -> Option<&Step> {
        self.steps.get(usize::try_from(index.checked_sub(self.first_index())?).ok()?)
    }

    pub(super) fn end_at(&self, index: u64) -> Option<End> {
        self.step(index).map(|step| step.end)
    }

    /// Since when an entry after `index` has been committed.
    pub(super) fn passed_at_ms(&self, index: u64) -> Option<u64> {
        self.step((index + 1).max(self.first_index()))?.committed_at_ms
    }

    /// Whether the committed log passes through `end`. `None` if only its leads can tell.
    pub(super) fn passes_through(&self, end: &End) -> Option<bool> {
        self.end_at(end.index()).map(|own| own == *end).or((self.misfit == Some(*end)).then_some(false))
    }

    /// Extends the trail back to `earlier`, if the entries of `log` lead from there to its start. A hash cannot be
    /// worked out backwards, so after a restart this is how the entries before the checkpoint get theirs.
    pub(super) fn reach_back(&mut self, earlier: End, log: &Log) {
        let Some(&Step { end: first, committed_at_ms }) = self.steps.front() else { return };
        if !(log.base().index..first.index()).contains(&earlier.index()) || self.misfit == Some(earlier) {
            return;
        }
        let mut ends = vec![earlier];
        for entry in log.after(earlier.index()).take_while(|entry| entry.position.index <= first.index()) {
            ends.push(ends[ends.len() - 1].then(entry));
        }
        if ends.pop() == Some(first) {
            ends.into_iter().rev().for_each(|end| self.steps.push_front(Step { end, committed_at_ms }));
        } else {
            self.misfit = Some(earlier);
        }
    }
}

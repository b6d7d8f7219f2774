//! Which builder groups a block waits for, and for how long. Rule 3: it waits for nobody beyond its grace.

use std::collections::BTreeMap;

use sb_protocol::{Name, NodeId, Timing};

use super::candidates::{Candidates, Progress};
use crate::leader::Context;

/// What one builder group has said of one slot, besides its offers.
#[derive(Clone, Copy, Default)]
struct Intent {
    /// The replica that last asked to read the base.
    reader: Option<u16>,
    /// When it said that its last batch will begin.
    close_ms: Option<u64>,
    has_passed: bool,
}

pub(super) struct Grace {
    /// The uptime at which each builder group was last heard from.
    heard_ms: BTreeMap<Name, u64>,
    /// By slot and builder group.
    intents: BTreeMap<(u64, Name), Intent>,
    /// The uptime at which this leader took over.
    leading_since_ms: u64,
}

impl Grace {
    pub(super) fn new(cx: &Context) -> Self {
        let now_ms = cx.host.uptime_ms();
        Self {
            // The builders may not have found this leader yet, so count them as alive.
            heard_ms: cx.network.builders.iter().map(|builder| (builder.name, now_ms)).collect(),
            intents: BTreeMap::new(),
            leading_since_ms: now_ms,
        }
    }

    pub(super) fn heard(&mut self, cx: &Context, group: Name) {
        if cx.network.builder(group).is_some() {
            self.heard_ms.insert(group, cx.host.uptime_ms());
        }
    }

    pub(super) fn note_read(&mut self, from: NodeId, slot: u64, close_ms: u64) {
        let intent = self.intents.entry((slot, from.group)).or_default();
        (intent.reader, intent.close_ms) = (Some(from.number), Some(close_ms));
    }

    pub(super) fn note_pass(&mut self, from: NodeId, slot: u64) {
        let intent = self.intents.entry((slot, from.group)).or_default();
        // A deposed leader that wakes up passes, and must not end the slot that its successor is reading.
        intent.has_passed |= intent.reader.is_none_or(|reader| reader == from.number);
    }

    /// Forgets what was said of the slots that are over. A slot can come again after a step back of the time.
    pub(super) fn forget(&mut self, is_over: impl Fn(u64) -> bool) {
        self.intents.retain(|&(slot, _), _| !is_over(slot));
    }

    fn intent(&self, slot: u64, group: Name) -> Intent {
        self.intents.get(&(slot, group)).copied().unwrap_or_default()
    }

    pub(super) fn close_ms(&self, slot: u64, group: Name) -> Option<u64> {
        self.intent(slot, group).close_ms
    }

    /// Whether `group`, which has offered nothing in the `slot` that began at the uptime `start_ms`, is likely to.
    pub(super) fn expects(&self, group: Name, slot: u64, start_ms: i64, timing: &Timing) -> bool {
        let is_alive = |&heard_ms: &u64| (heard_ms + timing.election_ms) as i64 >= start_ms;
        self.heard_ms.get(&group).is_some_and(is_alive) && !self.intent(slot, group).has_passed
    }

    /// How long after the uptime `start_ms` to seal, if there is any builder group left to wait for.
    pub(super) fn end_ms(&self, cx: &Context, start_ms: i64, candidates: &Candidates) -> Option<u64> {
        let (slot, usual) = (candidates.base.slot, cx.network.timing());
        let (mut awaited_ms, mut limit_ms) = (None, u64::MAX);
        for (&group, &heard_ms) in &self.heard_ms {
            let (intent, progress) = (self.intent(slot, group), candidates.progress(group));
            // Batches show that the group has read. If it did so from an earlier leader, its close may be the latest.
            let is_batched = progress.is_some_and(|it| it.is_batched);
            let close_ms = intent.close_ms.or(is_batched.then_some(u64::MAX));
            let Timing { grace_ms, overtime_ms, .. } = cx.network.timing_with(close_ms.unwrap_or(0));
            if progress.is_some() {
                // The later close of one group must not cost another its link.
                limit_ms = limit_ms.min(overtime_ms);
            }
            let has_more = |Progress { has_ended, .. }| !has_ended;
            if progress.map_or_else(|| self.expects(group, slot, start_ms, &usual), has_more) {
                // A group that has read and is still heard is waiting for some ledger's election, or is just elected.
                let is_at_work =
                    close_ms.is_some() && (heard_ms + usual.at_work_ms) as i64 >= start_ms + grace_ms as i64;
                awaited_ms = awaited_ms.max(Some(if is_at_work { overtime_ms } else { grace_ms }));
            }
        }
        let found_ms = (self.leading_since_ms + usual.offer_again_ms).saturating_sub_signed(start_ms);
        let last_ms = usual.votes_ms.min(cx.network.timing_with(u64::MAX).grace_ms);
        Some(awaited_ms?.min(limit_ms).max(found_ms.min(last_ms)))
    }
}

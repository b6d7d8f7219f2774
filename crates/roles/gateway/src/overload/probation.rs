//! Keeps unproven bundles from filling a leader's queue, where everyone's would wait behind them.

use std::collections::VecDeque;

use sb_client::ApiError;
use sb_host::Host;
use sb_protocol::{Name, SignedBundle};

use crate::{
    Gateway,
    group::Group,
    sends::{CROWDED, SendTag},
};

/// How much unproven weight a leader may always have at a time: 80 ms of one core's signature checks.
const LEAST_LET_THROUGH: usize = 2_048;
/// What an ordinary bundle weighs for its one signature.
const BUNDLE_WEIGHT: usize = 3;
/// Beyond that, as much as it has lately answered in this time. A fixed number would hold a sudden
/// crowd to less than the leader can do.
const LET_THROUGH_MS: u64 = 200;

/// One group's unproven bundles. They count towards its bound on unacknowledged ones.
#[derive(Default)]
pub(crate) struct Probation {
    waiting: VecDeque<Unproven>,
    pub(crate) waiting_weight: usize,
    /// The weight that has been let through and is not yet answered.
    pub(crate) let_through: usize,
}

impl Probation {
    pub(crate) fn add(&mut self, unproven: Unproven) {
        self.waiting_weight += unproven.send_tag.weight;
        self.waiting.push_back(unproven);
    }
}

pub(crate) struct Unproven {
    pub(crate) signed: SignedBundle,
    pub(crate) send_tag: SendTag,
    /// When to give it up in any case.
    pub(crate) deadline_ms: u64,
    /// For how long it may wait for a leader that is there.
    pub(crate) max_wait_ms: u64,
}

impl Group {
    /// The next to leave probation, and whether it is overdue.
    fn next_unproven(&mut self, now_ms: u64, least: usize) -> Option<(Unproven, bool)> {
        let Probation { waiting, waiting_weight, let_through } = &mut self.probation;
        let has_room = *let_through < self.saving.answered_in(LET_THROUGH_MS).max(least);
        let Unproven { send_tag, deadline_ms, max_wait_ms, .. } = waiting.front()?;
        let patience_ms = self.saving.shorten(max_wait_ms - LET_THROUGH_MS);
        let left_ms = patience_ms.saturating_sub(self.saving.waited_ms(send_tag.arrived_ms, now_ms));
        // Bundles that were paid for have gone ahead meanwhile.
        let paid = self.saving.load().total() - *waiting_weight - *let_through;
        let is_overdue = *deadline_ms <= now_ms
            || left_ms == 0
            || (paid > LEAST_LET_THROUGH && self.saving.is_too_long(paid, left_ms, now_ms));
        let next = waiting.pop_front_if(|_| has_room || is_overdue)?;
        *waiting_weight -= next.send_tag.weight;
        Some((next, is_overdue))
    }
}

impl Gateway {
    /// Lets through as many as there is room for, and gives up those that are overdue.
    pub(crate) fn review_probations(&mut self, host: &mut dyn Host) {
        let now_ms = host.uptime_ms();
        let waiting = self.groups.iter().filter(|(_, group)| !group.probation.waiting.is_empty());
        for home in waiting.map(|(&name, _)| name).collect::<Vec<_>>() {
            let least = LEAST_LET_THROUGH * self.config.network.builder(home).map_or(1, |_| BUNDLE_WEIGHT);
            while let Some((Unproven { signed, send_tag, deadline_ms, .. }, is_overdue)) =
                self.group(home).next_unproven(now_ms, least)
            {
                if is_overdue {
                    // A client tries again at once after *unavailable*, which a busy leader can do without.
                    // Only a wait for a leader lasts until the deadline, and that is no sign of overload.
                    let leader = self.caller.leader(host, home).filter(|_| now_ms < deadline_ms);
                    let error = leader.map_or(ApiError::Unavailable, |_| {
                        self.group(home).saving.note_refusal();
                        CROWDED.into()
                    });
                    self.turn_back(home, &send_tag, error);
                } else if let Err(refusal) = self.senders.confirm(send_tag.origin, send_tag.weight) {
                    self.turn_back(home, &send_tag, refusal.into());
                } else {
                    self.group(home).probation.let_through += send_tag.weight;
                    self.add_to_batch(host, home, signed, send_tag);
                }
            }
        }
    }

    fn turn_back(&mut self, home: Name, send_tag: &SendTag, error: ApiError) {
        if let ApiError::Refused(refusal) = &error {
            self.counts.refuse(refusal);
        }
        self.group(home).saving.remove(send_tag);
        self.fill(send_tag, Err(error));
    }
}

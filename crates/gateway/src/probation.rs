//! Keeps unproven bundles from filling a leader's queue, where everyone's would wait behind them.

use std::collections::VecDeque;

use sb_client::ApiError;
use sb_host::Host;
use sb_protocol::{Name, SignedBundle};

use crate::{
    Gateway,
    sends::{CROWDED, Slip},
};

/// The most unproven bundles that a leader has at a time: 80 ms of one core's signature checks.
const MAX_LET_THROUGH: usize = 2_048;

/// One group's unproven bundles. They count towards its bound on unacknowledged ones.
#[derive(Default)]
pub(crate) struct Probation {
    pub(crate) waiting: VecDeque<Unproven>,
    /// How many have been let through and are not yet answered.
    pub(crate) let_through: usize,
}

pub(crate) struct Unproven {
    pub(crate) signed: SignedBundle,
    pub(crate) slip: Slip,
    pub(crate) deadline_ms: u64,
}

impl Probation {
    fn next(&mut self, now_ms: u64) -> Option<Unproven> {
        self.waiting.pop_front_if(|it| self.let_through < MAX_LET_THROUGH || it.deadline_ms <= now_ms)
    }
}

impl Gateway {
    /// Lets through as many as there is room for, and gives up those that are overdue.
    pub(crate) fn review_probations(&mut self, host: &mut dyn Host) {
        let now_ms = host.uptime_ms();
        let waiting = self.groups.iter().filter(|(_, group)| !group.probation.waiting.is_empty());
        for home in waiting.map(|(&name, _)| name).collect::<Vec<_>>() {
            while let Some(Unproven { signed, slip, deadline_ms }) = self.group(home).probation.next(now_ms) {
                if deadline_ms <= now_ms {
                    // A client tries again at once after *unavailable*, which a busy leader can do without.
                    let error =
                        self.caller.leader(host, home).map_or(ApiError::Unavailable, |_| CROWDED.into());
                    self.turn_back(home, &slip, error);
                } else if let Err(refusal) = self.senders.confirm(slip.origin) {
                    self.turn_back(home, &slip, refusal.into());
                } else {
                    self.group(home).probation.let_through += 1;
                    self.add_to_batch(host, home, signed, slip);
                }
            }
        }
    }

    fn turn_back(&mut self, home: Name, slip: &Slip, error: ApiError) {
        if let ApiError::Refused(refusal) = &error {
            self.counts.refuse(refusal);
        }
        self.group(home).saving -= 1;
        self.fill(slip, Err(error));
    }
}

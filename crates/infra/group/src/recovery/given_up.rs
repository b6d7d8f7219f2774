//! The times of which a group may have lost entries, with no list of what was in them.
//!
//! An id that was alive then may have been told as applied. If the group has no trace of it, it is in doubt for as
//! long as it would have had a status. Sending it again before it expires runs it as new, and ends the doubt.

use std::ops::RangeInclusive;

use sb_protocol::{BundleId, Network, wire};
use serde::{Deserialize, Serialize};

use crate::Command;

/// Beyond so many, the two oldest are joined, with the time between them.
const MAX_SPANS: usize = 64;

/// The command that a restore appends to each group's log, of whatever role.
pub fn restored_command() -> Vec<u8> {
    wire::encode(&(0u64, Command::<()>::Lost { singles: Vec::new(), is_complete: false, has_forked: false }))
}

pub(crate) fn unfenced_command(gateways: Vec<u16>) -> Vec<u8> {
    wire::encode(&(0u64, Command::<()>::Unfenced(gateways)))
}

pub(crate) fn forked_command(at_ms: u64) -> Vec<u8> {
    wire::encode(&(0u64, Command::<()>::ForkedAt(at_ms)))
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct GivenUp {
    /// The seconds of expiry of the ids that were alive in each time.
    spans: Vec<RangeInclusive<u64>>,
    /// Where the last one begins, until a leader has logged the time at which the group has gone on.
    open_from_s: Option<u64>,
    /// It stays open until these gateways have been fenced, or have left the network.
    pub(crate) unfenced: Vec<u16>,
}

impl GivenUp {
    /// Gives up all from `time_ms` until [`GivenUp::end`].
    pub(crate) fn begin(&mut self, time_ms: u64) {
        self.open_from_s = Some(self.open_from_s.unwrap_or(u64::MAX).min(time_ms / 1000));
    }

    /// Learns that the group runs at `time_ms`. Clocks may have gone back meanwhile.
    /// A network that `is_restored` cannot know what lifetime it allowed in the time that it gave up.
    pub(crate) fn end(&mut self, time_ms: u64, network: &Network, is_restored: bool) {
        self.unfenced.retain(|gateway| network.gateways.contains(gateway));
        let Some(from_s) = self.open_from_s.take_if(|_| self.unfenced.is_empty()) else { return };
        let now_s = time_ms.div_ceil(1000);
        let lifetime_s = if is_restored { Network::LONGEST_LIFETIME_S } else { network.max_lifetime_s };
        self.spans.push(from_s.min(now_s)..=from_s.max(now_s) + u64::from(lifetime_s));
        if self.spans.len() > MAX_SPANS {
            let (oldest, next) = (self.spans.remove(0), &mut self.spans[0]);
            *next = *oldest.start().min(next.start())..=*oldest.end().max(next.end());
        }
    }

    pub(crate) fn covers(&self, id: &BundleId) -> bool {
        let expiry_s = u64::from(id.expiry_s());
        self.open_from_s.is_some_and(|from_s| expiry_s >= from_s)
            || self.spans.iter().any(|span| span.contains(&expiry_s))
    }
}

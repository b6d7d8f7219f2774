//! A lane's reminders to look at transactions again. No I/O.

use std::collections::BTreeMap;

use sb_protocol::BundleId;

/// Why a transaction is looked at again.
pub(super) enum Reason {
    /// See [`Flight::wake_us`](super::flight::Flight::wake_us).
    Wake,
    Resend,
}

pub(super) struct Alarm {
    pub(super) at_us: u64,
    pub(super) reason: Reason,
    pub(super) id: BundleId,
}

/// By the millisecond, rounded up. Every transaction has one, and a heap of them all is slow.
#[derive(Default)]
pub(super) struct Alarms(BTreeMap<u64, Vec<Alarm>>);

impl Alarms {
    pub(super) fn set(&mut self, at_us: u64, reason: Reason, id: BundleId) {
        self.0.entry(at_us.div_ceil(1000)).or_default().push(Alarm { at_us, reason, id });
    }

    /// The earliest millisecond's, if that has come.
    pub(super) fn take_due(&mut self, now_us: u64) -> Option<Vec<Alarm>> {
        self.0.first_entry().filter(|first| *first.key() <= now_us / 1000).map(|first| first.remove())
    }
}

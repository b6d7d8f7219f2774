//! Notices a disk that has stopped making progress, whichever role uses it.
//!
//! A hung disk returns no error, and a node with nothing to save would not even wait for it. So a disk is
//! healthy only while syncs keep succeeding, and an idle one is given a small probe to sync.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::admin::Health;

/// A disk is probed once nothing has been synced for this long. A ledger that seals a block a second needs no probe.
pub(super) const PROBE_AFTER: Duration = Duration::from_millis(1250);
const HUNG_AFTER: Duration = Duration::from_millis(sb_replica::HUNG_DISK_MS);
/// One call may take this long while others succeed, as the sync of a large checkpoint does.
const STUCK_CALL_AFTER: Duration = Duration::from_secs(10);

/// What one disk has finished, and what it has yet to.
pub(crate) struct DiskHealth(Mutex<Progress>);

struct Progress {
    /// When the newest sync that has succeeded began.
    synced: Instant,
    /// When each call that has not returned began, oldest first.
    calls: Vec<Instant>,
}

impl DiskHealth {
    pub(super) fn new() -> Self {
        Self(Mutex::new(Progress { synced: Instant::now(), calls: Vec::new() }))
    }

    /// Runs any call to the disk.
    pub(super) fn watch<T>(&self, call: impl FnOnce() -> T) -> T {
        let began = *self.progress().calls.push_mut(Instant::now());
        let outcome = call();
        let calls = &mut self.progress().calls;
        calls.remove(calls.binary_search(&began).expect("it was listed"));
        outcome
    }

    /// Notes that a sync which `began` then has succeeded.
    pub(super) fn note_sync(&self, began: Instant) {
        let synced = &mut self.progress().synced;
        *synced = began.max(*synced);
    }

    /// The age of the newest proof that the disk saves what it is given.
    pub(crate) fn since_sync(&self) -> Duration {
        self.progress().synced.elapsed()
    }

    pub(crate) fn at(&self, now: Instant) -> Health {
        let progress = self.progress();
        let (unsynced, waited) = (now - progress.synced, now - *progress.calls.first().unwrap_or(&now));
        if unsynced >= HUNG_AFTER {
            Health::Down(format!("its disk has saved nothing for {} s", unsynced.as_secs()))
        } else if waited >= STUCK_CALL_AFTER {
            Health::Degraded(format!("a call to its disk has not returned for {} s", waited.as_secs()))
        } else {
            Health::Good
        }
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.0.lock().expect("a panic stops the process")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_healthy_while_recent_syncs_succeed_and_no_call_is_stuck() {
        let (disk, start) = (DiskHealth::new(), Instant::now());
        let later = start + 100 * STUCK_CALL_AFTER;
        assert_eq!(disk.at(start), Health::Good);

        disk.note_sync(start);
        assert!(matches!(disk.at(later), Health::Down(_)), "an old sync proves nothing");

        disk.note_sync(later);
        assert!(matches!(disk.watch(|| disk.at(later)), Health::Degraded(_)));
        assert_eq!(disk.at(later), Health::Good);
    }
}

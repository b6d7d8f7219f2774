//! Reading the whole checkpoint back, slowly, after each load.
//!
//! Loading does not read old history. Damage there would otherwise lie unseen while the other copies
//! are lost one by one.

use std::sync::Arc;

use sb_host::{Disk, Host, Lane};
use sb_store::{FrameRange, Manifest, fetch};

use super::{StoreNews, spawn};

/// This much is read in one job...
const STEP_BYTES: usize = 2 << 20;
/// ...and the next begins this long after it.
const REST_MS: u64 = 40;

#[derive(Default)]
pub(super) struct Scrub {
    /// Not a list, since only the manifest says how long it would be.
    unread: Option<Box<dyn Iterator<Item = FrameRange> + Send>>,
    /// `u64::MAX` while a job runs.
    read_at_ms: u64,
}

impl Scrub {
    pub(super) fn of(manifest: &Manifest) -> Self {
        Self { unread: Some(Box::new(fetch::ranges(manifest))), read_at_ms: 0 }
    }

    pub(super) fn wake_at_ms(&self) -> u64 {
        if self.unread.is_none() { u64::MAX } else { self.read_at_ms }
    }

    pub(super) fn advance(&mut self, host: &mut dyn Host, disk: &Arc<dyn Disk>) {
        if host.uptime_ms() < self.wake_at_ms() {
            return;
        }
        let (mut ranges, mut bytes) = (Vec::new(), 0);
        while bytes < STEP_BYTES {
            let Some(range) = self.unread.as_mut().and_then(Iterator::next) else {
                self.unread = None;
                break;
            };
            bytes += range.bytes();
            ranges.push(range);
        }
        self.read_at_ms = u64::MAX;
        let disk = disk.clone();
        spawn(host, Lane::Read, move || Ok(StoreNews::Scrubbed(fetch::damage(&*disk, ranges)?)));
    }

    pub(super) fn rest(&mut self, now_ms: u64) {
        self.read_at_ms = now_ms + REST_MS;
    }
}

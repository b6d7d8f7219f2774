//! Keeps the ledgers abreast, so that bundles are stored in the order of their slots. No I/O.
//!
//! A block waits while another ledger may have an older one to come. A ledger that gives none is soon left behind.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use sb_protocol::Name;

/// For how long the others wait for a ledger that is behind, and is not catching up.
const GRACE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Pace(BTreeMap<Name, Progress>);

#[derive(Default)]
struct Progress {
    /// That of the last block that was read.
    slot: u64,
    has_more: bool,
    behind_since: Option<Instant>,
}

impl Pace {
    pub(crate) fn note(&mut self, ledger: Name, slot: u64, has_more: bool) {
        let progress = self.0.entry(ledger).or_default();
        (progress.slot, progress.has_more) = (slot, has_more);
    }

    /// The last slot that may be stored, given how many blocks of each ledger are `ready`, and may be read ahead.
    pub(crate) fn last_slot(&mut self, ready: &BTreeMap<Name, usize>, window: u64, now: Instant) -> u64 {
        let front = self.0.values().map(|it| it.slot).max().unwrap_or_default();
        let mut last_slot = u64::MAX;
        for (ledger, progress) in &mut self.0 {
            let (ready, next_slot) =
                (ready.get(ledger).map_or(0, |&it| it as u64), progress.slot.saturating_add(1));
            let is_catching_up = ready >= window || ready > 0 && progress.has_more;
            if is_catching_up || next_slot >= front {
                progress.behind_since = None;
            }
            if now - *progress.behind_since.get_or_insert(now) < GRACE {
                last_slot = last_slot.min(next_slot);
            }
        }
        last_slot
    }
}

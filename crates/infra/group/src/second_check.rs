//! The second check of singles' signatures.
//!
//! A bundle is checked by its builder group and by each of its ledgers. A single is checked by one replica before it is
//! logged, and that replica, or the leader after it, may have faulty memory. So every replica checks it again as it
//! applies the entry. That takes no round trip, but it does take the node's own thread, so it has a budget.
//! Journal: journal/bugs/06-one-replicas-word.md.

use std::sync::Arc;

use sb_protocol::{BundleId, CheckedBundle, Network};

/// The first format that has [`Command::VerifyAndSave`](crate::Command::VerifyAndSave).
pub(crate) const SECOND_CHECK_FORMAT: u16 = 10;
/// At about 50 µs a signature, this is a tenth of the thread...
const SIGNATURES_PER_MS: u64 = 2;
/// ...and this holds it up for 25 ms.
const BURST_SIGNATURES: u64 = 512;

/// How many signatures a leader has lately had its group check again.
#[derive(Default)]
pub(crate) struct SecondCheckBudget {
    /// Those that it had yet to make up for at the uptime `counted_ms`.
    owed: u64,
    counted_ms: u64,
}

impl SecondCheckBudget {
    /// Takes the signatures of as many of the first `singles` as there is room for, and says how many those are.
    pub(crate) fn take(&mut self, singles: &[Arc<CheckedBundle>], now_ms: u64) -> u32 {
        let passed_ms = now_ms - std::mem::replace(&mut self.counted_ms, now_ms);
        self.owed = self.owed.saturating_sub(passed_ms * SIGNATURES_PER_MS);
        let fits = |single: &&Arc<CheckedBundle>| {
            let has_room = self.owed < BURST_SIGNATURES;
            self.owed += if has_room { single.signatures.len().max(1) as u64 } else { 0 };
            has_room
        };
        singles.iter().take_while(fits).count() as u32
    }
}

/// Takes out those of the first so many `bundles` that their signers have not signed, and returns their ids.
pub(crate) fn take_unsigned(
    bundles: &mut Vec<Arc<CheckedBundle>>,
    count: usize,
    network: &Network,
) -> Vec<BundleId> {
    let is_unsigned = |bundle: &mut Arc<CheckedBundle>| {
        !bundle.to_signed().check(network).is_ok_and(|it| it.id == bundle.id)
    };
    bundles.extract_if(..count.min(bundles.len()), is_unsigned).map(|bundle| bundle.id).collect()
}

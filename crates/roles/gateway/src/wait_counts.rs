//! How long bundles have waited for their outcomes.

use std::collections::BTreeMap;

/// A wait is rounded up to this many significant bits, so by 3% at most.
const SIGNIFICANT_BITS: u32 = 6;

/// Holds at most 32 counts for each power of two.
#[derive(Default)]
pub(crate) struct WaitCounts(BTreeMap<u64, u64>);

impl WaitCounts {
    pub(crate) fn add(&mut self, wait_ms: u64) {
        let step_ms = 1 << (u64::BITS - wait_ms.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self.0.entry(wait_ms.next_multiple_of(step_ms)).or_default() += 1;
    }

    pub(crate) fn to_vec(&self) -> Vec<(u64, u64)> {
        self.0.iter().map(|(&wait_ms, &count)| (wait_ms, count)).collect()
    }
}

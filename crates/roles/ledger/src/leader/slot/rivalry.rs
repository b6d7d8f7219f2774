//! Whether builder groups must take turns to read.
//!
//! Groups that read at once all count on the same funds. Only the first in the block gets them, and each veto of a later
//! one voids all that is chained on it. So while funds are scarce, a group is shown the base only once the block holds the
//! parts of those ahead of it. Journal: journal/several-builder-groups.md.

use crate::leader::Context;

/// Funds are scarce for so many blocks...
const SCARCE_BLOCKS: u64 = 8;
/// ...after one with a veto or a loan for so many parts.
const PARTS_PER_SIGN: usize = 100;
/// Larger links take longer than a turn, so the others would wait in vain.
const MAX_PARTS: usize = 8192;

#[derive(Default)]
pub(super) struct Rivalry {
    until_height: u64,
}

impl Rivalry {
    /// Learns from the block that has just been sealed.
    pub(super) fn was_sealed(&mut self, cx: &Context) {
        let chain = cx.core();
        let signs: usize = chain.last_votes().map(|vote| vote.vetoes.len() + vote.after.len()).sum();
        let parts = chain.last_offered();
        if parts > MAX_PARTS {
            self.until_height = 0;
        } else if chain.last_votes().count() > 1 && signs * PARTS_PER_SIGN >= parts.max(1) {
            self.until_height = chain.height() + SCARCE_BLOCKS;
        }
    }

    /// The uptime until which the reads of the block at `height` take turns, if they do. Its slot began at `start_ms`.
    pub(super) fn turns_until_ms(&self, cx: &Context, height: u64, start_ms: i64) -> Option<u64> {
        let turns_ms =
            (height <= self.until_height).then(|| cx.network.timing().turns_ms).filter(|&it| it > 0)?;
        Some(turns_ms.saturating_add_signed(start_ms)).filter(|&it| cx.host.uptime_ms() < it)
    }
}

//! The parts that an override of format 8 has lost, and that have failed at each try since.
//!
//! Their bundles have landed on the other ledgers, so they never expire. Each cut tries them again, before its singles and
//! after them, exactly as format 8 did. Nothing adds to them any more.

use std::sync::Arc;

use sb_group::Change;
use sb_protocol::{BundleId, CheckedBundle};
use serde::{Deserialize, Serialize};

use super::{IndexMap, LedgerState, MAX_OWN_WEIGHT};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Owed {
    /// Oldest first.
    parts: IndexMap<BundleId, Arc<CheckedBundle>>,
    /// Whether one would have landed in the last cut, had that had room.
    is_due: bool,
}

impl Owed {
    pub(super) fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Whether the part of `id` may not be sealed now. It could land twice, or spend what an owed part is about to.
    pub(super) fn keeps_out(&self, id: &BundleId) -> bool {
        self.is_due || self.parts.contains_key(id)
    }
}

/// How full the own section of the block at `height` is.
#[derive(Clone, Copy)]
pub(super) struct Filled {
    pub(super) height: u64,
    pub(super) max_singles: u32,
    pub(super) count: usize,
    pub(super) weight: usize,
}

impl LedgerState {
    /// Lands those that succeed, and returns them.
    pub(super) fn retry_owed(&mut self, change: &mut Change, own: &mut Filled) -> Vec<Arc<CheckedBundle>> {
        let (Owed { parts, is_due }, mut landed) = (&mut self.head.owed, Vec::new());
        *is_due = false;
        parts.retain(|&id, part| {
            // Even a ledger that takes no singles has room for one.
            if own.weight >= MAX_OWN_WEIGHT || own.count >= own.max_singles.max(1) as usize {
                *is_due = *is_due || self.engine.retry_owed(change.store, part, false);
                return true;
            }
            let has_landed = self.engine.retry_owed(change.store, part, true);
            if has_landed {
                (own.count, own.weight) = (own.count + 1, own.weight + part.bundle.weight());
                change.remember_part(id, own.height);
                landed.push(part.clone());
            }
            !has_landed
        });
        landed
    }

    /// Whether the part of the bundle `id` is owed.
    pub(crate) fn owes(&self, id: &BundleId) -> bool {
        self.head.owed.parts.contains_key(id)
    }

    /// The alarm, while any part is owed.
    pub(crate) fn owed_trouble(&self) -> Option<String> {
        let parts = &self.head.owed.parts;
        parts.keys().next().map(|first| {
            let count = parts.len();
            format!("{count} of the parts that an override lost cannot land yet, and the first is of {first}")
        })
    }
}

//! The bundles that one builder group has sent ahead.

use std::{hint::black_box, sync::Arc};

use sb_group::Change;
use sb_protocol::{BundleId, CheckedBundle};
use serde::{Deserialize, Serialize};

use super::IndexMap;

/// A staged bundle is dropped after this long. Builders count on less, and then send it again.
const STAGED_FOR_MS: u64 = 30_000;
const FRESHLY_STAGED_MS: u64 = 5000;

#[derive(Clone, Serialize, Deserialize)]
struct Kept {
    #[serde(serialize_with = "CheckedBundle::serialize_intact")]
    bundle: Arc<CheckedBundle>,
    since_ms: u64,
    /// When it was first staged, if it has been again since. Only a leader's choices rest on this, so it is not stored.
    #[serde(skip)]
    first_ms: Option<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Staged {
    bundles: IndexMap<BundleId, Kept>,
    weight: usize,
}

impl Staged {
    pub(super) fn insert(&mut self, bundle: Arc<CheckedBundle>, since_ms: u64) {
        let weight = bundle.weight();
        match self.bundles.insert_full(bundle.id, Kept { bundle, since_ms, first_ms: None }) {
            (at, Some(old)) => self.bundles[at].first_ms = old.first_ms.or(Some(old.since_ms)),
            (_, None) => self.weight += weight,
        }
    }

    /// Makes it quicker to remove these, as [`CheckedBundle::warm`] does.
    pub(super) fn warm<'a>(&self, ids: impl Iterator<Item = &'a BundleId>) {
        let found = ids.filter_map(|id| self.bundles.get_index_of(id)).count();
        // The last ones take their places.
        black_box(
            self.bundles.keys().rev().take(found).filter_map(|id| self.bundles.get_index_of(id)).count(),
        );
    }

    /// Says whether it was there.
    pub(super) fn remove(&mut self, id: &BundleId) -> bool {
        self.bundles.swap_remove(id).inspect(|it| self.weight -= it.bundle.weight()).is_some()
    }

    /// Drops those that have expired, or have been kept for long enough, and returns their ids.
    pub(super) fn tidy(&mut self, change: &Change) -> Vec<BundleId> {
        let (time_ms, believed_ms, mut dropped) = (change.time_ms, change.believed_ms(), Vec::new());
        self.bundles.retain(|id, it| {
            // The time may have gone back.
            it.since_ms = it.since_ms.min(time_ms);
            let is_kept = time_ms < it.since_ms + STAGED_FOR_MS && !id.is_expired_at(believed_ms);
            if !is_kept {
                self.weight -= it.bundle.weight();
                dropped.push(*id);
            }
            is_kept
        });
        dropped
    }

    pub(super) fn get(&self, id: &BundleId) -> Option<&Arc<CheckedBundle>> {
        self.bundles.get(id).map(|it| &it.bundle)
    }

    /// Each with the time at which it was first staged.
    pub(super) fn all(&self) -> impl Iterator<Item = (&CheckedBundle, u64)> {
        self.bundles.values().map(|it| (&*it.bundle, it.first_ms.unwrap_or(it.since_ms)))
    }

    /// Whether the bundle will be kept for as long as a builder counts on one that it stages at `time_ms`.
    pub(super) fn is_fresh(&self, id: &BundleId, time_ms: u64) -> bool {
        self.bundles.get(id).is_some_and(|it| time_ms < it.since_ms + FRESHLY_STAGED_MS)
    }

    /// At most so many bundles. The next `turn` gives the next ones.
    pub(super) fn in_turn(&self, turn: usize, most: usize) -> impl Iterator<Item = &CheckedBundle> {
        let first = turn % self.len().div_ceil(most).max(1) * most;
        self.bundles[first..].values().take(most).map(|it| &*it.bundle)
    }

    pub(super) fn len(&self) -> usize {
        self.bundles.len()
    }

    pub(super) fn weight(&self) -> usize {
        self.weight
    }
}

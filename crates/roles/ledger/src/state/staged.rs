//! The bundles that one builder group has sent ahead.
//!
//! The id of one that is dropped is remembered until it expires. The group may have told it as failed, and an override may
//! make the group forget that.

use std::sync::Arc;

use sb_group::Change;
use sb_protocol::{BundleId, CheckedBundle};
use serde::{Deserialize, Serialize};

use super::IndexMap;

/// A staged bundle is dropped after this long. Builders count on less, and then send it again.
const STAGED_FOR_MS: u64 = 30_000;
const FRESHLY_STAGED_MS: u64 = 5000;

#[derive(Clone, Serialize, Deserialize)]
struct Kept {
    bundle: Arc<CheckedBundle>,
    since_ms: u64,
    /// The group's epoch when it came first.
    epoch: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Staged {
    bundles: IndexMap<BundleId, Kept>,
    weight: usize,
}

impl Staged {
    pub(super) fn insert(&mut self, bundle: Arc<CheckedBundle>, since_ms: u64, epoch: u64) {
        let weight = bundle.bundle.weight();
        let kept = self.bundles.entry(bundle.id).or_insert_with(|| {
            self.weight += weight;
            Kept { bundle: bundle.clone(), since_ms, epoch }
        });
        (kept.bundle, kept.since_ms) = (bundle, since_ms);
    }

    /// Drops one that has not landed.
    pub(super) fn forget(&mut self, change: &mut Change, id: &BundleId) {
        self.epoch(id).into_iter().for_each(|epoch| change.remember_dropped(*id, epoch));
        self.remove(id);
    }

    pub(super) fn epoch(&self, id: &BundleId) -> Option<u64> {
        self.bundles.get(id).map(|it| it.epoch)
    }

    /// Those from this `place` on, each with its place and epoch. Places count down the map from `u32::MAX`: a removal moves
    /// others only towards its start, so one that a page has yet to reach stays ahead.
    pub(super) fn epochs_from(&self, place: u32) -> impl Iterator<Item = (u32, BundleId, u64)> {
        let later = self.bundles.iter().enumerate().take(((u32::MAX - place) as usize).saturating_add(1));
        later.rev().map(|(index, (&id, it))| (u32::MAX - index as u32, id, it.epoch))
    }

    pub(super) fn remove(&mut self, id: &BundleId) {
        self.weight -= self.bundles.swap_remove(id).map_or(0, |it| it.bundle.bundle.weight());
    }

    /// Drops those that have expired, or have been kept for long enough.
    pub(super) fn tidy(&mut self, change: &mut Change) {
        let (time_ms, believed_ms) = (change.time_ms, change.believed_ms());
        self.bundles.retain(|id, it| {
            // The time may have gone back.
            it.since_ms = it.since_ms.min(time_ms);
            let is_kept = time_ms < it.since_ms + STAGED_FOR_MS && !id.is_expired_at(believed_ms);
            if !is_kept {
                self.weight -= it.bundle.bundle.weight();
                change.remember_dropped(*id, it.epoch);
            }
            is_kept
        });
    }

    pub(super) fn get(&self, id: &BundleId) -> Option<&Arc<CheckedBundle>> {
        self.bundles.get(id).map(|it| &it.bundle)
    }

    /// Whether the bundle will be kept for as long as a builder counts on one that it stages at `time_ms`.
    pub(super) fn is_fresh(&self, id: &BundleId, time_ms: u64) -> bool {
        self.bundles.get(id).is_some_and(|it| time_ms < it.since_ms + FRESHLY_STAGED_MS)
    }

    pub(super) fn len(&self) -> usize {
        self.bundles.len()
    }

    pub(super) fn weight(&self) -> usize {
        self.weight
    }
}

#[cfg(test)]
mod tests {
    use sb_protocol::{Bundle, Name};

    use super::*;

    #[test]
    fn pages_miss_no_bundle_though_others_leave_between_them() {
        let mut staged = Staged::default();
        let ids = Vec::from_iter((0..10).map(|number| BundleId([number; 32])));
        for &id in &ids {
            let bundle = Bundle {
                network: Name::new("test"),
                steps: Default::default(),
                expires_at: 0,
                salt: Default::default(),
            };
            staged.insert(CheckedBundle { id, bundle, signatures: Default::default() }.into(), 0, 0);
        }
        let (mut from, mut listed) = (Some(0), Vec::new());
        while let Some(place) = from {
            let page = Vec::from_iter(staged.epochs_from(place).take(3).map(|(_, id, _)| id));
            from = staged.epochs_from(place).nth(3).map(|(place, ..)| place);
            staged.remove(&page[0]);
            listed.extend(page);
        }
        assert!(ids.iter().all(|id| listed.contains(id)));
    }
}

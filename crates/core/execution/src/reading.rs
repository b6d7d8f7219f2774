//! Values on their way from a ledger to a builder group's log.
//!
//! Only the group's leader hears the ledger. So each value has a checksum of the ledger's making, by which the other
//! replicas notice if that leader has garbled the value, or has asked for another key.

use std::iter;

use bytes::Bytes;
use sb_protocol::{Bundle, Failure, Name, wire};
use serde::{Deserialize, Serialize};

use crate::{Footprint, Key, Rules, View};

const CHECKSUM_BYTES: usize = size_of::<u32>();

/// What a ledger has shown of some keys.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Reading {
    /// One for each key.
    pub views: Vec<View>,
    /// Those of the `views`, in a row.
    pub checksums: Bytes,
}

impl Reading {
    /// For a ledger that shows these `views` of its `keys`.
    pub fn new(keys: &[Key], views: Vec<View>) -> Self {
        Self { checksums: checksums(keys, &views), views }
    }

    /// As [`crate::failure_on`], if a ledger has shown just this of the keys that the part of `bundle` on `ledger` touches.
    pub fn failure(self, rules: &dyn Rules, bundle: &Bundle, ledger: Name) -> Option<Failure> {
        let mut footprint = Footprint::default();
        let keys = footprint.add(rules, bundle, ledger);
        (checksums(footprint.keys(), &self.views) == self.checksums).then_some(())?;
        footprint.fill(self.views)?.failure(rules, bundle, ledger, keys)
    }

    /// The values at these `places` alone.
    pub(crate) fn select(&self, places: &[usize]) -> Self {
        let (all, _) = self.checksums.as_chunks::<CHECKSUM_BYTES>();
        Self {
            views: places.iter().map(|&place| self.views[place].clone()).collect(),
            checksums: places.iter().filter_map(|&place| all.get(place)).flatten().copied().collect(),
        }
    }
}

fn checksums(keys: &[Key], views: &[View]) -> Bytes {
    let (fresh, mut all) = (crc32fast::Hasher::new(), Vec::with_capacity(CHECKSUM_BYTES * views.len()));
    for (key, view) in iter::zip(keys, views) {
        let mut hasher = fresh.clone();
        hasher.update(&key.0);
        match view {
            View::Counter(range) => {
                hasher.update([range.low, range.high].map(u64::to_le_bytes).as_flattened())
            }
            View::Cell(cell) => hasher.update(&wire::encode(cell)),
        }
        all.extend(hasher.finalize().to_le_bytes());
    }
    all.into()
}

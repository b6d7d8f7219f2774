//! The saved singles, encoded for their block as they are saved.
//!
//! Every round waits for the cut, and by then the bodies have left the processor's cache. Nothing here is replicated: a
//! single that is not in the draft is encoded at the cut, and gives the same bytes.

use std::ops::Range;

use sb_protocol::{BundleId, CheckedBundle, wire};

use super::Waiting;

#[derive(Default)]
pub(super) struct OwnDraft(Vec<u8>);

/// What the cut needs of a single besides running it.
#[derive(Clone)]
pub(super) struct Prepared {
    weight: usize,
    /// Where the draft has it.
    bytes: Range<usize>,
}

/// One transaction of an own section.
pub(super) struct InOwn<'a> {
    pub(super) id: BundleId,
    pub(super) bundle: &'a CheckedBundle,
    prepared: Option<&'a Prepared>,
}

impl<'a> InOwn<'a> {
    pub(super) fn unprepared(bundle: &'a CheckedBundle) -> Self {
        Self { id: bundle.id, bundle, prepared: None }
    }
}

impl Waiting {
    pub(super) fn weight(&self) -> usize {
        self.prepared.as_ref().map_or_else(|| self.bundle.weight(), |it| it.weight)
    }

    pub(super) fn in_own(&self, id: BundleId) -> InOwn<'_> {
        InOwn { id, bundle: &self.bundle, prepared: self.prepared.as_ref() }
    }

    /// A copy that outlasts the draft.
    pub(super) fn for_later(&self) -> Self {
        Self { prepared: None, ..self.clone() }
    }
}

impl OwnDraft {
    pub(super) fn add(&mut self, single: &CheckedBundle) -> Prepared {
        let start = self.0.len();
        wire::encode_onto(&mut self.0, single);
        Prepared { weight: single.weight(), bytes: start..self.0.len() }
    }

    /// The encoding of the list of these bundles, which is its length and then its items.
    pub(super) fn record_of(&self, landed: &[InOwn]) -> Vec<u8> {
        let mut record = Vec::with_capacity(size_of::<u64>() + self.0.len());
        wire::encode_onto(&mut record, &landed.len());
        for InOwn { bundle, prepared, .. } in landed {
            match prepared {
                Some(prepared) => record.extend_from_slice(&self.0[prepared.bytes.clone()]),
                None => wire::encode_onto(&mut record, bundle),
            }
        }
        record
    }

    /// Keeps room for twice what this slot has brought.
    pub(super) fn clear(&mut self) {
        self.0.shrink_to(2 * self.0.len());
        self.0.clear();
    }
}

//! Short forms of a log's running hash, by which marks pin what the log holds.
//!
//! Two pasts of one snapshot share a lead, so only their contents tell their marks apart. The store keeps the
//! fingerprint of every entry, so that a mark can be judged however late it is shown. Memory has only the likely ones.

use std::collections::VecDeque;

use sb_store::{Series, StreamId};
use serde::{Deserialize, Serialize};

use crate::{Mark, archive::End};

/// The log's fingerprints, by index. A [`Machine`](crate::Machine) uses only lower streams.
pub(crate) const FINGERPRINTS: Series = Series(StreamId(39));

/// So many leads keep the fingerprints of their last entries...
const MAX_TAILS: usize = 16;
/// ...this many. A leader that may have gone back soon draws a new lead, so two pasts part near the end of the old one.
const TAIL_ENTRIES: usize = 64;

/// The first bytes of a log's hash. They show an accident, and no more is needed: a thief can sign any mark.
///
/// The default is that of a log with no hash, and pins nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(pub(crate) u32);

impl Fingerprint {
    /// That of the log up to `end`.
    pub fn of(end: &End) -> Self {
        Self::stored(end.hash.0.first_chunk().copied())
    }

    /// As it was read from [`FINGERPRINTS`].
    pub(crate) fn stored(value: Option<[u8; 4]>) -> Self {
        value.map_or_else(Self::default, |it| Self(u32::from_le_bytes(it)))
    }

    pub(crate) fn is_known(self) -> bool {
        self != Self::default()
    }

    /// Whether it and `other` are surely of different logs.
    pub fn contradicts(self, other: Self) -> bool {
        self != other && self.is_known() && other.is_known()
    }
}

/// The fingerprints that outlast their entries in memory, oldest lead first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tails(VecDeque<Tail>);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Tail {
    lead: u64,
    last_index: u64,
    /// Newest first.
    fingerprints: VecDeque<Fingerprint>,
}

impl Tails {
    /// Takes the log's `end` after its next committed entry.
    pub(crate) fn extend(&mut self, end: &End) {
        if !end.is_hashed() || end.lead == 0 {
            return;
        }
        let mut fingerprints = self.0.pop_back_if(|it| it.lead == end.lead).unwrap_or_default().fingerprints;
        fingerprints.push_front(Fingerprint::of(end));
        fingerprints.truncate(TAIL_ENTRIES);
        self.0.push_back(Tail { lead: end.lead, last_index: end.index(), fingerprints });
        self.0.drain(..self.0.len().saturating_sub(MAX_TAILS));
    }

    /// This log's fingerprint at the lead and index of `mark`, or the default if that is not known.
    pub(crate) fn at(&self, mark: &Mark) -> Fingerprint {
        let known = self.0.iter().rfind(|it| it.lead == mark.lead).and_then(|tail| {
            let age = tail.last_index.checked_sub(mark.progress.position.index)?;
            tail.fingerprints.get(usize::try_from(age).ok()?).copied()
        });
        known.unwrap_or_default()
    }
}

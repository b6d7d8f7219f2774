//! History that the log has moved, and that this replica keeps until it has itself found it in the history store.
//!
//! This is no part of the replicated state, and is not stored. After a restart, all that is still on the disk is retained again.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use crate::frame::Segment;
use crate::moved::MovedSpans;
use crate::{Moved, Store};

/// Of one stream.
#[derive(Default)]
pub(crate) struct Retained {
    /// The place of the first span that is retained.
    from: AtomicUsize,
    is_served: AtomicBool,
}

impl Store {
    /// The oldest span of some stream that has moved, and that this replica has not [released](Self::release).
    pub fn first_retained(&self) -> Option<Moved> {
        self.moved_spans().find_map(|(_, spans)| spans.first_retained())
    }

    /// Lets the segments of that span go.
    pub fn release(&self, moved: Moved) {
        for (_, spans) in self.moved_spans().filter(|(_, spans)| spans.first_retained() == Some(moved)) {
            spans.retained().from.fetch_add(1, Relaxed);
        }
    }

    /// Has readers take what is retained from this disk, since the catalog names a false object.
    pub fn serve_retained(&self) {
        self.moved_spans().for_each(|(_, spans)| spans.retained().is_served.store(true, Relaxed));
    }

    /// Releases what lies before all the `segments` that are on the disk.
    pub(crate) fn release_before(&self, segments: &[Segment]) {
        for (id, spans) in self.moved_spans() {
            let first = segments.iter().filter(|it| it.stream == id).map(|it| it.number).min();
            let offset = first.unwrap_or(u64::MAX).saturating_mul(self.layout().segment_payload_bytes());
            spans.release_first(spans.all().partition_point(|it| it.span.end <= offset));
        }
    }
}

impl MovedSpans {
    pub(crate) fn release_first(&self, count: usize) {
        self.retained().from.fetch_max(count, Relaxed);
    }

    pub(crate) fn retained_offsets(&self) -> Option<Range<u64>> {
        Some(self.first_retained()?.span.start..self.all().last()?.span.end)
    }

    /// The offset from which readers take them from this disk.
    pub(crate) fn served_from(&self) -> Option<u64> {
        Some(self.retained().is_served.load(Relaxed).then(|| self.first_retained())??.span.start)
    }

    fn first_retained(&self) -> Option<Moved> {
        self.all().get(self.retained().from.load(Relaxed)).copied()
    }
}

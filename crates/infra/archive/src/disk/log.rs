//! Where in the journal one group's entries lie. The index is sparse, so it is small however long the log is.

use std::{collections::BTreeMap, ops::Range};

use sb_protocol::GroupSignature;
use sb_replica::archive::{End, Run, SignedEnd};

use super::Segment;

/// Consecutive entries in a stretch of one segment, among the records of other groups.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Span {
    pub(super) segment: Segment,
    pub(super) bytes: Range<u64>,
    pub(super) after: End,
    pub(super) end: End,
    /// The group's signature of `end`, unless that lies inside a record.
    pub(super) signature: Option<GroupSignature>,
}

/// Entries that damage has taken out of a log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Hole {
    pub(crate) after: u64,
    /// Whatever leads to this hash is right, whoever supplies it.
    pub(crate) up_to: End,
}

/// The durable log of one group.
#[derive(Debug, Default)]
pub(crate) struct Log {
    /// By the index after which each begins. None is empty, and none overlaps another.
    spans: BTreeMap<u64, Span>,
    pub(crate) end: Option<SignedEnd>,
    /// Whether the last span ends with the group's last record, and so may take the next.
    is_last_open: bool,
}

impl Span {
    pub(super) fn of(run: &Run, segment: Segment, bytes: Range<u64>) -> Self {
        Self { segment, bytes, after: run.after, end: run.end.end, signature: Some(run.end.signature) }
    }
}

impl Log {
    /// Cuts the log back to where the record of `span` begins, and adds that.
    pub(super) fn append(&mut self, span: Span, end: SignedEnd, span_bytes: u64) {
        if self.end.replace(end).is_none_or(|before| before.end != span.after) {
            self.spans.split_off(&span.after.index());
            self.end_span_at(span.after);
        }
        if span.after == span.end {
            return;
        }
        match self.spans.values_mut().next_back().filter(|_| self.is_last_open) {
            Some(last) if last.segment == span.segment && span.bytes.end - last.bytes.start <= span_bytes => {
                (last.bytes.end, last.end, last.signature) = (span.bytes.end, span.end, span.signature);
            }
            _ => drop(self.spans.insert(span.after.index(), span)),
        }
        self.is_last_open = true;
    }

    /// Fills whichever holes `run` reaches into.
    pub(super) fn patch(&mut self, span: Span, run: &Run) {
        let Some(ends) = run.ends() else { return };
        let end_at = |index: u64| ends[(index - span.after.index()) as usize];
        for hole in self.holes(span.after.index()).collect::<Vec<_>>() {
            if hole.after < span.end.index() {
                let (after, end) = (end_at(hole.after), end_at(hole.up_to.index().min(span.end.index())));
                let signature = span.signature.filter(|_| end == span.end);
                self.end_span_at(after);
                self.spans.insert(hole.after, Span { after, end, signature, ..span.clone() });
            }
        }
    }

    /// Makes the span that reaches `end` stop there. It is dropped if it shows another hash: then damage has taken
    /// the record that cut it back.
    fn end_span_at(&mut self, end: End) {
        self.is_last_open = false;
        let Some((&key, span)) = self.spans.range_mut(..end.index()).next_back() else { return };
        if span.end.index() > end.index() {
            (span.end, span.signature) = (end, None);
        } else if span.end.index() == end.index() && span.end != end {
            self.spans.remove(&key);
        }
    }

    /// Notes that a span could not be read. Returns whether it was still a part of the log.
    pub(crate) fn lose(&mut self, span: &Span) -> bool {
        let is_same = |own: &Span| (own.segment, own.bytes.start) == (span.segment, span.bytes.start);
        let is_kept = self.spans.get(&span.after.index()).is_some_and(is_same);
        if is_kept {
            self.spans.remove(&span.after.index());
            self.is_last_open = false;
        }
        is_kept
    }

    /// Forgets the spans that hold nothing after `index`.
    pub(super) fn drop_up_to(&mut self, index: u64) {
        self.spans.retain(|_, span| span.end.index() > index);
    }

    /// What is missing after `index`, in order.
    pub(crate) fn holes(&self, mut index: u64) -> impl Iterator<Item = Hole> {
        let spans = self.spans.values().map(|span| (span.after, span.end));
        spans.chain(self.end.map(|it| (it.end, it.end))).filter_map(move |(start, end)| {
            let hole = (start.index() > index).then_some(Hole { after: index, up_to: start });
            index = index.max(end.index());
            hole
        })
    }

    /// The last end up to `index` that the index of the log has a signature for.
    pub(crate) fn signed_end_before(&self, index: u64) -> Option<SignedEnd> {
        let mut spans = self.spans.values().rev().filter(|span| span.end.index() <= index);
        spans.find_map(|span| Some(SignedEnd { end: span.end, signature: span.signature? }))
    }

    /// The spans from the one that shows the hash at `index`, up to the first hole.
    pub(super) fn spans_from(&self, mut index: u64) -> impl Iterator<Item = &Span> {
        let first = self.spans.range(..=index).next_back().map_or(u64::MAX, |(&key, _)| key);
        self.spans.range(first..).map(|(_, span)| span).take_while(move |span| {
            let follows = (span.after.index()..=span.end.index()).contains(&index);
            index = span.end.index();
            follows
        })
    }

    pub(crate) fn segments(&self) -> impl Iterator<Item = Segment> {
        self.spans.values().map(|span| span.segment)
    }
}

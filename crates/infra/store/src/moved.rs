//! History that has moved to a [`HistoryStore`].
//!
//! Moving advances a stream's start, as pruning does. So checkpoints, peers, archives and backups let go of those
//! frames. But the *catalog* names the object that has them, and readers find them there. The catalog is a stream of
//! live state, so it goes wherever a checkpoint goes, and goes back with one.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard};

use sb_host::{HistoryObject, HistoryStore};
use sb_protocol::Hash;
use serde::{Deserialize, Serialize};

use crate::retained::Retained;
use crate::value::take_array;
use crate::{Store, StoreError, StreamId};

/// The last stream that is not one of hashes.
pub(crate) const CATALOG: StreamId = StreamId(63);
/// An object is a whole segment, unless that is more than this part of what is kept.
const OBJECTS_KEPT: u64 = 32;
/// How far [`read_each`] reads ahead of its caller.
const READ_AHEAD: usize = 128;

thread_local! {
    static IN_REACH: RefCell<Option<Arc<dyn HistoryStore>>> = const { RefCell::new(None) };
}

/// Runs `read`, whose readers may wait for `history`. Anywhere else they fail at once with [`StoreError::Moved`],
/// so no thread can come to wait for that store by mistake.
pub fn reaching<T>(history: Arc<dyn HistoryStore>, read: impl FnOnce() -> T) -> T {
    let outer = IN_REACH.replace(Some(history));
    let result = read();
    IN_REACH.set(outer);
    result
}

/// What `read` gives for each of `keys`, in order. Within [`reaching`], many are read at a time, since each may take a
/// round trip to the history store.
pub fn read_each<T: Send>(
    mut keys: impl Iterator<Item = u64>,
    read: impl Fn(u64) -> T + Sync,
) -> impl Iterator<Item = T> {
    let next_lot = move || {
        let Some(history) = IN_REACH.with_borrow(Clone::clone) else { return Some(vec![read(keys.next()?)]) };
        let mut lot = Vec::from_iter(keys.by_ref().take(READ_AHEAD).map(|key| (key, None)));
        let (count, unread) = (lot.len(), Mutex::new(lot.iter_mut()));
        let take_next = || unread.lock().expect("a panic stops the process").next();
        let read_all = || std::iter::from_fn(take_next).for_each(|(key, result)| *result = Some(read(*key)));
        history.together(count, &|| reaching(history.clone(), read_all));
        (count > 0).then(|| lot.into_iter().map(|(_, result)| result.expect("all have been read")).collect())
    };
    std::iter::from_fn(next_lot).flatten()
}

/// Some bytes of one stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub(crate) stream: StreamId,
    pub(crate) start: u64,
    pub(crate) end: u64,
}

/// History that is still needed, for the protocol or for clients: some streams, each from an offset on.
#[derive(Debug, Default)]
pub struct Needed(pub(crate) Vec<(StreamId, u64)>);

impl Needed {
    /// The part of `span` that is not needed.
    fn spare(&self, span: Span) -> Span {
        let needed = self.0.iter().filter(|(stream, _)| *stream == span.stream);
        Span { end: needed.fold(span.end, |end, &(_, offset)| end.min(offset)).max(span.start), ..span }
    }

    /// What either needs.
    pub fn and(self, other: Self) -> Self {
        Self([self.0, other.0].concat())
    }

    /// Whether any of `span` is needed.
    pub fn overlaps(&self, span: Span) -> bool {
        self.spare(span) != span
    }
}

/// A span, and the hash of the object that holds it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the comment names its fields")]
pub struct Moved {
    pub span: Span,
    pub hash: Hash,
}

impl Moved {
    /// Its name in the history store.
    pub fn object(&self) -> HistoryObject {
        HistoryObject { hash: self.hash, bytes: self.span.end.saturating_sub(self.span.start) }
    }

    fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.push(self.span.stream.0);
        buffer.extend_from_slice([self.span.start, self.span.end].map(u64::to_le_bytes).as_flattened());
        buffer.extend_from_slice(&self.hash.0);
    }

    pub(crate) fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let stream = StreamId(*bytes.split_off_first().filter(|&&id| id < CATALOG.0)?);
        let [start, end] = [take_array(bytes)?, take_array(bytes)?].map(u64::from_le_bytes);
        Some(Self { span: Span { stream, start, end }, hash: Hash(take_array(bytes)?) })
    }
}

/// What has moved of one stream, in order. It only grows, so readers share it and it is never copied.
#[derive(Clone, Default)]
pub(crate) struct MovedSpans(Arc<Shared>);

#[derive(Default)]
struct Shared {
    all: RwLock<Vec<Moved>>,
    retained: Retained,
}

impl MovedSpans {
    pub(crate) fn all(&self) -> RwLockReadGuard<'_, Vec<Moved>> {
        self.0.all.read().expect("a panic stops the process")
    }

    pub(crate) fn retained(&self) -> &Retained {
        &self.0.retained
    }

    fn push(&self, moved: Moved) {
        self.0.all.write().expect("a panic stops the process").push(moved);
    }

    fn find(&self, offset: u64) -> Option<Moved> {
        let all = self.all();
        all.get(all.partition_point(|it| it.span.end <= offset)).copied().filter(|it| it.span.start <= offset)
    }

    /// Adds the stream's bytes at `offsets` to `bytes`. Blocks.
    pub(crate) fn read(&self, mut offsets: Range<u64>, bytes: &mut Vec<u8>) -> Result<(), StoreError> {
        while !offsets.is_empty() {
            let moved = self.find(offsets.start).ok_or(StoreError::Malformed("index"))?;
            let history = IN_REACH.with_borrow(Clone::clone).ok_or(StoreError::Moved)?;
            let (base, end) = (moved.span.start, offsets.end.min(moved.span.end));
            let read = history.read(moved.object(), offsets.start - base..end - base);
            bytes.extend(read.map_err(StoreError::History)?);
            offsets.start = end;
        }
        Ok(())
    }
}

impl Store {
    /// How much of the history that could move has not.
    pub fn recent_bytes(&self) -> u64 {
        self.movable().map(|span| span.end - span.start).sum()
    }

    /// What should move next, if more than `keep_bytes` are here beside what is `needed`: the start of the longest
    /// stream. So indexes, which are short, stay for longest.
    pub fn next_to_move(&self, keep_bytes: u64, needed: &Needed) -> Option<Span> {
        let spare = || self.movable().map(|span| needed.spare(span));
        let excess = spare().map(|span| span.end - span.start).sum::<u64>().checked_sub(keep_bytes)?;
        let (whole, layout) = (spare().max_by_key(|span| span.end - span.start)?, self.layout());
        let frames = (keep_bytes / OBJECTS_KEPT / layout.payload_bytes()).max(1);
        let wanted = whole.start + excess.min((whole.end - whole.start) / 2);
        let segment_end = (whole.start + 1).next_multiple_of(layout.segment_payload_bytes());
        let end = wanted.next_multiple_of(layout.payload_bytes() << frames.ilog2()).min(segment_end);
        Some(Span { end, ..whole }).filter(|&span| self.may_move(span, keep_bytes))
    }

    /// Whether more than `keep_bytes` are here, and `span` is the start of a stream of history, and a segment at most.
    pub fn may_move(&self, span: Span, keep_bytes: u64) -> bool {
        self.movable().any(|whole| whole == Span { end: whole.end, ..span } && span.end <= whole.end)
            && (1..=self.layout().segment_payload_bytes()).contains(&span.end.saturating_sub(span.start))
            && self.recent_bytes() > keep_bytes
    }

    /// A job that reads some offsets of `span`, which count from its start, from this replica's own copy. Blocks.
    pub fn span_reader(&self, span: Span) -> impl Fn(Range<u64>) -> Result<Vec<u8>, StoreError> + use<> {
        let reader = self.reader(span.stream);
        move |offsets| {
            let (end, mut bytes) = (span.start.saturating_add(offsets.end).min(span.end), Vec::new());
            reader.read_own(span.start + offsets.start..end, &mut bytes).map(|()| bytes)
        }
    }

    /// Notes that a span is in the history store, if it [may move](Self::may_move).
    pub fn note_moved(&mut self, moved: Moved, keep_bytes: u64) {
        if self.may_move(moved.span, keep_bytes) {
            self.stream(CATALOG).append_with(|buffer| moved.encode(buffer));
            let stream = self.stream(moved.span.stream);
            stream.moved.get_or_insert_default().push(moved);
            stream.drop_below(moved.span.end);
        }
    }

    pub(crate) fn read_catalog(&mut self) -> Result<(), StoreError> {
        self.reader(CATALOG).scan("catalog", |_, bytes| {
            let moved = Moved::decode(bytes)?;
            self.stream(moved.span.stream).moved.get_or_insert_default().push(moved);
            Some(())
        })
    }

    fn movable(&self) -> impl Iterator<Item = Span> {
        let movable = self.streams().filter(|(_, stream)| stream.moved.is_some());
        movable.map(|(id, stream)| Span { stream: id, start: stream.start(), end: stream.end() })
    }
}

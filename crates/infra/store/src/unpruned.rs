//! Which objects of the history store a group still needs. The catalog also names those that a retention has pruned.

use std::collections::BTreeSet;

use sb_host::HistoryObject;

use crate::moved::{CATALOG, MovedSpans};
use crate::record_log::first_unpruned;
use crate::{FrameRange, Manifest, Moved, Needed, Store, StoreError, StreamId};

/// The objects of a store's catalog, in a fixed order: for each stream its spans, and how many of them are pruned.
pub struct MovedObjects<'a>(Vec<(&'a MovedSpans, usize)>);

impl MovedObjects<'_> {
    /// How many are not pruned.
    pub fn count(&self) -> u64 {
        self.0.iter().map(|(spans, pruned)| (spans.all().len() - pruned) as u64).sum()
    }

    /// The one of those at `place`, which counts round and round.
    pub fn get(&self, place: u64) -> Option<HistoryObject> {
        let mut place = place.checked_rem(self.count())? as usize;
        self.0.iter().find_map(|(spans, pruned)| {
            let unpruned = &spans.all()[*pruned..];
            let found = unpruned.get(place).map(Moved::object);
            place = place.saturating_sub(unpruned.len());
            found
        })
    }

    /// [Releases](Store::release) those that are pruned.
    pub fn release_pruned(&self) {
        self.0.iter().for_each(|(spans, pruned)| spans.release_first(*pruned));
    }

    /// Whether `object` holds a span that is pruned.
    pub fn is_pruned(&self, object: HistoryObject) -> bool {
        self.0.iter().any(|(spans, pruned)| spans.all()[..*pruned].iter().any(|it| it.object() == object))
    }
}

impl Store {
    /// What is not pruned, of each record log that has moved in part. Blocks if some of such a log is pruned.
    pub fn unpruned(&self) -> Result<Needed, StoreError> {
        self.unpruned_by(true)
    }

    fn unpruned_by(&self, reads_indexes: bool) -> Result<Needed, StoreError> {
        let has_moved = self.moved_spans().filter(|(_, spans)| !spans.all().is_empty()).map(|(id, _)| id);
        let is_history = |id| self.streams().any(|(it, stream)| it == id && stream.is_history);
        let mut needed = Vec::new();
        for log in record_logs(has_moved, is_history) {
            let directory_start = self.reader(log.next().next()).start();
            needed.extend(first_unpruned(
                self.layout(),
                (log, self.note(log)),
                directory_start,
                |id, offsets| {
                    if id == log.next() && !reads_indexes {
                        return Ok(Vec::new());
                    }
                    let reader = self.reader(id);
                    match reader.read(offsets.start..offsets.end.min(reader.end())) {
                        Err(StoreError::Moved) => Ok(Vec::new()),
                        read => read,
                    }
                },
            )?);
        }
        Ok(Needed(needed))
    }

    /// The pages of indexes without which [`Self::unpruned`] would call a pruned object needed again. Blocks as that does.
    pub fn needed_to_tell_pruned(&self) -> Result<Needed, StoreError> {
        let (exact, by_signposts) = (self.unpruned()?, self.unpruned_by(false)?);
        let (exact_counts, counts) = (self.moved_objects(&exact).0, self.moved_objects(&by_signposts).0);
        let streams = self.moved_spans().zip(exact_counts.iter().zip(&counts));
        let indexes = Vec::from_iter(
            streams.filter(|(_, (one, other))| one.1 != other.1).map(|((id, _), _)| id.next()),
        );
        Ok(Needed(exact.0.into_iter().filter(|(id, _)| indexes.contains(id)).collect()))
    }

    /// What has moved, by an earlier answer of [`Self::unpruned`].
    pub fn moved_objects(&self, unpruned: &Needed) -> MovedObjects<'_> {
        let pruned = |id, spans: &MovedSpans| {
            let first = unpruned.0.iter().find(|(it, _)| *it == id).map_or(0, |&(_, offset)| offset);
            spans.all().partition_point(|it| it.span.end <= first)
        };
        MovedObjects(self.moved_spans().map(|(id, spans)| (spans, pruned(id, spans))).collect())
    }

    pub(crate) fn moved_spans(&self) -> impl Iterator<Item = (StreamId, &MovedSpans)> {
        self.streams().filter_map(|(id, stream)| Some((id, stream.moved.as_ref()?)))
    }
}

/// The objects to which history has moved.
#[derive(Debug, Default)]
pub struct Catalog {
    /// Those that can still be asked for.
    pub needed: Vec<HistoryObject>,
    /// Those of spans that a retention has pruned. Another span may have the same bytes, and so need the same object.
    pub pruned: Vec<HistoryObject>,
}

impl Manifest {
    /// That of this checkpoint, unless it cannot be read. `frames` gives all those of a range.
    pub fn catalog<F: AsRef<[u8]>>(
        &self,
        mut frames: impl FnMut(FrameRange) -> Option<F>,
    ) -> Option<Catalog> {
        let summary = |id: StreamId| self.streams.get(id.index());
        let mut read = |id, offsets: std::ops::Range<u64>| {
            let offsets = offsets.start..offsets.end.min(summary(id).map_or(0, |it| it.end));
            self.read_stream(id, offsets, |range| frames(range).ok_or(())).map(Option::unwrap_or_default)
        };
        let catalog = read(CATALOG, summary(CATALOG).map_or(0, |it| it.start)..u64::MAX).ok()?;
        let (mut rest, mut moved) = (&catalog[..], Vec::new());
        while !rest.is_empty() {
            moved.push(Moved::decode(&mut rest)?);
        }
        let mut needed = Needed::default();
        for log in record_logs(moved.iter().map(|it| it.span.stream), |id| {
            summary(id).is_some_and(|it| it.is_history)
        }) {
            let (note, directory_start) = (&summary(log)?.note[..], summary(log.next().next())?.start);
            needed.0.extend(first_unpruned(self.layout, (log, note), directory_start, &mut read).ok()?);
        }
        let objects = |is_needed| {
            moved.iter().filter(|it| needed.overlaps(it.span) == is_needed).map(Moved::object).collect()
        };
        Some(Catalog { needed: objects(true), pruned: objects(false) })
    }
}

/// The first stream of each record log that these `streams` belong to. Its records are followed by its index, which is
/// history too, and that by its directory, which is not.
fn record_logs(
    streams: impl Iterator<Item = StreamId>,
    is_history: impl Fn(StreamId) -> bool,
) -> BTreeSet<StreamId> {
    streams.map(|id| if is_history(id.next()) { id } else { StreamId(id.0.saturating_sub(1)) }).collect()
}

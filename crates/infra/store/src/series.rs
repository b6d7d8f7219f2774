//! A short value for each of a run of numbers, on disk.

use std::ops::Range;

use crate::{FrameRange, Manifest, Store, StoreError, StreamId};

/// Pruning keeps so many segments before the number that it is given.
const SPARE_SEGMENTS: u64 = 16;
const VALUE_BYTES: u64 = 4;

type Value = [u8; VALUE_BYTES as usize];

/// Four bytes for each of some consecutive numbers, in one stream of history. It keeps nothing in memory.
#[derive(Debug, Clone, Copy)]
pub struct Series(pub StreamId);

impl Series {
    /// Adds the value of the next `number`. Those from long before `needed` are dropped, two at a time, so that
    /// none goes just because `needed` has leapt.
    pub fn push(self, store: &mut Store, number: u64, value: Value, needed: u64) {
        let spare_bytes = SPARE_SEGMENTS * store.layout().segment_payload_bytes();
        let stream = store.stream(self.0);
        if stream.end() == 0 {
            (stream.note, stream.is_history) = (number.to_le_bytes().to_vec().into(), true);
        }
        stream.append_with(|buffer| buffer.extend(value));
        let kept_bytes =
            number.saturating_sub(needed).saturating_mul(VALUE_BYTES).saturating_add(spare_bytes);
        stream.drop_below(stream.end().saturating_sub(kept_bytes).min(stream.start() + 2 * VALUE_BYTES));
    }

    /// A job that reads the value of `number`, if that is kept.
    pub fn reader(
        self,
        store: &Store,
        number: u64,
    ) -> impl FnOnce() -> Result<Option<Value>, StoreError> + use<> {
        let (reader, offsets) = (store.reader(self.0), offsets_of(store.note(self.0), number));
        move || {
            let kept = offsets.filter(|it| reader.start() <= it.start && it.end <= reader.end());
            Ok(kept.map(|offsets| reader.read(offsets)).transpose()?.and_then(|it| it.try_into().ok()))
        }
    }

    /// The same from a checkpoint whose store is not open. `frames` gives all those of a range.
    pub fn get<F: AsRef<[u8]>, E>(
        self,
        manifest: &Manifest,
        number: u64,
        frames: impl FnMut(FrameRange) -> Result<F, E>,
    ) -> Result<Option<Value>, E> {
        let offsets = manifest.streams.get(self.0.index()).and_then(|it| offsets_of(&it.note, number));
        let Some(offsets) = offsets else { return Ok(None) };
        Ok(manifest.read_stream(self.0, offsets, frames)?.and_then(|it| it.try_into().ok()))
    }
}

/// The stream's `note` is its first number.
fn offsets_of(note: &[u8], number: u64) -> Option<Range<u64>> {
    let start = number.checked_sub(u64::from_le_bytes(*note.first_chunk()?))?.checked_mul(VALUE_BYTES)?;
    Some(start..start.checked_add(VALUE_BYTES)?)
}

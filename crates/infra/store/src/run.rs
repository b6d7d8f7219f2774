//! A run: ids of one expiry second with their marks, sorted, as one record in a record log.

use std::ops::Range;

use bytes::Bytes;

use crate::stream::StreamReader;
use crate::{Id, PackedStatus, StoreError};

/// The record log's key is the expiry, so a run leaves it out.
const EXPIRY_BYTES: usize = size_of::<u32>();
const SUFFIX_BYTES: usize = size_of::<Id>() - EXPIRY_BYTES;
const ENTRY_BYTES: usize = SUFFIX_BYTES + size_of::<PackedStatus>();

/// How many entries one probe reads: about a page.
const WINDOW_ENTRIES: u64 = 112;

/// Later probes halve the run instead, since a client can grind ids that defeat guessing.
const MAX_GUESSES: usize = 4;

type Entry = [u8; ENTRY_BYTES];

pub(crate) fn encode<'a>(ids: impl Iterator<Item = (&'a Id, &'a PackedStatus)>) -> Bytes {
    let entry = |(id, mark): (&Id, &PackedStatus)| {
        let mut entry: Entry = [0; ENTRY_BYTES];
        entry[..SUFFIX_BYTES].copy_from_slice(&id[EXPIRY_BYTES..]);
        entry[SUFFIX_BYTES..].copy_from_slice(mark);
        entry
    };
    let mut entries: Vec<Entry> = ids.map(entry).collect();
    entries.sort_unstable_by(|left, right| order(left).cmp(&order(right)));
    entries.into_flattened().into()
}

/// Looks for `id` in the run at `offsets`. Blocks.
pub(crate) fn search(
    records: &StreamReader,
    offsets: Range<u64>,
    id: &Id,
) -> Result<Option<PackedStatus>, StoreError> {
    if offsets.start > offsets.end {
        return Err(StoreError::Malformed("registry"));
    }
    let wanted = order(&id[EXPIRY_BYTES..]);
    let offset_of = |position: u64| offsets.start + position * ENTRY_BYTES as u64;
    let mut positions = 0..(offsets.end - offsets.start) / ENTRY_BYTES as u64;
    let mut ranks = 0..u64::MAX;
    let mut probes = 0;
    while !positions.is_empty() {
        let centre = match probes < MAX_GUESSES {
            true => guess(&positions, &ranks, wanted.0),
            false => positions.start.midpoint(positions.end),
        };
        probes += 1;
        let first = centre.saturating_sub(WINDOW_ENTRIES / 2).max(positions.start);
        let end = (first + WINDOW_ENTRIES).min(positions.end);
        let window = records.read(offset_of(first)..offset_of(end))?;
        let (entries, _) = window.as_chunks::<ENTRY_BYTES>();
        match entries.binary_search_by(|entry| order(entry).cmp(&wanted)) {
            Ok(found) => return Ok(entries[found].last_chunk().copied()),
            Err(0) => (positions.end, ranks.end) = (first, order(&entries[0]).0),
            Err(after) if after == entries.len() => {
                (positions.start, ranks.start) = (end, order(&entries[after - 1]).0)
            }
            Err(_) => break,
        }
    }
    Ok(None)
}

/// Sorts an entry, or an id's suffix, first by its *rank*: the last eight bytes of the id. Those come
/// from a hash, so they are evenly spread and tell roughly where in a run the id is.
#[inline]
fn order(entry: &[u8]) -> (u64, &[u8]) {
    let (rest, rank) = entry[..SUFFIX_BYTES].split_last_chunk().expect("a suffix is longer than a rank");
    (u64::from_be_bytes(*rank), rest)
}

/// The position at which `rank` would be, if `ranks` were evenly spread over `positions`.
fn guess(positions: &Range<u64>, ranks: &Range<u64>, rank: u64) -> u64 {
    let width = u128::from(ranks.end.saturating_sub(ranks.start)) + 1;
    let below = u128::from(rank.min(ranks.end).saturating_sub(ranks.start));
    positions.start + (u128::from(positions.end - positions.start) * below / width) as u64
}

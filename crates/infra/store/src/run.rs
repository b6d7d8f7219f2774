//! A run: ids of one expiry second with their marks, sorted, as one record in a record log.
//!
//! The record log's key is the expiry, so a run leaves it out. In the plain form, an entry is the rest of an id and its mark.
//! Few of those differ in more than the id's hash. So the short form begins with a count, and a list of the *kinds*: a mark
//! with the bytes before the hash. An entry is then a hash and the place of its kind, in as few bytes as the count allows.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use crate::id_index::HASH_AT;
use crate::stream::StreamReader;
use crate::{Id, PackedStatus, StoreError};

const EXPIRY_BYTES: usize = size_of::<u32>();
const COUNT_BYTES: u64 = size_of::<u32>() as u64;

/// How many entries one probe reads: about a page.
const WINDOW_ENTRIES: u64 = 112;

/// Later probes halve the run instead, since a client can grind ids that defeat guessing.
const MAX_GUESSES: usize = 4;

const MALFORMED: StoreError = StoreError::Malformed("registry");

type Kind = ([u8; HASH_AT - EXPIRY_BYTES], PackedStatus);

#[derive(Clone, Copy)]
pub(crate) enum Form {
    Plain,
    Short,
}

pub(crate) fn encode<'a>(form: Form, ids: impl Iterator<Item = (&'a Id, &'a PackedStatus)>) -> Bytes {
    let mut ids = Vec::from_iter(ids.map(|(id, mark)| (order(&id[EXPIRY_BYTES..]).0, id, mark)));
    let mut run = Vec::with_capacity(ids.len() * size_of::<(Id, PackedStatus)>());
    let Form::Short = form else {
        ids.sort_unstable();
        for (_, id, mark) in ids {
            run.extend_from_slice(&id[EXPIRY_BYTES..]);
            run.extend_from_slice(mark);
        }
        return run.into();
    };
    let kind_of = |id: &Id, mark: &PackedStatus| ([id[EXPIRY_BYTES], id[EXPIRY_BYTES + 1]], *mark);
    let (mut places, mut entries) = (BTreeMap::<Kind, u32>::new(), Vec::with_capacity(ids.len()));
    let mut kinds = Vec::new();
    // As they were inserted, long rows of them are of one kind.
    for row in ids.chunk_by(|one, next| kind_of(one.1, one.2) == kind_of(next.1, next.2)) {
        let (kind, count) = (kind_of(row[0].1, row[0].2), places.len() as u32);
        let place = *places.entry(kind).or_insert(count);
        if place == count {
            kinds.extend(kind.0.into_iter().chain(kind.1));
        }
        entries.extend(row.iter().map(|&(rank, id, _)| (rank, &id[HASH_AT..], place)));
    }
    entries.sort_unstable();
    let count = places.len() as u32;
    run.extend(count.to_le_bytes().into_iter().chain(kinds));
    for (_, hash, place) in entries {
        run.extend_from_slice(hash);
        run.extend_from_slice(&place.to_le_bytes()[..place_bytes(count)]);
    }
    run.into()
}

/// Looks for `id` in the run at `offsets`. Blocks.
pub(crate) fn search(
    form: Form,
    records: &StreamReader,
    offsets: Range<u64>,
    id: &Id,
) -> Result<Option<PackedStatus>, StoreError> {
    let Form::Short = form else {
        let marks = Entries { records, offsets, value_bytes: size_of::<PackedStatus>() }
            .values_of(&id[EXPIRY_BYTES..])?;
        return Ok(marks.first().and_then(|mark| mark.first_chunk().copied()));
    };
    let count = number(&records.read(offsets.start..offsets.start + COUNT_BYTES)?);
    let kind_offset = |place: u32| offsets.start + COUNT_BYTES + u64::from(place) * size_of::<Kind>() as u64;
    let entries =
        Entries { records, offsets: kind_offset(count)..offsets.end, value_bytes: place_bytes(count) };
    for place in entries.values_of(&id[HASH_AT..])? {
        let place = Some(number(&place)).filter(|&place| place < count).ok_or(MALFORMED)?;
        let kind = records.read(kind_offset(place)..kind_offset(place + 1))?;
        if kind.starts_with(&id[EXPIRY_BYTES..HASH_AT]) {
            return Ok(kind.last_chunk().copied());
        }
    }
    Ok(None)
}

fn place_bytes(count: u32) -> usize {
    (u32::BITS - count.saturating_sub(1).leading_zeros()).div_ceil(8) as usize
}

fn number(little_endian: &[u8]) -> u32 {
    little_endian.iter().rfold(0, |number, &byte| number << 8 | u32::from(byte))
}

/// Sorted entries of one size: a key, which is the end of an id, and a value.
struct Entries<'a> {
    records: &'a StreamReader,
    offsets: Range<u64>,
    value_bytes: usize,
}

impl Entries<'_> {
    /// There are several only if ids share a hash, and then all but one of those are false.
    fn values_of(&self, key: &[u8]) -> Result<Vec<Vec<u8>>, StoreError> {
        let (entry_bytes, wanted) = (key.len() + self.value_bytes, order(key));
        let offset_of = |position: u64| self.offsets.start + position * entry_bytes as u64;
        let read =
            |positions: Range<u64>| self.records.read(offset_of(positions.start)..offset_of(positions.end));
        let count = self.offsets.end.checked_sub(self.offsets.start).ok_or(MALFORMED)? / entry_bytes as u64;
        let (mut positions, mut ranks, mut probes) = (0..count, 0..u64::MAX, 0);
        while !positions.is_empty() {
            let centre = match probes < MAX_GUESSES {
                true => guess(&positions, &ranks, wanted.0),
                false => positions.start.midpoint(positions.end),
            };
            probes += 1;
            let first = centre.saturating_sub(WINDOW_ENTRIES / 2).max(positions.start);
            let mut near = first..(first + WINDOW_ENTRIES).min(positions.end);
            let mut window = read(near.clone())?;
            let edges = |window: &[u8]| [0, window.len() - entry_bytes].map(|at| at..at + key.len());
            let [lowest, highest] = edges(&window).map(|place| order(&window[place]));
            if wanted < lowest {
                (positions.end, ranks.end) = (near.start, lowest.0);
            } else if wanted > highest {
                (positions.start, ranks.start) = (near.end, highest.0);
            } else {
                // An entry at the window's edge may have equals beyond it.
                loop {
                    let more = edges(&window).map(|place| u64::from(window[place] == *key) * WINDOW_ENTRIES);
                    let wider = near.start.saturating_sub(more[0]).max(positions.start)
                        ..(near.end + more[1]).min(positions.end);
                    if wider == near {
                        break;
                    }
                    (window, near) = (read(wider.clone())?, wider);
                }
                let values = window.chunks_exact(entry_bytes).filter_map(|entry| entry.strip_prefix(key));
                return Ok(values.map(<[u8]>::to_vec).collect());
            }
        }
        Ok(Vec::new())
    }
}

/// Sorts keys first by their *rank*: the last eight bytes of the id. Those come from a hash, so they are evenly spread
/// and tell roughly where in a run the id is.
#[inline]
fn order(key: &[u8]) -> (u64, &[u8]) {
    let (rest, rank) = key.split_last_chunk().expect("a key is longer than a rank");
    (u64::from_be_bytes(*rank), rest)
}

/// The position at which `rank` would be, if `ranks` were evenly spread over `positions`.
fn guess(positions: &Range<u64>, ranks: &Range<u64>, rank: u64) -> u64 {
    let width = u128::from(ranks.end.saturating_sub(ranks.start)) + 1;
    let below = u128::from(rank.min(ranks.end).saturating_sub(ranks.start));
    positions.start + (u128::from(positions.end - positions.start) * below / width) as u64
}

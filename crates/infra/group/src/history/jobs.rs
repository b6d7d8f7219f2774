//! What a replica does at the history store. Everything here blocks.

use std::{io, ops::Range};

use sb_host::{HISTORY_PROBE, HistoryObject, HistoryStore};
use sb_store::StoreError;

use super::Stored;

/// So much is compared at a time.
const COMPARED_BYTES: u64 = 8 << 20;

/// The result of a job.
pub(crate) enum HistoryDone {
    Put(Result<Stored, StoreError>),
    Verified(Stored, Result<(), StoreError>),
    /// See [`read_back`].
    ReadBack(Stored, Result<Logged, StoreError>),
    /// The object that was to be read, unless not even the probe could be written.
    Probed(Option<HistoryObject>, io::Result<()>),
    /// Whether a copy of that object had to be mended.
    Scrubbed(HistoryObject, io::Result<bool>),
    /// A role's own read, which has left its result with the role.
    ReadAhead,
}

/// Stores all that `own` reads, and reads it back.
pub(super) fn put(
    history: &dyn HistoryStore,
    own: impl Fn(Range<u64>) -> Result<Vec<u8>, StoreError>,
) -> Result<HistoryObject, StoreError> {
    let object = history.put(&own(0..u64::MAX)?).map_err(StoreError::History)?;
    verify(history, object, own).map(|()| object)
}

/// Checks that `object` is what `own` reads.
pub(super) fn verify(
    history: &dyn HistoryStore,
    object: HistoryObject,
    own: impl Fn(Range<u64>) -> Result<Vec<u8>, StoreError>,
) -> Result<(), StoreError> {
    for start in (0..object.bytes).step_by(COMPARED_BYTES as usize) {
        let offsets = start..object.bytes.min(start + COMPARED_BYTES);
        if own(offsets.clone())? != history.read_every_copy(object, offsets).map_err(StoreError::History)? {
            let problem = format!("{} differs from this replica's history", object.hash);
            return Err(StoreError::History(io::Error::other(problem)));
        }
    }
    Ok(())
}

/// What a replica has found of an object that its group has logged.
pub(crate) enum Logged {
    WasStored,
    /// This replica had to store it.
    IsStoredNow,
    /// That history has another hash.
    IsFalse,
}

/// Sees to it that what `own` reads is stored, which should be the logged `object`.
pub(super) fn read_back(
    history: &dyn HistoryStore,
    object: HistoryObject,
    own: impl Fn(Range<u64>) -> Result<Vec<u8>, StoreError>,
) -> Result<Logged, StoreError> {
    match verify(history, object, &own) {
        Err(StoreError::History(_)) if put(history, &own)? == object => Ok(Logged::IsStoredNow),
        Err(StoreError::History(_)) => Ok(Logged::IsFalse),
        result => result.map(|()| Logged::WasStored),
    }
}

/// Reads the byte of `object` that `draw` picks. If it `is_first`, or has no object, it writes [`HISTORY_PROBE`] before that.
pub(super) fn probe(
    history: &dyn HistoryStore,
    object: Option<HistoryObject>,
    draw: u64,
    is_first: bool,
) -> HistoryDone {
    if is_first && object.is_some() {
        // A store that takes no writes raises the alarm once something has to move.
        _ = history.put(HISTORY_PROBE);
    }
    match object.map_or_else(|| history.put(HISTORY_PROBE), Ok) {
        Ok(object) => {
            let offset = draw % object.bytes;
            HistoryDone::Probed(Some(object), history.read_every_copy(object, offset..offset + 1).map(drop))
        }
        Err(error) => HistoryDone::Probed(None, Err(error)),
    }
}

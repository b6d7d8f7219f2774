//! The form of one object: a table, and then pieces that can each be read and checked alone.
//!
//! The table has each piece's stored length and hash. The object is named by the hash of its table.

use std::io;
use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Bytes;
use object_store::path::Path;
use sb_host::{HISTORY_PROBE, HistoryObject};
use sb_protocol::Hash;

/// The part of a place that has the objects.
pub const FOLDER: &str = "history";
/// Before compression. A look-up fetches one piece.
pub(crate) const PIECE_BYTES: u64 = 256 << 10;
/// Most of history is signatures and hashes, so a higher level gains little.
const ZSTD_LEVEL: i32 = 3;

/// The format's name and version. The length of the contents follows it.
const MAGIC: &[u8; 8] = b"sbhist01";
const HEAD_BYTES: usize = MAGIC.len() + size_of::<u64>();
const ROW_BYTES: usize = size_of::<u32>() + size_of::<Hash>();

fn hash(bytes: &[u8]) -> Hash {
    Hash(blake3::hash(bytes).into())
}

/// Where in a place the object with this `hash` is.
pub fn path(hash: Hash) -> Path {
    let name = const_hex::encode(hash.0);
    Path::from_iter([FOLDER, &name[..2], &name])
}

/// The name of `contents`, and the parts of what is stored for them.
pub(crate) fn encode(contents: &[u8]) -> Result<(HistoryObject, Vec<Bytes>)> {
    let (mut compressor, bytes) = (zstd::bulk::Compressor::new(ZSTD_LEVEL)?, contents.len() as u64);
    let (mut table, mut parts) = ([*MAGIC, bytes.to_le_bytes()].concat(), vec![Bytes::new()]);
    for piece in contents.chunks(PIECE_BYTES as usize) {
        let stored = compressor.compress(piece)?;
        table.extend((stored.len() as u32).to_le_bytes());
        table.extend(hash(&stored).0);
        parts.push(stored.into());
    }
    let object = HistoryObject { hash: hash(&table), bytes };
    parts[0] = table.into();
    Ok((object, parts))
}

/// The name of `contents`. It follows from how they are compressed, so that must be the same in every release.
pub fn name(contents: &[u8]) -> io::Result<HistoryObject> {
    encode(contents).map(|(object, _)| object).map_err(io::Error::other)
}

/// The name of the object that [marks a store](HISTORY_PROBE).
pub fn mark_of_a_store() -> Result<Hash> {
    Ok(encode(HISTORY_PROBE)?.0.hash)
}

/// Whether `stored` is all of the object at `location`.
pub(crate) fn is_intact(location: &Path, stored: &[u8]) -> bool {
    let table = || {
        let bytes = u64::from_le_bytes(*stored.strip_prefix(MAGIC)?.first_chunk()?);
        let table = stored.get(..Table::bytes(bytes) as usize)?;
        let object =
            Some(HistoryObject { hash: hash(table), bytes }).filter(|it| path(it.hash) == *location)?;
        Table::decode(object, table).ok()
    };
    table().is_some_and(|Table(pieces)| pieces.iter().all(|piece| piece.find(stored, 0).is_ok()))
}

/// Where each piece of an object is.
pub(crate) struct Table(pub(crate) Vec<Piece>);

pub(crate) struct Piece {
    pub(crate) offsets: Range<u64>,
    pub(crate) hash: Hash,
}

impl Table {
    /// Its length, for so many bytes of contents.
    pub(crate) fn bytes(contents: u64) -> u64 {
        HEAD_BYTES as u64 + contents.div_ceil(PIECE_BYTES) * ROW_BYTES as u64
    }

    pub(crate) fn decode(object: HistoryObject, stored: &[u8]) -> Result<Self> {
        ensure!(hash(stored) == object.hash && stored.starts_with(MAGIC), "it is damaged");
        let mut end = stored.len() as u64;
        let piece = |&[a, b, c, d, hash @ ..]: &[u8; ROW_BYTES]| {
            let start = end;
            end += u64::from(u32::from_le_bytes([a, b, c, d]));
            Piece { offsets: start..end, hash: Hash(hash) }
        };
        Ok(Self(stored.get(HEAD_BYTES..).unwrap_or_default().as_chunks().0.iter().map(piece).collect()))
    }
}

impl Piece {
    /// Its contents, out of what is `stored` from the offset `base` on.
    pub(crate) fn decode(&self, stored: &[u8], base: u64) -> Result<Bytes> {
        Ok(zstd::bulk::decompress(self.find(stored, base)?, PIECE_BYTES as usize)?.into())
    }

    fn find<'a>(&self, stored: &'a [u8], base: u64) -> Result<&'a [u8]> {
        let own = stored.get((self.offsets.start - base) as usize..(self.offsets.end - base) as usize);
        own.filter(|own| hash(own) == self.hash).ok_or_else(|| anyhow::anyhow!("it is damaged"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If a new zstd fails this, archives of one release would call another's objects false.
    #[test]
    fn names_are_those_of_earlier_releases() {
        let record =
            |number: u64| format!("{number}: {} pays {};", hash(&[number as u8]), number * number % 1009);
        let contents = String::from_iter((0..20_000).map(record));
        let named = name(contents.as_bytes()).unwrap().hash.to_string();
        assert_eq!(named, "0x4ba71b83ebd28543eb4367d0d2724eaa5d29ee1d8b94be9bbb0619b66c58ec5a");
    }
}

//! Checksummed records, in which both the marker and the log's segments are written.
//!
//! A record is `magic, length, checksum of the body, checksum of those three`, then the body. The
//! header's own checksum lets a reader find the next record after damage. It is salted for each
//! file, so that a command which imitates a record cannot be mistaken for one.

use std::{mem, ops::Range};

use sb_protocol::wire;
use serde::{Serialize, de::DeserializeOwned};

const MAGIC: [u8; 4] = *b"sbLG";
const HEADER_BYTES: usize = 16;

/// Appends the record of `value` to `buffer`.
pub fn append(buffer: &mut Vec<u8>, salt: u32, value: &impl Serialize) {
    let start = buffer.len();
    buffer.extend([0; HEADER_BYTES]);
    *buffer = postcard::to_extend(value, mem::take(buffer)).expect("our types always encode");
    let (header, body) = buffer[start..].split_at_mut(HEADER_BYTES);
    let length = u32::try_from(body.len()).expect("entries are far smaller than 4 GB");
    let words = [MAGIC, length.to_le_bytes(), crc32fast::hash(body).to_le_bytes()];
    header[..12].copy_from_slice(words.as_flattened());
    header[12..].copy_from_slice(&salted_checksum(salt, words.as_flattened()).to_le_bytes());
}

/// The records in `bytes`, with one `None` for each stretch that is not a record.
pub fn scan<T: DeserializeOwned>(bytes: &[u8], salt: u32) -> impl Iterator<Item = Option<T>> {
    scan_placed(bytes, salt).map(|(_, record)| record)
}

/// The same, each with its place in `bytes`.
pub fn scan_placed<T: DeserializeOwned>(
    bytes: &[u8],
    salt: u32,
) -> impl Iterator<Item = (Range<usize>, Option<T>)> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = end;
        if let Some(body) = body_at_start(&bytes[start..], salt) {
            end += HEADER_BYTES + body.len();
            return Some((start..end, wire::decode(body).ok()));
        }
        end = (start + 1..bytes.len())
            .find(|&at| body_at_start(&bytes[at..], salt).is_some())
            .unwrap_or(bytes.len());
        (start < end).then_some((start..end, None))
    })
}

fn body_at_start(bytes: &[u8], salt: u32) -> Option<&[u8]> {
    let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    let word = |number: usize| u32::from_le_bytes(header.as_chunks().0[number]);
    if !header.starts_with(&MAGIC) || salted_checksum(salt, &header[..12]) != word(3) {
        return None;
    }
    rest.get(..word(1) as usize).filter(|body| crc32fast::hash(body) == word(2))
}

fn salted_checksum(salt: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(bytes);
    hasher.finalize()
}

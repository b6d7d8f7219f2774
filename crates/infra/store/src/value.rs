//! What a table can hold.

use bytes::Bytes;

/// A table's value, and its form in the journal.
pub trait Value: Default {
    /// Appends the value to `buffer`.
    fn encode(&self, buffer: &mut Vec<u8>);

    /// Takes one value off the front of `bytes`, if all of it is there.
    fn decode(bytes: &mut &[u8]) -> Option<Self>;

    /// The same value, fit to be kept for ever.
    fn detached(self) -> Self {
        self
    }
}

/// Seven bits to a byte, lowest first, so that small numbers are short.
impl Value for u64 {
    #[inline]
    fn encode(&self, buffer: &mut Vec<u8>) {
        let mut rest = *self;
        while rest >= 0x80 {
            buffer.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        buffer.push(rest as u8);
    }

    #[inline]
    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let mut value = 0;
        for shift in (0..Self::BITS).step_by(7) {
            let byte = *bytes.split_off_first()?;
            value |= Self::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }
}

impl Value for Bytes {
    fn encode(&self, buffer: &mut Vec<u8>) {
        (self.len() as u64).encode(buffer);
        buffer.extend_from_slice(self);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let length = usize::try_from(u64::decode(bytes)?).ok()?;
        bytes.split_off(..length).map(Self::copy_from_slice)
    }

    /// A slice of a command would keep the whole command in memory.
    fn detached(self) -> Self {
        Self::copy_from_slice(&self)
    }
}

/// Takes `N` bytes off the front of `bytes`, if they are there.
pub(crate) fn take_array<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    let (array, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*array)
}

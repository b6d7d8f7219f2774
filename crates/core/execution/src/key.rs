//! Names for the pieces of a ledger's state.

use sb_protocol::{Address, Name};
use smallvec::SmallVec;

/// The keys that one step touches.
pub type Keys = SmallVec<[Key; 4]>;

sb_protocol::byte_string!(
    /// One byte of tag, below 128 for a counter and from 128 for a cell, and 23 of subject.
    /// The built-in rules leave the tags from 64 to 127 and from 192 to others.
    Key,
    24
);

impl Key {
    /// The key with this tag about an account.
    #[inline]
    pub fn of_account(tag: u8, account: Address) -> Self {
        Self::new(tag, &account.0)
    }

    /// The key with this tag about an asset.
    #[inline]
    pub fn of_asset(tag: u8, asset: Name) -> Self {
        Self::new(tag, asset.as_bytes())
    }

    /// The key with this tag about one holder, seat or other detail of an asset.
    pub fn within_asset(tag: u8, asset: Name, detail: &[u8]) -> Self {
        let mut subject = SmallVec::<[u8; 64]>::from_slice(&Self::of_asset(tag, asset).0);
        subject.extend_from_slice(detail);
        Self::new(tag, &blake3::hash(&subject).as_bytes()[..23])
    }

    #[inline]
    fn new(tag: u8, subject: &[u8]) -> Self {
        let mut key = [0; 24];
        key[0] = tag;
        key[1..=subject.len()].copy_from_slice(subject);
        Self(key)
    }

    /// Its tag.
    #[inline]
    pub fn tag(&self) -> u8 {
        self.0[0]
    }

    /// The key with another tag about the same subject.
    pub fn with_tag(&self, tag: u8) -> Self {
        Self::new(tag, &self.0[1..])
    }

    /// Whether it names a cell, not a counter.
    #[inline]
    pub fn is_cell(&self) -> bool {
        self.0[0] >= 128
    }
}

//! Short names for ledgers, actions and assets, and the names of nodes.

use std::{
    cmp::Ordering,
    fmt,
    hash::{Hash, Hasher},
    str::FromStr,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Up to [`Name::MAX_BYTES`] of `a-z`, `0-9`, `-`, `_` and `.`, held inline.
///
/// The alphabet is small so that what a wallet shows cannot be mistaken for another name.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Name {
    bytes: [u8; Self::MAX_BYTES],
    length: u8,
}

/// The text is not a [`Name`] or a [`NodeId`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("a name is at most 23 characters of a-z, 0-9, '-', '_' and '.', and a node is NAME/NUMBER")]
pub struct BadName;

const IS_IN_ALPHABET: [bool; 256] = {
    let (mut table, mut byte) = ([false; 256], 0);
    while byte < table.len() {
        table[byte] = matches!(byte as u8, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_' | b'.');
        byte += 1;
    }
    table
};

impl Name {
    /// The longest name.
    pub const MAX_BYTES: usize = 23;

    /// A name that the program itself spells. Panics if it is not one.
    pub const fn new(text: &str) -> Self {
        Self::from_bytes(text.as_bytes()).expect("a valid name")
    }

    #[inline]
    const fn from_bytes(text: &[u8]) -> Option<Self> {
        if text.len() > Self::MAX_BYTES {
            return None;
        }
        let mut bytes = [0; Self::MAX_BYTES];
        let (mut at, mut is_valid) = (0, true);
        while at < text.len() {
            is_valid &= IS_IN_ALPHABET[text[at] as usize];
            bytes[at] = text[at];
            at += 1;
        }
        if is_valid { Some(Self { bytes, length: text.len() as u8 }) } else { None }
    }

    /// Two numbers that sort as the names do, and are cheaper to compare and to hash than bytes.
    #[inline]
    fn words(&self) -> (u128, u64) {
        let [first @ .., _, _, _, _, _, _, _] = self.bytes;
        (u128::from_be_bytes(first), u64::from_be_bytes(*self.bytes.last_chunk().expect("it is longer")))
    }

    /// One of 65,536 numbers, which few names share.
    #[inline]
    pub(crate) fn bucket(&self) -> u16 {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let (first, last) = self.words();
        let mix = |sum: u64, word: u64| (sum.rotate_left(32) ^ word ^ word >> 32).wrapping_mul(ODD);
        ([(first >> 64) as u64, first as u64, last].into_iter().fold(0, mix) >> 48) as u16
    }

    /// The name's characters.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length)]
    }

    /// The name as text.
    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("names are ASCII")
    }

    /// Whether it is `family`, or continues that with `-`.
    pub fn is_in_family(&self, family: Name) -> bool {
        matches!(self.as_bytes().strip_prefix(family.as_bytes()), Some([] | [b'-', ..]))
    }

    /// Whether this is the empty name, which stands for "none".
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }
}

impl Hash for Name {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.words().hash(hasher);
    }
}

impl Ord for Name {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.words().cmp(&other.words())
    }
}

impl PartialOrd for Name {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl FromStr for Name {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        Self::from_bytes(text.as_bytes()).ok_or(BadName)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), f)
    }
}

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_str(self.as_str())
        } else {
            serializer.serialize_bytes(self.as_bytes())
        }
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor;
        impl de::Visitor<'_> for Visitor {
            type Value = Name;
            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a name")
            }
            fn visit_str<E: de::Error>(self, text: &str) -> Result<Name, E> {
                self.visit_bytes(text.as_bytes())
            }
            fn visit_bytes<E: de::Error>(self, text: &[u8]) -> Result<Name, E> {
                Name::from_bytes(text).ok_or_else(|| E::custom(BadName))
            }
        }
        if deserializer.is_human_readable() {
            deserializer.deserialize_str(Visitor)
        } else {
            deserializer.deserialize_bytes(Visitor)
        }
    }
}

/// One process: a replica of a ledger or builder group, or a gateway. Written `payments-0/2`.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct NodeId {
    /// The ledger or builder group, or [`NodeId::GATEWAYS`].
    pub group: Name,
    /// Its number within the group. A number is never given to a second machine.
    pub number: u16,
}

impl NodeId {
    /// The group name that all gateways share.
    pub const GATEWAYS: Name = Name::new("gateway");

    /// The gateway with this number.
    pub const fn gateway(number: u16) -> Self {
        Self { group: Self::GATEWAYS, number }
    }

    /// Whether this node is a gateway.
    pub fn is_gateway(&self) -> bool {
        self.group == Self::GATEWAYS
    }
}

impl FromStr for NodeId {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let (group, number) = text.split_once('/').ok_or(BadName)?;
        Ok(Self { group: group.parse()?, number: number.parse().map_err(|_| BadName)? })
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}/{}", self.group, self.number))
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl Serialize for NodeId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for NodeId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

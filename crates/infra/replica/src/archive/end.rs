//! The running hash of a log, and what a group signs for its archives.

use sb_protocol::{GroupKey, GroupSignature, Hash, Hasher, Keyring, SignedAt, wire};
use serde::{Deserialize, Serialize};

use crate::log::{Entry, Payload, Position};

/// A point in a log. Its hash stands for all the entries up to there.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct End {
    /// That of the last recovery so far, or 0.
    pub generation: u64,
    /// That of the last entry.
    pub position: Position,
    /// The number of the lead that wrote that entry, or 0 if its term has not logged one yet.
    pub lead: u64,
    /// It is all zeros before the entry that first names the archives, since replicas of format 8 kept none.
    pub hash: Hash,
}

impl End {
    /// The index of the last entry.
    pub fn index(&self) -> u64 {
        self.position.index
    }

    /// Greater for a log of a later generation, and then for a longer one.
    pub fn rank(&self) -> (u64, u64) {
        (self.generation, self.index())
    }

    pub(crate) fn place(&self) -> SignedAt {
        SignedAt::Log { generation: self.generation, index: self.index() }
    }

    /// Whether the log has named its archives by here.
    pub fn is_hashed(&self) -> bool {
        self.hash != Hash::default()
    }

    /// The end after one more entry.
    #[must_use]
    pub fn then(&self, entry: &Entry) -> Self {
        let Entry { position, payload, .. } = entry;
        let mut hash = self.hash;
        if self.is_hashed() || matches!(payload, Payload::Archives { .. }) {
            let mut hasher = Hasher::new("log entry");
            hasher
                .bytes(&hash.0)
                .number(self.generation)
                .number(self.lead)
                .number(entry.previous_term)
                .number(position.term)
                .number(position.index);
            hash = match payload {
                Payload::Command(command) => hasher.bytes(&[0]).bytes(command).finish(),
                other => hasher.bytes(&[1]).bytes(&wire::encode(other)).finish(),
            };
        }
        let lead = match *payload {
            Payload::Lead(lead) => lead,
            _ if position.term == self.position.term => self.lead,
            _ => 0,
        };
        let generation = payload.generation().map_or(self.generation, |it| it.number);
        Self { generation, position: *position, lead, hash }
    }

    fn digest(&self) -> Hash {
        let Self { generation, position: Position { term, index }, lead, hash } = *self;
        Hasher::new("log end")
            .number(generation)
            .number(term)
            .number(index)
            .number(lead)
            .bytes(&hash.0)
            .finish()
    }
}

/// A group's word that it has committed the log which ends here.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedEnd {
    /// Where.
    pub end: End,
    /// The group's.
    pub signature: GroupSignature,
}

impl SignedEnd {
    /// Signs `end`.
    pub fn new(end: End, key: &GroupKey) -> Self {
        Self { end, signature: key.sign(&end.digest()) }
    }

    /// Whether the group with this key signed it. This takes about 50 µs, so skip it for an end that is known.
    pub fn is_signed(&self, keyring: &Keyring) -> bool {
        keyring.has_signed(self.end.place(), &self.end.digest(), &self.signature)
    }
}

/// A group's word that one of its replicas has begun this generation, or has tried to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedFence {
    /// Which.
    pub generation: u64,
    /// The group's.
    pub signature: GroupSignature,
}

impl SignedFence {
    /// Generation 0 shuts nobody out, and so needs no signature.
    pub const FIRST: Self = Self { generation: 0, signature: GroupSignature([0; 64]) };

    /// Signs `generation`.
    pub fn new(generation: u64, key: &GroupKey) -> Self {
        Self { generation, signature: key.sign(&Self::digest(generation)) }
    }

    /// Whether the group with this key signed it.
    pub fn is_signed(&self, keyring: &Keyring) -> bool {
        self.generation == 0
            || keyring.has_signed(
                SignedAt::fence(self.generation),
                &Self::digest(self.generation),
                &self.signature,
            )
    }

    fn digest(generation: u64) -> Hash {
        Hasher::new("fence").number(generation).finish()
    }
}

/// Consecutive committed entries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The end of the log before them.
    pub after: End,
    /// There may be none.
    pub entries: Vec<Entry>,
    /// The end of the log with them.
    pub end: SignedEnd,
}

impl Run {
    /// About how much memory it takes.
    pub fn bytes(&self) -> u64 {
        self.entries.iter().map(Entry::bytes).sum()
    }

    /// `after`, and the end after each entry. `None` unless the entries lead from there to `end`.
    pub fn ends(&self) -> Option<Vec<End>> {
        let mut ends = Vec::with_capacity(self.entries.len() + 1);
        let mut end = self.after;
        for entry in &self.entries {
            if entry.previous() != end.position || entry.position.index == 0 {
                return None;
            }
            ends.push(end);
            end = end.then(entry);
        }
        ends.push(end);
        (self.after.is_hashed() && end == self.end.end).then_some(ends)
    }

    /// Whether the group with this key committed these entries, after `after`.
    pub fn is_signed(&self, keyring: &Keyring) -> bool {
        self.ends().is_some() && self.end.is_signed(keyring)
    }
}

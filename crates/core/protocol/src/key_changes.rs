//! How a group's key changes: in three revisions of the network file, since others must know a key before it is used.
//!
//! 1. **Announced.** Everyone accepts both keys, and the group still signs with the old one.
//! 2. **Used.** The group signs with the new key, from the entry of its log that commits this revision.
//! 3. **Retired.** The old key is good only as far as the group had come by then, so old receipts still verify.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{LinkAt, Name, PublicKey};

/// Where in a group's life a signature belongs. What is signed must cover it.
#[derive(Debug, Clone, Copy)]
pub enum SignedAt {
    /// The block at this height.
    Block(u64),
    /// A vote or a decision on the link to which this builder group gave this number.
    Link(Name, u64),
    /// A point in the group's log.
    Log {
        /// Rises with each recovery.
        generation: u64,
        /// That of an entry, or 0 for the start of the generation.
        index: u64,
    },
}

impl SignedAt {
    /// That of a vote or a decision on `link`, or on a round of it. Its height would not do, since no peer can check a voter's.
    pub fn link(link: &LinkAt) -> Self {
        Self::Link(link.group, link.whole().number)
    }

    /// That of the word that `generation` has begun.
    pub fn fence(generation: u64) -> Self {
        Self::Log { generation, index: 0 }
    }
}

/// How far a group had come when it stopped signing with a key.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct Reach {
    /// The last block.
    pub height: u64,
    /// The number of each builder group's last link.
    pub links: BTreeMap<Name, u64>,
    /// The latest expiry of any bundle by then. A receipt for a later one is forged, whatever height it names.
    pub expiry_s: u32,
    /// The generation of its log.
    pub generation: u64,
    /// The last entry of that generation.
    pub index: u64,
}

impl Reach {
    /// Whether the group had come to `place`.
    pub fn covers(&self, place: SignedAt) -> bool {
        match place {
            SignedAt::Block(height) => height <= self.height,
            SignedAt::Link(builder, number) => self.links.get(&builder).is_some_and(|&last| number <= last),
            SignedAt::Log { generation, index } => (generation, index) <= (self.generation, self.index),
        }
    }

    /// Where a group's old key ends, by what some replicas say: its `own`, of which one must have committed the use of the
    /// new key, and the builder groups' `others`, which may have saved bundles and offered links that it has yet to record.
    pub fn of<'a>(
        own: impl IntoIterator<Item = &'a Self>,
        others: impl IntoIterator<Item = &'a Self>,
    ) -> Self {
        let mut all = Self::default();
        for reach in own {
            all.height = all.height.max(reach.height);
            (all.generation, all.index) = (all.generation, all.index).max((reach.generation, reach.index));
            all.take_in_bundles(reach);
        }
        others.into_iter().for_each(|reach| all.take_in_bundles(reach));
        all
    }

    fn take_in_bundles(&mut self, other: &Self) {
        self.expiry_s = self.expiry_s.max(other.expiry_s);
        for (&builder, &number) in &other.links {
            let last = self.links.entry(builder).or_default();
            *last = number.max(*last);
        }
    }
}

/// A group's change from one key to the next.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct KeyChange {
    /// The revision of the network that has announced it.
    // An operator raises the file's `revision` by hand, and must find only one.
    #[serde(rename = "announcedIn")]
    pub revision: u64,
    /// The new key.
    pub key: PublicKey,
    /// Whether the group has been told to sign with it.
    pub is_used: bool,
    /// Once the key before it is retired, how far that one is still good.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub old_key_up_to: Option<Reach>,
}

impl KeyChange {
    /// Whether the key before it is retired.
    pub fn is_done(&self) -> bool {
        self.old_key_up_to.is_some()
    }

    fn follows(&self, earlier: &Self) -> bool {
        (self.revision, self.key) == (earlier.revision, earlier.key)
            && self.is_used >= earlier.is_used
            && (!earlier.is_done() || self == earlier)
    }
}

/// For each group whose key has changed, the changes in order. Its first key stays in the network's list, as its id.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(transparent)]
pub struct KeyChanges(pub BTreeMap<Name, Vec<KeyChange>>);

impl KeyChanges {
    /// Whether every group has only its first key.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those of `group`.
    pub fn of(&self, group: Name) -> &[KeyChange] {
        self.0.get(&group).map_or(&[], Vec::as_slice)
    }

    /// The changes that have yet to retire the old key.
    pub fn under_way(&self) -> impl Iterator<Item = (Name, &KeyChange)> {
        self.0
            .iter()
            .filter_map(|(&group, changes)| Some((group, changes.last().filter(|it| !it.is_done())?)))
    }

    /// The first step of a change.
    pub fn announce(&mut self, group: Name, key: PublicKey, revision: u64) {
        self.0.entry(group).or_default().push(KeyChange {
            revision,
            key,
            is_used: false,
            old_key_up_to: None,
        });
    }

    /// The second step.
    pub fn use_announced(&mut self, group: Name) {
        self.last_mut(group).is_used = true;
    }

    /// The third step.
    pub fn retire_old(&mut self, group: Name, up_to: Reach) {
        self.last_mut(group).old_key_up_to = Some(up_to);
    }

    fn last_mut(&mut self, group: Name) -> &mut KeyChange {
        self.0.get_mut(&group).and_then(|changes| changes.last_mut()).expect("a key has been announced")
    }

    /// Whether it has every step that `earlier` has.
    pub fn extends(&self, earlier: &Self) -> bool {
        earlier.0.iter().all(|(&group, earlier)| {
            let own = self.of(group);
            own.len() >= earlier.len() && own.iter().zip(earlier).all(|(own, earlier)| own.follows(earlier))
        })
    }

    /// The first group whose changes skip a step.
    pub fn first_out_of_order(&self) -> Option<Name> {
        let is_in_order = |changes: &[KeyChange]| {
            changes.is_sorted_by(|one, next| one.is_done() && one.revision < next.revision)
                && changes.iter().all(|it| it.is_used || !it.is_done())
        };
        self.0.iter().find(|(_, changes)| !is_in_order(changes)).map(|(&group, _)| group)
    }
}

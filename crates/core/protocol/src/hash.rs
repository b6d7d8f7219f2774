//! BLAKE3 hashes of records, and Merkle roots of lists.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Name, byte_string};

/// Children of one node of a Merkle tree. A wide tree costs half the hashing of a binary one.
const FAN_OUT: usize = 16;

byte_string!(
    /// A 32-byte hash.
    Hash,
    32
);

/// Hashes the fields of a record, after a word that says what kind of record it is.
pub struct Hasher(blake3::Hasher);

impl Hasher {
    /// Starts with `purpose`, as [`Hasher::text`].
    pub fn new(purpose: &str) -> Self {
        let mut hasher = Self(blake3::Hasher::new());
        hasher.text(purpose.as_bytes());
        hasher
    }

    /// Adds one byte of length, then the text.
    pub fn text(&mut self, text: &[u8]) -> &mut Self {
        self.bytes(&[u8::try_from(text.len()).expect("a short text")]).bytes(text)
    }

    /// Adds a name, as [`Hasher::text`].
    pub fn name(&mut self, name: Name) -> &mut Self {
        self.text(name.as_bytes())
    }

    /// Adds eight big-endian bytes.
    pub fn number(&mut self, number: u64) -> &mut Self {
        self.bytes(&number.to_be_bytes())
    }

    /// Adds bytes as they are.
    pub fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.update(bytes);
        self
    }

    /// The hash.
    pub fn finish(&self) -> Hash {
        Hash(self.0.finalize().into())
    }
}

/// The Merkle root of a list of ids or hashes.
pub fn root<T: AsRef<[u8; 32]>>(leaves: impl IntoIterator<Item = T>) -> Hash {
    let level = first_level(leaves);
    root_above(level.len(), level)
}

/// The root of a list of `count` leaves, from any one `level` of its tree.
fn root_above(count: usize, mut level: Vec<[u8; 32]>) -> Hash {
    while level.len() > 1 {
        level = next_level(&level);
    }
    crown(count as u64, level.first().unwrap_or(&[0; 32]))
}

/// The [`root`] of a list that grows. Nearly all of the hashing is done as the leaves come.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct GrowingRoot {
    /// The nodes just above the leaves, but for the `last` leaves.
    nodes: Vec<[u8; 32]>,
    last: Vec<[u8; 32]>,
}

impl GrowingRoot {
    /// Adds the next leaf.
    pub fn push(&mut self, leaf: &[u8; 32]) {
        self.last.push(*leaf);
        if self.last.len() == FAN_OUT {
            self.nodes.push(blake3::hash(self.last.as_flattened()).into());
            self.last.clear();
        }
    }

    /// The root of the leaves so far.
    pub fn root(&self) -> Hash {
        if self.nodes.is_empty() {
            return root_above(self.last.len(), self.last.clone());
        }
        let level = [&self.nodes[..], &next_level(&self.last)].concat();
        root_above(self.nodes.len() * FAN_OUT + self.last.len(), level)
    }
}

fn first_level<T: AsRef<[u8; 32]>>(leaves: impl IntoIterator<Item = T>) -> Vec<[u8; 32]> {
    leaves.into_iter().map(|leaf| *leaf.as_ref()).collect()
}

fn next_level(level: &[[u8; 32]]) -> Vec<[u8; 32]> {
    level.chunks(FAN_OUT).map(|children| blake3::hash(children.as_flattened()).into()).collect()
}

/// The count fixes the tree's shape, so that no inner node can pass for a leaf.
fn crown(count: u64, top: &[u8; 32]) -> Hash {
    Hasher::new("list").number(count).bytes(top).finish()
}

/// A list's hashes, level by level, from which any number of [`Proof`]s are read without more hashing.
#[derive(Debug, Clone)]
pub struct Tree(Vec<Vec<[u8; 32]>>);

impl Tree {
    /// The tree over `leaves`.
    pub fn new<T: AsRef<[u8; 32]>>(leaves: impl IntoIterator<Item = T>) -> Self {
        let above = |level: &Vec<_>| (level.len() > 1).then(|| next_level(level));
        Self(std::iter::successors(Some(first_level(leaves)), above).collect())
    }

    /// The proof for the leaf at `index`.
    pub fn proof(&self, index: usize) -> Proof {
        let (mut siblings, mut at) = (Vec::new(), index);
        for level in self.0.iter().take_while(|level| level.len() > 1) {
            let first = at - at % FAN_OUT;
            let others = (first..level.len().min(first + FAN_OUT)).filter(|&other| other != at);
            siblings.extend(others.map(|other| Hash(level[other])));
            at /= FAN_OUT;
        }
        Proof { index: index as u32, count: self.0[0].len() as u32, siblings }
    }
}

/// Shows that one leaf is in the list with a certain [`root`].
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Proof {
    /// The leaf's place, from 0.
    pub index: u32,
    /// The length of the list.
    pub count: u32,
    /// The other children of each node above the leaf, lowest first.
    pub siblings: Vec<Hash>,
}

impl Proof {
    /// The proof for the leaf at `index`.
    pub fn new<T: AsRef<[u8; 32]>>(leaves: impl IntoIterator<Item = T>, index: usize) -> Self {
        Tree::new(leaves).proof(index)
    }

    /// The root of the list, if `leaf` is where the proof says. `None` if the proof has the wrong shape.
    pub fn root_with(&self, leaf: &[u8; 32]) -> Option<Hash> {
        let (mut at, mut width) = (self.index as usize, self.count as usize);
        let (mut node, mut siblings) = (*leaf, self.siblings.as_slice());
        if at >= width {
            return None;
        }
        while width > 1 {
            let family = FAN_OUT.min(width - (at - at % FAN_OUT));
            let mut children = first_level(siblings.split_off(..family - 1)?);
            children.insert(at % FAN_OUT, node);
            node = blake3::hash(children.as_flattened()).into();
            (at, width) = (at / FAN_OUT, width.div_ceil(FAN_OUT));
        }
        siblings.is_empty().then(|| crown(self.count.into(), &node))
    }
}

//! Ethereum's Merkle Patricia trie in memory, for keys of 32 bytes.
//!
//! It takes changes in sorted batches, and hashes on its way back up, so each node is visited once for a block. A branch
//! holds its children in one allocation, each with its hash. An extension is not a node: it follows from two depths.

use std::{cell::RefCell, mem};

use alloy_primitives::{B256, U256, keccak256};
use alloy_rlp::{EMPTY_STRING_CODE, Header};
use alloy_trie::{
    EMPTY_ROOT_HASH, Nibbles,
    nodes::{ExtensionNodeRef, LeafNodeRef, RlpNode},
};

use crate::parallel;

/// The nibbles of a key.
const LEAF_DEPTH: u8 = 64;
/// No node hangs this deep.
const NOT_HASHED: u8 = u8::MAX;

/// Where a node is encoded. Allocating them anew for each took a quarter of a block's hashing.
#[derive(Default)]
struct Buffers {
    node: Vec<u8>,
    value: Vec<u8>,
}

thread_local!(static BUFFERS: RefCell<Buffers> = RefCell::default());

/// What a trie holds.
pub(super) trait Leaf: Default + Send {
    /// A key with such a value is not in the trie.
    fn is_empty(&self) -> bool;

    /// Adds the bytes that the root covers.
    fn encode(&self, out: &mut Vec<u8>);
}

/// A key's new value.
pub(super) struct Change<V> {
    pub(super) key: B256,
    pub(super) value: V,
}

/// A trie, or a part of one.
pub(super) struct Node<V> {
    /// Any key that begins as all of those under it do.
    key: B256,
    kind: Kind<V>,
    /// What its parent's encoding has of it: its hash, or all of it if it is shorter.
    reference: [u8; 33],
    reference_bytes: u8,
    /// How many nibbles lay above it when that was made.
    hashed_below: u8,
}

enum Kind<V> {
    Empty,
    Leaf(V),
    /// Its keys first differ in the nibble at `depth`. It has two children or more, in order.
    Branch {
        depth: u8,
        children: Box<[Node<V>]>,
    },
}

impl<V> Default for Node<V> {
    fn default() -> Self {
        Self::new(B256::ZERO, Kind::Empty)
    }
}

impl<V> Node<V> {
    fn new(key: B256, kind: Kind<V>) -> Self {
        Self { key, kind, reference: [0; 33], reference_bytes: 0, hashed_below: NOT_HASHED }
    }

    pub(super) fn is_empty(&self) -> bool {
        matches!(self.kind, Kind::Empty)
    }

    fn reference(&self) -> &[u8] {
        &self.reference[..self.reference_bytes.into()]
    }

    /// How many nibbles `key` shares with all the keys under this node.
    fn shared_with(&self, key: &B256) -> u8 {
        match self.kind {
            Kind::Empty => LEAF_DEPTH,
            Kind::Leaf(_) => shared_nibbles(&self.key, key),
            Kind::Branch { depth, .. } => shared_nibbles(&self.key, key).min(depth),
        }
    }

    /// The children of a branch at `depth`, which is no deeper than this node. Each of the `wanted` nibbles, given as bits,
    /// has one, if only an empty one.
    fn into_children(self, depth: u8, wanted: u16) -> Vec<Self> {
        let (mut children, own) = match self.kind {
            Kind::Empty => (Vec::new(), None),
            Kind::Branch { depth: own, children } if own == depth => (children.into_vec(), None),
            _ => (Vec::new(), Some(self)),
        };
        let missing = wanted & !nibbles_at(children.iter().chain(&own).map(|child| &child.key), depth);
        if missing != 0 || own.is_some() {
            children.reserve_exact(missing.count_ones() as usize + usize::from(own.is_some()));
            let empty = |nibble: u8| Self::new(B256::repeat_byte(nibble * 0x11), Kind::Empty);
            children.extend((0..16).filter(|nibble| missing >> nibble & 1 == 1).map(empty).chain(own));
            children.sort_unstable_by_key(|child| nibble(&child.key, depth));
        }
        children
    }

    fn from_children(mut children: Vec<Self>, depth: u8) -> Self {
        children.retain(|child| !child.is_empty());
        if children.len() < 2 {
            return children.pop().unwrap_or_default();
        }
        Self::new(children[0].key, Kind::Branch { depth, children: children.into() })
    }
}

impl<V: Leaf> Node<V> {
    /// Applies `changes`, whose keys all differ, and returns the root.
    pub(super) fn update(&mut self, mut changes: Vec<Change<V>>) -> B256 {
        parallel::sort_by_key(&mut changes, |change| U256::from_be_bytes(change.key.0));
        self.merge(&mut changes, 0);
        match self.reference() {
            [] => EMPTY_ROOT_HASH,
            [_, hash @ ..] if hash.len() == 32 => B256::from_slice(hash),
            short => keccak256(short),
        }
    }

    /// Applies sorted `changes`, and hashes what is then here as a node `below` so many nibbles.
    fn merge(&mut self, changes: &mut [Change<V>], below: u8) {
        if let (Some(first), Some(last)) = (changes.first(), changes.last()) {
            match shared_nibbles(&first.key, &last.key).min(self.shared_with(&first.key)) {
                LEAF_DEPTH if first.value.is_empty() => *self = Self::default(),
                LEAF_DEPTH => *self = Self::new(first.key, Kind::Leaf(mem::take(&mut changes[0].value))),
                depth => self.merge_at(depth, changes),
            }
        }
        if self.hashed_below != below {
            BUFFERS.with_borrow_mut(|buffers| self.hash(below, buffers));
        }
    }

    fn merge_at(&mut self, depth: u8, mut changes: &mut [Change<V>]) {
        let (size, wanted) = (changes.len(), nibbles_at(changes.iter().map(|change| &change.key), depth));
        let mut children = mem::take(self).into_children(depth, wanted);
        let shares = children.iter_mut().filter_map(|child| {
            let place = nibble(&child.key, depth);
            let count = changes.partition_point(|change| nibble(&change.key, depth) == place);
            let share = changes.split_off_mut(..count)?;
            (count > 0 || child.hashed_below != depth + 1).then_some((child, share))
        });
        parallel::for_each_of(size, shares, |(child, share)| child.merge(share, depth + 1));
        *self = Self::from_children(children, depth);
    }

    fn hash(&mut self, below: u8, Buffers { node: buffer, value: encoded }: &mut Buffers) {
        let path = |end: u8| Nibbles::unpack(self.key).slice(usize::from(below)..usize::from(end));
        buffer.clear();
        let reference = match &self.kind {
            Kind::Empty => return,
            Kind::Leaf(value) => {
                encoded.clear();
                value.encode(encoded);
                LeafNodeRef::new(&path(LEAF_DEPTH), encoded).rlp(buffer)
            }
            Kind::Branch { depth, children } => {
                encode_branch(children, *depth, buffer);
                let branch = RlpNode::from_rlp(buffer);
                buffer.clear();
                if *depth == below {
                    branch
                } else {
                    ExtensionNodeRef::new(&path(*depth), &branch).rlp(buffer)
                }
            }
        };
        self.reference[..reference.len()].copy_from_slice(&reference);
        (self.reference_bytes, self.hashed_below) = (reference.len() as u8, below);
    }
}

/// A list of sixteen references and an empty value.
fn encode_branch<V>(children: &[Node<V>], depth: u8, out: &mut Vec<u8>) {
    const ITEMS: usize = 17;
    let references: usize = children.iter().map(|child| child.reference().len()).sum();
    Header { list: true, payload_length: references + ITEMS - children.len() }.encode(out);
    let mut next = 0;
    for child in children {
        let place = nibble(&child.key, depth);
        out.resize(out.len() + place - next, EMPTY_STRING_CODE);
        out.extend_from_slice(child.reference());
        next = place + 1;
    }
    out.resize(out.len() + ITEMS - next, EMPTY_STRING_CODE);
}

fn nibble(key: &B256, depth: u8) -> usize {
    usize::from(key[usize::from(depth / 2)] >> (4 - depth % 2 * 4) & 0xf)
}

/// A bit for each nibble that one of `keys` has at `depth`.
fn nibbles_at<'a>(keys: impl Iterator<Item = &'a B256>, depth: u8) -> u16 {
    keys.fold(0, |bits, key| bits | 1 << nibble(key, depth))
}

fn shared_nibbles(one: &B256, other: &B256) -> u8 {
    (U256::from_be_bytes((*one ^ *other).0).leading_zeros() / 4) as u8
}

//! A ledger's blocks.

use std::sync::Arc;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{BundleId, CheckedBundle, GroupSignature, Hash, Hasher, LinkAt, Name};

/// Names the state of a ledger just after a cut, on which builders simulate.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Base {
    /// The height of the block that was cut.
    pub height: u64,
    /// The slot of the cut.
    pub slot: u64,
    /// Covers the parent block and the own section.
    pub digest: Hash,
}

impl Base {
    /// The base of the block after `parent`, whose own section has the root `own`.
    pub fn new(height: u64, slot: u64, parent: &Hash, own: &Hash) -> Self {
        let digest = Hasher::new("base").number(height).number(slot).bytes(&parent.0).bytes(&own.0).finish();
        Self { height, slot, digest }
    }
}

/// One builder group's link, as a block records it.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SealedLink {
    /// The builder group.
    pub group: Name,
    /// The number that it gave the link.
    pub number: u64,
    /// The root of the ids of the parts accepted from it, in the block's order.
    pub accepted: Hash,
}

/// What a block's hash covers.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct Header {
    /// The network.
    pub network: Name,
    /// The ledger.
    pub ledger: Name,
    /// 1 for the first block, then one more for each.
    pub height: u64,
    /// The ledger's time at the cut, in slots since 1970. A ledger that is down skips slots, and after its
    /// time has gone back a slot can come again.
    pub slot: u64,
    /// The ledger's time at the seal.
    pub sealed_at_ms: u64,
    /// The hash of the block before, or zero.
    pub parent: Hash,
    /// The root of the ids in the own section.
    pub own: Hash,
    /// The links sealed in it, in order.
    pub links: Vec<SealedLink>,
    /// The root of the digests of the certificates settled since the parent.
    pub settled: Hash,
    /// Covers every write to the state since the parent.
    pub effects: Hash,
}

impl Header {
    /// When the block's slot began, by its ledger's time.
    pub fn start_ms(&self, slot_ms: u64) -> u64 {
        self.slot.saturating_mul(slot_ms)
    }

    /// The link of `group` that the block has sealed, and the root of the parts that it accepted.
    pub fn link_of(&self, group: Name) -> Option<(LinkAt, Hash)> {
        let &SealedLink { number, accepted, .. } = self.links.iter().find(|link| link.group == group)?;
        Some((LinkAt { height: self.height, slot: self.slot, group, number }, accepted))
    }

    /// The block's hash, which its ledger signs.
    pub fn hash(&self) -> Hash {
        let mut hasher = Hasher::new("block");
        hasher.name(self.network).name(self.ledger);
        hasher.number(self.height).number(self.slot).number(self.sealed_at_ms);
        hasher.bytes(&self.parent.0).bytes(&self.own.0).number(self.links.len() as u64);
        for link in &self.links {
            hasher.name(link.group).number(link.number).bytes(&link.accepted.0);
        }
        hasher.bytes(&self.settled.0).bytes(&self.effects.0).finish()
    }
}

/// A header with its ledger's signature.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedHeader {
    /// The header.
    pub header: Header,
    /// Its [`Header::hash`].
    pub hash: Hash,
    /// The ledger's signature of `hash`.
    pub signature: GroupSignature,
}

/// What became of one link's parts in a block.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct LinkedSection {
    /// The builder group.
    pub group: Name,
    /// The bundles whose parts are in the chain, in the block's order.
    pub committed: Vec<Arc<CheckedBundle>>,
    /// Places that were reserved and never filled: each one's index among the accepted parts, and
    /// its id. They are not in the chain, and are given only so that the header can be checked.
    pub void: Vec<(u32, BundleId)>,
    /// The ledger's time when the last of them was settled.
    pub settled_at_ms: u64,
}

impl LinkedSection {
    /// The ids that [`SealedLink::accepted`] covers.
    pub fn accepted(&self) -> Vec<BundleId> {
        let mut committed = self.committed.iter().map(|part| part.id);
        let mut ids = Vec::with_capacity(self.committed.len() + self.void.len());
        for &(index, id) in &self.void {
            ids.extend(committed.by_ref().take((index as usize).saturating_sub(ids.len())));
            ids.push(id);
        }
        ids.extend(committed);
        ids
    }
}

/// A sealed and wholly settled block. Replay `own`, then each of `linked`, in order.
/// An EVM ledger runs a part only when it is settled, so replay each part where that ledger's Ethereum blocks list it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Block {
    /// Its header, hash and signature.
    pub seal: SignedHeader,
    /// The singles that succeeded, in the order in which they ran. After an override of the ledger, also the lost parts that it has restored.
    pub own: Vec<Arc<CheckedBundle>>,
    /// One section for each of the header's links.
    pub linked: Vec<LinkedSection>,
}

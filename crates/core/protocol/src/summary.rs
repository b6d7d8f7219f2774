//! A block in a few numbers, for people to look at. No hash or signature covers them.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Hash, Name};

/// How much a sealed block holds. It is as small for a full block as for an empty one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BlockSummary {
    /// Its height.
    pub height: u64,
    /// Its slot.
    pub slot: u64,
    /// Its hash.
    pub hash: Hash,
    /// How many singles its own section holds.
    pub singles: u32,
    /// One for each of its header's links.
    pub links: Vec<LinkSummary>,
}

/// What has so far become of the parts that a block accepted from one link.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LinkSummary {
    /// The builder group.
    pub group: Name,
    /// How many are not yet settled.
    pub open: u32,
    /// How many are void.
    pub void: u32,
    /// How many are in the chain.
    pub committed: u32,
    /// How many of those are their bundle's first part. Summed over ledgers, this counts each bundle once.
    pub first: u32,
}

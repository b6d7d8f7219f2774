//! The blocks whose contents a restore can change without changing any header that has been read. No I/O.
//!
//! A header is signed before its linked parts are settled. So their outcomes are *pinned* only by a later header, which
//! was sealed after that. Until then a restore may open the link again, and decide it another way. On an EVM ledger the
//! same outcomes can then make other logs, since a part's logs are made as it is settled.

use sb_protocol::{Block, Hash, root};
use serde::{Deserialize, Serialize};

/// What is remembered of such a block.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Unpinned {
    pub(crate) height: u64,
    pub(crate) hash: Hash,
    void: Hash,
    sealed_at_ms: u64,
    settled_at_ms: u64,
}

impl Unpinned {
    /// Whether `block` has the same header and the same outcomes.
    pub(crate) fn matches(&self, block: &Block) -> bool {
        (self.hash, self.void) == (block.seal.hash, void_root(block))
    }

    /// Whether `block` has committed parts, and has been settled anew. The time tells that, since it is in the ledger's log.
    pub(crate) fn has_landed_anew(&self, block: &Block) -> bool {
        block.linked.iter().any(|it| !it.committed.is_empty())
            && settled_at_ms(block) != Some(self.settled_at_ms)
    }

    /// Whether a `later` block ends its watch. The lower bound keeps that from lasting long after its ledger's time has gone back.
    pub(crate) fn is_pinned_by(&self, later: &Block) -> bool {
        !(self.sealed_at_ms..=self.settled_at_ms).contains(&later.seal.header.sealed_at_ms)
    }
}

/// Brings a chain's list up to its next `block`.
pub(crate) fn advance(unpinned: &mut Vec<Unpinned>, block: &Block) {
    let (height, sealed_at_ms) = (block.seal.header.height, block.seal.header.sealed_at_ms);
    unpinned.retain(|it| !it.is_pinned_by(block));
    if let Some(settled_at_ms) = settled_at_ms(block) {
        let (hash, void) = (block.seal.hash, void_root(block));
        unpinned.push(Unpinned { height, hash, void, sealed_at_ms, settled_at_ms });
    }
}

/// When its last part was settled, if it has any.
fn settled_at_ms(block: &Block) -> Option<u64> {
    let with_parts = block.linked.iter().filter(|it| !it.committed.is_empty() || !it.void.is_empty());
    with_parts.map(|it| it.settled_at_ms).max()
}

/// The header covers the accepted parts, so the void ones tell all the outcomes.
fn void_root(block: &Block) -> Hash {
    root(block.linked.iter().flat_map(|section| &section.void).map(|&(_, id)| id))
}

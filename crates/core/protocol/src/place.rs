//! Proof that a single has landed, which needs no header.
//!
//! A block's header is signed only when its slot ends. Its own section is fixed long before, so the ledger signs that by itself.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Bundle, BundleId, Forgery, GroupKey, GroupSignature, Hash, Hasher, Header, Name, Network, Proof, SignedAt,
};

/// A block's own section, and where in the chain it stands. The block's header has the same fields, with the same values.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct OwnSection {
    /// The network.
    pub network: Name,
    /// The ledger.
    pub ledger: Name,
    /// The block's height.
    pub height: u64,
    /// The block's slot.
    pub slot: u64,
    /// The hash of the block before, or zero.
    pub parent: Hash,
    /// The root of the ids in the section.
    pub own: Hash,
}

/// Proof that a single has its place in its ledger's chain. It can be had before the block is sealed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PlaceProof {
    /// The single.
    pub bundle: Bundle,
    /// The section that holds it.
    pub section: OwnSection,
    /// Leads from the single's id to the section's root. Its `index` is the single's place in the block.
    pub proof: Proof,
    /// The ledger's signature of the section.
    pub signature: GroupSignature,
}

impl OwnSection {
    /// That of a sealed block.
    pub fn of(header: &Header) -> Self {
        let &Header { network, ledger, height, slot, parent, own, .. } = header;
        Self { network, ledger, height, slot, parent, own }
    }

    /// What its ledger signs.
    pub fn digest(&self) -> Hash {
        let mut hasher = Hasher::new("own section");
        hasher.name(self.network).name(self.ledger).number(self.height).number(self.slot);
        hasher.bytes(&self.parent.0).bytes(&self.own.0).finish()
    }
}

impl PlaceProof {
    /// The word of the ledger with this `key` that `bundle` is where `proof` says.
    pub fn sign(key: &GroupKey, section: OwnSection, bundle: Bundle, proof: Proof) -> Self {
        Self { bundle, section, proof, signature: key.sign(&section.digest()) }
    }

    /// The id of the single that it proves to have landed on `network`.
    pub fn verify(&self, network: &Network) -> Result<BundleId, Forgery> {
        self.bundle.check_form(network).map_err(|_| Forgery::Bundle)?;
        let (Some(id), &[ledger]) = (self.bundle.id(network), &self.bundle.ledgers()[..]) else {
            return Err(Forgery::Bundle);
        };
        let is_shown = (self.section.network, self.section.ledger) == (network.name, ledger)
            && self.proof.root_with(&id.0) == Some(self.section.own)
            && network.keyring(ledger).is_some_and(|keyring| {
                keyring.for_receipt_of(&id).has_signed(
                    SignedAt::Block(self.section.height),
                    &self.section.digest(),
                    &self.signature,
                )
            });
        is_shown.then_some(id).ok_or(Forgery::Part(ledger))
    }
}

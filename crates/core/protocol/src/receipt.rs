//! Proof, for someone with only the network's public keys, that a bundle landed.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Bundle, BundleId, Certificate, Decision, GroupSignature, Hash, LinkAt, Name, Network, Proof, SignedAt,
    SignedHeader, Tree, root,
};

/// Shows that a bundle has its place in one ledger's block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PartProof {
    /// The block.
    pub block: SignedHeader,
    /// Leads from the bundle's id to the root of its link's section, or of the own section for a single or a restored part.
    pub proof: Proof,
}

/// All that the [`PartProof`]s of one link on one ledger are made from.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Places {
    /// The block.
    pub block: SignedHeader,
    /// The ids of the link's section, with the void ones.
    pub ids: Vec<BundleId>,
}

impl Places {
    /// Whether `ledger` has signed them as those of `link`.
    pub fn are_of(&self, network: &Network, ledger: Name, link: LinkAt) -> bool {
        let proves = |&id: &BundleId| self.prove(id)?.proves(&id, ledger, Some(link), network);
        self.ids.first().and_then(proves) == Some(true)
    }

    /// The proof of the last place of `id`. No earlier one can have landed.
    pub fn prove(&self, id: BundleId) -> Option<PartProof> {
        let place = self.ids.iter().rposition(|&it| it == id)?;
        Some(PartProof { block: self.block.clone(), proof: Tree::new(&self.ids).proof(place) })
    }
}

/// Shows that a builder group committed a bundle, by its certificate for the bundle's first ledger, or for another if that part was restored.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CommitProof {
    /// The link, and that ledger's block.
    pub link: LinkAt,
    /// Leads from the bundle's id to the root of the certificate's committed ids.
    pub proof: Proof,
    /// The root of its void ids.
    pub void: Hash,
    /// The builder group's signature.
    pub signature: GroupSignature,
}

/// Proof that every part of a bundle is in its ledger's chain.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    /// The bundle.
    pub bundle: Bundle,
    /// One for each of [`Bundle::ledgers`].
    pub parts: Vec<PartProof>,
    /// Absent for a single, which needs no builder.
    pub commit: Option<CommitProof>,
}

/// Why a receipt proves nothing.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Forgery {
    /// The bundle could not have landed on this network.
    #[error("the bundle is not one of this network")]
    Bundle,
    /// A part is not shown to be in a block.
    #[error("the receipt does not show the bundle in a signed block of {0}")]
    Part(Name),
    /// The bundle is not shown to be committed.
    #[error("the receipt does not show that the bundle's builder group committed it")]
    Commit,
}

impl Receipt {
    /// The id of the bundle that it proves to have landed on `network`.
    pub fn verify(&self, network: &Network) -> Result<BundleId, Forgery> {
        self.bundle.check_form(network).map_err(|_| Forgery::Bundle)?;
        let id = self.bundle.id(network).ok_or(Forgery::Bundle)?;
        let ledgers = self.bundle.ledgers();
        if ledgers.len() != self.parts.len() {
            return Err(Forgery::Bundle);
        }
        let link = match (&self.commit, ledgers.len()) {
            (None, 1) => None,
            (Some(commit), 2..) => {
                let is_restored = |place: usize| self.parts[place].is_in_own_section(&id);
                let mut places = 0..if is_restored(0) { ledgers.len() } else { 1 };
                let place = places.find(|&place| commit.proves(&id, ledgers[place], network) == Some(true));
                let place = place.ok_or(Forgery::Commit)?;
                if !is_restored(place) && commit.link.height != self.parts[place].block.header.height {
                    return Err(Forgery::Part(ledgers[place]));
                }
                Some(commit.link)
            }
            _ => return Err(Forgery::Commit),
        };
        for (&ledger, part) in ledgers.iter().zip(&self.parts) {
            if part.proves(&id, ledger, link, network) != Some(true) {
                return Err(Forgery::Part(ledger));
            }
        }
        Ok(id)
    }
}

impl CommitProof {
    /// The proof that `certificate` commits the bundle `id`, if it does.
    pub fn of(certificate: &Certificate, id: BundleId) -> Option<Self> {
        let place = certificate.ids(Decision::Committed).position(|&committed| committed == id)?;
        let proof = Tree::new(certificate.ids(Decision::Committed)).proof(place);
        let void = root(certificate.ids(Decision::Void));
        Some(Self { link: certificate.link, proof, void, signature: certificate.signature })
    }

    fn proves(&self, id: &BundleId, ledger: Name, network: &Network) -> Option<bool> {
        let digest =
            self.link.decision_digest(network.name, ledger, &self.proof.root_with(&id.0)?, &self.void);
        let group = network.builder(self.link.group)?.name;
        let keyring = network.keyring(group)?.for_receipt_of(id);
        Some(
            network.home(id) == Some(group)
                && keyring.has_signed(SignedAt::link(&self.link), &digest, &self.signature),
        )
    }
}

impl PartProof {
    /// Whether it leads to the block's own section. A part of a bundle is there if its ledger has lost the block of its
    /// link by an override, and has restored it.
    pub fn is_in_own_section(&self, id: &BundleId) -> bool {
        self.proof.root_with(&id.0) == Some(self.block.header.own)
    }

    fn proves(&self, id: &BundleId, ledger: Name, link: Option<LinkAt>, network: &Network) -> Option<bool> {
        let SignedHeader { header, hash, signature } = &self.block;
        let section = match link.filter(|_| !self.is_in_own_section(id)) {
            None => header.own,
            Some(link) => header.link_of(link.group).filter(|(sealed, _)| sealed.is_same_link(&link))?.1,
        };
        let keyring = network.keyring(network.ledger(ledger)?.name)?.for_receipt_of(id);
        Some(
            (header.network, header.ledger, header.hash()) == (network.name, ledger, *hash)
                && keyring.has_signed(SignedAt::Block(header.height), hash, signature)
                && self.proof.root_with(&id.0)? == section,
        )
    }
}

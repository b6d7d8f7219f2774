//! How the operator's own keys change. Each **charter** names a new authority for certificates, and a new key to seal network
//! files. The sealing key before it signs it, so a node that knows only the first one can follow the chain to the last.

use serde::{Deserialize, Serialize};

use crate::{GroupKey, GroupSignature, Hash, Hasher, Name, PublicKey};

/// How far a charter has come. Each step is one revision of the network file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CharterStep {
    /// Nodes trust both authorities, and the old keys are still in use.
    Announced,
    /// The new key seals, and every node is given a certificate from the new authority.
    Used,
    /// No certificate from the old authority counts.
    Done,
}

/// One change of the operator's keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    /// The revision of the network file that has announced it.
    #[serde(rename = "announced_in")]
    pub revision: u64,
    /// The seal of the file covers this, and the charter's own signature does not.
    pub step: CharterStep,
    /// The key that has sealed until then.
    pub old_sealer: PublicKey,
    /// The key that seals from its use on.
    pub sealer: PublicKey,
    /// By the old sealer.
    pub signature: GroupSignature,
    /// The new authority's certificate, in PEM. A restore removes it, since a restored network has an authority of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authority: Option<String>,
}

fn digest(network: Name, revision: u64, sealer: PublicKey) -> Hash {
    Hasher::new("charter").name(network).number(revision).bytes(&sealer.0).finish()
}

/// All the charters of a network, oldest first. Most networks have none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Charters(pub Vec<Charter>);

impl Charters {
    /// Whether the network still has the keys that it was founded with.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds one, which the present sealing key `old` signs.
    pub fn announce(
        &mut self,
        network: Name,
        revision: u64,
        old: &GroupKey,
        sealer: PublicKey,
        authority: String,
    ) {
        self.0.push(Charter {
            revision,
            step: CharterStep::Announced,
            old_sealer: old.public(),
            sealer,
            signature: old.sign(&digest(network, revision, sealer)),
            authority: Some(authority),
        });
    }

    /// The last one, unless it is done.
    pub fn under_way(&self) -> Option<&Charter> {
        self.0.last().filter(|it| it.step < CharterStep::Done)
    }

    /// The one whose keys are in use, unless the first keys are.
    pub fn in_use(&self) -> Option<&Charter> {
        self.0.iter().rfind(|it| it.step >= CharterStep::Used)
    }

    /// The key that has sealed the network's first file, if there is any charter.
    pub fn first_sealer(&self) -> Option<PublicKey> {
        self.0.first().map(|it| it.old_sealer)
    }

    /// The key that must have sealed the file, if there is any charter.
    pub fn sealer(&self) -> Option<PublicKey> {
        self.in_use().map(|it| it.sealer).or(self.first_sealer())
    }

    /// The certificate of the authority that issues new ones. `first` is that of the folder's `authority.pem`.
    pub fn issuer<'a>(&'a self, first: &'a str) -> &'a str {
        self.in_use().and_then(|it| it.authority.as_deref()).unwrap_or(first)
    }

    /// Those of the authorities whose certificates count.
    pub fn trusted<'a>(&'a self, first: &'a str) -> impl Iterator<Item = &'a str> {
        let all =
            [first].into_iter().chain(self.0.iter().map(move |it| it.authority.as_deref().unwrap_or(first)));
        all.rev().take(1 + usize::from(self.under_way().is_some()))
    }

    /// Whether each is signed by the sealing key before it, and was begun only when the last was done.
    pub fn is_chain(&self, network: Name) -> bool {
        self.0.is_sorted_by(|one, next| {
            one.step == CharterStep::Done && one.revision < next.revision && one.sealer == next.old_sealer
        }) && self
            .0
            .iter()
            .all(|it| it.old_sealer.signed(&digest(network, it.revision, it.sealer), &it.signature))
    }

    /// Whether it has every step that `earlier` has. A file that lacks one may be sealed by the thief of an old key.
    pub fn extends(&self, earlier: &Self) -> bool {
        let follows = |(own, earlier): (&Charter, &Charter)| {
            (own.revision, own.sealer) == (earlier.revision, earlier.sealer) && own.step >= earlier.step
        };
        self.0.len() >= earlier.0.len() && self.0.iter().zip(&earlier.0).all(follows)
    }

    /// Makes them those of a restored network, which keeps the last sealing key and trusts only its own authority.
    pub fn note_restore(&mut self) {
        self.0.iter_mut().for_each(|it| (it.step, it.authority) = (CharterStep::Done, None));
    }
}

//! What another party has agreed to for its ledger, and how a network file is held to that.
//!
//! The owner signs each **charter** with its root key. The operator puts the newest into the network file, and every node
//! refuses a file that contradicts it or lacks it. Journal: journal/ledgers-of-other-parties.md.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use sb_protocol::{
    Address, Genesis, GroupKey, GroupSignature, Hash, Hasher, Name, NodeId, PublicKey, action::kind,
    format::since,
};
use serde::{Deserialize, Serialize};

use crate::deploy::Parting;
use crate::files::{self, SetupError};
use crate::tls::{check_authority, digest_of_authority};
use crate::{Balances, Endpoint, EvmGenesis, NetworkFile};

/// A charter stays in the network file for good, and a file that is too long to publish would end all changes.
const MAX_CHARTER_BYTES: usize = 32 << 10;

/// An owner's signed word on its ledger. It holds no secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OwnerCharter {
    /// Rises with each charter of this ledger.
    pub number: u64,
    /// By the root key, over all the rest.
    pub signature: GroupSignature,
    /// Names the operator's first authority since any restore. The first charter is written before the owner knows that.
    pub operator: Option<Hash>,
    /// The ledger's later keys, oldest first. The network file may name no others.
    pub later_keys: Vec<PublicKey>,
    /// The replicas that the operator is to remove. The network file may list them until it has.
    pub dropped: BTreeSet<u16>,
    /// No replica has had this number, or a higher one.
    pub next_number: u16,
    /// The replica on which the owner overrides the ledger.
    pub recovers_on: Option<u16>,
    /// Set once the owner wants the ledger closed.
    pub parting: Option<Parting>,
    /// What is the same in all charters.
    pub founding: Founding,
    /// The replicas that the ledger is to have.
    pub replicas: BTreeMap<NodeId, Endpoint>,
}

/// The part of an [`OwnerCharter`] that never changes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founding {
    /// The key that has sealed the network's first file, which no other network has.
    pub network: PublicKey,
    /// The key that signs the charters.
    pub root: PublicKey,
    /// The certificate, in PEM, of the only authority that certifies the ledger's replicas and their owner.
    pub authority: String,
    /// The ledger's name.
    pub ledger: Name,
    /// Which rules it runs.
    pub kind: Name,
    /// Its first key.
    pub key: PublicKey,
    /// The shortest retention that the network may have. `None`: it must keep all history.
    pub least_retention_s: Option<u32>,
    /// As in a [`Genesis`].
    pub issuer: Address,
    /// As in a [`Genesis`].
    pub creators: Vec<Address>,
    /// As in a [`Genesis`].
    pub state_cap_bytes: u64,
    /// The genesis of an EVM ledger.
    pub evm: Option<EvmGenesis>,
    /// The balances that it has imported.
    pub balances: Option<Balances>,
}

impl Founding {
    /// What the ledger opens with, in place of the network's genesis.
    pub fn genesis(&self) -> Genesis {
        let Self { issuer, state_cap_bytes, .. } = *self;
        Genesis { issuer, creators: self.creators.clone(), state_cap_bytes, ..Genesis::default() }
    }
}

impl OwnerCharter {
    /// Reads one, whoever has signed it.
    pub fn load(path: &Path) -> Result<Self, SetupError> {
        files::read_toml(path)
    }

    /// Signs it as it is now.
    pub fn sign(&mut self, root: &GroupKey) {
        self.signature = root.sign(&self.digest());
    }

    fn digest(&self) -> Hash {
        let unsigned = Self { signature: GroupSignature::default(), ..self.clone() };
        Hasher::new("owner-charter")
            .bytes(&serde_json::to_vec(&unsigned).expect("its keys are strings"))
            .finish()
    }

    /// Refuses it unless its root key has signed it, for the network of `file`.
    pub(crate) fn check(&self, file: &NetworkFile) -> Result<(), String> {
        let Founding { network, root, authority, ledger, .. } = &self.founding;
        let bytes = serde_json::to_vec(self).expect("its keys are strings").len();
        if bytes > MAX_CHARTER_BYTES {
            Err(format!(
                "the charter of {ledger} has {bytes} bytes, and a charter may have at most {MAX_CHARTER_BYTES}"
            ))
        } else if !root.signed(&self.digest(), &self.signature) {
            Err(format!("the charter of {ledger} is not as its root key has signed it"))
        } else if file.first_sealer() != Some(*network) {
            Err(format!("the charter of {ledger} is for another network"))
        } else if self.replicas.is_empty()
            || self.replicas.keys().any(|id| id.group != *ledger || id.number >= self.next_number)
        {
            Err(format!(
                "the charter of {ledger} must name replicas of that ledger, numbered below `next_number`"
            ))
        } else {
            check_authority(authority)
                .map_err(|error| format!("the authority in the charter of {ledger}: {error}"))
        }
    }

    /// Refuses it unless it is `earlier`, or a later one from the same owner.
    pub(crate) fn check_follows(&self, earlier: &Self) -> Result<(), String> {
        let ledger = earlier.founding.ledger;
        if self.founding.root != earlier.founding.root {
            Err(format!(
                "the charter is not from the owner of {ledger}, whose root key is {}",
                earlier.founding.root
            ))
        } else if self.number <= earlier.number && self != earlier {
            Err(format!(
                "charter {} of {ledger} is stale, since there is a charter {}",
                self.number, earlier.number
            ))
        } else if self.founding != earlier.founding || !self.later_keys.starts_with(&earlier.later_keys) {
            Err(format!(
                "charter {} changes what {ledger} was founded with, or takes a key back",
                self.number
            ))
        } else {
            Ok(())
        }
    }

    /// Whether the ledger is to have the replica with this `number`.
    pub(crate) fn wants(&self, number: u16) -> bool {
        self.replicas.contains_key(&NodeId { group: self.founding.ledger, number })
    }

    /// What `file` says of the ledger that the owner has not agreed to, if anything.
    fn contradiction_in(&self, file: &NetworkFile) -> Option<String> {
        let (Founding { ledger, kind, key, least_retention_s, evm, balances, .. }, network) =
            (&self.founding, &file.network);
        let members = network.members(*ledger).unwrap_or_default().iter().copied();
        let mut listed = members.chain(file.group(*ledger).into_iter().map(|id| id.number));
        let keys = Vec::from_iter(network.key_changes.of(*ledger).iter().map(|it| it.key));
        let keeps_less =
            network.retention_s.is_some_and(|kept| least_retention_s.is_none_or(|least| kept < least));
        if network.ledger(*ledger).is_none_or(|it| (it.kind, it.key) != (*kind, *key)) {
            Some("its kind or its first key".into())
        } else if !self.later_keys.starts_with(&keys) {
            Some("a later key".into())
        } else if let Some(number) = listed.find(|it| !self.wants(*it) && !self.dropped.contains(it)) {
            Some(format!("the replica {number}"))
        } else if (file.evm.get(ledger), file.balances.get(ledger)) != (evm.as_ref(), balances.as_ref()) {
            Some("its opening state".into())
        } else {
            (keeps_less && !network.departures.has_left(*ledger)).then(|| "so short a retention".into())
        }
    }
}

impl NetworkFile {
    /// Whether `group` is another party's ledger.
    pub fn is_owned(&self, group: Name) -> bool {
        self.owners.contains_key(&group)
    }

    /// Whether `group` is another party's ledger, which a restore has left without replicas until its owner consents.
    pub fn awaits_consent(&self, group: Name) -> bool {
        self.restored
            && self.is_owned(group)
            && !self.network.departures.has_left(group)
            && self.network.members(group).is_some_and(<[u16]>::is_empty)
    }

    /// How to mend it, if the charter of `ledger` wants a replica that the one before it has revoked. That happens when the
    /// owner replaces a charter, and the operator accepts both.
    pub fn shortfall_of(&self, ledger: Name) -> Option<String> {
        // An override revokes the others on purpose.
        let charter =
            self.owners.get(&ledger).filter(|it| it.recovers_on.is_none() && it.parting.is_none())?;
        let revoked = charter.replicas.keys().find(|id| !self.nodes.contains_key(id))?;
        (!self.awaits_consent(ledger) && !self.network.departures.is_closed(ledger)).then(|| {
            format!(
                "{ledger} lacks a replica, since an earlier charter has revoked {revoked}: its owner must run \
                 `superbuilder owner grow --replicas {}`",
                charter.replicas.len()
            )
        })
    }

    /// Names its operator's first authority since any restore, once the network has had an owner.
    pub(crate) fn operator_digest(&self) -> Option<Hash> {
        digest_of_authority(self.operator_authority.as_ref()?).ok()
    }

    /// Refuses it if it has a forged charter, or contradicts a true one.
    pub(crate) fn check_owners(&self) -> Result<(), String> {
        if self.operator_authority.is_some() && self.format_number() < since::OWNERS {
            return Err("`owners` needs a later format".into());
        }
        for (&name, charter) in &self.owners {
            charter.check(self)?;
            if name != charter.founding.ledger || self.operator_digest().is_none() {
                return Err(format!("`owners.{name}` needs that ledger's charter, and `operator_authority`"));
            }
            if let Some(what) = charter.contradiction_in(self) {
                return Err(format!("the owner of {name} has not agreed to {what}"));
            }
            // Sellers accept the money of a whole family, and each party can issue its own.
            let family = Name::new(name.as_str().split('-').next().unwrap_or_default());
            let mut relatives =
                self.network.ledgers.iter().filter(|it| it.name != name && it.name.is_in_family(family));
            if kind::ALL.contains(&family) || relatives.next().is_some() {
                return Err(format!(
                    "{name} has an owner of its own, so no other ledger can be in its family `{family}`"
                ));
            }
        }
        Ok(())
    }

    /// Refuses `next` if it takes a charter back, or gives a ledger in service to another party.
    pub(crate) fn check_owners_stay(&self, next: &Self) -> Result<(), String> {
        if self.operator_authority.is_some() && self.operator_authority != next.operator_authority {
            return Err("`operator_authority` never changes: this file is of a restored network".into());
        }
        // A ledger that is still being added may be withdrawn, and leave its name to another.
        let kept = self.network.ledgers.iter().filter(|it| next.network.group_id(it.name) == Some(it.id()));
        kept.map(|it| it.name).try_for_each(|ledger| {
            match (self.owners.get(&ledger), next.owners.get(&ledger)) {
                (Some(earlier), Some(later)) => later.check_follows(earlier),
                (None, None) => Ok(()),
                _ => Err(format!("`owners`: {ledger} stays with the party that has founded it")),
            }
        })
    }
}

//! A group's signed word of how far it has come.

use std::collections::BTreeMap;

use sb_protocol::{Authenticity, GroupKey, GroupSignature, Hash, Hasher, Keyring, Name, Network, NodeId};
use sb_replica::{Heard, Machine, Mark, Replica, probe::Position};
use serde::{Deserialize, Serialize, Serializer, ser::SerializeStruct};

/// See [`CheckedMarks`].
const MAX_UNCHECKED_ENTRIES: u64 = 64;

/// A mark, with its group's signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(from = "Encoded")]
pub struct SignedMark {
    pub(crate) mark: Mark,
    pub(crate) signature: GroupSignature,
    /// The ledger's generation, if the archives may lack what it marks. Only gateways are told such marks, and only
    /// such marks can be given up by a recovery.
    pub(crate) unprotected_in: Option<u64>,
    /// A revision of the network file that has the key which signed it, as in [`Keyring::verify`].
    pub(crate) key_revision: u64,
}

#[derive(Deserialize)]
struct Encoded(Mark, GroupSignature, Kind);

/// The first two are encoded as an `Option` is, which is all that formats 9 and 10 have.
#[derive(Serialize, Deserialize)]
enum Kind {
    Archived,
    UnprotectedIn(u64),
    ByLaterKey { key_revision: u64, unprotected_in: Option<u64> },
}

impl Serialize for SignedMark {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { mark, signature, unprotected_in, key_revision } = *self;
        let mut fields = serializer.serialize_struct("SignedMark", 3)?;
        fields.serialize_field("mark", &mark)?;
        fields.serialize_field("signature", &signature)?;
        match key_revision {
            Keyring::FIRST_KEY => fields.serialize_field("unprotected_in", &unprotected_in)?,
            _ => fields.serialize_field("kind", &Kind::ByLaterKey { key_revision, unprotected_in })?,
        }
        fields.end()
    }
}

impl From<Encoded> for SignedMark {
    fn from(Encoded(mark, signature, kind): Encoded) -> Self {
        let (key_revision, unprotected_in) = match kind {
            Kind::Archived => (Keyring::FIRST_KEY, None),
            Kind::UnprotectedIn(generation) => (Keyring::FIRST_KEY, Some(generation)),
            Kind::ByLaterKey { key_revision, unprotected_in } => (key_revision, unprotected_in),
        };
        Self { mark, signature, unprotected_in, key_revision }
    }
}

impl SignedMark {
    /// A mark from a log, which does not say what key has signed it. That is one of those in `network`.
    pub fn of_heard(Heard { group, mark, signature }: Heard, network: &Network) -> Self {
        Self { mark, signature, unprotected_in: None, key_revision: last_key_revision(network, group) }
    }

    /// Signs a mark of `group` with its `key`.
    pub fn new(key: &GroupKey, network: &Network, group: Name, mark: Mark) -> Self {
        Signer { key, network, group }.sign(mark, None)
    }

    /// The same, as signed by the key that the revision `key_revision` of the network file has brought.
    pub fn by_later_key(self, key_revision: u64) -> Self {
        Self { key_revision, ..self }
    }

    /// What is signed.
    pub fn mark(&self) -> Mark {
        self.mark
    }

    /// The generation in which it was made, if it is unprotected.
    pub fn unprotected_in(&self) -> Option<u64> {
        self.unprotected_in
    }

    /// As a log holds it of `group`, unless it is unprotected.
    pub fn heard_of(&self, group: Name) -> Option<Heard> {
        self.unprotected_in.is_none().then_some(Heard { group, mark: self.mark, signature: self.signature })
    }

    /// The random number of its lead.
    pub fn lead(&self) -> u64 {
        self.mark.lead
    }

    /// The last entry that it covers.
    pub fn position(&self) -> Position {
        self.mark.progress.position
    }

    pub(crate) fn epoch(&self) -> u64 {
        self.mark.progress.epoch
    }

    /// Whether `group` has signed it, as far as `network` can tell.
    pub fn verify(&self, network: &Network, group: Name) -> Authenticity {
        let digest = digest(network, group, self.mark, self.unprotected_in);
        let judge =
            |keyring: Keyring| keyring.verify(self.key_revision, self.mark.place(), &digest, &self.signature);
        network.keyring(group).map_or(Authenticity::UnknownKey, judge)
    }

    /// Whether it may be acted on.
    pub fn is_signed_by(&self, network: &Network, group: Name) -> bool {
        self.verify(network, group).is_valid()
    }

    /// Whether it must be kept as evidence against `group`: it is valid, or its key is not known yet.
    pub fn may_be_signed_by(&self, network: &Network, group: Name) -> bool {
        network.members(group).is_some() && !self.verify(network, group).is_forged()
    }

    /// Whether `replica` has applied what it marks, or a recovery that has given that up.
    pub(crate) fn is_in_the_past_of<M: Machine>(&self, replica: &Replica<M>) -> bool {
        replica.accounts_for(&self.mark) || self.unprotected_in.is_some_and(|it| it < replica.generation())
    }

    /// Whether `replica` only presumes that, until it has read its disk.
    pub(crate) fn is_unjudged_by<M: Machine>(&self, replica: &Replica<M>) -> bool {
        replica.must_look_up(&self.mark) && self.unprotected_in.is_none_or(|it| it >= replica.generation())
    }

    /// The one that has come further, or else the one that is archived.
    pub fn later(self, other: Self) -> Self {
        std::cmp::max_by_key(self, other, |it| (it.mark.progress, it.unprotected_in.is_none()))
    }
}

/// Signs in the name of one group.
#[derive(Clone, Copy)]
pub struct Signer<'a> {
    /// The group's key.
    pub key: &'a GroupKey,
    /// Its network.
    pub network: &'a Network,
    /// Its name.
    pub group: Name,
}

impl Signer<'_> {
    /// Signs `mark`, as archived or as unprotected in a generation.
    pub fn sign(self, mark: Mark, unprotected_in: Option<u64>) -> SignedMark {
        let signature = self.key.sign(&digest(self.network, self.group, mark, unprotected_in));
        SignedMark {
            mark,
            signature,
            unprotected_in,
            key_revision: last_key_revision(self.network, self.group),
        }
    }
}

/// The marks that a replica gives out.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct OwnMarks {
    /// Of what is both applied and archived.
    pub(crate) archived: Option<SignedMark>,
    /// Of all that is applied, while a ledger tells its gateways more than is archived.
    pub(crate) unprotected: Option<SignedMark>,
}

impl OwnMarks {
    /// Signs those that have changed.
    pub(crate) fn renew<M: Machine>(&mut self, key: &GroupKey, network: &Network, replica: &Replica<M>) {
        let signer = Signer { key, network, group: replica.id().group };
        let renew = |last: Option<SignedMark>, mark: Option<Mark>, unprotected_in| {
            let is_current = |it: &SignedMark| (Some(it.mark), it.unprotected_in) == (mark, unprotected_in);
            last.filter(is_current).or_else(|| Some(signer.sign(mark?, unprotected_in)))
        };
        let ahead = replica.applied_mark().filter(|_| Tellable::of(network, replica).is_unprotected());
        self.archived = renew(self.archived, replica.told_mark(), None);
        self.unprotected = renew(self.unprotected, ahead, Some(replica.generation()));
    }

    /// The one that covers all that gateways may have been told.
    pub(crate) fn for_gateways(&self) -> Option<SignedMark> {
        self.unprotected.or(self.archived)
    }

    /// The one for an answer that was made from the state at `index`, and may be sent.
    pub(crate) fn covering(&self, index: u64) -> Option<SignedMark> {
        self.archived.filter(|it| it.position().index >= index).or(self.for_gateways())
    }
}

/// The last mark of each other group whose signature a leader has checked.
///
/// Checkpoints keep only the furthest mark that was heard, so a false one that is far ahead would hide all true ones.
/// One that is near a true one is soon passed, and checking every mark would delay each vote and certificate.
#[derive(Default)]
pub(crate) struct CheckedMarks(BTreeMap<Name, SignedMark>);

impl CheckedMarks {
    /// Whether `signed` may be kept as an archived mark of `group`.
    pub(crate) fn admit(&mut self, network: &Network, group: Name, signed: SignedMark) -> bool {
        let lead = |it: &SignedMark| (it.epoch(), it.position().term, it.lead());
        let is_near = |it: &SignedMark| {
            lead(it) == lead(&signed)
                && it.position().index.abs_diff(signed.position().index) < MAX_UNCHECKED_ENTRIES
        };
        if signed.unprotected_in.is_some() {
            return false;
        } else if self.0.get(&group).is_some_and(is_near) {
            return true;
        }
        let is_signed = signed.is_signed_by(network, group);
        self.0.extend(is_signed.then_some((group, signed)));
        is_signed
    }
}

/// The indexes up to which a replica's states may be told.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Tellable {
    /// What a majority has confirmed, and the archives have.
    pub(crate) to_groups: u64,
    /// More than that, once a ledger's patience with its archives has run out.
    pub(crate) to_gateways: u64,
}

impl Tellable {
    pub(crate) fn of<M: Machine>(network: &Network, replica: &Replica<M>) -> Self {
        let (to_groups, is_ledger) =
            (replica.confirmed_index(), network.builder(replica.id().group).is_none());
        Self { to_groups, to_gateways: if is_ledger { replica.confirmed_for_singles() } else { to_groups } }
    }

    pub(crate) fn to(self, node: NodeId) -> u64 {
        if node.is_gateway() { self.to_gateways } else { self.to_groups }
    }

    pub(crate) fn is_unprotected(self) -> bool {
        self.to_gateways > self.to_groups
    }
}

fn last_key_revision(network: &Network, group: Name) -> u64 {
    network.keyring(group).map_or(Keyring::FIRST_KEY, |it| it.last_key_revision())
}

fn digest(network: &Network, group: Name, mark: Mark, unprotected_in: Option<u64>) -> Hash {
    let digest = mark.digest(network.name, group);
    unprotected_in.map_or(digest, |generation| {
        Hasher::new("unprotected mark").bytes(&digest.0).number(generation).finish()
    })
}

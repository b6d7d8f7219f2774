//! Links, the ledgers' votes on them, and the certificates that decide them.

use std::collections::BTreeSet;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Base, BundleId, GroupKey, GroupSignature, Hash, Hasher, Name, Network, Proof, SignedAt, Tree, root, wire,
};

/// Names a link, and the block of one ledger that it was offered to. A group that has been restored from
/// old disks can repeat a number or a height, so all of it must match.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LinkAt {
    /// The height of that block.
    pub height: u64,
    /// The slot, which is the same for every block that holds one of the link's parts.
    pub slot: u64,
    /// The builder group.
    pub group: Name,
    /// The number that it gave the link. It means nothing to anyone else.
    pub number: u64,
}

impl LinkAt {
    /// No block has this height. A vote at it says more than that its parts were accepted: they have landed on the voter.
    pub const LANDED: u64 = 1 << 53;

    /// The link that `group` has given this `number`, as it is offered on `base`.
    pub fn on(base: &Base, group: Name, number: u64) -> Self {
        Self { height: base.height, slot: base.slot, group, number }
    }

    /// Whether both name one link, whatever ledgers they are for.
    pub fn is_same_link(&self, other: &Self) -> bool {
        *self == Self { height: self.height, ..*other }
    }

    fn hasher(&self, purpose: &str, network: Name, ledger: Name) -> Hasher {
        let mut hasher = Hasher::new(purpose);
        hasher
            .name(network)
            .name(self.group)
            .number(self.number)
            .number(self.slot)
            .name(ledger)
            .number(self.height);
        hasher
    }

    fn vote_digest(&self, network: Name, voter: Name, shares: &Hash) -> Hash {
        self.hasher("vote", network, voter).bytes(&shares.0).finish()
    }

    /// What a builder group signs when it tells `ledger` its decisions: the roots of the ids
    /// committed and of those void, each in the candidate's order.
    pub fn decision_digest(&self, network: Name, ledger: Name, committed: &Hash, void: &Hash) -> Hash {
        self.hasher("certificate", network, ledger).bytes(&committed.0).bytes(&void.0).finish()
    }
}

/// A ledger's reason to leave a part out of its block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Veto {
    /// The bundle may be offered again.
    NotNow,
    /// The bundle fails.
    Never,
    /// The bundle fails, because its part would grow the ledger's state beyond the cap.
    StateFull,
}

/// What a vote says to one other ledger.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Share {
    /// The other ledger.
    pub peer: Name,
    /// The root of the accepted bundles that also touch `peer`, in the candidate's order.
    pub accepted: Hash,
}

impl Share {
    fn leaf(&self) -> Hash {
        Hasher::new("share").name(self.peer).bytes(&self.accepted.0).finish()
    }
}

/// A ledger's word on a link that it has sealed.
///
/// It signs once, over a root of all its shares, so that each other ledger needs only its own.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    /// The parts that it left out, by their place in the candidate, in order.
    pub vetoes: Vec<(u32, Veto)>,
    /// Pairs of a chained part and an earlier part whose credit it spends, by their places in the candidate.
    /// Like the vetoes, they are for the builder alone, and so need no signature.
    pub after: Vec<(u32, u32)>,
    /// Of the vetoes and those pairs, so that a builder's replicas notice if a leader has garbled them.
    pub checksum: Hash,
    /// One for each ledger with which it shares an accepted bundle, by name.
    pub shares: Vec<Share>,
    /// Its signature over the shares.
    pub signature: GroupSignature,
}

impl Vote {
    /// The most pairs in [`Vote::after`] for each part of the candidate.
    pub const MAX_AFTER_PER_PART: usize = 4;

    /// The vote of `voter`, whose key is `key`, with no part chained.
    pub fn sign(
        key: &GroupKey,
        (network, voter, link): (Name, Name, LinkAt),
        vetoes: Vec<(u32, Veto)>,
        shares: Vec<Share>,
    ) -> Self {
        let signature = key.sign(&link.vote_digest(network, voter, &root(shares.iter().map(Share::leaf))));
        Self { vetoes, after: Vec::new(), checksum: Hash::default(), shares, signature }
            .with_after(Vec::new())
    }

    /// The same vote with these pairs as [`Vote::after`], and the checksum that it then needs.
    pub fn with_after(self, after: Vec<(u32, u32)>) -> Self {
        let vote = Self { after, ..self };
        Self { checksum: vote.true_checksum(), ..vote }
    }

    /// What [`Vote::checksum`] must be.
    pub fn true_checksum(&self) -> Hash {
        Hasher::new("vetoes").bytes(&wire::encode(&(&self.vetoes, &self.after))).finish()
    }

    /// Whether `voter` signed these shares for `link`.
    pub fn is_signed_by(&self, network: &Network, voter: Name, link: LinkAt) -> bool {
        let digest = link.vote_digest(network.name, voter, &root(self.shares.iter().map(Share::leaf)));
        network.ledger(voter).is_some()
            && network.has_signed(voter, SignedAt::link(&link), &digest, &self.signature)
    }

    /// The tree over its shares, which serves all its peers.
    pub fn tree(&self) -> Tree {
        Tree::new(self.shares.iter().map(Share::leaf))
    }

    /// The piece of this vote that `peer` needs, where `tree` is [`Self::tree`] and `accepted` lists
    /// the shared bundles by their place in the peer's candidate.
    pub fn for_peer(
        &self,
        tree: &Tree,
        (voter, height): (Name, u64),
        peer: Name,
        accepted: Vec<u32>,
    ) -> Option<PeerVote> {
        let index = self.shares.iter().position(|share| share.peer == peer)?;
        Some(PeerVote { voter, height, accepted, proof: tree.proof(index), signature: self.signature })
    }
}

/// Another ledger's vote, cut down to what the certificate's ledger shares with it.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
pub struct PeerVote {
    /// The other ledger.
    pub voter: Name,
    /// The height of the block in which it sealed the link.
    pub height: u64,
    /// The shared bundles that it accepted, as rising indices into [`Certificate::parts`].
    pub accepted: Vec<u32>,
    /// Leads from their [`Share`] to what the voter signed.
    pub proof: Proof,
    /// The voter's signature.
    pub signature: GroupSignature,
}

/// What a builder group's log says of one bundle of a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub enum Decision {
    /// Nothing yet.
    Open,
    /// It is in the chain of each of its ledgers.
    Committed,
    /// It is in none of them, through this link.
    Void,
}

/// A builder group's decisions on one ledger's candidate. A later instalment repeats the earlier.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
pub struct Certificate {
    /// The link, and the ledger's block.
    pub link: LinkAt,
    /// The ledger that it is for.
    pub ledger: Name,
    /// The candidate's parts in order, each with its decision.
    pub parts: Vec<(BundleId, Decision)>,
    /// The votes of the other ledgers that those parts touch.
    pub votes: Vec<PeerVote>,
    /// The group's signature of [`Certificate::digest`].
    pub signature: GroupSignature,
}

impl Certificate {
    /// What stands for the parts of a lost link. No bundle has this id.
    const LOST: [(BundleId, Decision); 1] = [(BundleId([0; 32]), Decision::Void)];

    /// A group's word that it has lost its record of `link`, so that all that is open of it is void.
    pub fn of_lost_link(network: Name, key: &GroupKey, link: LinkAt, ledger: Name) -> Self {
        let (votes, signature) = Default::default();
        let unsigned = Self { link, ledger, parts: Self::LOST.into(), votes, signature };
        Self { signature: key.sign(&unsigned.digest(network)), ..unsigned }
    }

    /// Whether it has the form of [`Self::of_lost_link`].
    pub fn is_of_lost_link(&self) -> bool {
        self.parts == Self::LOST
    }

    /// The ids with this decision, in order.
    pub fn ids(&self, decision: Decision) -> impl Iterator<Item = &BundleId> {
        self.parts.iter().filter(move |(_, made)| *made == decision).map(|(id, _)| id)
    }

    /// What the builder group signs.
    pub fn digest(&self, network: Name) -> Hash {
        let (committed, void) = (root(self.ids(Decision::Committed)), root(self.ids(Decision::Void)));
        self.link.decision_digest(network, self.ledger, &committed, &void)
    }

    /// Its digest, if the builder group's signature and every vote in it are genuine.
    ///
    /// The ledger must still see that each committed part has all its votes: [`Self::has_vote`].
    pub fn verify(&self, network: &Network) -> Option<Hash> {
        let digest = self.digest(network.name);
        let genuine = network.has_signed(
            network.builder(self.link.group)?.name,
            SignedAt::link(&self.link),
            &digest,
            &self.signature,
        ) && self.votes.len() <= network.ledgers.len()
            && self.votes.iter().all(|vote| self.is_genuine(vote, network));
        genuine.then_some(digest)
    }

    /// Whether its voter has signed `vote`, for these parts.
    pub fn is_genuine(&self, vote: &PeerVote, network: &Network) -> bool {
        self.verify_vote(vote, network) == Some(true)
    }

    fn verify_vote(&self, vote: &PeerVote, network: &Network) -> Option<bool> {
        // Rising places within the candidate, so there is no more to hash than it has parts.
        vote.accepted.is_sorted_by(|one, next| one < next).then_some(())?;
        let ids: Option<Vec<_>> =
            vote.accepted.iter().map(|&at| Some(self.parts.get(at as usize)?.0)).collect();
        let share = Share { peer: self.ledger, accepted: root(ids?) };
        let link = LinkAt { height: vote.height, ..self.link };
        let digest = link.vote_digest(network.name, vote.voter, &vote.proof.root_with(&share.leaf().0)?);
        Some(network.has_signed(
            network.ledger(vote.voter)?.name,
            SignedAt::link(&link),
            &digest,
            &vote.signature,
        ))
    }

    /// A bundle that this certificate commits and `other` voids, or the other way round, if both are genuine
    /// and of one link. A builder group that keeps the rules never signs two such.
    pub fn contradiction(&self, other: &Self, network: &Network) -> Option<BundleId> {
        let both_ways = |commits: &Self, voids: &Self| {
            let void: BTreeSet<_> = voids.ids(Decision::Void).collect();
            commits.ids(Decision::Committed).find(|id| void.contains(id)).copied()
        };
        let id = both_ways(self, other).or_else(|| both_ways(other, self))?;
        (self.link.is_same_link(&other.link) && self.verify(network).and(other.verify(network)).is_some())
            .then_some(id)
    }

    /// Whether it holds a vote of `voter` for the part at `index`.
    pub fn has_vote(&self, voter: Name, index: u32) -> bool {
        self.votes_for(voter, index).next().is_some()
    }

    /// The same for all of these `indices`. That is quickest if they rise.
    pub fn has_votes(&self, voter: Name, mut indices: impl Iterator<Item = u32>) -> bool {
        let first = self.votes.iter().find(|vote| vote.voter == voter);
        let mut accepted = first.into_iter().flat_map(|vote| &vote.accepted);
        indices.all(|index| accepted.any(|&it| it == index) || self.has_vote(voter, index))
    }

    /// Whether it holds the word of `voter` that its own part of the bundle at `index` has landed.
    pub fn has_landed_on(&self, voter: Name, index: u32) -> bool {
        self.votes_for(voter, index).any(|vote| vote.height == LinkAt::LANDED)
    }

    fn votes_for(&self, voter: Name, index: u32) -> impl Iterator<Item = &PeerVote> {
        self.votes
            .iter()
            .filter(move |vote| vote.voter == voter && vote.accepted.binary_search(&index).is_ok())
    }
}

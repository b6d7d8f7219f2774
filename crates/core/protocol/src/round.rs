//! Rounds: the pieces of a link that are offered, voted on, decided and settled one by one, while its blocks are open.
//!
//! A round is a small link with a [number](round_number) of its own, so its votes are [`Vote`]s and its decisions are
//! [`Certificate`]s. Their signatures cover that number, so they fit no other round, nor the whole link.
//!
//! The link's *end* is a certificate under the link's own number. It lists each id that any round offered to the ledger
//! once: as committed if any round committed it, and otherwise as void. Receipts rest on it. It holds no votes, since a
//! ledger lands a part only by its round's decision. Journal: journal/rounds-in-the-model.md.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Base, BundleId, Certificate, Decision, GroupKey, GroupSignature, Hash, Hasher, LinkAt, Name, Share, Veto,
    Vote,
};

/// The most rounds in one link.
pub const MAX_ROUNDS: u64 = 1 << 16;

/// No link's own number has this bit.
const ROUND_BIT: u64 = 1 << 63;
const MAX_LINKS: u64 = ROUND_BIT / MAX_ROUNDS;

/// The number of a round: that of its `link`, and its `index` there, which is below [`MAX_ROUNDS`]. It rises with both.
pub fn round_number(link: u64, index: u64) -> u64 {
    assert!(link < MAX_LINKS && index < MAX_ROUNDS, "both fit in one number");
    ROUND_BIT + link * MAX_ROUNDS + index
}

/// The link's number and the index in this `number`, if it is a round's.
pub fn split_round_number(number: u64) -> Option<(u64, u64)> {
    number.checked_sub(ROUND_BIT).map(|both| (both / MAX_ROUNDS, both % MAX_ROUNDS))
}

impl LinkAt {
    /// Whether it names one round of a link.
    pub fn is_round(&self) -> bool {
        split_round_number(self.number).is_some()
    }

    /// The link that this round is of, or this link itself.
    pub fn whole(self) -> Self {
        Self { number: split_round_number(self.number).map_or(self.number, |(link, _)| link), ..self }
    }
}

/// A ledger's word on one round. It covers all the round's parts.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RoundVote {
    /// Its places count from the round's first part. After the shares for the peers it has one more, which names the
    /// voter itself and covers the two other fields.
    pub vote: Vote,
    /// Covers the block's base and all its places so far. See [`RoundVote::so_far`].
    pub so_far: Hash,
    /// The number of the link's first round that had open places on the voter, or else of this round. The voter needs no
    /// decision on an earlier one.
    pub oldest_open: u64,
}

impl RoundVote {
    /// What fixes a block so far: its `base`, and the root of the ids that it has `accepted` in all rounds, in its order.
    pub fn so_far(base: &Base, accepted: &Hash) -> Hash {
        Hasher::new("so far").bytes(&base.digest.0).bytes(&accepted.0).finish()
    }

    /// As [`Vote::sign`], where `shares` are those for the peers.
    pub fn sign(
        key: &GroupKey,
        (network, voter, round): (Name, Name, LinkAt),
        vetoes: Vec<(u32, Veto)>,
        mut shares: Vec<Share>,
        (so_far, oldest_open): (Hash, u64),
    ) -> Self {
        shares.push(own_share(voter, &so_far, oldest_open));
        Self { vote: Vote::sign(key, (network, voter, round), vetoes, shares), so_far, oldest_open }
    }

    /// The shares for the peers, if the last share is the right one for `voter`.
    pub fn peer_shares(&self, voter: Name) -> Option<&[Share]> {
        let (last, shares) = self.vote.shares.split_last()?;
        (*last == own_share(voter, &self.so_far, self.oldest_open)).then_some(shares)
    }
}

/// A builder group's decision on one round, as a ledger has settled it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RoundDecision {
    /// The link that the round is of, and the ledger's block.
    pub link: LinkAt,
    /// The round's index in that link.
    pub round: u16,
    /// The ledger that it is for.
    pub ledger: Name,
    /// The round's parts as they were offered to that ledger, each with its decision.
    pub parts: Vec<(BundleId, Decision)>,
    /// The group's signature, as of a certificate whose link has the round's number.
    pub signature: GroupSignature,
}

impl RoundDecision {
    /// That `certificate` without its votes, if it is on a round. A JSON reader could not hold the round's number exactly.
    pub fn of(certificate: Certificate) -> Option<Self> {
        let Certificate { link, ledger, parts, signature, .. } = certificate;
        let round = split_round_number(link.number)?.1.try_into().ok()?;
        Some(Self { link: link.whole(), round, ledger, parts, signature })
    }

    /// What the group has signed, for [`Certificate::verify`] and [`Certificate::contradiction`].
    pub fn into_certificate(self) -> Option<Certificate> {
        let Self { link, round, ledger, parts, signature } = self;
        let number = (link.number < MAX_LINKS).then(|| round_number(link.number, round.into()))?;
        Some(Certificate { link: LinkAt { number, ..link }, ledger, parts, votes: Vec::new(), signature })
    }
}

fn own_share(voter: Name, so_far: &Hash, oldest_open: u64) -> Share {
    Share { peer: voter, accepted: Hasher::new("own share").bytes(&so_far.0).number(oldest_open).finish() }
}

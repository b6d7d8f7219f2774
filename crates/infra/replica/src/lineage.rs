//! Which leaders wrote a log, so that a group can tell whether a mark is of its own past.
//!
//! A group that has gone back uses its terms and indexes a second time. So each leader draws a
//! random number for its lead, and a checkpoint remembers those of the entries that it replaces.

use std::collections::VecDeque;

use sb_protocol::{GroupSignature, Hash, Hasher, Name, Network, SignedAt};
use serde::{Deserialize, Serialize};

use crate::{
    Fingerprint,
    log::{Entry, Payload, Position},
    probe::Progress,
};

/// The leads of so many terms are remembered. A witness gets a new mark in every lead that it hears of.
const MAX_TERMS: usize = 128;
/// So are so many that a leader has given up within its term. They come far more easily, and so take no term's place.
const MAX_RENEWED: usize = 128;
/// The bits that all leads of one leader's term share, so that no other history's are taken for those that are forgotten.
const KIN_BITS: u64 = u64::MAX << 32;

/// The number with which the leader that drew `lead` goes on in the same term.
pub(crate) fn renewed(lead: u64, random: u64) -> u64 {
    lead & KIN_BITS | random & !KIN_BITS
}

/// A leader's word that its group has committed its log up to here.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "PackedMark", into = "PackedMark")]
pub struct Mark {
    /// How far.
    pub progress: Progress,
    /// The random number of its lead.
    pub lead: u64,
    /// What the log holds up to there.
    pub fingerprint: Fingerprint,
}

/// A mark as it is stored, sent and signed. Format 8 has no fingerprint, so that is in the upper half of the epoch.
#[derive(Serialize, Deserialize)]
struct PackedMark {
    progress: Progress,
    lead: u64,
}

impl From<Mark> for PackedMark {
    fn from(Mark { mut progress, lead, fingerprint }: Mark) -> Self {
        progress.epoch |= u64::from(fingerprint.0) << u32::BITS;
        Self { progress, lead }
    }
}

impl From<PackedMark> for Mark {
    fn from(PackedMark { mut progress, lead }: PackedMark) -> Self {
        let fingerprint = Fingerprint((progress.epoch >> u32::BITS) as u32);
        progress.epoch &= u64::from(u32::MAX);
        Self { progress, lead, fingerprint }
    }
}

impl Mark {
    /// What `group` signs to make this mark.
    pub fn digest(&self, network: Name, group: Name) -> Hash {
        let PackedMark { progress: Progress { epoch, position }, lead } = (*self).into();
        let mut hasher = Hasher::new("mark");
        hasher.name(network).name(group).number(epoch).number(position.term).number(position.index);
        hasher.number(lead).finish()
    }

    /// Where its signature belongs.
    pub fn place(&self) -> SignedAt {
        SignedAt::Log { generation: self.generation(), index: self.progress.position.index }
    }

    /// The generation that made it. Each has terms of its own.
    pub fn generation(&self) -> u64 {
        self.progress.position.term / crate::archival::Generation::first_term(1)
    }
}

/// A mark that has come from another group, with something that this group may act on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heard {
    /// The other group.
    pub group: Name,
    /// How far it had come.
    pub mark: Mark,
    /// Its signature of [`Mark::digest`]. The hearer need not have checked it.
    pub signature: GroupSignature,
}

impl Heard {
    /// Whether its group has signed it, as far as `network` can tell.
    pub fn is_signed(&self, network: &Network) -> bool {
        let digest = self.mark.digest(network.name, self.group);
        network.has_signed(self.group, self.mark.place(), &digest, &self.signature)
    }
}

/// Each lead's random number and last entry, oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage(VecDeque<(u64, Position)>);

impl Lineage {
    /// Takes the next committed entry.
    pub(crate) fn extend(&mut self, entry: &Entry) {
        if let Payload::Lead(lead) = entry.payload {
            self.0.push_back((lead, entry.position));
            if self.renewed().count() > MAX_RENEWED {
                let oldest = self.renewed().next().expect("there are many");
                self.0.remove(oldest);
            }
            while self.terms() > MAX_TERMS {
                self.0.pop_front();
            }
        } else if let Some((_, last)) = self.0.back_mut().filter(|(_, last)| last.term == entry.position.term)
        {
            *last = entry.position;
        }
    }

    /// The places of the leads that are not the last of their term.
    fn renewed(&self) -> impl Iterator<Item = usize> {
        (0..self.0.len().saturating_sub(1)).filter(|&place| self.0[place].1.term == self.0[place + 1].1.term)
    }

    fn terms(&self) -> usize {
        self.0.len() - self.renewed().count()
    }

    /// The mark of the last entry that a leader wrote, with no fingerprint.
    pub(crate) fn mark(&self, epoch: u64) -> Option<Mark> {
        self.0.back().map(|&(lead, position)| Mark {
            progress: Progress { epoch, position },
            lead,
            fingerprint: Fingerprint::default(),
        })
    }

    /// Whether the log of `earlier` is the beginning of this one, or is too old to tell.
    pub(crate) fn continues(&self, earlier: &Self) -> bool {
        earlier.mark(0).is_none_or(|mark| self.accounts_for(&mark, 0))
    }

    /// Whether `mark` is of another history in the same epoch. Of two committed logs one begins with the
    /// other, so only the longer can tell.
    pub(crate) fn rules_out(&self, mark: &Mark, epoch: u64) -> bool {
        let reaches = |&(_, last): &(u64, Position)| last.index >= mark.progress.position.index;
        mark.progress.epoch == epoch && self.0.back().is_some_and(reaches) && !self.accounts_for(mark, epoch)
    }

    /// Whether `mark` is of this log's past, or was given up by an override, or is too old to tell.
    pub(crate) fn accounts_for(&self, mark: &Mark, epoch: u64) -> bool {
        mark.progress.epoch < epoch
            || self.0.iter().any(|&(lead, last)| lead == mark.lead && last >= mark.progress.position)
            || self.is_too_old(mark)
    }

    pub(crate) fn is_too_old(&self, mark: &Mark) -> bool {
        let is_before = |&(lead, last): &(u64, Position)| mark.lead != lead && mark.progress.position < last;
        let is_kin = |&&(lead, last): &&(u64, Position)| {
            (lead ^ mark.lead) & KIN_BITS == 0 && last.term == mark.progress.position.term
        };
        // Renewed leads are forgotten only up to the oldest that is left.
        let is_forgotten_renewal = || {
            let oldest = self.renewed().next().filter(|_| self.renewed().count() == MAX_RENEWED);
            oldest.and_then(|it| self.0.range(..=it).find(is_kin)).is_some_and(is_before)
        };
        self.0.len() >= MAX_TERMS
            && (self.terms() == MAX_TERMS && is_before(&self.0[0]) || is_forgotten_renewal())
    }
}

#[cfg(test)]
mod tests {
    use sb_protocol::wire;

    use super::*;

    const NAME: Name = Name::new("cash");
    const OLD: Mark = Mark {
        progress: Progress { epoch: 1, position: Position { term: 2, index: 3 } },
        lead: 4,
        fingerprint: Fingerprint(0),
    };

    #[test]
    fn a_mark_of_format_8_keeps_its_bytes_and_its_digest() {
        assert_eq!(wire::encode(&OLD), [1, 2, 3, 4]);
        let digest =
            Hasher::new("mark").name(NAME).name(NAME).number(1).number(2).number(3).number(4).finish();
        assert_eq!(OLD.digest(NAME, NAME), digest);
    }

    #[test]
    fn a_fingerprint_is_stored_and_signed() {
        let mark = Mark { fingerprint: Fingerprint(u32::MAX), ..OLD };
        assert_eq!(wire::decode::<Mark>(&wire::encode(&mark)).unwrap(), mark);
        assert_ne!(mark.digest(NAME, NAME), OLD.digest(NAME, NAME));
    }
}

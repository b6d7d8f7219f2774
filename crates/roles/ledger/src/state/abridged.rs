//! A round's decision, or the end of a link of rounds, as the log has it: without the ids that the block has already.
//!
//! Six disks write the log, and at a peak their bandwidth runs out. Each replica makes the certificate whole again and
//! checks that, so a wrong place fails like a wrong id.

use std::{borrow::Borrow, cell::LazyCell};

use hashbrown::HashMap;
use sb_group::Change;
use sb_protocol::{BundleId, Certificate, Decision, LinkAt};
use serde::{Deserialize, Serialize};

use super::{LedgerCommand, LedgerEvent, LedgerState};

/// A certificate whose parts are named by their places in the block.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Abridged {
    /// It has no parts.
    rest: Certificate,
    parts: Vec<(Named, Decision)>,
}

/// An id, by its place in a list that the reader has too.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) enum Named {
    /// By the place after the last that was named, or else the first.
    Next,
    At(u32),
    /// The list lacks it.
    Whole(BundleId),
}

impl Abridged {
    fn of(mut certificate: Certificate, known: &[BundleId]) -> Self {
        let places = LazyCell::new(|| known.iter().zip(0..).collect::<HashMap<_, usize>>());
        let mut next = 0;
        let name = |(id, decision)| {
            let place = if known.get(next) == Some(&id) { Some(next) } else { places.get(&id).copied() };
            (Named::of(id, place, &mut next), decision)
        };
        Self { parts: certificate.parts.drain(..).map(name).collect(), rest: certificate }
    }

    fn whole(self, known: &[BundleId]) -> Option<Certificate> {
        let mut next = 0;
        let find = |(named, decision): (Named, Decision)| Some((named.id(known, &mut next)?, decision));
        Some(Certificate { parts: self.parts.into_iter().map(find).collect::<Option<_>>()?, ..self.rest })
    }
}

impl Named {
    /// For an `id` that the list may have at a `place`.
    pub(super) fn of(id: BundleId, place: Option<usize>, next: &mut usize) -> Self {
        let named =
            place.map_or(Self::Whole(id), |at| if at == *next { Self::Next } else { Self::At(at as u32) });
        named.advance(next);
        named
    }

    /// `None` if the `known` ids are too few.
    pub(super) fn id(self, known: &[impl Borrow<BundleId>], next: &mut usize) -> Option<BundleId> {
        self.advance(next);
        Some(if let Self::Whole(id) = self { id } else { *known.get(*next - 1)?.borrow() })
    }

    /// Moves `next` to just after the place that this names, if it names one.
    fn advance(self, next: &mut usize) {
        match self {
            Self::Next => *next += 1,
            Self::At(at) => *next = at as usize + 1,
            Self::Whole(_) => {}
        }
    }
}

impl LedgerState {
    /// The ids of the places of `link`, while it is a round or a link of rounds that is open here. Later ones only add to them.
    fn known_ids(&self, link: LinkAt) -> Option<Vec<BundleId>> {
        if self.has_rounds_of(link) {
            return Some(self.places_in_rounds(link).into_iter().map(|(id, _)| id).collect());
        }
        let round = self.section(link).filter(|_| link.is_round())?;
        Some(round.parts.iter().map(|part| part.bundle.id).collect())
    }

    /// The shortest command that settles `certificate`.
    pub(crate) fn command_to_settle(&self, certificate: Certificate) -> LedgerCommand {
        match self.known_ids(certificate.link) {
            Some(known) => LedgerCommand::SettleAbridged(Abridged::of(certificate, &known)),
            None => LedgerCommand::Settle(certificate),
        }
    }

    pub(super) fn settle_abridged(&mut self, change: &mut Change, abridged: Abridged) -> LedgerEvent {
        let link = abridged.rest.link;
        let Some(known) = self.known_ids(link) else {
            return LedgerEvent::Settled { link, void: 0, open: 0 };
        };
        abridged.whole(&known).map_or(LedgerEvent::Refused, |certificate| self.settle(change, &certificate))
    }
}

#[cfg(test)]
mod tests {
    use sb_protocol::{Base, Name, wire};

    use super::*;

    fn certificate(ids: impl IntoIterator<Item = u8>) -> Certificate {
        let parts = ids.into_iter().map(|id| (BundleId([id; 32]), Decision::Committed)).collect();
        let (ledger, votes, signature) = Default::default();
        Certificate {
            link: LinkAt::on(&Base::default(), Name::default(), 1),
            ledger,
            parts,
            votes,
            signature,
        }
    }

    #[test]
    fn it_comes_back_whole_in_any_order_and_never_from_too_few_places() {
        let known = [1, 2, 3, 2, 4].map(|id| BundleId([id; 32]));
        for ids in [&[1, 2, 3, 4][..], &[4, 3, 2, 1], &[9, 1, 8, 2, 4, 4, 7]] {
            let whole = certificate(ids.iter().copied());
            let abridged = Abridged::of(whole.clone(), &known);
            assert_eq!(abridged.clone().whole(&known), Some(whole));
            assert_eq!(abridged.whole(&known[..4]), None);
        }
    }

    #[test]
    fn a_part_in_the_blocks_order_takes_two_bytes() {
        let known = Vec::from_iter((0..100).map(|id| BundleId([id; 32])));
        let [none, all] =
            [0, 100].map(|count| wire::encode(&Abridged::of(certificate(0..count), &known)).len());
        assert_eq!(all - none, 200);
    }
}

//! The end of a link of rounds: the builder group's word that no more of it can be committed.
//!
//! A ledger takes only an end that commits exactly what has landed here. So two ledgers that were told different things
//! either hold two ends that contradict each other, or one of them never finalizes its block. Both keep the rounds' decisions.

use std::sync::Arc;

use hashbrown::HashMap;
use sb_group::Change;
use sb_protocol::{BundleId, Certificate, Decision, Hash, LinkAt, Network};
use serde::{Deserialize, Serialize};

use super::{
    BadCertificate, Evidence, LedgerEvent, LedgerState,
    evidence::Shelved,
    rounds::{LinkOfRounds, Place},
};

/// What is kept of an end until its block is finalized.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Ending {
    pub(super) evidence: Evidence,
    /// For each of the block's places, where the end lists its id.
    pub(super) listed_at: Vec<u32>,
}

impl LedgerState {
    /// Whether `link` is one of rounds, and is open here.
    pub(crate) fn has_rounds_of(&self, link: LinkAt) -> bool {
        self.rounds.links.get(&link.height).is_some_and(|it| it.link == link)
    }

    /// What has become so far of each place of `link`, if that is one of rounds and is open here.
    pub fn places_in_rounds(&self, link: LinkAt) -> Vec<(BundleId, Decision)> {
        if self.has_rounds_of(link) { self.places_at(link.height).collect() } else { Vec::new() }
    }

    fn places_at(&self, height: u64) -> impl Iterator<Item = Place> {
        let settled = self.rounds.links[&height].settled.iter().flat_map(|round| round.iter().copied());
        let others = self.rounds_at(height).iter().flat_map(|round| &round.parts);
        settled.chain(others.map(|part| (part.bundle.id, part.decision)))
    }

    /// The digest of the `end` of a link that is open here, and what to keep of it. `None` if the link has ended.
    ///
    /// An end can void an open place, but cannot land one. Only a round's decision has the votes for that.
    pub(super) fn check_end(
        &self,
        end: &Certificate,
        network: &Network,
    ) -> Result<Option<(Hash, Ending)>, BadCertificate> {
        let link = &self.rounds.links[&end.link.height];
        if link.end.is_some() {
            return Ok(None);
        }
        let mut listed_at = Vec::new();
        let listed: HashMap<&BundleId, u32> = end.parts.iter().map(|(id, _)| id).zip(0..).collect();
        for (id, decision) in self.places_at(end.link.height) {
            let at = listed.get(&id).copied().or(end.is_of_lost_link().then_some(0));
            let agrees = |&at: &u32| {
                decision != Decision::Committed || end.parts[at as usize].1 == Decision::Committed
            };
            listed_at.push(at.filter(agrees).ok_or(BadCertificate)?);
        }
        let is_sound = end.ledger == self.ledger
            && end.votes.is_empty()
            && listed.len() == end.parts.len()
            && end.ids(Decision::Open).next().is_none()
            && end.ids(Decision::Committed).count() == link.summary.committed as usize;
        let digest = is_sound.then(|| end.verify(network)).flatten().ok_or(BadCertificate)?;
        let evidence = Evidence::new(end, listed_at.iter().copied());
        Ok(Some((digest, Ending { evidence, listed_at })))
    }

    pub(super) fn end(&mut self, change: &mut Change, end: &Certificate) -> LedgerEvent {
        let link = end.link;
        let (digest, ending) = match self.check_end(end, change.network()) {
            Ok(Some(checked)) => checked,
            Ok(None) => return LedgerEvent::Settled { link, void: 0, open: 0 },
            Err(BadCertificate) => return LedgerEvent::Refused,
        };
        let void = self.rounds.links[&link.height].summary.open as usize;
        for round in Vec::from_iter(self.links_with_open_parts().filter(|it| it.whole() == link)) {
            self.settle_with(change, round, |_| Decision::Void);
        }
        change.compare(&ending.listed_at);
        self.head.settled.push(digest);
        self.rounds.links.get_mut(&link.height).expect("it had not ended").end = Some(ending);
        self.finalize_rounds(change, link.height);
        LedgerEvent::Ended { link, void }
    }

    /// Shelves the rounds of the block at `height` as one section, if that is now both sealed and ended.
    pub(super) fn finalize_rounds(&mut self, change: &mut Change, height: u64) {
        let is_due = height <= self.height();
        let link = self.rounds.links.get_mut(&height).filter(|_| is_due);
        let Some(Ending { evidence, listed_at }) = link.and_then(|link| link.end.take()) else { return };
        let is_void = |(_, (_, decision)): &(u32, Place)| *decision == Decision::Void;
        let void: Vec<_> =
            (0..).zip(self.places_at(height)).filter(is_void).map(|(at, (id, _))| (at, id)).collect();
        let LinkOfRounds { link, record, kept, .. } =
            self.rounds.links.remove(&height).expect("it has ended");
        let unsettled = self.head.unsettled.remove(&height);
        assert!(unsettled.is_some_and(|rounds| rounds.is_empty()), "an end settles every round");
        let shelved = Shelved { group: link.group, places: listed_at, evidence, disowned: None };
        let record = record.into_linked(link.group, &void, change.time_ms);
        self.history.put_linked(change.store, height, record, &([shelved].as_slice(), kept));
    }

    /// The end of the link of rounds at `height`, if it has come before the seal.
    pub(super) fn unshelved_end(&self, height: u64) -> Option<Arc<Certificate>> {
        let link = self.rounds.links.get(&height)?;
        let Ending { evidence, listed_at } = link.end.as_ref()?;
        let accepted = listed_at.iter().copied().zip(self.places_at(height).map(|(id, _)| id));
        Some(evidence.shared_certificate(link.link, self.ledger, accepted))
    }
}

//! The entries that make links of rounds: `Round`, `RoundVotes` and `End`.
//!
//! An open round stands where a link of batches would, so both are decided and closed by the same code. From format 12
//! rounds are decided in any order. Only the newest link takes rounds, and only the oldest can end.

use std::sync::Arc;

use sb_group::Change;
use sb_protocol::{Base, LinkAt, Name, RoundVote, format::since, sabotage::Bug};

use super::{Booking, BuilderEvent, BuilderState, Head, Opening};
use crate::{UnendedLink, link::whole_number};

/// With three, a vote may take two slots before it keeps other ledgers' bundles waiting.
const MAX_UNENDED_LINKS: usize = 3;

impl Head {
    /// The link that has the round with this `number`, unless it has ended.
    pub(super) fn link_of_round(&mut self, number: u64) -> Option<&mut UnendedLink> {
        self.earlier.iter_mut().chain(&mut self.unended).find(|link| link.number() == whole_number(number))
    }

    fn take_oldest_link(&mut self) -> Option<UnendedLink> {
        if self.earlier.is_empty() { self.unended.take() } else { Some(self.earlier.remove(0)) }
    }
}

impl BuilderState {
    /// Opens a round, and its link if it is the first. Returns the round's number, if it has opened one.
    pub(super) fn add_round(&mut self, change: &Change, round: Opening) -> Option<u64> {
        if !self.admits(change, &round) || !self.is_sound(&round) {
            return None;
        }
        let newest = self.head.unended.take_if(|link| link.slot() == round.slot);
        let mut link = newest.unwrap_or_else(|| UnendedLink::new(self.next_link(round.slot)));
        for (&ledger, base) in &round.bases {
            if link.pin(ledger, *base) {
                self.keep_for(change, ledger, LinkAt::on(base, self.setup.group, link.number()));
            }
        }
        let next = link.next_round();
        self.head.earlier.extend(self.head.unended.replace(link));
        Some(self.extend(change, next, round))
    }

    /// Whether `round` fits the newest link, or may open the next.
    fn admits(&self, change: &Change, round: &Opening) -> bool {
        let overlaps = change.format >= since::OVERLAPPING_ROUNDS;
        match self.unended().filter(|link| link.slot() == round.slot) {
            Some(link) => {
                let fits = |(&ledger, &base): (&Name, &Base)| link.fits(ledger, base);
                (overlaps || self.is_all_decided()) && link.has_room() && round.bases.iter().all(fits)
            }
            None => {
                (if overlaps { self.has_room_for_link(round.slot) } else { self.may_open() })
                    && change.round_ms > 0
                    && round.bases.values().all(|base| base.slot == round.slot)
            }
        }
    }

    /// From format 12: whether a round of `slot` may open a new link. A link overlaps only links of rounds, and only
    /// those of earlier slots. So if the time goes back, all that are unended must end first.
    pub fn has_room_for_link(&self, slot: u64) -> bool {
        match self.unended() {
            Some(_) if Bug::LinkWaitsForLastEnd.is_planted() => false,
            Some(newest) => newest.slot() < slot && self.unended_links().count() < MAX_UNENDED_LINKS,
            None => self.may_open(),
        }
    }

    /// The leader's own check of the votes is not enough: it may be faulty.
    pub(super) fn record_round_votes(
        &mut self,
        change: &mut Change,
        number: u64,
        votes: Vec<(Name, Option<RoundVote>)>,
    ) -> BuilderEvent {
        let Some(round) = self.open_round(number).filter(|it| it.is_round()) else {
            return BuilderEvent::Other;
        };
        let mut settled = Vec::with_capacity(votes.len());
        let check = |(ledger, vote): (Name, Option<RoundVote>)| {
            let checked = vote.and_then(|vote| {
                let oldest_open = vote.oldest_open.min(number);
                let checked = round.check_round_vote(change.network(), ledger, vote)?;
                settled.push((ledger, oldest_open));
                Some(checked)
            });
            (ledger, checked)
        };
        let votes = votes.into_iter().map(check).collect();
        let link = self.head.link_of_round(number).expect("a link ends after its rounds");
        settled.into_iter().for_each(|(ledger, oldest_open)| link.note_settled(ledger, oldest_open));
        self.record_checked_votes(change, number, votes, Booking::Now)
    }

    /// Ends the link with this `number`, if it is the [next to end](Self::link_to_end).
    pub(super) fn end_link(&mut self, change: &mut Change, number: u64) -> BuilderEvent {
        if self.link_to_end().is_none_or(|link| link.number() != number) {
            return BuilderEvent::Ended { number, ledgers: Vec::new() };
        }
        let link = self.head.take_oldest_link().expect("it is unended");
        let link = link.end(self.setup.network, &self.setup.key);
        change.compare(&link.signatures());
        let ledgers = link.ledgers().filter(|&(ledger, _)| !link.parts_of(ledger).is_empty()).collect();
        self.shelve(change, &link);
        self.last_decided = Some(Arc::new(link));
        BuilderEvent::Ended { number, ledgers }
    }

    /// The oldest unended link, if none of its rounds is open. No other can end.
    pub fn link_to_end(&self) -> Option<&UnendedLink> {
        let first_undecided = self.open_rounds().next().map(|round| whole_number(round.number));
        self.unended_links().next().filter(|link| first_undecided != Some(link.number()))
    }

    /// The links of rounds that have not ended, oldest first.
    pub fn unended_links(&self) -> impl DoubleEndedIterator<Item = &UnendedLink> + Clone {
        self.head.earlier.iter().chain(&self.head.unended)
    }

    /// The one of those with this `number`.
    pub fn unended_link(&self, number: u64) -> Option<&UnendedLink> {
        self.unended_links().find(|link| link.number() == number)
    }

    /// The newest of those.
    pub fn unended(&self) -> Option<&UnendedLink> {
        self.head.unended.as_ref()
    }
}

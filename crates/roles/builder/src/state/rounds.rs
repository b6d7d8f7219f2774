//! The entries that make a link of rounds: `Round`, `RoundVotes` and `End`.
//!
//! The open round stands where a link of batches would, so both are decided and closed by the same code.

use std::sync::Arc;

use sb_group::Change;
use sb_protocol::{Base, LinkAt, Name, RoundVote};

use super::{Booking, BuilderEvent, BuilderState, Opening};
use crate::UnendedLink;

impl BuilderState {
    /// Opens a round, and its link if it is the first.
    pub(super) fn open_round(&mut self, change: &Change, round: Opening) {
        let fits = match &self.head.unended {
            Some(link) => {
                let fits = |(&ledger, &base): (&Name, &Base)| link.fits(ledger, base);
                link.slot() == round.slot && link.has_room() && round.bases.iter().all(fits)
            }
            None => change.round_ms > 0 && round.bases.values().all(|base| base.slot == round.slot),
        };
        if !fits || !self.may_open_round() || !self.is_sound(&round) {
            return;
        }
        let mut link =
            self.head.unended.take().unwrap_or_else(|| UnendedLink::new(self.next_link(round.slot)));
        for (&ledger, base) in &round.bases {
            if link.pin(ledger, *base) {
                self.keep_for(change, ledger, LinkAt::on(base, self.setup.group, link.number()));
            }
        }
        let next = link.next_round();
        self.head.unended = Some(link);
        self.extend(change, next, round);
    }

    /// The leader's own check of the votes is not enough: it may be faulty.
    pub(super) fn record_round_votes(
        &mut self,
        change: &mut Change,
        number: u64,
        votes: Vec<(Name, Option<RoundVote>)>,
    ) -> BuilderEvent {
        let (Some(round), Some(link)) = (self.head.open.get(&number), &mut self.head.unended) else {
            return BuilderEvent::Other;
        };
        let check = |(ledger, vote): (Name, Option<RoundVote>)| {
            let checked = vote.and_then(|vote| {
                let oldest_open = vote.oldest_open.min(number);
                let checked = round.check_round_vote(change.network(), ledger, vote)?;
                link.note_settled(ledger, oldest_open);
                Some(checked)
            });
            (ledger, checked)
        };
        let votes = votes.into_iter().map(check).collect();
        self.record_checked_votes(change, number, votes, Booking::Now)
    }

    /// Ends the link with this `number`, unless one of its rounds is open.
    pub(super) fn end_link(&mut self, change: &mut Change, number: u64) -> BuilderEvent {
        let may_end = self.head.open.is_empty();
        let Some(link) = self.head.unended.take_if(|link| may_end && link.number() == number) else {
            return BuilderEvent::Ended { ledgers: Vec::new() };
        };
        let link = link.end(self.setup.network, &self.setup.key);
        change.compare(&link.signatures());
        let ledgers = link.ledgers().filter(|&(ledger, _)| !link.parts_of(ledger).is_empty()).collect();
        self.shelve(change, &link);
        self.last_decided = Some(Arc::new(link));
        BuilderEvent::Ended { ledgers }
    }

    /// The link of rounds that has not ended.
    pub fn unended(&self) -> Option<&UnendedLink> {
        self.head.unended.as_ref()
    }
}

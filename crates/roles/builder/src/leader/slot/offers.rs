//! Gets each ledger its candidate, batch by batch, and collects what it says.
//!
//! No batch is offered until a majority has applied its entry with the same result, and the archives have it. A ledger
//! would otherwise hold for good the parts of a link that this leader's group does not have, or could lose.
//!
//! A ledger has one offer at a time, and the next begins where it says that it has come to. So a slow one gets larger
//! batches, and a new leader on either side needs nothing special. Only the last offer does not wait for the one before.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    ops::Range,
};

use sb_group::{BUNDLE_LOG, CallId, Request, Response};
use sb_host::Point;
use sb_protocol::Name;

use crate::{
    CheckedVote, Link, Offer,
    leader::{Asked, Context, Ledgers},
};

/// A ledger that has answered so many offers of one link without taking all of them has missed it.
const MAX_GAPS: u8 = 4;

/// One ledger's last word on the link.
pub(crate) struct Answer {
    pub(crate) ledger: Name,
    /// `None` if it has sealed without the link, or gave no good vote.
    pub(crate) vote: Option<CheckedVote>,
    /// The uptime at which it came.
    pub(crate) at_ms: u64,
}

/// An offer that is on its way.
struct Sent {
    call: CallId,
    /// The place in the candidate at which it ends.
    end: usize,
    is_last: bool,
}

/// Where one ledger has come to.
#[derive(Default)]
struct Recipient {
    /// How many places it holds, by its own word.
    covers: usize,
    sent: Option<Sent>,
    gaps: u8,
    has_answered: bool,
    /// Whether its candidate grows no more, though the link may.
    is_closed: bool,
}

/// Places are those of the link, unless they are said to be a candidate's.
pub(crate) struct Offers {
    pub(crate) number: u64,
    /// The index in the log of each batch that is not yet confirmed, and the place at which it ends.
    unconfirmed: VecDeque<(u64, u32)>,
    /// How many bundles may be offered, and how many are in the link's bulk.
    confirmed: u32,
    bulk: u32,
    /// The chained tail of each batch that has one.
    tails: Vec<Range<u32>>,
    is_closed: bool,
    /// The ledgers for which an offer may have become due.
    stirred: BTreeSet<Name>,
    recipients: BTreeMap<Name, Recipient>,
    /// Those that are not yet in the log.
    answers: Vec<Answer>,
}

impl Offers {
    /// For the open `link`, which is in the state at `index`. All of it so far counts as one batch.
    pub(crate) fn new(link: &Link, index: u64) -> Self {
        let mut offers = Self {
            number: link.number,
            unconfirmed: VecDeque::new(),
            confirmed: 0,
            bulk: link.size() as u32,
            tails: Vec::new(),
            is_closed: false,
            stirred: BTreeSet::new(),
            recipients: BTreeMap::new(),
            answers: Vec::new(),
        };
        offers.add_batch(link, index, link.size() - link.first_chained as usize);
        offers
    }

    /// The entry at `index` has extended the `link` by a batch, of which the last so many bundles are `chained`.
    pub(crate) fn add_batch(&mut self, link: &Link, index: u64, chained: usize) {
        assert!(!self.is_closed, "a closed link does not grow");
        let end = link.size() as u32;
        // Cancelled bundles are left out, so this may count a plain one as chained. A ledger borrows only what a part lacks.
        let tail = end.saturating_sub(chained as u32).max(link.first_chained)..end;
        self.tails.extend(Some(tail).filter(|it| !it.is_empty()));
        self.unconfirmed.push_back((index, end));
        link.awaited_ledgers().for_each(|ledger| _ = self.recipients.entry(ledger).or_default());
    }

    /// The link's bulk has taken several batches.
    pub(crate) fn count_all_as_bulk(&mut self, link: &Link) {
        self.bulk = link.size() as u32;
    }

    /// There will be no more batches.
    pub(crate) fn close(&mut self) {
        self.is_closed = true;
        self.stirred.extend(self.recipients.keys());
    }

    /// No later batch will have a part on `ledger`.
    pub(crate) fn close_for(&mut self, ledger: Name) {
        if let Some(recipient) = self.recipients.get_mut(&ledger) {
            recipient.is_closed = true;
            self.stirred.insert(ledger);
        }
    }

    fn is_last_for(&self, recipient: &Recipient) -> bool {
        (self.is_closed || recipient.is_closed) && self.unconfirmed.is_empty()
    }

    /// Whether the ledgers have been asked for their votes.
    pub(crate) fn are_all_out(&self) -> bool {
        self.is_closed && self.unconfirmed.is_empty()
    }

    /// Whether every ledger holds its parts of the bulk, or has answered.
    pub(crate) fn is_bulk_held(&self, link: &Link) -> bool {
        self.are_held(link, self.bulk)
    }

    /// The same for the whole link.
    pub(crate) fn is_all_held(&self, link: &Link) -> bool {
        self.are_held(link, link.size() as u32)
    }

    fn are_held(&self, link: &Link, end: u32) -> bool {
        let holds = |ledger, covers| link.parts_of(ledger).get(covers).is_none_or(|&next: &u32| next >= end);
        self.recipients.iter().all(|(&ledger, it)| it.has_answered || holds(ledger, it.covers))
    }

    /// The ledgers that have yet to answer.
    pub(crate) fn awaited(&self) -> impl Iterator<Item = Name> {
        self.recipients.iter().filter(|(_, it)| !it.has_answered).map(|(&ledger, _)| ledger)
    }

    pub(crate) fn answers(&self) -> &[Answer] {
        &self.answers
    }

    pub(crate) fn take_answers(&mut self) -> Vec<Answer> {
        mem::take(&mut self.answers)
    }

    /// Sends the offers that are due.
    pub(crate) fn send(&mut self, cx: &mut Context, ledgers: &mut Ledgers) {
        let confirmed_index = cx.confirmed_index();
        while let Some((_, end)) = self.unconfirmed.pop_front_if(|(index, _)| *index <= confirmed_index) {
            self.confirmed = end;
            self.stirred.extend(self.recipients.keys());
        }
        let Some(link) = cx.core().recent(self.number) else { return };
        let mut due = Vec::new();
        let stirred =
            mem::take(&mut self.stirred).into_iter().map(|ledger| (ledger, &self.recipients[&ledger]));
        for (ledger, recipient) in stirred.filter(|(_, it)| !it.has_answered) {
            let (parts, first, last) = (link.parts_of(ledger), recipient.covers, self.is_last_for(recipient));
            let end = parts.partition_point(|&at| at < self.confirmed);
            if recipient.sent.as_ref().map_or(last || first < end, |sent| last && !sent.is_last) {
                let from = parts.get(first).copied().unwrap_or(u32::MAX);
                let chained_from = self.tails.iter().find(|it| it.end > from).map_or(u32::MAX, |it| it.start);
                due.push((
                    first,
                    link.offer(ledger, first..end, chained_from).expect("places of its candidate"),
                ));
            }
        }
        // The largest takes longest to run.
        due.sort_by_key(|(_, offer)| Reverse(offer.parts.len()));
        let (number, half) = (self.number, due.len().div_ceil(2));
        for (count, (first, Offer { ledger, base, parts, chained })) in (1..).zip(due) {
            for id in &parts {
                tracing::debug!(target: BUNDLE_LOG, %id, %ledger, link = number, "offered");
            }
            let (end, last) = (first + parts.len(), self.is_last_for(&self.recipients[&ledger]));
            let request = Request::Offer { number, base, first: first as u32, parts, chained, last };
            let call = ledgers.call(cx.host, ledger, request, Asked::Offer { number });
            let recipient = self.recipients.get_mut(&ledger).expect("it was due");
            if let Some(earlier) = recipient.sent.replace(Sent { call, end, is_last: last }) {
                ledgers.cancel(earlier.call);
            }
            if count == half {
                cx.host.reach(Point::MidOffer);
            }
        }
    }

    /// Takes what `ledger` has said to its offer. Returns whether that was its last word.
    pub(crate) fn hear(&mut self, cx: &Context, ledger: Name, response: Response) -> bool {
        let Some(recipient) = self.recipients.get_mut(&ledger) else { return false };
        let Some(Sent { end, is_last, .. }) = recipient.sent.take() else { return false };
        if let Response::Held { covers } = response {
            // It is only a hint where to go on: the vote says what counts.
            recipient.covers = end.min(covers as usize);
            recipient.gaps += u8::from(is_last || recipient.covers < end);
            if recipient.gaps < MAX_GAPS {
                self.stirred.insert(ledger);
                return false;
            }
        }
        recipient.has_answered = true;
        let vote = checked_vote(cx, ledger, self.number, response);
        self.answers.push(Answer { ledger, vote, at_ms: cx.host.uptime_ms() });
        true
    }

    /// Gives up the offers that are still on their way.
    pub(crate) fn cancel(self, ledgers: &mut Ledgers) {
        self.recipients
            .into_values()
            .filter_map(|it| it.sent)
            .for_each(|sent| drop(ledgers.cancel(sent.call)));
    }
}

pub(crate) fn checked_vote(
    cx: &Context,
    ledger: Name,
    number: u64,
    response: Response,
) -> Option<CheckedVote> {
    let Response::Vote { vote, covers } = response else { return None };
    cx.core().recent(number)?.check_vote(cx.network, ledger, vote, covers).or_else(|| {
        tracing::error!(%ledger, link = number, "refused a vote");
        None
    })
}

//! Brings an overridden ledger the committed parts that it has lost. The ledger takes no new work until then.
//!
//! The ledger asks for that in its answer to each slot's read or pass. The leader goes back through the links, and asks
//! which of their committed parts it lacks. A ledger loses only the end of its chain, so the search ends at a link that
//! it has had since before the override. If this group has been overridden since that link, it lacks links itself. The
//! other ledgers then show the certificates of those, which they have settled or had parts restored by. At last the leader goes forward through
//! all that it has found, and makes one [`Delivery`] after another.
//!
//! A ledger that has gone on from old disks has lost the end of an earlier chain too. So the search begins again before
//! each [`Break`]. If this group has lost links at such a break, the other ledgers show those too. So they do with links
//! that are damaged, once it is known that no replica can mend them. If the ledger has such a link open, a [`Finish`]
//! comes before the deliveries.
//!
//! The ledger's log says how far this has come, and this group's does not. So a new leader just begins again.

mod delivery;
mod finish;

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use sb_group::{Request, Response, Trouble};
use sb_protocol::{Certificate, Hash, LinkAt, Name};
use sb_replica::ProposalId;
use sb_store::Found;

use self::{delivery::Delivery, finish::Finish};
use super::after_override::unless_garbled;
use crate::{
    BuilderCommand, Link,
    leader::{Asked, Context, Ledgers},
    link::Break,
};

/// Links are read and certificates are made in line, so each ledger gets only one step in this time...
const STEP_MS: u64 = 10;
/// ...and a millisecond more for so many bundles of the link.
const BUNDLES_PER_MS: usize = 500;
/// A ledger that cannot answer yet is asked again after this long.
const RETRY_MS: u64 = 200;

enum Stage {
    /// Only a leader that can still commit knows that it has all the links.
    Confirming(ProposalId),
    /// It goes back through its own links. This one is the next, or 0 if there is none.
    Searching(u64),
    /// Each of these ledgers is to show what it has of the links with these numbers.
    Asking(Vec<(Name, Range<u64>, Next)>),
    Delivering,
}

/// Where the search of another ledger goes on.
#[derive(Clone, Copy)]
enum Next {
    /// With its sections below this height.
    Section(u64),
    /// With the certificates by which it has had parts restored, from this key.
    Restored(u64),
}

/// Where the lost parts of a link are listed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Record {
    Own,
    /// In the certificate that this ledger has settled.
    Settled(Name),
    /// In one by which this ledger has had parts restored, with its digest.
    Restored(Name, Hash),
}

/// What has become of one of the group's own links.
enum Read {
    Sound(Arc<Link>),
    Pruned,
    /// No replica has a sound copy.
    Damaged,
}

struct Search {
    ledger: Name,
    /// The ledger's.
    epoch: u64,
    stage: Stage,
    /// The link that the ledger has had all along, from which on its losses lie, once one has been found.
    floor: Option<u64>,
    /// Those that it has come to, latest first.
    breaks: Vec<Break>,
    /// The numbers of the links that it has found damaged for good, latest first.
    damaged: Vec<Range<u64>>,
    /// That of one of those, which the ledger has open.
    finish: Option<Finish>,
    /// The numbers of the links for which one was begun.
    tried: Vec<u64>,
    /// That of the link at hand. While searching, it is only asked what is lost.
    delivery: Option<Delivery>,
    /// What is yet to be delivered, by the link's number.
    found: BTreeMap<(u64, Record), Option<Certificate>>,
    /// The height at which each ledger has sealed a link that this group lacks.
    heights: BTreeMap<u64, BTreeMap<Name, u64>>,
    /// The uptime of the next step. `None` while an answer is awaited.
    due_ms: Option<u64>,
    /// How many bundles it could only name.
    named: usize,
    /// Whether there may be links that it cannot compare.
    has_gaps: bool,
}

#[derive(Default)]
pub(crate) struct LostParts {
    /// The ledgers that have asked, and whose search has yet to begin, each with its epoch.
    waiting: BTreeMap<Name, u64>,
    searches: BTreeMap<Name, Search>,
}

impl LostParts {
    /// `ledger` waits for what it has lost by the override into this `epoch`. It asks again in each slot.
    pub(crate) fn asked(&mut self, ledger: Name, epoch: u64) {
        if !self.searches.contains_key(&ledger) {
            self.waiting.insert(ledger, epoch);
        }
    }

    /// After a restart, the group may have forgotten links with any ledger that is not cleared.
    fn begin(&mut self, cx: &mut Context) {
        while !cx.core().has_uncleared()
            && let Some((ledger, epoch)) = self.waiting.pop_first()
            && let Some(proposal_id) = cx.propose(BuilderCommand::Confirm)
        {
            let search = Search {
                ledger,
                epoch,
                stage: Stage::Confirming(proposal_id),
                floor: None,
                breaks: Vec::new(),
                damaged: Vec::new(),
                finish: None,
                tried: Vec::new(),
                delivery: None,
                found: BTreeMap::new(),
                heights: BTreeMap::new(),
                due_ms: None,
                named: 0,
                has_gaps: false,
            };
            self.searches.insert(ledger, search);
        }
    }

    pub(crate) fn applied(&mut self, cx: &Context, proposal_id: Option<ProposalId>) {
        for (&ledger, search) in &mut self.searches {
            if matches!(search.stage, Stage::Confirming(awaited) if Some(awaited) == proposal_id) {
                (search.stage, search.due_ms) = (Stage::Searching(cx.core().last_link_of(ledger)), Some(0));
            }
        }
    }

    /// Returns the uptime of the next step.
    pub(crate) fn advance(&mut self, cx: &mut Context, ledgers: &mut Ledgers) -> u64 {
        self.begin(cx);
        let (now_ms, index) = (cx.host.uptime_ms(), cx.applied_index());
        for (&ledger, search) in &mut self.searches {
            if search.due_ms.is_some_and(|due_ms| due_ms <= now_ms) {
                let call = search.step(cx, ledgers);
                search.due_ms = call.is_none().then_some(now_ms + STEP_MS);
                if let Some(call) = call {
                    ledgers.call_once_confirmed(cx.host, index, call, Asked::LostParts(ledger));
                }
            }
        }
        self.searches.values().filter_map(|search| search.due_ms).fold(u64::MAX, u64::min)
    }

    /// Takes an answer `from` a ledger, in the search for what `ledger` has lost. After one that is of no use,
    /// the next step asks again.
    pub(crate) fn answered(
        &mut self,
        cx: &mut Context,
        ledger: Name,
        (from, request): (Name, &Request),
        response: Response,
    ) {
        let search = self.searches.get_mut(&ledger).expect("it was asked");
        let size = search.delivery.as_ref().map_or(0, Delivery::size);
        let is_of_use = match (unless_garbled(cx, from, response), &mut search.delivery) {
            (response, _) if search.finish.is_some() => {
                let is_answer = !matches!(response, Response::Trouble(Trouble::Unavailable));
                search.finish =
                    search.finish.take().and_then(|mut it| it.answered(cx, request, response).then_some(it));
                is_answer
            }
            // Or it has been overridden again, and then it will ask again.
            (Response::Done, _) if from == ledger => return drop(self.searches.remove(&ledger)),
            (response, Some(delivery)) => delivery.answered(cx, from, request, response),
            (Response::Trouble(Trouble::Unavailable), None) => false,
            (response, None) => search.shown(cx, response),
        };
        let pause_ms = if is_of_use { STEP_MS } else { RETRY_MS } + (size / BUNDLES_PER_MS) as u64;
        search.due_ms = Some(cx.host.uptime_ms() + pause_ms);
    }
}

/// The certificate in an answer to [`Request::RestoredFrom`], and the next key.
pub(crate) fn restored(response: Response) -> (Option<Certificate>, u64) {
    let Response::Restored { certificate, next } = response else { return (None, 0) };
    (certificate.map(|it| *it), next)
}

impl Search {
    /// The next call, if one can be made now.
    fn step(&mut self, cx: &mut Context, ledgers: &Ledgers) -> Option<(Name, Request)> {
        if let Some(delivery) = &mut self.delivery {
            let number = delivery.link.number;
            if let Some(question) = delivery.question() {
                return Some(question);
            } else if let Stage::Searching(_) = self.stage {
                self.found.extend(delivery.has_lost_parts().then_some(((number, Record::Own), None)));
                if delivery.is_older {
                    self.end_search(cx, number);
                }
            } else if delivery.has_lost_parts() {
                self.named += delivery.name_what_nobody_has();
                return delivery.next_call(cx, ledgers);
            }
            self.delivery = None;
        }
        match self.stage {
            Stage::Confirming(_) => {}
            Stage::Searching(0) => self.end_search(cx, 0),
            // The open link may yet be committed by a vote that the ledger has lost.
            Stage::Searching(number) if cx.core().undecided().is_some_and(|link| link.number == number) => {}
            Stage::Searching(number) => self.stage = Stage::Searching(self.search(cx, number)?),
            Stage::Asking(ref left) => match left.last().cloned() {
                None => self.stage = Stage::Delivering,
                // The inquiry may yet commit what the other ledgers have open.
                Some(_) if cx.core().in_question().is_some() => {}
                Some((other, numbers, next)) => {
                    let retired = cx.retired_replicas();
                    let request = match next {
                        Next::Section(height) => Request::SectionBefore { height, numbers, retired },
                        Next::Restored(key) => Request::RestoredFrom { key, numbers, retired },
                    };
                    return Some((other, request));
                }
            },
            Stage::Delivering => {
                if self.finish.is_none() && !self.damaged.is_empty() {
                    self.begin_finish(cx, &ledgers.pulse(self.ledger)?.open);
                }
                if let Some(finish) = &self.finish {
                    return Some(finish.next_call(cx));
                }
                let Some((&(number, _), settled)) = self.found.first_key_value() else {
                    return Some((self.ledger, self.end()));
                };
                match settled {
                    Some(settled) => {
                        let to = (self.ledger, self.epoch);
                        let heights = self.heights.get(&number).cloned().unwrap_or_default();
                        self.delivery = Some(Delivery::of_lost_link(to, settled.clone(), heights));
                    }
                    None => {
                        if let Read::Damaged = self.read(cx, number)? {
                            self.damaged.push(number..number + 1);
                            self.ask_others(cx, std::iter::once(number..number + 1));
                        }
                    }
                }
                self.found.pop_first();
            }
        }
        None
    }

    /// The ledger takes back no part while it has that `open`.
    fn begin_finish(&mut self, cx: &Context, open: &[LinkAt]) {
        let is_damaged = |link: &&LinkAt| self.damaged.iter().any(|it| it.contains(&link.number));
        let mut damaged = open.iter().filter(|it| it.group == cx.group).filter(is_damaged);
        if let Some(&link) = damaged.find(|it| !self.tried.contains(&it.number)) {
            self.tried.push(link.number);
            self.finish = Some(Finish::new(self.ledger, link, self.found.values().flatten()));
        }
    }

    /// Looks at the link with this `number`, and returns that of the next. `None` if it has to be mended first.
    fn search(&mut self, cx: &mut Context, number: u64) -> Option<u64> {
        let read = self.read(cx, number)?;
        if let Read::Sound(link) = read {
            self.breaks.extend(link.last_break_on(self.ledger));
            self.breaks.dedup_by_key(|it| it.after);
            return Some(link.before_on(self.ledger));
        }
        let before = cx.core().link_history(cx.store()).number_before(number);
        if let Read::Damaged = read {
            let end = self.damaged.pop_if(|it| it.start == number + 1).map_or(number + 1, |it| it.end);
            self.damaged.push(before + 1..end);
            // The ledger's losses may begin in those links, or before them.
            self.floor = None;
        }
        Some(before)
    }

    /// `None` if the link has to be mended first.
    fn read(&mut self, cx: &mut Context, number: u64) -> Option<Read> {
        match cx.core().link_history(cx.store()).get(number) {
            Ok(Found::Present(link)) => {
                self.delivery = Delivery::of_own_link((self.ledger, self.epoch), link.clone());
                Some(Read::Sound(link))
            }
            Ok(_) => {
                self.has_gaps |= self.is_among_losses() || !matches!(self.stage, Stage::Searching(_));
                Some(Read::Pruned)
            }
            Err(error) => {
                let is_lost = cx.is_beyond_mending(&error);
                cx.report(error);
                // A bundle that all its ledgers have lost is then on no record.
                self.has_gaps |= is_lost;
                is_lost.then_some(Read::Damaged)
            }
        }
    }

    /// Whether the search is in the end of a chain that the ledger has lost, and not only at a break.
    fn is_among_losses(&self) -> bool {
        self.floor.is_none_or(|floor| self.found.keys().next().is_some_and(|&(number, _)| number < floor))
    }

    /// The ledger has lost nothing of the link with this `number`, or of its history before it.
    fn end_search(&mut self, cx: &Context, number: u64) {
        let floor = self.floor.filter(|_| !self.is_among_losses()).unwrap_or(number);
        self.floor = Some(floor);
        if let Some(last) = self.breaks.last().filter(|it| (1..number).contains(&it.before)) {
            return self.stage = Stage::Searching(last.before);
        }
        let is_at_break = |numbers: &Range<u64>| {
            self.breaks.iter().any(|it| it.before < numbers.end && numbers.start < it.after)
        };
        let lost = cx.core().once_in_question().filter(|numbers| floor < numbers.end || is_at_break(numbers));
        let unread: Vec<_> = lost.chain(self.damaged.iter().cloned()).collect();
        // A bundle that all its ledgers have lost too is on no record.
        self.has_gaps |= cx.core().once_in_question().any(|numbers| floor < numbers.end);
        self.ask_others(cx, unread.into_iter());
    }

    /// Has each other ledger show what it has of the links with these `numbers`.
    fn ask_others(&mut self, cx: &Context, numbers: impl Iterator<Item = Range<u64>>) {
        let others = || cx.network.ledgers.iter().map(|it| it.name).filter(|&it| it != self.ledger);
        let left =
            numbers.flat_map(|it| others().map(move |other| (other, it.clone(), Next::Section(u64::MAX))));
        self.stage = Stage::Asking(left.collect());
    }

    /// Takes one step back in another ledger's chain.
    fn shown(&mut self, cx: &Context, response: Response) -> bool {
        let Stage::Asking(left) = &mut self.stage else { return false };
        let (other, numbers, next) = left.last_mut().expect("it was asked");
        if let Next::Restored(key) = next {
            let (certificate, next) = restored(response);
            let found = certificate
                .map(|it| ((it.link.number, Record::Restored(*other, it.digest(cx.network.name))), Some(it)));
            self.found.extend(found);
            *key = next;
            left.pop_if(|_| next == 0);
            return true;
        }
        let height = match response {
            Response::NoSectionFrom(from) => from,
            Response::Section(section) if section.link.number >= numbers.start => {
                let link = section.link;
                // A part that is open there may be committed, and no inquiry has waited for it to be settled.
                let is_open = section.open.iter().any(|part| part.ledgers.contains(&self.ledger));
                if is_open && self.damaged.iter().any(|it| it.contains(&link.number)) {
                    return false;
                }
                if let Some(settled) = section.settled {
                    self.found.insert((link.number, Record::Settled(*other)), Some(settled));
                    self.heights.entry(link.number).or_default().insert(*other, link.height);
                }
                link.height
            }
            _ => 0,
        };
        // Nothing lies before the first block.
        *next = if height <= 1 { Next::Restored(u64::MAX) } else { Next::Section(height) };
        true
    }

    fn end(&self) -> Request {
        let Self { ledger, epoch, named, .. } = *self;
        if self.has_gaps {
            tracing::error!(%ledger, epoch, named, "it may have lost more parts: links are pruned or damaged, or were lost here too");
        } else {
            tracing::warn!(%ledger, epoch, named, "all its lost parts are delivered or named");
        }
        Request::Delivered { epoch }
    }
}

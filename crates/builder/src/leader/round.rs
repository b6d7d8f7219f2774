//! The leader's slot: read, simulate, open, offer, and gather the votes.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use hashbrown::{HashMap, HashSet};
use sb_execution::{Key, Rules, Scratch};
use sb_host::Point;
use sb_protocol::{BundleId, CheckedBundle, Name, sabotage::Bug};
use sb_service::{CallId, Core, Request, Response};

use super::{
    Asked, Context, Ledgers,
    room::Rooms,
    simulation::{LedgerCopy, Simulated, Wanted, simulate},
    staging::Staging,
};
use crate::QueueCommand;

/// A slot whose reads are out.
struct Reading {
    bundles: Vec<(u64, Arc<CheckedBundle>)>,
    awaited: BTreeMap<Name, Arc<dyn Rules>>,
    /// Every ledger that was asked, and so still expects a word.
    asked: Vec<Name>,
    copies: HashMap<Name, LedgerCopy>,
}

/// A link whose candidates are out.
struct Voting {
    slot: u64,
    awaited: BTreeSet<Name>,
    /// The uptime at which to stop waiting. `None` once the close is on its way through the log.
    close_at_ms: Option<u64>,
    calls: Vec<CallId>,
}

pub(super) struct Round {
    /// The last slot that was begun, or passed over.
    slot: u64,
    reading: Option<Reading>,
    /// Whether a link is on its way through the log.
    opening: bool,
    voting: Option<Voting>,
    /// This slot's other calls, which lose their point when the next begins.
    calls: Vec<CallId>,
    /// The bundles that depended on others, by the ledger on which they did.
    held: BTreeMap<Name, Vec<BundleId>>,
    all_held: HashSet<BundleId>,
    pub(super) rooms: Rooms,
}

impl Round {
    pub(super) fn new(cx: &Context) -> Self {
        Self {
            slot: cx.core().last_slot(),
            reading: None,
            opening: false,
            voting: None,
            calls: Vec::new(),
            held: BTreeMap::new(),
            all_held: HashSet::new(),
            rooms: Rooms::default(),
        }
    }

    /// Whether it is in the midst of a slot's work.
    pub(super) fn is_busy(&self) -> bool {
        self.reading.is_some() || self.opening
    }

    pub(super) fn is_held(&self, id: &BundleId) -> bool {
        self.all_held.contains(id)
    }

    pub(super) fn advance(&mut self, cx: &mut Context, ledgers: &mut Ledgers, staging: &Staging) -> u64 {
        let read_ms = cx.network.timing().read_ms;
        let mut wake_ms = self.collect_votes(cx, ledgers);
        let now = cx.slot();
        if now > self.slot && !self.is_busy() {
            if cx.since_ms(now) >= read_ms {
                self.begin(cx, ledgers, now, false);
            } else if cx.core().may_open() {
                self.begin(cx, ledgers, now, true);
            } else {
                wake_ms = wake_ms.min(cx.uptime_at(now, read_ms));
            }
        }
        let is_over = |reading: &mut Reading| reading.awaited.is_empty() || cx.since_ms(self.slot) >= read_ms;
        if let Some(reading) = self.reading.take_if(is_over) {
            self.open(cx, ledgers, reading, staging);
        }
        if self.reading.is_some() {
            wake_ms = wake_ms.min(cx.uptime_at(self.slot, read_ms));
        }
        wake_ms.min(cx.uptime_at(now + 1, 0))
    }

    /// Asks each ledger that is up for the keys of the bundles in line, and tells the others, or
    /// all if the slot is not `in_time`, not to wait.
    fn begin(&mut self, cx: &mut Context, ledgers: &mut Ledgers, slot: u64, in_time: bool) {
        self.slot = slot;
        self.calls.drain(..).for_each(|call| drop(ledgers.cancel(call)));
        let network = cx.network;
        let names = || network.ledgers.iter().map(|ledger| ledger.name);
        let up = names().filter(|&name| in_time && ledgers.leader(cx.host, name).is_some());
        let mut wanted: HashMap<_, _> = up.filter_map(|name| Some((name, Wanted::new(cx, name)?))).collect();

        let mut bundles = Vec::new();
        self.rooms.start_slot();
        for (turn, bundle) in cx.core().free() {
            let touched = bundle.bundle.ledgers();
            let may_run = !bundle.id.is_expired_at(slot * network.slot_ms)
                && touched.iter().all(|it| wanted.contains_key(it));
            if may_run && self.rooms.take(&touched) {
                touched.iter().for_each(|&name| wanted.get_mut(&name).expect("it is up").add(bundle, name));
                bundles.push((turn, bundle.clone()));
            }
        }

        let mut awaited = BTreeMap::new();
        for name in names() {
            if let Some(Wanted { rules, keys, .. }) =
                wanted.remove(&name).filter(|_| self.rooms.has_taken(name))
            {
                self.calls.push(ledgers.call(cx.host, name, Request::Read { slot, keys }, Asked::Read));
                awaited.insert(name, rules);
            } else {
                self.pass(cx, ledgers, name);
            }
        }
        let asked = awaited.keys().copied().collect();
        self.reading = Some(Reading { bundles, awaited, asked, copies: HashMap::new() });
    }

    fn pass(&mut self, cx: &mut Context, ledgers: &mut Ledgers, ledger: Name) {
        self.calls.push(ledgers.call(cx.host, ledger, Request::Pass { slot: self.slot }, Asked::Pass));
    }

    pub(super) fn was_read(&mut self, ledger: Name, keys: &[Key], response: Response) {
        let Some(reading) = &mut self.reading else { return };
        let (Some(rules), Response::Base { base, views }) = (reading.awaited.remove(&ledger), response)
        else {
            return;
        };
        if let Some(state) = Scratch::new(keys, views).filter(|_| base.slot == self.slot) {
            reading.copies.insert(ledger, LedgerCopy { rules, base, state });
        }
    }

    fn open(&mut self, cx: &mut Context, ledgers: &mut Ledgers, reading: Reading, staging: &Staging) {
        let Reading { bundles, awaited, asked, copies } = reading;
        awaited.into_keys().for_each(|late| self.rooms.missed(late));
        let (slot, read_ms, now_ms) = (self.slot, cx.since_ms(self.slot), cx.host.uptime_ms());
        let Simulated { linked, bases, failed, held } =
            simulate(&bundles, copies, |id| staging.is_staged(id, now_ms));
        if !bundles.is_empty() {
            let simulated_ms = cx.since_ms(slot);
            cx.host.observe("read_ms", read_ms);
            cx.host.observe("simulated_ms", simulated_ms);
        }

        let unused: Vec<_> = asked.into_iter().filter(|ledger| !bases.contains_key(ledger)).collect();
        if !linked.is_empty() {
            self.opening = true;
            cx.propose(QueueCommand::Open { slot, turns: linked, bases });
        }
        if !failed.is_empty() {
            cx.propose(QueueCommand::Fail(failed));
        }
        unused.into_iter().for_each(|ledger| self.pass(cx, ledgers, ledger));
        held.iter().for_each(|(&ledger, ids)| self.rooms.leave_over(ledger, ids.len()));
        self.all_held = held.values().flatten().copied().collect();
        self.held = held;
    }

    pub(super) fn opened(&mut self, cx: &mut Context, ledgers: &mut Ledgers) {
        self.opening = false;
        let opened_ms = cx.since_ms(self.slot);
        cx.host.observe("opened_ms", opened_ms);
        cx.host.reach(Point::AfterOpen);
        self.collect_votes(cx, ledgers);
    }

    /// Offers the open link if that has not been done, whoever opened it, and closes it when due.
    fn collect_votes(&mut self, cx: &mut Context, ledgers: &mut Ledgers) -> u64 {
        let open = cx.core().undecided().map(|link| link.id.slot);
        if let Some(over) = self.voting.take_if(|voting| Some(voting.slot) != open)
            && !Bug::LinkOpenBundle.is_planted()
        {
            over.calls.into_iter().for_each(|call| drop(ledgers.cancel(call)));
        }
        let Some(slot) = open else { return u64::MAX };
        let voting = self.voting.get_or_insert_with(|| offer(cx, ledgers, slot));
        if voting.close_at_ms.take_if(|due_ms| cx.host.uptime_ms() >= *due_ms).is_some()
            && !Bug::LinkOpenBundle.is_planted()
        {
            mem::take(&mut voting.awaited).into_iter().for_each(|late| self.rooms.missed(late));
            cx.propose(QueueCommand::Close { slot });
        }
        voting.close_at_ms.unwrap_or(u64::MAX)
    }

    pub(super) fn voted(
        &mut self,
        cx: &mut Context,
        ledgers: &mut Ledgers,
        (ledger, slot, parts): (Name, u64, &[BundleId]),
        response: Response,
    ) {
        self.voting.as_mut().map(|voting| voting.awaited.remove(&ledger));
        let Response::Vote(vote) = response else {
            self.rooms.missed(ledger);
            cx.propose(QueueCommand::Vote { slot, ledger, vote: None });
            return;
        };
        self.rooms.kept_up(ledger);
        self.rooms.leave_over(ledger, vote.vetoes.len());
        // What another group's bundles got first may be gone for good, too.
        let mut doubtful = self.held.remove(&ledger).unwrap_or_default();
        doubtful.extend(vote.vetoes.iter().filter_map(|&(index, _)| parts.get(index as usize)));
        cx.propose(QueueCommand::Vote { slot, ledger, vote: Some(vote) });

        if let Some(mut wanted) = Wanted::new(cx, ledger).filter(|_| !doubtful.is_empty()) {
            doubtful
                .retain(|id| cx.core().pending(id).inspect(|bundle| wanted.add(bundle, ledger)).is_some());
            let look = Request::Look { keys: wanted.keys, patient: true };
            self.calls.push(ledgers.call(cx.host, ledger, look, Asked::Judge(doubtful)));
        }
    }
}

/// Hands out the candidates of the open link that have no vote in the log.
fn offer(cx: &mut Context, ledgers: &mut Ledgers, slot: u64) -> Voting {
    let offers: Vec<_> = cx.core().undecided().expect("a link is open").offers().collect();
    let (half, mut awaited, mut calls) = (offers.len().div_ceil(2), BTreeSet::new(), Vec::new());
    for (ledger, base, parts) in
        offers.into_iter().filter(|(ledger, ..)| cx.network.ledger(*ledger).is_some())
    {
        calls.push(ledgers.call(cx.host, ledger, Request::Offer { base, parts }, Asked::Offer));
        awaited.insert(ledger);
        if awaited.len() == half {
            cx.host.reach(Point::MidOffer);
        }
    }
    // A link found in the log may be long overdue, and its votes are still worth a short wait.
    let timing = cx.network.timing();
    let close_at_ms =
        cx.uptime_at(slot, timing.close_ms).max(cx.host.uptime_ms() + timing.close_ms - timing.grace_ms);
    Voting { slot, awaited, close_at_ms: Some(close_at_ms), calls }
}

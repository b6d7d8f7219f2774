//! The leader's slot: read, simulate, open, offer, and gather the votes.

pub(crate) mod clock;
pub(crate) mod deferrals;
pub(crate) mod draft;
pub(crate) mod failures;
pub(crate) mod liveness;
pub(crate) mod simulation;

use std::{collections::BTreeMap, mem};

use hashbrown::HashSet;
use sb_group::{BUNDLE_LOG, CallId, Pulse, Request, Response};
use sb_host::Point;
use sb_protocol::{Base, BundleId, LinkAt, Load, Name, Timing, Veto, sabotage::Bug};

use self::{
    deferrals::{Account, Deferrals, credited},
    draft::{Draft, Drafted, ReadSet},
    failures::Failures,
    liveness::Liveness,
    simulation::{LedgerCopy, Moment, Recheck, Simulated, simulate},
};
use super::{
    Asked, Context, Ledgers,
    certificates::is_in_arrears,
    overload::{admission::Admission, caps::Caps, extension::DeadlineExtension, held::Held},
    staging::Staging,
};
use crate::{BuilderCommand, CheckedVote, Offer, Opening};

/// How much weight is drafted between two looks at what has arrived.
const DRAFT_STEP: usize = 8192;
/// The same once their slot is due.
const DUE_DRAFT_STEP: usize = 4 * DRAFT_STEP;

/// A slot whose reads are out.
struct Reading {
    /// By place in the draft.
    awaited: BTreeMap<usize, ReadSet>,
    copies: Vec<Option<LedgerCopy>>,
    /// Every ledger that was asked, and so still expects a word.
    asked: Vec<Name>,
    /// After a change of leader, the staging that it held up is awaited too. So many bundles are past that.
    staged_through: Option<usize>,
    /// As [`Draft::awaited`].
    awaited_credits: HashSet<Account>,
}

/// A link whose candidates are out.
struct Voting {
    number: u64,
    /// With the size of each one's candidate.
    awaited: BTreeMap<Name, usize>,
    /// The uptime at which to stop waiting. `None` once the close is on its way through the log.
    close_at_ms: Option<u64>,
    /// The size of the largest candidate, and the uptime at which the last vote came.
    largest: usize,
    voted_ms: u64,
    calls: Vec<CallId>,
}

pub(crate) struct Slot {
    /// The last slot that was begun, or passed over, and its deadlines.
    slot: u64,
    timing: Timing,
    /// Its bundles. They are kept until the link is decided, so that freeing them is not in its way.
    bundles: Vec<Drafted>,
    /// Their weight, but for those that are tried again.
    weight: usize,
    reading: Option<Reading>,
    /// Whether a link is on its way through the log.
    opening: bool,
    /// The open link, if there is one, was in the state at this index.
    opened_at: u64,
    voting: Option<Voting>,
    /// This slot's other calls, which lose their point when the next begins.
    calls: Vec<CallId>,
    pub(crate) failures: Failures,
    pub(crate) held: Held,
    pub(crate) deferrals: Deferrals,
    extension: DeadlineExtension,
    /// For how long the link waited for one last vote, of a ledger that had less to do than another.
    /// That is the ledger's slowness and not the link's size, so it must not shrink the links of the others.
    straggled_ms: u64,
    /// How much weight the last whole draft left out because of one ledger. Each has its own bound.
    passed_over: usize,
    pub(crate) admission: Admission,
    pub(crate) liveness: Liveness,
    caps: Caps,
    next: Draft,
    /// The ledgers for whose reads this slot has waited beyond the usual time.
    late_readers: Vec<Name>,
}

impl Slot {
    pub(crate) fn new(cx: &Context) -> Self {
        Self {
            slot: cx.core().last_slot(),
            timing: cx.network.timing(),
            bundles: Vec::new(),
            weight: 0,
            reading: None,
            opening: false,
            opened_at: cx.applied_index(),
            voting: None,
            calls: Vec::new(),
            failures: Failures::default(),
            held: Held::default(),
            deferrals: Deferrals::default(),
            extension: DeadlineExtension::default(),
            straggled_ms: 0,
            passed_over: 0,
            admission: Admission::default(),
            liveness: Liveness::new(cx),
            caps: Caps::default(),
            next: Draft::default(),
            late_readers: Vec::new(),
        }
    }

    /// The weight that one slot decides in time.
    pub(crate) fn per_slot(&self) -> usize {
        self.caps.link
    }

    /// The weight in line for the next link.
    pub(crate) fn in_line(&self, cx: &Context) -> usize {
        let is_forming = self.reading.is_some() || self.opening;
        let in_link = if is_forming { self.weight } else { cx.core().linked_weight() };
        cx.core().weight().saturating_sub(in_link + self.passed_over + self.held.weight())
    }

    /// Some bundles of the open link are void, and keep their turns: ahead of all drafted since.
    pub(crate) fn draft_anew(&mut self) {
        self.next = Draft::default();
    }

    pub(crate) fn decided(&mut self, cx: &mut Context, slot: u64) {
        let decided_ms = cx.since_ms(slot);
        let percent = decided_ms.saturating_sub(mem::take(&mut self.straggled_ms)) * 100 / cx.network.slot_ms;
        self.caps.decided(self.weight, percent);
        if self.next.read_sets.iter().any(|read_set| read_set.left_over.total() > 0) {
            // The votes have raised the ledgers' caps.
            self.next = Draft::default();
        }
        cx.host.observe("decided_ms", decided_ms);
        cx.host.reach(Point::AfterDecide);
    }

    pub(crate) fn advance(&mut self, cx: &mut Context, ledgers: &mut Ledgers, staging: &mut Staging) -> u64 {
        let now = cx.slot();
        if self.slot > now + 1 {
            // The time has gone back, and nothing will come of the slot that was begun.
            (self.slot, self.reading) = (now, None);
        }
        let mut wake_ms = self.collect_votes(cx, ledgers).min(cx.uptime_at(now + 1, 0));
        if cx.host.uptime_ms() < self.liveness.blind_until_ms(cx) {
            return wake_ms.min(self.liveness.blind_until_ms(cx));
        }
        if self.reading.is_none() && !self.opening {
            let is_drafted = self.draft(cx, ledgers, staging, &mut wake_ms);
            if now > self.slot {
                wake_ms = wake_ms.min(self.begin_if_due(cx, ledgers, now, is_drafted));
            }
        }
        if let Some(until_ms) = self.reads_awaited_until_ms(cx, ledgers, staging) {
            return cx.uptime_at(self.slot, until_ms);
        }
        let Some(reading) = self.reading.take() else { return wake_ms };
        self.open(cx, ledgers, reading, staging);
        for (ledger, ids) in staging.take_to_screen(cx.core()) {
            self.judge(cx, ledgers, ledger, ids, Moment::Settled);
        }
        0
    }

    /// How far into the slot to go on waiting, if its reads are out and not over.
    fn reads_awaited_until_ms(&mut self, cx: &Context, ledgers: &Ledgers, staging: &Staging) -> Option<u64> {
        let (Reading { awaited, copies, staged_through, .. }, liveness) =
            (self.reading.as_mut()?, &self.liveness);
        if liveness.has_just_met(cx) {
            staged_through.get_or_insert(0);
        }
        if awaited.is_empty() {
            let through = staged_through.as_mut()?;
            let was_read =
                |it: &Drafted| it.parts.iter().all(|&(place, _)| copies[usize::from(place)].is_some());
            let is_awaited = |it: &Drafted| was_read(it) && staging.is_on_its_way(&it.id);
            *through += self.bundles[*through..].iter().position(is_awaited)?;
        }
        let since_ms = cx.since_ms(self.slot);
        let has_hope =
            || awaited.is_empty() || awaited.values().any(|it| liveness.has_hope_for(cx, ledgers, it.ledger));
        Some(self.timing.reads_end_ms(since_ms >= self.timing.read_ms && has_hope()))
            .filter(|&until_ms| since_ms < until_ms)
    }

    /// Drafts some more, and says whether that was the whole line. Drafting keeps out of the way of an
    /// open link for the first half of its slot. Any longer, and a late link would cost the next its slot.
    fn draft(&mut self, cx: &Context, ledgers: &Ledgers, staging: &mut Staging, wake_ms: &mut u64) -> bool {
        match cx.core().undecided() {
            None => (self.bundles, self.weight) = (Vec::new(), 0),
            Some(link) if cx.since_ms(link.slot) < cx.network.slot_ms / 2 => {
                *wake_ms = cx.uptime_at(link.slot, cx.network.slot_ms / 2).min(*wake_ms);
                return false;
            }
            Some(_) => {}
        }
        let is_up = |ledger| self.liveness.expects(cx, ledgers, ledger) && !is_in_arrears(cx, ledger);
        let step = if cx.slot() > self.slot { DUE_DRAFT_STEP } else { DRAFT_STEP };
        let is_drafted = self.next.extend(cx, (&is_up, &self.caps, &self.held), staging, step);
        if is_drafted {
            self.passed_over = self.next.passed_over;
        } else {
            *wake_ms = 0;
        }
        is_drafted
    }

    /// Begins `slot` once its draft is whole, or at the last moment with what there is of it. Returns
    /// when to look again.
    fn begin_if_due(&mut self, cx: &mut Context, ledgers: &mut Ledgers, slot: u64, is_drafted: bool) -> u64 {
        let (timing, since_ms) = (cx.network.timing(), cx.since_ms(slot));
        let is_patient = self.liveness.has_just_met(cx);
        let last_moment_ms = timing.reads_end_ms(is_patient);
        // A busy leader's turn comes a little after that moment, and a large draft still has time then.
        let read_ms = cx
            .network
            .timing_with(DeadlineExtension::least_ms(self.next.weight + self.held.weight()))
            .reads_end_ms(is_patient);
        let may_begin = cx.core().may_open() && since_ms < read_ms.min(timing.grace_ms).max(last_moment_ms);
        if may_begin && (is_drafted || since_ms >= last_moment_ms) {
            let draft = mem::take(&mut self.next);
            draft
                .read_sets
                .iter()
                .for_each(|read_set| self.admission.left_over(read_set.ledger, read_set.left_over));
            self.begin(cx, ledgers, slot, draft);
        } else if since_ms >= last_moment_ms {
            self.begin(cx, ledgers, slot, Draft::default());
        }
        cx.uptime_at(slot, last_moment_ms)
    }

    /// Asks each ledger of the draft that is up for its keys, and tells the others not to wait.
    fn begin(&mut self, cx: &mut Context, ledgers: &mut Ledgers, slot: u64, draft: Draft) {
        let Draft { bundles, read_sets, weight, awaited: awaited_credits, .. } = draft;
        let up = read_sets.iter().filter(|read_set| ledgers.leader(cx.host, read_set.ledger).is_some());
        let singles =
            up.filter_map(|read_set| Some(ledgers.pulse(read_set.ledger)?.pending)).max().unwrap_or(0);
        let extra_ms = self.extension.grant_ms(cx.network, weight + self.held.weight(), singles);
        (self.slot, self.timing) = (slot, cx.network.timing_with(extra_ms));
        (self.bundles, self.weight) = (bundles, weight);
        self.late_readers.clear();
        self.calls.drain(..).for_each(|call| drop(ledgers.cancel(call)));

        let copies = read_sets.iter().map(|_| None).collect();
        let is_wanted = |read_set: &ReadSet| {
            read_set.footprint.has_parts() && self.liveness.expects(cx, ledgers, read_set.ledger)
        };
        let awaited: BTreeMap<_, _> =
            read_sets.into_iter().enumerate().filter(|(_, it)| is_wanted(it)).collect();
        for (&place, read_set) in &awaited {
            let read = Request::Read { slot, keys: read_set.footprint.keys().to_vec(), close_ms: extra_ms };
            self.calls.push(ledgers.call(cx.host, read_set.ledger, read, Asked::Read(place)));
        }
        let asked: Vec<_> = awaited.values().map(|read_set| read_set.ledger).collect();
        for ledger in cx.network.ledgers.iter().filter(|ledger| !asked.contains(&ledger.name)) {
            self.pass(cx, ledgers, ledger.name);
        }
        self.reading = Some(Reading { awaited, copies, asked, staged_through: None, awaited_credits });
    }

    fn pass(&mut self, cx: &mut Context, ledgers: &mut Ledgers, ledger: Name) {
        self.calls.push(ledgers.call(cx.host, ledger, Request::Pass { slot: self.slot }, Asked::Pass));
    }

    pub(crate) fn was_read(&mut self, cx: &Context, (ledger, place): (Name, usize), response: Response) {
        if matches!(response, Response::Base { .. }) && cx.since_ms(self.slot) < self.timing.last_read_ms {
            self.liveness.read_in_time(ledger);
        }
        let Some(reading) = &mut self.reading else { return };
        let Some(ReadSet { rules, footprint, load, .. }) = reading.awaited.remove(&place) else { return };
        self.late_readers.extend((cx.since_ms(self.slot) > self.timing.read_ms).then_some(ledger));
        if let Response::Base { base, views, checksums } = response
            && base.slot == self.slot
            && let Some(state) = footprint.fill(views.clone())
        {
            reading.copies[place] = Some(LedgerCopy {
                ledger,
                rules,
                base,
                state,
                shown: sb_execution::Reading { views, checksums },
            });
        } else {
            // A ledger whose time is ahead misses every read, and its bundles must not fill the line.
            self.caps.missed(ledger, load.total());
            self.admission.left_over(ledger, load);
        }
    }

    fn open(&mut self, cx: &mut Context, ledgers: &mut Ledgers, reading: Reading, staging: &Staging) {
        let Reading { awaited, mut copies, asked, mut awaited_credits, .. } = reading;
        for late in awaited.values() {
            self.caps.missed(late.ledger, late.load.total());
            self.liveness.left_out(late.ledger);
            self.admission.left_over(late.ledger, late.load);
        }
        let (slot, read_ms, now_ms) = (self.slot, cx.since_ms(self.slot), cx.host.uptime_ms());
        self.extension.note_reads(read_ms);
        let start_ms = cx.start_ms(slot);
        let may_link = |id: &BundleId| !id.is_expired_at(start_ms) && staging.is_staged(id, now_ms);
        // Bundles that are likely to be void again must not hold what others want.
        let is_doubtful = |copy: &Option<LedgerCopy>| {
            copy.as_ref().is_some_and(|it| self.liveness.keeps_missing(cx, it.ledger))
        };
        let doubtful: Vec<_> = copies.iter().map(is_doubtful).collect();
        if doubtful.contains(&true) {
            self.bundles.sort_by_key(|it| it.parts.iter().any(|&(place, _)| doubtful[usize::from(place)]));
        }
        let Simulated { linked, chained, bases, mut failed, blocked, short } =
            simulate(&self.bundles, &mut copies, may_link, |id| cx.core().may_chain(id));
        if !short.is_empty() && copies.iter().any(Option::is_none) {
            let is_unread =
                |it: &&Drafted| it.parts.iter().any(|&(place, _)| copies[usize::from(place)].is_none());
            awaited_credits
                .extend(self.bundles.iter().filter(is_unread).flat_map(|it| credited(&it.bundle.bundle)));
        }
        self.deferrals.grant(&short, &awaited_credits);
        failed.retain(|part| !self.deferrals.has(&part.id));
        if !self.bundles.is_empty() {
            let simulated_ms = cx.since_ms(slot);
            cx.host.observe("read_ms", read_ms);
            cx.host.observe("simulated_ms", simulated_ms);
        }

        // Its cap may be full of bundles that wait for another ledger, and then no vote will raise it.
        for idle in copies.iter().flatten().filter(|copy| !bases.contains_key(&copy.ledger)) {
            self.caps.kept_up(idle.ledger);
        }
        let unused: Vec<_> = asked.into_iter().filter(|ledger| !bases.contains_key(ledger)).collect();
        if !linked.is_empty() {
            self.opening = true;
            chained.iter().for_each(|_| cx.host.reach(Point::Chained));
            cx.propose(BuilderCommand::Open(Opening { slot, turns: linked, chained, bases }));
        } else {
            // Bundles that cannot land yet may fill the draft, and then no decision will widen it.
            self.caps.decided(self.weight, cx.since_ms(slot) * 100 / cx.network.slot_ms);
        }
        if cx.network.has_time_to_confirm_bases() {
            self.failures.fail(cx, ledgers, failed);
        } else {
            let mut by_ledger = BTreeMap::<_, Vec<_>>::new();
            failed.into_iter().for_each(|part| by_ledger.entry(part.ledger).or_default().push(part.id));
            by_ledger.into_iter().for_each(|(ledger, ids)| self.judge(cx, ledgers, ledger, ids, Moment::Now));
        }
        self.held.replace(&blocked);
        for ledger in unused {
            self.pass(cx, ledgers, ledger);
            if let Some(copy) = copies.iter().flatten().find(|copy| copy.ledger == ledger) {
                self.fail_if_held(cx, ledgers, ledger, copy.base);
            }
        }
    }

    /// Asks `ledger` about the bundles that have had their last try, once it has opened all that it will of
    /// this slot's link. An earlier link may hold their own void parts, so that must be settled there.
    fn fail_if_held(&mut self, cx: &mut Context, ledgers: &mut Ledgers, ledger: Name, base: Base) {
        let is_other = |link: &LinkAt| link.group == cx.group && link.height != base.height;
        let has_settled =
            |pulse: &Pulse| pulse.height >= base.height.saturating_sub(1) && !pulse.open.iter().any(is_other);
        if ledgers.pulse(ledger).is_some_and(has_settled) {
            let ids = self.held.take_out_of_tries(ledger);
            self.judge(cx, ledgers, ledger, ids, Moment::Open);
        }
    }

    fn judge(
        &mut self,
        cx: &mut Context,
        ledgers: &mut Ledgers,
        ledger: Name,
        ids: Vec<BundleId>,
        moment: Moment,
    ) {
        if let Some(doubtful) = Recheck::new(cx, ledger, ids, moment) {
            self.calls.push(ledgers.call(cx.host, ledger, doubtful.request(), Asked::Judge(doubtful)));
        }
    }

    pub(crate) fn opened(&mut self, cx: &mut Context, ledgers: &mut Ledgers) {
        (self.opening, self.opened_at, self.next) = (false, cx.applied_index(), Draft::default());
        let opened_ms = cx.since_ms(self.slot);
        cx.host.observe("opened_ms", opened_ms);
        cx.host.reach(Point::AfterOpen);
        self.collect_votes(cx, ledgers);
    }

    /// Offers the open link if that has not been done, whoever opened it, and closes it when due.
    fn collect_votes(&mut self, cx: &mut Context, ledgers: &mut Ledgers) -> u64 {
        let open = cx.core().undecided().map(|link| link.number);
        if let Some(over) = self.voting.take_if(|voting| Some(voting.number) != open)
            && !Bug::LinkOpenBundle.is_planted()
        {
            over.calls.into_iter().for_each(|call| drop(ledgers.cancel(call)));
        }
        // A ledger would hold for good the parts of a link that this leader's group does not have, or could lose.
        let may_offer = cx.confirmed_index() >= self.opened_at;
        let Some(number) = open.filter(|_| may_offer) else { return u64::MAX };
        let voting = self.voting.get_or_insert_with(|| offer(cx, ledgers, self.timing));
        if voting.close_at_ms.take_if(|due_ms| cx.host.uptime_ms() >= *due_ms).is_some()
            && !Bug::LinkOpenBundle.is_planted()
        {
            for (late, parts) in mem::take(&mut voting.awaited) {
                self.caps.missed(late, parts);
                self.liveness.missed(cx, late);
            }
            cx.propose(BuilderCommand::Close { number });
        }
        voting.close_at_ms.unwrap_or(u64::MAX)
    }

    pub(crate) fn voted(
        &mut self,
        cx: &mut Context,
        ledgers: &mut Ledgers,
        staging: &mut Staging,
        (ledger, number, base, parts): (Name, u64, Base, &[BundleId]),
        response: Response,
    ) {
        if let Some(voting) = &mut self.voting
            && let Some(size) = voting.awaited.remove(&ledger)
        {
            let now_ms = cx.host.uptime_ms();
            let waited_ms = now_ms - mem::replace(&mut voting.voted_ms, now_ms);
            self.straggled_ms =
                if voting.awaited.is_empty() && size < voting.largest { waited_ms } else { 0 };
        }
        let Some(vote) = checked_vote(cx, ledger, number, response) else {
            self.caps.missed(ledger, parts.len());
            self.liveness.missed(cx, ledger);
            // Another group's offer may have cut this link's grace short. Then it must not wait for them again.
            self.late_readers
                .drain(..)
                .filter(|&late| late != ledger)
                .for_each(|late| self.liveness.left_out(late));
            cx.propose(BuilderCommand::Vote { number, ledger, vote: None });
            return;
        };
        self.caps.kept_up(ledger);
        self.liveness.voted(ledger);
        // Any other veto fails its bundle, which then takes no room from new ones.
        let put_off = vote.vetoes().iter().filter(|it| it.1 == Veto::NotNow).count();
        self.admission.left_over(ledger, Load::ordinary(put_off));
        // What another group's bundles got first may be gone for good, too.
        let mut ids = self.held.take_blocked_on(ledger);
        ids.retain(|id| !self.deferrals.has(id));
        for (id, veto) in vote.vetoes().iter().map(|&(index, veto)| (parts[index as usize], veto)) {
            tracing::debug!(target: BUNDLE_LOG, %id, %ledger, link = number, ?veto, "vetoed");
            ids.push(id);
            if let Some(bundle) = cx.core().bundle(&id).filter(|_| veto == Veto::NotNow) {
                staging.put_off(ledger, bundle);
            }
        }
        cx.propose(BuilderCommand::Vote { number, ledger, vote: Some(vote) });
        self.fail_if_held(cx, ledgers, ledger, base);
        self.judge(cx, ledgers, ledger, ids, Moment::Settled);
    }
}

fn checked_vote(cx: &Context, ledger: Name, number: u64, response: Response) -> Option<CheckedVote> {
    let Response::Vote { vote, .. } = response else { return None };
    cx.core().recent(number)?.check_vote(cx.network, ledger, vote).or_else(|| {
        tracing::error!(%ledger, link = number, "refused a vote");
        None
    })
}

/// Hands out the candidates of the open link that have no vote in the log.
fn offer(cx: &mut Context, ledgers: &mut Ledgers, timing: Timing) -> Voting {
    let link = cx.core().undecided().expect("a link is open");
    let (number, slot, mut offers) = (link.number, link.slot, link.offers().collect::<Vec<_>>());
    // The largest takes longest to seal.
    offers.sort_by_key(|offer| std::cmp::Reverse(offer.parts.len()));
    let (half, mut awaited, mut calls) = (offers.len().div_ceil(2), BTreeMap::new(), Vec::new());
    for Offer { ledger, base, parts, chained } in offers {
        parts
            .iter()
            .for_each(|id| tracing::debug!(target: BUNDLE_LOG, %id, %ledger, link = number, "offered"));
        awaited.insert(ledger, parts.len());
        calls.push(ledgers.call(
            cx.host,
            ledger,
            Request::Offer { number, base, first: 0, parts, chained, last: true },
            Asked::Offer,
        ));
        if awaited.len() == half {
            cx.host.reach(Point::MidOffer);
        }
    }
    // A link found in the log may be long overdue, and its votes are still worth a short wait.
    // Or it may seem far ahead, to a new leader that has yet to hear the ledgers' time.
    let latest_ms = cx.host.uptime_ms() + timing.votes_ms;
    let close_at_ms = cx.uptime_at(slot, timing.votes_ms).clamp(latest_ms - timing.grace_ms, latest_ms);
    let (largest, voted_ms) = (awaited.values().copied().max().unwrap_or(0), cx.host.uptime_ms());
    Voting { number, awaited, close_at_ms: Some(close_at_ms), largest, voted_ms, calls }
}

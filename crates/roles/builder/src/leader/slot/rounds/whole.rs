//! A round that is its slot's *whole* link, as with several builder groups, in format 10, or with `round_ms = 0`.
//!
//! It is drafted, read, simulated, offered and decided like any other, and is always a review. What differs follows
//! from the ledgers, which then vote only when they seal, and seal once every builder group has offered or passed:
//!
//! - It begins with its slot, and goes by the [`Timing`] that the ledgers go by.
//! - Every ledger that gets no offer is told not to wait.
//! - A ledger that misses it has no second chance in that slot. So an election is waited for, and after a miss the
//!   ledger gets fewer parts.
//!
//! Journal: journal/one-way-to-make-a-link.md.

use std::collections::{BTreeMap, BTreeSet};

use sb_group::{CallId, Request};
use sb_protocol::{BundleId, Name, Timing};

use super::{
    super::{
        Slot, World,
        deferrals::drop_borrowers,
        draft::{Draft, Drafted, Lane},
        recheck::Moment,
        simulation::Simulation,
    },
    MAX_BLOCK_WEIGHT, Round, Rounds,
    patience::WEIGHT_PER_MS,
    questions::Question,
    reading::Reading,
};
use crate::leader::{Asked, Context, Ledgers};

/// Only drafting has a bundle staged again, so in a long slot the draft begins anew this often.
const MAX_DRAFT_AGE_MS: u64 = 4000;
/// A ledger that keeps missing still gets this weight.
const MIN_CAP: usize = 1024;
/// After slow reads, a link gets up to so many times as long for its bundles. A light load gets next to nothing more,
/// so that a ledger which is slow for another reason holds up nobody.
const SLOW_FACTOR: u64 = 3;
const MAX_SLOW_MS: u64 = 500;
/// A slot's deadlines move out by a millisecond for this many singles on the busiest of its ledgers, which must cut
/// them before it can be read. That number is a ledger's own word, so it never adds enough to make a link late.
const SINGLES_PER_MS: u64 = 250;
const MAX_SINGLES_MS: u64 = 150;

/// The times of a whole round, counted from its slot's start.
#[derive(Clone, Copy)]
pub(super) struct Deadlines {
    /// How much longer than usual it may take. Its reads tell the ledgers so.
    pub(super) extra_ms: u64,
    timing: Timing,
}

impl Deadlines {
    pub(super) fn new(cx: &Context, extra_ms: u64) -> Self {
        Self { extra_ms, timing: cx.network.timing_with(extra_ms) }
    }

    /// Those of a link that a new leader has found open. An earlier release may have made it of several batches.
    pub(super) fn of_found_link(cx: &Context) -> Self {
        Self::new(cx, (cx.core().linked_weight() / WEIGHT_PER_MS) as u64)
    }

    /// The uptime at which to give up on the votes for the link of `slot`, whose offers went out at `offered_ms`.
    pub(super) fn votes_end_ms(&self, cx: &Context, slot: u64, offered_ms: u64) -> u64 {
        // A link found in the log may be long overdue, and its votes are still worth a short wait.
        // Or it may seem far ahead, to a new leader that has yet to hear the ledgers' time.
        let latest_ms = offered_ms + self.timing.votes_ms;
        cx.uptime_at(slot, self.timing.votes_ms).clamp(latest_ms - self.timing.grace_ms, latest_ms)
    }
}

/// What lasts from one whole round to the next.
#[derive(Default)]
pub(super) struct Whole {
    /// The last slot that was begun, or passed.
    slot: u64,
    /// Those of its round, which a late answer is still judged by.
    pub(super) deadlines: Option<Deadlines>,
    /// The ledgers that still wait for a word in it, and the calls that have told the others not to.
    waiting: BTreeSet<Name>,
    passes: Vec<CallId>,
    /// The ledgers whose reads it has waited for beyond the usual time.
    late_readers: Vec<Name>,
    /// After a change of leader, the staging that it held up is awaited too. So many bundles are past that.
    staged_through: Option<usize>,
    /// Its ledgers that have no part to vote on, and where other groups' parts may take what its losers need. Each has
    /// the height of its block.
    unvoted: Vec<(Name, u64)>,
    /// How far into the last slot with a round its reads were over.
    read_ms: u64,
    /// The most weight for each ledger that has lately missed a link.
    caps: BTreeMap<Name, usize>,
}

impl Whole {
    /// For the slots after this one.
    pub(super) fn after(slot: u64) -> Self {
        Self { slot, ..Self::default() }
    }

    pub(super) fn cancel_passes(&mut self, ledgers: &mut Ledgers) {
        self.passes.drain(..).for_each(|call| drop(ledgers.cancel(call)));
    }

    pub(super) fn cap_on(&self, ledger: Name) -> usize {
        self.caps.get(&ledger).copied().unwrap_or(MAX_BLOCK_WEIGHT)
    }

    /// `ledger` was too late for parts of this `weight`. If that was too much for it, the next link would be no smaller,
    /// and nothing would ever land. But most misses are a fault, and the next slot must then take several slots' worth.
    /// So the first miss only brings the cap within reach, and each further one halves it.
    pub(super) fn missed(&mut self, ledger: Name, weight: usize) {
        self.caps.insert(ledger, (self.cap_on(ledger).min(16 * weight) / 2).max(MIN_CAP));
    }

    fn kept_up(&mut self, ledger: Name) {
        let cap = 2 * self.cap_on(ledger);
        self.caps.remove(&ledger);
        self.caps.extend((cap < MAX_BLOCK_WEIGHT).then_some((ledger, cap)));
    }

    /// Tells the ledgers not to wait for this group in this slot, but for those that `may_get_offer`.
    pub(super) fn pass(
        &mut self,
        World { cx, ledgers, .. }: &mut World,
        may_get_offer: impl Fn(Name) -> bool,
    ) {
        for ledger in self.waiting.extract_if(.., |&ledger| !may_get_offer(ledger)) {
            self.passes.push(ledgers.call(cx.host, ledger, Request::Pass { slot: self.slot }, Asked::Pass));
        }
    }

    /// Whether the present slot is yet to be begun or passed.
    pub(super) fn is_due(&self, cx: &Context) -> bool {
        cx.slot() > self.slot
    }

    /// Whether its reads wait for bundles to be staged.
    pub(super) fn awaits_staging(&self) -> bool {
        self.staged_through.is_some()
    }
}

impl Slot {
    /// Drafts the next slot's link, and begins it when due. Returns when to look again.
    pub(super) fn prepare_whole(&mut self, world: &mut World, rounds: &mut Rounds, is_between: bool) -> u64 {
        let (cx, slot, now_ms) = (&*world.cx, world.cx.slot(), world.cx.host.uptime_ms());
        // If the time has gone back, nothing more will come of the slot that was begun.
        if rounds.whole.slot > slot + 1 {
            rounds.whole.slot = slot;
        }
        // Drafting keeps out of the open link's way. Any longer, and a late link would cost the next its slot.
        let (is_due, half_ms) = (rounds.whole.is_due(cx), cx.network.slot_ms / 2);
        if !is_between && !is_due && cx.since_ms(slot) < half_ms {
            return cx.uptime_at(slot, half_ms);
        }
        if now_ms >= rounds.review_at_ms {
            rounds.review_at_ms = now_ms + MAX_DRAFT_AGE_MS;
            rounds.redraft(cx);
        }
        let is_drafted = self.draft_next(world, rounds, is_due);
        let wake_ms = if is_drafted { u64::MAX } else { 0 };
        if is_due { wake_ms.min(self.begin_whole(world, rounds, is_between, is_drafted)) } else { wake_ms }
    }

    /// Begins the present slot once its draft is whole, or at the last moment with what there is of it. If the last link
    /// is still open then, the slot is passed. Returns when to look again.
    fn begin_whole(
        &mut self,
        world: &mut World,
        rounds: &mut Rounds,
        is_between: bool,
        is_drafted: bool,
    ) -> u64 {
        let (cx, slot) = (&*world.cx, world.cx.slot());
        let (usual, since_ms, is_patient) =
            (cx.network.timing(), cx.since_ms(slot), self.liveness.has_just_met(cx));
        let last_moment_ms = usual.reads_end_ms(is_patient);
        // A busy leader's turn comes a little after that moment, and a large draft still has time then.
        let end_ms = cx.network.timing_with(self.work_ms(&rounds.next)).reads_end_ms(is_patient);
        let may_begin = is_between && since_ms < end_ms.min(usual.grace_ms).max(last_moment_ms);
        if since_ms < last_moment_ms && !(may_begin && is_drafted) {
            return cx.uptime_at(slot, last_moment_ms);
        }
        rounds.whole.cancel_passes(world.ledgers);
        let Whole { read_ms, caps, .. } = std::mem::take(&mut rounds.whole);
        let waiting = cx.network.ledgers.iter().map(|it| it.name).collect();
        rounds.whole = Whole { slot, waiting, read_ms, caps, ..Whole::default() };
        if may_begin {
            self.cancel_looks(world.ledgers);
            rounds.questions.give_up_on_the_late(world.ledgers, u64::MAX);
            self.begin_review(world, rounds);
            rounds.review_at_ms = 0;
        }
        let Rounds { whole, questions, .. } = rounds;
        whole.pass(world, |ledger| may_begin && questions.is_reading(ledger));
        0
    }

    /// The least time that the bundles of `draft` add to a slot's deadlines.
    fn work_ms(&self, draft: &Draft) -> u64 {
        ((draft.weight + self.held.weight() + draft.check_weight()) / WEIGHT_PER_MS) as u64
    }

    /// Those of a whole round that begins now, with the next draft.
    pub(super) fn deadlines(&self, World { cx, ledgers, .. }: &World, rounds: &Rounds) -> Deadlines {
        let lanes = rounds.next.lanes.iter().map(|it| it.copy.ledger);
        let up = lanes.filter(|&it| ledgers.leader(cx.host, it).is_some());
        let singles = up.filter_map(|ledger| Some(ledgers.pulse(ledger)?.pending)).max().unwrap_or(0);
        let work_ms = self.work_ms(&rounds.next);
        // Reads get half of what is added.
        let stretched_ms = (2 * rounds.whole.read_ms).min(SLOW_FACTOR * work_ms).min(MAX_SLOW_MS);
        let load_ms = work_ms.max(stretched_ms) + (singles / SINGLES_PER_MS).min(MAX_SINGLES_MS);
        // A base waits for a commit, as the link and the votes then do. The usual deadlines leave room for quick ones only.
        let base_ms = rounds.patience.usual_read_ms(cx);
        let slow_ms = if 2 * base_ms > cx.network.timing().read_ms { 2 * base_ms } else { 0 };
        Deadlines::new(cx, load_ms.max(slow_ms))
    }

    /// Learns that `ledger` has shown its base, whether or not the round has waited for that.
    pub(super) fn note_base(&mut self, cx: &Context, ledger: Name, question: Question) {
        let Rounds { whole, questions, .. } = &mut self.rounds;
        let Some(Deadlines { timing, .. }) = whole.deadlines else { return };
        let since_ms = cx.since_ms(whole.slot);
        if since_ms < timing.last_read_ms {
            self.liveness.read_in_time(ledger);
        }
        whole
            .late_readers
            .extend((since_ms > timing.read_ms && questions.awaits(question, ledger)).then_some(ledger));
    }

    /// The uptime until which the whole `round` goes on waiting for its reads, if it lacks anything.
    pub(super) fn whole_reads_end_ms(
        &self,
        World { cx, ledgers, staging }: &World,
        Rounds { whole, questions, .. }: &mut Rounds,
        Reading { round: Round { slot, draft, .. }, question, .. }: &Reading,
        Deadlines { timing, .. }: Deadlines,
    ) -> Option<u64> {
        if self.liveness.has_just_met(cx) {
            whole.staged_through.get_or_insert(0);
        }
        if !questions.awaits_any(*question) {
            let through = whole.staged_through.as_mut()?;
            let is_awaited = |it: &Drafted| it.is_known(&draft.lanes) && staging.is_on_its_way(&it.id);
            *through += draft.bundles[*through..].iter().position(is_awaited)?;
        }
        let has_hope = || {
            !questions.awaits_any(*question)
                || questions.awaited(*question).any(|it| self.liveness.has_hope_for(cx, ledgers, it))
        };
        let is_patient = cx.since_ms(*slot) >= timing.read_ms && has_hope();
        let extra_ms = if is_patient { self.liveness.catching_up_ms(cx) } else { 0 };
        Some(cx.uptime_at(*slot, timing.reads_end_ms(is_patient) + extra_ms))
    }

    /// Notes the ledgers that were too `late` for the reads of `draft`, or have turned them down.
    pub(super) fn end_whole_reads(&mut self, cx: &Context, whole: &mut Whole, draft: &Draft, late: &[Name]) {
        (whole.staged_through, whole.read_ms) = (None, cx.since_ms(whole.slot));
        late.iter().for_each(|&ledger| self.liveness.left_out(ledger));
        for Lane { copy, load, .. } in &draft.lanes {
            // A ledger whose time is ahead misses every read, and its bundles must not fill the line.
            if !copy.is_live() && whole.waiting.contains(&copy.ledger) {
                whole.missed(copy.ledger, load.total());
                self.admission.left_over(copy.ledger, *load);
            }
        }
    }

    /// Lets go of the ledgers on which the `simulation` of `draft` has linked nothing.
    pub(super) fn end_whole_simulation(
        &mut self,
        world: &mut World,
        whole: &mut Whole,
        draft: &Draft,
        simulation: &Simulation,
    ) {
        let has_rivals = world.cx.network.builders.len() > 1;
        if has_rivals {
            // Other groups may take what a blocked bundle's other parts need.
            simulation
                .other_parts_of_blocked(draft)
                .for_each(|(ledger, id)| self.held.judge_also_on(ledger, id));
        }
        let used = BTreeSet::from_iter(draft.lanes.iter().filter(|it| it.is_used).map(|it| it.copy.ledger));
        for Lane { copy, .. } in draft.lanes.iter().filter(|it| !it.is_used && it.copy.is_live()) {
            // Its cap may be full of bundles that wait for another ledger, and it gets no offer to keep up with.
            whole.kept_up(copy.ledger);
            whole.unvoted.extend(copy.base().filter(|_| has_rivals).map(|base| (copy.ledger, base.height)));
        }
        whole.pass(world, |ledger| used.contains(&ledger));
    }

    /// `ledger` has sealed without its so many `parts`, or has given no good vote.
    pub(super) fn whole_missed(&mut self, cx: &Context, whole: &mut Whole, ledger: Name, parts: usize) {
        whole.missed(ledger, parts);
        self.liveness.missed(cx, ledger);
        // Another group's offer may have cut this link's grace short. Then it must not wait for them again.
        whole
            .late_readers
            .drain(..)
            .filter(|&late| late != ledger)
            .for_each(|late| self.liveness.left_out(late));
    }

    /// `ledger` has voted, and has `vetoed` these.
    pub(super) fn whole_voted(
        &mut self,
        world: &mut World,
        whole: &mut Whole,
        ledger: Name,
        vetoed: Vec<BundleId>,
    ) {
        whole.kept_up(ledger);
        self.judge_losers(world, ledger, vetoed);
    }

    /// A look sees no hold before its block is sealed (B8). Where there is no vote, a pulse shows the seal.
    pub(super) fn judge_unvoted(&mut self, world: &mut World, whole: &mut Whole) {
        let is_sealed =
            |&mut (ledger, height): &mut _| world.ledgers.pulse(ledger).is_some_and(|it| it.height >= height);
        for (ledger, _) in Vec::from_iter(whole.unvoted.extract_if(.., is_sealed)) {
            self.judge_losers(world, ledger, Vec::new());
        }
    }

    /// Once `ledger` has sealed, judges the bundles that were blocked on it, and those that it has `vetoed`.
    fn judge_losers(&mut self, world: &mut World, ledger: Name, vetoed: Vec<BundleId>) {
        let mut ids = self.held.take_blocked_on(ledger);
        ids.retain(|id| !self.deferrals.has(id));
        // What another group's bundles got first may be gone for good, too.
        let pending = |id| Some((id, &world.cx.core().bundle(&id)?.bundle));
        let mut vetoed = Vec::from_iter(vetoed.into_iter().filter_map(pending));
        drop_borrowers(&mut vetoed);
        ids.extend(vetoed.into_iter().map(|(id, _)| id));
        self.judge(world, ledger, ids, Moment::Sealed);
    }
}

//! The leader's side of rounds. Each goes through three stages, and several may be in each.
//!
//! ```text
//! drafted -> reading -> logging -> open -> decided
//! ```
//!
//! A slot is cut into *beats* of `round_ms`. One round begins in each, as soon as the last is logged and a bundle is staged.
//! So a lone bundle waits for nothing, and under load each round takes in all that came while the last was read and logged.
//! No round waits for an earlier one's votes, or for a late read, unless there is [`contention`]. A round that links nothing
//! is not logged. Once a slot has no time for another round and all its rounds are decided, its link is ended.
//! A new leader carries on from the log. Journal: journal/rounds-that-do-not-wait.md.
//!
//! In format 11 the log has one open round at most. A network without rounds has one in each slot, which is its [`whole`]
//! link. The [`mode`] changes only between links.

mod contention;
mod line;
mod losers;
mod mode;
mod pacing;
mod patience;
mod questions;
mod reading;
mod voting;
mod whole;

use std::{
    collections::{BTreeMap, VecDeque},
    iter, mem,
};

use sb_group::{Request, Response};
use sb_host::Point;
use sb_protocol::{BundleId, Name, Reason, Status, sabotage::Bug};

pub(crate) use self::questions::Question;
use self::{
    contention::Contention,
    line::{Line, Until},
    losers::Losers,
    mode::Mode,
    patience::Patience,
    questions::{Answered, Questions},
    reading::Reading,
    voting::Voting,
    whole::{Deadlines, Whole},
};
use super::{
    DRAFT_STEP, DUE_DRAFT_STEP, Slot, World,
    answer_times::Times,
    draft::{Draft, Limits},
    errands::Errands,
    liveness::Liveness,
    recheck::Moment,
};
use crate::{
    BuilderCommand,
    leader::{Context, Ledgers, certificates::is_in_arrears},
};

/// The most that a round's bundles may weigh. It takes most of a slot on a busy machine.
const MAX_WEIGHT: usize = Request::MAX_LINK_WEIGHT / 4;
/// The same for one ledger's parts of a round, so that its backlog leaves room for the others. A ledger that has yet to
/// answer for so much is asked about no more.
const MAX_WEIGHT_ON_LEDGER: usize = MAX_WEIGHT / 2;
/// The same for its parts of all rounds of a slot, which bounds its block.
const MAX_BLOCK_WEIGHT: usize = Request::MAX_LINK_WEIGHT / 2;
/// A ledger that has turned down so many reads or offers is left out for the rest of the slot.
const MAX_REFUSALS: u8 = 2;
/// So is one that has missed or put off most of its parts, once those are so many. Their bundles' other parts are
/// void, and yet take room in the other ledgers' blocks.
const MAX_WASTED_PARTS: usize = 4096;
/// No round begins while so many young ones lack votes. More would only take cores from those, once the machines are full.
const MAX_YOUNG_ROUNDS: usize = 2;
/// Ledgers that have one part in this many of the weight may be slow for that reason alone, and get the time that they need.
const BUSY_PART: usize = 4;

/// A round that is under way. One that a new leader has found open has an empty draft.
#[derive(Default)]
struct Round {
    slot: u64,
    draft: Draft,
    /// The drafts that were simulated in the same turn, and share its entry.
    joined: Vec<Draft>,
    /// When its reads went out.
    begun_ms: u64,
    /// When its entry was proposed.
    proposed_ms: u64,
    /// Whether the next round waits until this one is logged. It waits for none that has fallen behind.
    is_new: bool,
    /// Whether it is the one round in a slot that tries all that [rests](Until::Review) again.
    is_review: bool,
    /// Whether any bundle has rested until then.
    has_rested: bool,
    /// Whether it waits for all its ledgers, and overlaps no other round. A bundle may be at its last try in it.
    runs_alone: bool,
    /// Its deadlines, if it is its slot's whole link.
    whole: Option<Deadlines>,
}

impl Round {
    fn drafts(&self) -> impl Iterator<Item = &Draft> {
        iter::once(&self.draft).chain(&self.joined)
    }

    fn weight(&self) -> usize {
        self.drafts().map(|it| it.weight).sum()
    }
}

/// What one ledger has had of the present slot.
#[derive(Default)]
struct Share {
    weight: usize,
    refusals: u8,
    /// The uptime of the last of those.
    refused_ms: u64,
    /// How many parts it has been offered, and how many of those it has accepted or vetoed for good.
    offered: usize,
    decided: usize,
}

impl Share {
    fn is_used_up(&self) -> bool {
        self.refusals >= MAX_REFUSALS
            || self.offered.saturating_sub(self.decided) > self.decided.max(MAX_WASTED_PARTS)
    }
}

/// What lasts from round to round. Moments are uptimes.
#[derive(Default)]
pub(crate) struct Rounds {
    /// Those whose reads are out, the oldest first.
    reading: Vec<Reading>,
    /// How many have begun.
    tickets: u64,
    /// Those whose entries are on their way through the log, in its order.
    logging: VecDeque<Round>,
    /// Those that are in the log and not yet wholly decided, by their numbers.
    open: BTreeMap<u64, (Round, Voting)>,
    /// Those that have been decided since a read went out, which may not show them, each with that uptime.
    decided: VecDeque<(u64, Round)>,
    mode: Mode,
    whole: Whole,
    line: Line,
    /// The draft for the next round, and if that is a review, the weight that has rested until then.
    next: Draft,
    rested: Option<usize>,
    review_at_ms: u64,
    slot: u64,
    shares: BTreeMap<Name, Share>,
    /// The slot and the beat in which the last round began, and those of the last attempt at one.
    begun: (u64, u64),
    attempted: (u64, u64),
    /// When the next round may begin, if the last is over by then.
    due_ms: u64,
    /// When the last offers went out.
    offered_ms: Option<u64>,
    /// How long the last rounds have kept the next from beginning.
    length: Times,
    /// The index of the entry that decided the last round. Its decisions leave once that is confirmed.
    decided_index: u64,
    /// The number of the link whose `End` is on its way through the log.
    ending: Option<u64>,
    contention: Contention,
    questions: Questions,
    patience: Patience,
    losers: Losers,
    decisions: Errands,
}

impl Rounds {
    /// Carries on with the links that the log has left, if any.
    pub(super) fn new(cx: &mut Context, ledgers: &mut Ledgers) -> Self {
        let (mode, whole) = (Mode::found(cx), Whole::after(cx.core().last_slot()));
        let mut rounds = Self { mode, whole, slot: cx.slot(), ..Self::default() };
        let mut decisions = Vec::new();
        for link in cx.core().unended_links() {
            decisions.extend(link.ledgers().flat_map(|(ledger, _)| link.decisions_for(ledger)));
        }
        let most = if Bug::NewLeaderResumesNewestOnly.is_planted() { 1 } else { usize::MAX };
        for open in cx.core().open_rounds().skip(cx.core().open_rounds().count().saturating_sub(most)) {
            let whole = rounds.is_whole().then(|| Deadlines::of_found_link(cx));
            let (begun_ms, runs_alone) = (cx.host.uptime_ms(), whole.is_some());
            let round = Round { slot: open.slot, begun_ms, runs_alone, whole, ..Round::default() };
            rounds.open.insert(open.number, (round, Voting::new(cx, open.number, None, Vec::new())));
            decisions.extend(
                open.ledgers().filter(|_| open.is_round()).filter_map(|(it, _)| open.certificate(it)),
            );
        }
        for decision in decisions {
            rounds.send_decision(cx, ledgers, decision);
        }
        rounds
    }

    /// The numbers of its rounds that are open in the log.
    pub(super) fn numbers(&self) -> impl Iterator<Item = u64> {
        self.open.keys().copied()
    }

    /// The rounds that are not yet in the log.
    fn unlogged(&self) -> impl Iterator<Item = &Round> {
        self.reading.iter().map(|it| &it.round).chain(&self.logging)
    }

    /// Whether no round is under way.
    fn is_idle(&self) -> bool {
        self.unlogged().next().is_none() && self.open.is_empty()
    }

    /// Whether the open link's last certificates should come soon, so that no instalment is worth its cost.
    pub(crate) fn is_on_time(&self, cx: &Context) -> bool {
        let mut whole = self.open.values().filter(|(it, _)| it.whole.is_some());
        whole.all(|(it, _)| cx.since_ms(it.slot) < cx.network.timing().grace_ms)
    }

    pub(super) fn finished(&mut self, outcomes: &[(BundleId, Status)]) {
        for (id, _) in outcomes {
            self.line.forget(id);
            self.losers.forget(id);
        }
        // Those that fail as held may be most of what has been drafted since their link was decided.
        let was_held =
            |(_, status): &(_, Status)| matches!(status, Status::Failed(it) if it.reason == Reason::Held);
        if self.is_whole() && outcomes.iter().any(was_held) {
            self.review_at_ms = 0;
        }
    }

    /// The entry that ends a link of rounds has been applied.
    pub(crate) fn ended(&mut self) {
        self.ending = None;
    }

    /// Whether `ledger` may be in the next round.
    fn is_up(&self, liveness: &Liveness, cx: &Context, ledgers: &Ledgers, ledger: Name) -> bool {
        let is_there = if self.is_whole() {
            liveness.expects(cx, ledgers, ledger)
        } else {
            ledgers.leader(cx.host, ledger).is_some()
                && !self.questions.is_late(ledger)
                && self.questions.weight_on(ledger) < MAX_WEIGHT_ON_LEDGER
                && self.shares.get(&ledger).is_none_or(|it| !it.is_used_up())
        };
        is_there && !is_in_arrears(cx, ledger)
    }

    /// The most that the next round's bundles may weigh.
    fn cap(&self) -> usize {
        if self.is_whole() { Request::MAX_LINK_WEIGHT } else { MAX_WEIGHT + self.room_for_rested() }
    }

    /// The same for their parts on `ledger`.
    fn cap_on(&self, ledger: Name) -> usize {
        if self.is_whole() {
            return self.whole.cap_on(ledger);
        }
        let used = self.shares.get(&ledger).map_or(0, |it| it.weight);
        MAX_BLOCK_WEIGHT.saturating_sub(used).min(MAX_WEIGHT_ON_LEDGER + self.room_for_rested())
    }

    /// Notes that `ledger` has given no use to a read or an offer of this `slot`, which went out at the uptime `asked_ms`.
    /// One mishap can cost it all the questions that are out, and counts once.
    fn refused(&mut self, cx: &Context, ledger: Name, (slot, asked_ms): (u64, u64)) {
        let share = self.shares.entry(ledger).or_default();
        if slot == self.slot && asked_ms >= share.refused_ms {
            (share.refusals, share.refused_ms) = (share.refusals.saturating_add(1), cx.host.uptime_ms());
        }
    }

    /// Gives up the draft of the next round, since bundles that are ahead of it in line are back.
    fn redraft(&mut self, cx: &Context) {
        let next = mem::take(&mut self.next);
        next.bundles.iter().for_each(|it| self.line.retry(cx, &it.id));
        if self.is_whole() {
            // It is a review, and has a slot in which to look at all the line.
            self.line.release_all(|until| !matches!(until, Until::Up(_) | Until::Cut(_)));
            self.line.renew();
        }
    }

    /// Frees what has waited for a new slot, or for a review.
    fn follow_time(&mut self, cx: &Context) {
        let slot = cx.slot();
        let mut released = 0;
        if mem::replace(&mut self.slot, slot) != slot {
            self.shares.clear();
            released += self.line.begin_slot(cx);
        }
        if !self.is_whole() && self.rested.is_none() && cx.host.uptime_ms() >= self.review_at_ms {
            released += *self.rested.insert(self.line.release(Until::Review, usize::MAX));
        }
        if released > 0 {
            self.redraft(cx);
        }
    }

    /// A review has room for what has rested, since only there can a bundle use up its tries.
    fn room_for_rested(&self) -> usize {
        self.rested.unwrap_or(0).min(MAX_BLOCK_WEIGHT)
    }
}

impl Slot {
    /// The weight in line for the next round.
    pub(crate) fn in_line(&self, cx: &Context) -> usize {
        let in_round: usize = self.rounds.unlogged().map(Round::weight).sum();
        // Between the reviews of other rounds, those that are held are parked.
        let held = if self.rounds.is_whole() { self.held.weight() } else { 0 };
        cx.core()
            .weight()
            .saturating_sub(in_round + cx.core().linked_weight() + self.rounds.line.passed_over() + held)
    }

    /// Does what is due, and returns when to look again.
    pub(super) fn advance_rounds(&mut self, world: &mut World, rounds: &mut Rounds) -> u64 {
        rounds.follow_time(world.cx);
        rounds.questions.give_up_on_the_silent(world.cx, world.ledgers);
        if rounds.open.is_empty() && rounds.decided_index <= world.cx.confirmed_index() {
            rounds.patience.note_votes_confirmed(world.cx);
        }
        if Bug::LinkOpenBundle.is_planted() && !rounds.open.is_empty() && rounds.whole.is_due(world.cx) {
            (rounds.open, rounds.reading, rounds.questions, rounds.line, rounds.next) = Default::default();
        }
        // The oldest first, so that offers leave in the order in which ledgers take them.
        let (mut open, mut wake_ms) = (mem::take(&mut rounds.open), u64::MAX);
        for (round, voting) in open.values_mut() {
            wake_ms = wake_ms.min(self.collect_round_votes(world, rounds, round, voting));
        }
        rounds.open = open;
        wake_ms = wake_ms.min(self.await_reads(world, rounds));
        self.judge_unvoted(world, &mut rounds.whole);
        rounds.follow_mode(world);
        let blind_until_ms = self.liveness.blind_until_ms(world.cx);
        wake_ms.min(if rounds.reading.iter().any(|it| it.round.is_new) {
            u64::MAX
        } else if world.cx.host.uptime_ms() < blind_until_ms {
            blind_until_ms
        } else if rounds.is_whole() {
            self.prepare_whole(world, rounds, rounds.is_idle())
        } else {
            self.prepare_round(world, rounds)
        })
    }

    /// Whether the next round is a review in which a bundle may have its last try.
    fn next_runs_alone(&self, rounds: &Rounds) -> bool {
        rounds.rested.is_some_and(|weight| self.held.is_crowded(weight))
    }

    /// Drafts the next round, and begins it or ends a link when that is due. Returns when to look again.
    fn prepare_round(&mut self, world: &mut World, rounds: &mut Rounds) -> u64 {
        let (now_ms, slot) = (world.cx.host.uptime_ms(), world.cx.slot());
        let next_ms = rounds.next_round_ms(world.cx, world.ledgers);
        rounds.due_ms = world.cx.uptime_at(slot, next_ms.unwrap_or(world.cx.network.slot_ms));
        if let Some(number) = rounds.link_to_end(world.cx, next_ms.is_some()) {
            rounds.ending = Some(number);
            world.cx.host.reach(Point::BeforeEnd);
            world.cx.propose(BuilderCommand::End { number });
            return 0;
        }

        let takes_turns = rounds.contention.is_high() || rounds.rested.is_some_and(|it| it > 0);
        let is_due = next_ms.is_some()
            && now_ms >= rounds.due_ms
            && rounds.is_between(world.cx)
            && rounds.young_rounds(world.cx) < MAX_YOUNG_ROUNDS
            && !(takes_turns && rounds.contention.is_settling(world.cx))
            && (rounds.is_idle() || !self.next_runs_alone(rounds));
        if is_due && rounds.next.bundles.is_empty() {
            let is_new_beat = mem::replace(&mut rounds.attempted, Rounds::beat(world.cx)) != rounds.attempted;
            if world.staging.take_news() | is_new_beat {
                rounds.line.renew();
            }
        }
        let is_drafted = self.draft_next(world, rounds, is_due);
        // What has just been drafted may be for a ledger that is too far for this slot.
        let is_due = is_due && rounds.next_round_ms(world.cx, world.ledgers).is_some();
        if is_due && (is_drafted || rounds.next.weight >= rounds.cap()) {
            if rounds.rested.is_some() {
                self.begin_review(world, rounds);
            } else if !rounds.next.bundles.is_empty() {
                self.begin_round(world, rounds, false);
            }
            if !rounds.is_between(world.cx) {
                return 0;
            }
        }
        let (cx, (_, beat)) = (&*world.cx, Rounds::beat(world.cx));
        let has_work = !rounds.next.bundles.is_empty()
            || !rounds.line.is_empty()
            || !rounds.reading.is_empty()
            || cx.core().unended().is_some();
        match (is_drafted, has_work) {
            (false, _) => 0,
            (_, true) => cx.uptime_at(slot, (beat + 1) * cx.round_ms().max(1)),
            _ => u64::MAX,
        }
    }

    /// Adds some more to the next draft, and says whether that was all that can be drafted for now.
    fn draft_next(&mut self, world: &mut World, rounds: &mut Rounds, is_due: bool) -> bool {
        if rounds.next.has_missed(|ledger| rounds.is_up(&self.liveness, world.cx, world.ledgers, ledger)) {
            rounds.redraft(world.cx);
        }
        let (World { cx, ledgers, staging }, mut line) = (world, mem::take(&mut rounds.line));
        let mut next = mem::take(&mut rounds.next);
        let is_up = |ledger| rounds.is_up(&self.liveness, cx, ledgers, ledger);
        let cap_on = |ledger| rounds.cap_on(ledger);
        // A whole round takes bundles that are on their way, since they have until its reads are over.
        let limits = Limits {
            needs_staging: !rounds.is_whole(),
            ..Limits::new(cx, &is_up, (rounds.cap(), &cap_on), &self.held)
        };
        let step = if is_due { DUE_DRAFT_STEP } else { DRAFT_STEP };
        let is_drafted = line.draft(cx, &limits, staging, (&mut next, is_due), step);
        (rounds.line, rounds.next) = (line, next);
        is_drafted
    }

    /// Does what is done once in a slot, and begins a round if there is anything to try.
    fn begin_review(&mut self, world: &mut World, rounds: &mut Rounds) {
        let cx = &mut *world.cx;
        // It keeps away from the slot's start, where rounds wait for the cuts.
        rounds.review_at_ms = cx.uptime_at(cx.slot() + 1, cx.network.slot_ms / 4);
        // A whole round has looked at the line anew, so its lanes have counted all that is left over.
        for (ledger, load) in rounds.line.left_over().filter(|_| !rounds.is_whole()) {
            if world.ledgers.leader(cx.host, ledger).is_some() {
                self.admission.left_over(ledger, load);
            }
        }
        rounds.next.lanes.iter().for_each(|lane| self.admission.left_over(lane.copy.ledger, lane.left_over));
        for (ledger, ids) in world.staging.take_to_screen(cx.core()) {
            rounds.losers.judge(world, ledger, ids, Moment::Screening);
        }
        if rounds.next.bundles.is_empty() {
            rounds.rested = None;
            self.held.replace(&[]);
        } else {
            self.begin_round(world, rounds, true);
        }
    }

    /// Takes the answer of `ledger` to a round's read or offer.
    pub(crate) fn round_answered(
        &mut self,
        world: &mut World,
        ledger: Name,
        question: Question,
        response: Response,
    ) {
        if matches!(response, Response::Base { .. } | Response::Checked { .. }) {
            self.note_base(world.cx, ledger, question);
        }
        if Bug::LinkOpenBundle.is_planted()
            && let Response::Vote { vote, covers } = &response
            && let Some(link) = world.cx.core().recent(world.cx.core().last_number().saturating_sub(1))
            && let vote @ Some(_) = link.check_vote(world.cx.network, ledger, vote.clone(), *covers)
        {
            let (number, votes) = (link.number, vec![(ledger, vote)]);
            world.cx.propose(BuilderCommand::Votes { number, votes, tells_first: false });
            return;
        }
        let rounds = &mut self.rounds;
        let Some((asked_ms, answered)) = rounds.questions.answered(ledger, question) else { return };
        // A ledger turns an offer down without a commit, so that would make a slow one look quick.
        if !matches!((question, &response), (Question::Offer(_), Response::Missed)) {
            rounds.patience.note_answer(world.cx, ledger, question, asked_ms);
        }
        match (answered, question) {
            (Answered::Late { decision }, _) => {
                // It may have taken the offer only after the decision had come.
                if let Some(decision) = decision.filter(|_| matches!(response, Response::RoundVote(_))) {
                    rounds.send_decision(world.cx, world.ledgers, *decision);
                }
            }
            (Answered::InTime, Question::Read(_)) => {
                let reading =
                    rounds.reading.iter_mut().find(|it| it.question == question).expect("it awaits this");
                let slot = reading.round.slot;
                if !reading.hear(world.cx, ledger, response, &rounds.patience) {
                    rounds.refused(world.cx, ledger, (slot, asked_ms));
                }
            }
            (Answered::InTime, Question::Offer(number)) => {
                rounds.open.get_mut(&number).expect("it awaits this").1.hear(world.cx, ledger, response);
            }
        }
    }
}

//! The leader's side of rounds, as a state machine.
//!
//! ```text
//! Between -> Reading -> Logging -> Voting -> Between
//! ```
//!
//! A slot is cut into *beats* of `round_ms`. One round begins in each, as soon as the last has its votes and a bundle is
//! staged. So a lone bundle waits for nothing, and under load each round takes in all that came during the last.
//! The next round is drafted while this one is voted on. A round that links nothing skips `Logging` and `Voting`.
//! Once a slot has no time for another round, its link is ended. A new leader carries on from the log.
//!
//! A network without rounds has one in each slot, which is its [`whole`] link. The [`mode`] changes only between links.

mod line;
mod losers;
mod mode;
mod patience;
mod reading;
mod stragglers;
mod voting;
mod whole;

use std::{collections::BTreeMap, mem};

use sb_group::{Request, Response};
use sb_host::Point;
use sb_protocol::{BundleId, Name, Reason, Status, sabotage::Bug};

use self::{
    line::{Line, Until},
    losers::Losers,
    mode::Mode,
    patience::Patience,
    stragglers::Stragglers,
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
    leader::{Context, Ledgers, certificates::is_in_arrears, staging::Need},
};

/// The most that a round's bundles may weigh. It takes most of a slot on a busy machine.
const MAX_WEIGHT: usize = Request::MAX_LINK_WEIGHT / 4;
/// The same for one ledger's parts of a round, so that its backlog leaves room for the others.
const MAX_WEIGHT_ON_LEDGER: usize = MAX_WEIGHT / 2;
/// The same for its parts of all rounds of a slot, which bounds its block.
const MAX_BLOCK_WEIGHT: usize = Request::MAX_LINK_WEIGHT / 2;
/// A ledger that has turned down so many reads or offers is left out for the rest of the slot.
const MAX_REFUSALS: u8 = 2;
/// So is one that has missed or put off most of its parts, once those are so many. Their bundles' other parts are
/// void, and yet take room in the other ledgers' blocks.
const MAX_WASTED_PARTS: usize = 4096;
/// Ledgers that have one part in this many of the weight may be slow for that reason alone, and get the time that they need.
const BUSY_PART: usize = 4;

#[derive(Default)]
enum Stage {
    #[default]
    Between,
    /// Its reads are out.
    Reading(Round),
    /// Its entry is on its way through the log.
    Logging(Round),
    /// It is in the log, and is not yet wholly decided.
    Voting(Round, Voting),
}

/// The round that is under way. One that a new leader has found open has an empty draft.
#[derive(Default)]
struct Round {
    slot: u64,
    draft: Draft,
    /// When its first reads went out, and its last.
    begun_ms: u64,
    asked_ms: u64,
    /// When its entry was proposed.
    proposed_ms: u64,
    /// Whether it is the one round in a slot that tries all that [rests](Until::Review) again.
    is_review: bool,
    /// Whether any bundle has rested until then. Such a one may be at its last try, so the round waits for all its
    /// ledgers, and overlaps no other.
    has_rested: bool,
    /// Whether it is the one round in a slot of a ledger that is always slow.
    has_slow_ledger: bool,
    /// Its deadlines, if it is its slot's whole link.
    whole: Option<Deadlines>,
}

/// What one ledger has had of the present slot.
#[derive(Default)]
struct Share {
    weight: usize,
    refusals: u8,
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
    stage: Stage,
    mode: Mode,
    whole: Whole,
    /// The last round, while the votes that commit all of it are on their way through the log. The next round's entry
    /// comes after theirs, so it need not wait for them.
    deciding: Option<(Round, Voting)>,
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
    /// When the others have had as much time as the last round with a ledger that is always slow has taken.
    slow_rest_until_ms: u64,
    /// When the next round may begin, if the last is over by then.
    due_ms: u64,
    /// How long the last rounds have taken until their votes were in.
    length: Times,
    /// The index of the entry that decided the last round. Its decisions leave once that is confirmed.
    decided_index: u64,
    /// Those of that round's ledgers that give verdicts.
    last_checked: Vec<Name>,
    /// Whether the last round's holds are likely to be in the way of the next.
    is_contended: bool,
    /// Whether `End` is on its way through the log.
    is_ending: bool,
    patience: Patience,
    stragglers: Stragglers,
    losers: Losers,
    decisions: Errands,
}

impl Rounds {
    /// Carries on with the link that the log has left, if any.
    pub(super) fn new(cx: &mut Context, ledgers: &mut Ledgers) -> Self {
        let (mode, whole) = (Mode::found(cx), Whole::after(cx.core().last_slot()));
        let mut rounds = Self { mode, whole, slot: cx.slot(), ..Self::default() };
        let open = cx.core().undecided();
        if let Some(open) = open {
            let whole = rounds.is_whole().then(|| Deadlines::of_found_link(cx));
            let round = Round { slot: open.slot, begun_ms: cx.host.uptime_ms(), whole, ..Round::default() };
            rounds.enter(Stage::Voting(round, Voting::new(cx, open.number, None)));
        }
        let Some(link) = cx.core().unended() else { return rounds };
        let decisions = link.ledgers().flat_map(|(ledger, _)| {
            link.decisions_for(ledger).chain(open.and_then(|round| round.certificate(ledger)))
        });
        for decision in Vec::from_iter(decisions) {
            rounds.send_decision(cx, ledgers, decision);
        }
        rounds
    }

    /// The only way into a stage. One that takes no answers awaits none, so an answer reaches only the stage that has asked.
    fn enter(&mut self, stage: Stage) {
        if matches!(stage, Stage::Between | Stage::Logging(_)) {
            self.patience.stop_waiting();
        }
        self.stage = stage;
    }

    /// The number of its round that is open in the log.
    pub(super) fn number(&self) -> Option<u64> {
        match (&self.deciding, &self.stage) {
            (Some((_, voting)), _) | (_, Stage::Voting(_, voting)) => Some(voting.number),
            _ => None,
        }
    }

    /// When the next round is likely to begin.
    pub(crate) fn need(&self, cx: &Context) -> Need {
        if self.is_whole() {
            let is_now = self.whole.is_due(cx) || self.whole.awaits_staging();
            return Need::Link { in_ms: if is_now { 0 } else { cx.until_next_slot_ms() } };
        }
        let length_ms = self.length.steady_ms();
        // A round is long when one of its ledgers is, and the next may not be. So this counts on the quickest way to the votes.
        let over_ms = match &self.stage {
            Stage::Between => 0,
            Stage::Reading(_) => cx.host.uptime_ms() + self.patience.two_commits_ms(),
            Stage::Logging(round) | Stage::Voting(round, _) => {
                round.proposed_ms + self.patience.two_commits_ms()
            }
        };
        Need::Round { in_ms: self.due_ms.max(over_ms).saturating_sub(cx.host.uptime_ms()), length_ms }
    }

    /// Whether the open link's last certificates should come soon, so that no instalment is worth its cost.
    pub(crate) fn is_on_time(&self, cx: &Context) -> bool {
        match &self.stage {
            Stage::Voting(Round { slot, whole: Some(_), .. }, _) => {
                cx.since_ms(*slot) < cx.network.timing().grace_ms
            }
            _ => true,
        }
    }

    pub(super) fn finished(&mut self, outcomes: &[(BundleId, Status)]) {
        for (id, _) in outcomes {
            self.line.forget(id);
            self.losers.forget(id);
            self.stragglers.forget(id);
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
        self.is_ending = false;
    }

    /// Whether `ledger` may be in the next round.
    fn is_up(&self, liveness: &Liveness, cx: &Context, ledgers: &Ledgers, ledger: Name) -> bool {
        let is_there = if self.is_whole() {
            liveness.expects(cx, ledgers, ledger)
        } else {
            ledgers.leader(cx.host, ledger).is_some()
                && !self.patience.is_late(ledger)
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

    /// Notes that `ledger` has given no use to a read or an offer. At the slot's end that is no fault of its own.
    fn refused(&mut self, ledger: Name) {
        let share = self.shares.entry(ledger).or_default();
        share.refusals = share.refusals.saturating_add(1);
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
            let used_up = |ledger| (ledger, Share { refusals: MAX_REFUSALS, ..Share::default() });
            self.shares = self.left_out_of_slot(cx).into_iter().map(used_up).collect();
            released += self.line.begin_slot();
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

    /// The present slot and beat.
    fn beat(cx: &Context) -> (u64, u64) {
        (cx.slot(), cx.since_ms(cx.slot()) / cx.round_ms().max(1))
    }

    /// How far into the present slot its next round may begin, unless it is to have none.
    fn next_round_ms(&self, cx: &Context, ledgers: &Ledgers) -> Option<u64> {
        let (now @ (slot, beat), core) = (Self::beat(cx), cx.core());
        let link = core.unended().filter(|_| !self.is_ending);
        let takes_rounds = match link {
            Some(link) => link.slot() == slot && link.has_room() && link.size() < Request::MAX_LINK_WEIGHT,
            // If the time has gone back, a slot may come again.
            None => !(slot..=slot + 1).contains(&core.last_slot()),
        };
        let since_ms = cx.since_ms(slot);
        let at_ms = if self.begun == now { (beat + 1) * cx.round_ms() } else { since_ms };
        let relays = self.next.lanes.iter().map(|it| ledgers.relays_to(it.copy.ledger)).max().unwrap_or(0);
        // An offer that comes after the seal is lost work. But if offers take most of a slot, its start is the best try,
        // unless the round's entry would queue behind the last link's end.
        let offer_ms = self.patience.until_offered_ms(cx, self.next.weight, relays);
        let slot_ms = cx.network.slot_ms;
        let is_in_time = at_ms + offer_ms < slot_ms || at_ms < slot_ms / 4 && !self.is_ending;
        (takes_rounds && Mode::wanted(cx) == Mode::Beats && is_in_time).then_some(at_ms)
    }
}

impl Slot {
    /// The weight in line for the next round.
    pub(crate) fn in_line(&self, cx: &Context) -> usize {
        let Rounds { stage, line, .. } = &self.rounds;
        let in_round = match stage {
            Stage::Reading(round) | Stage::Logging(round) => round.draft.weight,
            Stage::Between | Stage::Voting(..) => 0,
        };
        // Between the reviews of other rounds, those that are held are parked.
        let held = if self.rounds.is_whole() { self.held.weight() } else { 0 };
        cx.core().weight().saturating_sub(in_round + cx.core().linked_weight() + line.passed_over() + held)
    }

    /// Does what is due, and returns when to look again.
    pub(super) fn advance_rounds(&mut self, world: &mut World, rounds: &mut Rounds) -> u64 {
        rounds.follow_time(world.cx);
        rounds.patience.give_up_on_the_silent(world.cx, world.ledgers);
        if !matches!(rounds.stage, Stage::Voting(..)) && !rounds.is_deciding(world.cx) {
            rounds.patience.note_votes_confirmed(world.cx);
        }
        let (stage, wake_ms) = match mem::take(&mut rounds.stage) {
            Stage::Reading(round) => self.await_round_reads(world, rounds, round),
            Stage::Voting(..) if Bug::LinkOpenBundle.is_planted() && rounds.whole.is_due(world.cx) => {
                (rounds.patience, rounds.line, rounds.next) = Default::default();
                (Stage::Between, 0)
            }
            Stage::Voting(round, mut voting) => {
                let wake_ms = self.collect_round_votes(world, rounds, &round, &mut voting);
                if voting.is_sure() && !round.has_rested && round.whole.is_none() {
                    rounds.deciding = Some((round, voting));
                    (Stage::Between, wake_ms)
                } else {
                    (Stage::Voting(round, voting), wake_ms)
                }
            }
            stage @ (Stage::Between | Stage::Logging(..)) => (stage, u64::MAX),
        };
        rounds.enter(stage);
        self.judge_unvoted(world, &mut rounds.whole);
        rounds.follow_mode(world);
        let blind_until_ms = self.liveness.blind_until_ms(world.cx);
        let is_between = matches!(rounds.stage, Stage::Between);
        wake_ms.min(match rounds.stage {
            Stage::Reading(_) => u64::MAX,
            _ if world.cx.host.uptime_ms() < blind_until_ms => blind_until_ms,
            _ if rounds.is_whole() => self.prepare_whole(world, rounds, is_between),
            _ => self.prepare_round(world, rounds, is_between),
        })
    }

    /// Drafts the next round, and begins it or ends the link when that is due. Returns when to look again.
    fn prepare_round(&mut self, world: &mut World, rounds: &mut Rounds, is_between: bool) -> u64 {
        let (now_ms, slot) = (world.cx.host.uptime_ms(), world.cx.slot());
        let next_ms = rounds.next_round_ms(world.cx, world.ledgers);
        rounds.due_ms = world.cx.uptime_at(slot, next_ms.unwrap_or(world.cx.network.slot_ms));
        let unended = world.cx.core().unended().filter(|_| is_between && !rounds.is_ending);
        let unended = unended.filter(|_| rounds.begun != (0, 0) || !Bug::NewLeaderForgetsEnd.is_planted());
        // A link of the next slot shows only that the slots' time has just been corrected.
        if let Some(link) = unended.filter(|link| next_ms.is_none() && link.slot() != slot + 1) {
            let number = link.number();
            rounds.is_ending = true;
            world.cx.host.reach(Point::BeforeEnd);
            world.cx.propose(BuilderCommand::End { number });
            return 0;
        }

        let is_due =
            is_between && next_ms.is_some() && now_ms >= rounds.due_ms && !rounds.awaits_decisions(world.cx);
        if is_due && rounds.next.bundles.is_empty() {
            let is_new_beat = mem::replace(&mut rounds.attempted, Rounds::beat(world.cx)) != rounds.attempted;
            if world.staging.take_news() | is_new_beat {
                rounds.line.renew();
            }
        }
        let is_drafted = self.draft_next(world, rounds, is_due);
        // What has just been drafted may be for a ledger that is too far for this slot, or that is not yet settled.
        let is_due = is_due
            && rounds.next_round_ms(world.cx, world.ledgers).is_some()
            && !rounds.awaits_decisions(world.cx);
        if is_due && (is_drafted || rounds.next.weight >= rounds.cap()) {
            if rounds.rested.is_some() {
                self.begin_review(world, rounds);
            } else if !rounds.next.bundles.is_empty() {
                self.begin_round(world, rounds, false);
            }
            if !matches!(rounds.stage, Stage::Between) {
                return 0;
            }
        }
        let (cx, (_, beat)) = (&*world.cx, Rounds::beat(world.cx));
        let has_work =
            !rounds.next.bundles.is_empty() || !rounds.line.is_empty() || cx.core().unended().is_some();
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
        let mut next = mem::take(&mut rounds.next);
        let is_drafted = self.draft_round(world, rounds, &mut next, is_due);
        rounds.next = next;
        is_drafted
    }

    /// The same for any `draft`.
    fn draft_round(
        &mut self,
        world: &mut World,
        rounds: &mut Rounds,
        draft: &mut Draft,
        is_due: bool,
    ) -> bool {
        let (World { cx, ledgers, staging }, mut line) = (world, mem::take(&mut rounds.line));
        let is_up = |ledger| rounds.is_up(&self.liveness, cx, ledgers, ledger);
        let cap_on = |ledger| rounds.cap_on(ledger);
        // A whole round takes bundles that are on their way, since they have until its reads are over.
        let limits = Limits {
            needs_staging: !rounds.is_whole(),
            ..Limits::new(cx, &is_up, (rounds.cap(), &cap_on), &self.held)
        };
        let step = if is_due { DUE_DRAFT_STEP } else { DRAFT_STEP };
        let is_drafted = line.draft(cx, &limits, staging, (draft, is_due), step);
        rounds.line = line;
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
    pub(crate) fn round_answered(&mut self, world: &mut World, ledger: Name, response: Response) {
        if matches!(response, Response::Base { .. } | Response::Checked { .. }) {
            self.note_base(world.cx, ledger);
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
        let Some(answered) = rounds.patience.answered(world.cx, ledger) else { return };
        match (&mut rounds.stage, answered) {
            (_, patience::Answered::Late { decision }) => {
                // It may have taken the offer only after the decision had come.
                if let Some(decision) = decision.filter(|_| matches!(response, Response::RoundVote(_))) {
                    rounds.send_decision(world.cx, world.ledgers, *decision);
                }
            }
            (Stage::Reading(round), _) => {
                rounds.stragglers.note_progress(world.cx);
                if !reading::hear(world.cx, round, ledger, response) {
                    rounds.refused(ledger);
                }
            }
            (Stage::Voting(_, voting), _) => voting.hear(world.cx, ledger, response),
            (Stage::Between | Stage::Logging(..), _) => unreachable!("these stages await no ledger"),
        }
    }
}

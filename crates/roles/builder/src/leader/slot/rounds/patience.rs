//! How long a round waits for a ledger's answer, by what the ledgers and the group's own commits have lately taken.
//!
//! A ledger is slow only when it is far behind *the others*, by their [`AnswerTimes`]. While rounds overlap, waiting for it
//! holds up only its own bundles, so it gets the time that it needs. Journal: journal/rounds-that-do-not-wait.md.

use sb_protocol::Name;

use super::{
    super::answer_times::{AnswerTimes, Times},
    questions::{Question, Questions},
};
use crate::leader::Context;

/// A wait is this many times what it is taken from, beyond its least.
const FACTOR: u64 = 2;
/// A round takes about a millisecond to read and simulate this much weight...
const READ_WEIGHT_PER_MS: usize = 2000;
/// ...and a ledger is given one for this much.
pub(super) const WEIGHT_PER_MS: usize = 250;

/// Moments are uptimes.
#[derive(Default)]
pub(super) struct Patience {
    reads: AnswerTimes,
    votes: AnswerTimes,
    /// How long the group takes to commit an entry and have it confirmed.
    commit: Times,
    commits: u64,
    /// When the votes on the first round were proposed, until they are confirmed.
    first_votes_ms: Option<u64>,
}

impl Patience {
    /// `ledger` has now answered the `question` that it was asked at `asked_ms`.
    pub(super) fn note_answer(&mut self, cx: &Context, ledger: Name, question: Question, asked_ms: u64) {
        let times = if let Question::Read(_) = question { &mut self.reads } else { &mut self.votes };
        times.note(cx, ledger, cx.host.uptime_ms() - asked_ms);
    }

    pub(super) fn note_commit(&mut self, took_ms: u64) {
        // The first is all that there is to go by.
        if self.commits == 0 {
            self.commit.note(took_ms);
        }
        self.commit.note(took_ms);
        self.commits += 1;
    }

    /// A round's last votes have been proposed. If there has been only one commit, theirs shows whether that was a stall.
    pub(super) fn note_votes_proposed(&mut self, cx: &Context) {
        self.first_votes_ms = (self.commits == 1).then(|| cx.host.uptime_ms());
    }

    /// No round's votes are on their way through the log.
    pub(super) fn note_votes_confirmed(&mut self, cx: &Context) {
        if let Some(proposed_ms) = self.first_votes_ms.take() {
            self.note_commit(cx.host.uptime_ms() - proposed_ms);
        }
    }

    /// What half of the ledgers have lately taken to answer a read.
    pub(super) fn usual_read_ms(&self, cx: &Context) -> u64 {
        self.reads.usual_ms(cx, |_| None)
    }

    /// The same for a vote. That needs a commit, and before any ledger has shown how long that takes, the group's own does.
    fn usual_vote_ms(&self, cx: &Context) -> u64 {
        self.votes.usual_ms(cx, |_| None).max(self.commit.last_ms)
    }

    /// How long an answer to a read waits for the others, so that their bundles can share a round.
    pub(super) fn gathering_ms(&self, cx: &Context) -> u64 {
        cx.network.timing().straggler_ms + FACTOR * self.usual_read_ms(cx)
    }

    /// What `ledger` has lately taken to answer a read, but for one stall.
    pub(super) fn steady_read_ms(&self, cx: &Context, ledger: Name) -> u64 {
        self.reads.of(cx, ledger).map_or(0, Times::steady_ms)
    }

    /// How long after its offers a round has the votes of all ledgers that are well.
    pub(super) fn young_ms(&self, cx: &Context) -> u64 {
        cx.round_ms() + cx.round_ms().max(FACTOR * self.usual_vote_ms(cx))
    }

    /// Those of these `ledgers` that keep taking longer than that.
    pub(super) fn slow_voters(&self, cx: &Context, ledgers: impl Iterator<Item = Name>) -> Vec<Name> {
        let young_ms = self.young_ms(cx);
        ledgers.filter(|&it| self.votes.of(cx, it).is_some_and(|it| it.steady_ms() > young_ms)).collect()
    }

    /// The uptime at which to give up on those that were asked this `question` at `asked_ms`, for a round of this
    /// `weight`. It may move later meanwhile. A round that `is_in_the_way` of no other bundle waits for longest.
    pub(super) fn deadline_ms(
        &self,
        cx: &Context,
        (questions, question, asked_ms): (&Questions, Question, u64),
        weight: impl FnOnce() -> usize,
        is_in_the_way: impl FnOnce() -> bool,
    ) -> u64 {
        let (now_ms, timing) = (cx.host.uptime_ms(), cx.network.round_timing(cx.round_ms()));
        let (times, least_ms, floor_ms) = match question {
            Question::Read(_) => (&self.reads, timing.read_ms, 0),
            Question::Offer(_) => (&self.votes, timing.vote_ms, self.commit.last_ms),
        };
        if now_ms < asked_ms + least_ms {
            return asked_ms + least_ms;
        }
        let from_ms = asked_ms + (weight() / WEIGHT_PER_MS) as u64;
        let longest_ms = from_ms + timing.longest_ms + FACTOR * times.usual_ms(cx, |_| None).max(floor_ms);
        let own_ms =
            questions.awaited(question).filter_map(|it| times.of(cx, it)).map(Times::steady_ms).max();
        // One that is awaited counts for as long as it has been.
        let so_far_ms = times.usual_ms(cx, |it| questions.awaits(question, it).then_some(now_ms - asked_ms));
        let usual_ms = from_ms + least_ms + FACTOR * so_far_ms.max(floor_ms).max(own_ms.unwrap_or(0));
        if now_ms < usual_ms || is_in_the_way() { usual_ms.min(longest_ms) } else { longest_ms }
    }

    /// The same for the votes on a round that holds up no other. One late vote is enough to learn what a ledger needs.
    pub(super) fn overlapping_deadline_ms(
        &self,
        cx: &Context,
        (questions, question, asked_ms): (&Questions, Question, u64),
        weight: impl FnOnce() -> usize,
    ) -> u64 {
        let least_ms = asked_ms + cx.network.round_timing(cx.round_ms()).longest_ms;
        if cx.host.uptime_ms() < least_ms {
            return least_ms;
        }
        // One that has just become far has shown that only by its reads. A vote takes that round trip, and one to commit.
        let needs_ms =
            |it| self.votes.of(cx, it).map_or(0, |it| it.last_ms).max(FACTOR * self.steady_read_ms(cx, it));
        let own_ms = questions.awaited(question).map(needs_ms).max();
        // Its link's receipts wait too, and a ledger that is slower still cannot cut a block in a slot.
        let own_ms = own_ms.unwrap_or(0).min(cx.network.slot_ms / FACTOR);
        least_ms + (weight() / WEIGHT_PER_MS) as u64 + FACTOR * (self.usual_vote_ms(cx) + own_ms)
    }

    /// Whether a round of this `slot`, which began at the uptime `begun_ms`, may still reach ledgers that are `away_ms`
    /// away if it is logged now.
    pub(super) fn may_be_in_time(&self, cx: &Context, (slot, begun_ms): (u64, u64), away_ms: u64) -> bool {
        let (since_ms, slot_ms) = (cx.since_ms(slot), cx.network.slot_ms);
        if slot > cx.slot() + 1 {
            return false;
        }
        if since_ms.saturating_sub(cx.host.uptime_ms() - begun_ms) <= slot_ms / 4 {
            // The next slot would be no better. Where a slot is too short for the network, its blocks stay open for longer.
            return since_ms < slot_ms.max(cx.network.timing().overtime_ms);
        }
        since_ms + self.commit.steady_ms() + away_ms < slot_ms
    }

    /// About how long it takes at best to commit an entry.
    pub(super) fn commit_ms(&self) -> u64 {
        self.commit.steady_ms()
    }

    /// How long a round of this `weight` is likely to take from its start until the ledgers have its offers, if
    /// they are reached through so many `relays`.
    pub(super) fn until_offered_ms(&self, cx: &Context, weight: usize, relays: usize) -> u64 {
        let work_ms = self.commit.steady_ms() + (weight / READ_WEIGHT_PER_MS) as u64;
        // The read, its answer and the offer each pass every relay.
        let detour_ms = 3 * relays as u64 * cx.network.delay_ms;
        // A read that has waited for a cut says nothing of the way.
        let timing = cx.network.round_timing(cx.round_ms());
        let way_ms = (FACTOR * self.usual_read_ms(cx)).min(timing.read_ms).max(timing.to_offer_ms);
        FACTOR * work_ms + way_ms + detour_ms
    }
}

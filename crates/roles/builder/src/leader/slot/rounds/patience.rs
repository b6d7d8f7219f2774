//! How long a round waits for a ledger's answer.
//!
//! Giving up on an answer throws work away, and waiting for it holds up the bundles of all other ledgers. So a ledger is
//! late only when it is far behind *the others*, by their [`AnswerTimes`]. Journal: journal/rounds.md.
//!
//! A late ledger is left out until it has answered after all. That answer shows how long it needs. One that is always
//! slower than the others gets that time, but only in one round of each slot.

use std::{collections::BTreeMap, mem};

use sb_group::CallId;
use sb_protocol::{Certificate, Name};

use super::super::answer_times::{AnswerTimes, MEMORY_MS, Times};
use crate::leader::{Context, Ledgers};

/// A wait is this many times what it is taken from, beyond its least.
const FACTOR: u64 = 2;
/// A round takes about a millisecond to read and simulate this much weight...
const READ_WEIGHT_PER_MS: usize = 2000;
/// ...and a ledger is given one for this much.
pub(super) const WEIGHT_PER_MS: usize = 250;

/// What a ledger has been asked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Question {
    Read,
    Offer,
}

/// When an answer has come.
pub(super) enum Answered {
    InTime,
    /// After its round had gone on without it. That round has made this `decision` for the ledger, if any.
    Late {
        decision: Option<Box<Certificate>>,
    },
}

struct Asked {
    question: Question,
    call: CallId,
    at_ms: u64,
}

/// Moments are uptimes.
#[derive(Default)]
pub(super) struct Patience {
    /// A ledger has one question at a time. These are the ones that the present step waits for...
    awaited: BTreeMap<Name, Asked>,
    /// ...and these the ones that it has given up on, each with its round's decision once there is one.
    late: BTreeMap<Name, (Asked, Option<Box<Certificate>>)>,
    /// By [`Question`].
    times: [AnswerTimes; 2],
    /// How long the group takes to commit an entry and have it confirmed.
    commit: Times,
    commits: u64,
    /// When the votes on the first round were proposed, until they are confirmed.
    first_votes_ms: Option<u64>,
}

impl Patience {
    pub(super) fn ask(&mut self, cx: &Context, ledger: Name, question: Question, call: CallId) {
        assert!(!self.is_late(ledger), "a late ledger is left out");
        self.awaited.insert(ledger, Asked { question, call, at_ms: cx.host.uptime_ms() });
    }

    /// Learns that `ledger` has answered. There is no answer to take if it was never asked.
    pub(super) fn answered(&mut self, cx: &Context, ledger: Name) -> Option<Answered> {
        let (Asked { question, at_ms, .. }, answered) = match self.awaited.remove(&ledger) {
            Some(asked) => (asked, Answered::InTime),
            None => {
                self.late.remove(&ledger).map(|(asked, decision)| (asked, Answered::Late { decision }))?
            }
        };
        self.times[question as usize].note(cx, ledger, cx.host.uptime_ms() - at_ms);
        Some(answered)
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

    pub(super) fn awaits_any(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub(super) fn awaited(&self) -> impl Iterator<Item = Name> {
        self.awaited.keys().copied()
    }

    pub(super) fn awaits(&self, ledger: Name) -> bool {
        self.awaited.contains_key(&ledger)
    }

    pub(super) fn is_late(&self, ledger: Name) -> bool {
        self.late.contains_key(&ledger)
    }

    /// Stops waiting, and returns the ledgers that have not answered.
    pub(super) fn stop_waiting(&mut self) -> Vec<Name> {
        let ledgers = self.awaited().collect();
        self.late.extend(mem::take(&mut self.awaited).into_iter().map(|(ledger, it)| (ledger, (it, None))));
        ledgers
    }

    /// Keeps the `decision` on a round, if its ledger has yet to answer the offer.
    pub(super) fn keep_for_late_vote(&mut self, decision: &Certificate) {
        if let Some((Asked { question: Question::Offer, .. }, kept)) = self.late.get_mut(&decision.ledger) {
            *kept = Some(decision.clone().into());
        }
    }

    /// A ledger that will never answer its old question may yet answer a new one.
    pub(super) fn give_up_on_the_silent(&mut self, cx: &Context, ledgers: &mut Ledgers) {
        if let Some(asked_by_ms) = cx.host.uptime_ms().checked_sub(MEMORY_MS) {
            self.give_up_on_the_late(ledgers, asked_by_ms);
        }
    }

    /// Cancels the questions that were asked by this uptime, and are not waited for.
    pub(super) fn give_up_on_the_late(&mut self, ledgers: &mut Ledgers, asked_by_ms: u64) {
        for (_, (asked, _)) in self.late.extract_if(.., |_, (it, _)| it.at_ms <= asked_by_ms) {
            ledgers.cancel(asked.call);
        }
    }

    /// What half of the ledgers have lately taken. With `so_far`, one that is awaited counts for as long as it has been.
    pub(super) fn usual_ms(&self, cx: &Context, question: Question, so_far: bool) -> u64 {
        let waited_ms =
            |ledger| Some(cx.host.uptime_ms() - self.awaited.get(&ledger).filter(|_| so_far)?.at_ms);
        let usual_ms = self.times[question as usize].usual_ms(cx, waited_ms);
        // A vote needs a commit, and before any ledger has shown how long that takes, the group's own does.
        if question == Question::Offer { usual_ms.max(self.commit.last_ms) } else { usual_ms }
    }

    /// What `ledger` has lately taken, but for one stall.
    pub(super) fn steady_ms(&self, cx: &Context, question: Question, ledger: Name) -> u64 {
        self.times[question as usize].of(cx, ledger).map_or(0, Times::steady_ms)
    }

    /// The uptime at which to give up on those that were asked this `question` at `asked_ms`, for a round of this
    /// `weight`. It may move later meanwhile. A round that `is_in_the_way` of no other bundle waits for longest.
    pub(super) fn deadline_ms(
        &self,
        cx: &Context,
        (question, asked_ms): (Question, u64),
        weight: usize,
        is_in_the_way: impl FnOnce() -> bool,
    ) -> u64 {
        let (now_ms, timing) = (cx.host.uptime_ms(), cx.network.round_timing(cx.round_ms()));
        let from_ms = asked_ms + (weight / WEIGHT_PER_MS) as u64;
        let least_ms = from_ms + if question == Question::Read { timing.read_ms } else { timing.vote_ms };
        if now_ms < least_ms {
            return least_ms;
        }
        let own_ms = self.awaited.keys().map(|&it| self.steady_ms(cx, question, it)).max().unwrap_or(0);
        let usual_ms = least_ms + FACTOR * self.usual_ms(cx, question, true).max(own_ms);
        let longest_ms = from_ms + timing.longest_ms + FACTOR * self.usual_ms(cx, question, false);
        if now_ms < usual_ms || is_in_the_way() { usual_ms.min(longest_ms) } else { longest_ms }
    }

    /// Those of the awaited ledgers that are [slow](Self::is_slow).
    pub(super) fn slow_ledgers(&self, cx: &Context) -> Vec<Name> {
        self.awaited().filter(|&it| self.is_slow(cx, it)).collect()
    }

    /// Whether `ledger` keeps taking so much longer than the others that each round with it holds those up.
    pub(super) fn is_slow(&self, cx: &Context, ledger: Name) -> bool {
        let least_ms = cx.network.round_timing(cx.round_ms()).vote_ms;
        let is_slow_at = |question| {
            let beyond_ms = self.steady_ms(cx, question, ledger).checked_sub(least_ms);
            beyond_ms.is_some_and(|beyond_ms| beyond_ms > FACTOR * self.usual_ms(cx, question, false))
        };
        is_slow_at(Question::Read) || is_slow_at(Question::Offer)
    }

    /// Whether a round of this `slot`, which began at the uptime `begun_ms`, may still reach the ledgers if it is logged now.
    pub(super) fn may_be_in_time(&self, cx: &Context, slot: u64, begun_ms: u64) -> bool {
        let (since_ms, slot_ms) = (cx.since_ms(slot), cx.network.slot_ms);
        if since_ms.saturating_sub(cx.host.uptime_ms() - begun_ms) <= slot_ms / 4 {
            // The next slot would be no better. Where a slot is too short for the network, its blocks stay open for longer.
            return since_ms < slot_ms.max(cx.network.timing().overtime_ms);
        }
        since_ms + self.commit.steady_ms() < slot_ms
    }

    /// Whether a round whose reads have taken `read_ms`, as they do while they wait for a slow cut, should take in the
    /// bundles that have come since. It should if they would otherwise wait for several slow commits.
    pub(super) fn is_worth_another_read(&self, cx: &Context, read_ms: u64) -> bool {
        let usual_ms = FACTOR * cx.network.round_timing(cx.round_ms()).read_ms;
        read_ms.min(self.commit.steady_ms()) > usual_ms
    }

    /// About how long it takes at best to commit an entry here, and then what follows from it on the ledgers.
    pub(super) fn two_commits_ms(&self) -> u64 {
        2 * self.commit.steady_ms()
    }

    /// How long a round of this `weight` is likely to take from its start until the ledgers have its offers, if
    /// they are reached through so many `relays`.
    pub(super) fn until_offered_ms(&self, cx: &Context, weight: usize, relays: usize) -> u64 {
        let work_ms = self.commit.steady_ms() + (weight / READ_WEIGHT_PER_MS) as u64;
        // The read, its answer and the offer each pass every relay.
        let detour_ms = 3 * relays as u64 * cx.network.delay_ms;
        FACTOR * work_ms + cx.network.round_timing(cx.round_ms()).to_offer_ms + detour_ms
    }
}

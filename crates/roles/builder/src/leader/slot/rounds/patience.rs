//! How long a round waits for a ledger's answer.
//!
//! Giving up on an answer throws work away, and waiting for it holds up the bundles of all other ledgers. So a ledger is
//! late only when it is far behind *the others*: the wait follows what half of them take. Slow disks or a busy machine
//! then make rounds longer and lose none, while one silent ledger stretches nothing. Journal: journal/rounds.md.
//!
//! A late ledger is left out until it has answered after all. That answer shows how long it needs. One that is always
//! slower than the others gets that time, but only in one round of each slot.

use std::collections::BTreeMap;

use sb_group::CallId;
use sb_protocol::{Certificate, Name};

use crate::leader::{Context, Ledgers};

/// A wait is this many times what it is taken from, beyond its least.
const FACTOR: u64 = 2;
/// A round takes about a millisecond to read and simulate this much weight...
const READ_WEIGHT_PER_MS: usize = 2000;
/// ...and a ledger is given one for this much.
const WEIGHT_PER_MS: usize = 250;
/// What a ledger has taken counts for this long. So long is a late answer awaited, too.
const MEMORY_MS: u64 = 4000;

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
    is_late: bool,
    decision: Option<Box<Certificate>>,
}

/// How long something took the last time, and the time before.
#[derive(Clone, Copy, Default)]
struct Times {
    last_ms: u64,
    before_ms: u64,
}

impl Times {
    fn note(&mut self, took_ms: u64) {
        *self = Self { last_ms: took_ms, before_ms: self.last_ms };
    }

    /// One stall does not count.
    fn steady_ms(self) -> u64 {
        self.last_ms.min(self.before_ms)
    }
}

#[derive(Default)]
struct Peer {
    /// By [`Question`], each with the uptime of its last answer.
    times: [Option<(Times, u64)>; 2],
    /// It has one question at a time.
    asked: Option<Asked>,
}

impl Peer {
    fn times(&self, question: Question, now_ms: u64) -> Option<Times> {
        self.times[question as usize].filter(|&(_, at_ms)| now_ms < at_ms + MEMORY_MS).map(|(times, _)| times)
    }

    fn awaited(&self) -> Option<&Asked> {
        self.asked.as_ref().filter(|it| !it.is_late)
    }
}

/// Moments are uptimes.
#[derive(Default)]
pub(super) struct Patience {
    peers: BTreeMap<Name, Peer>,
    /// How long the group takes to commit an entry and have it confirmed.
    commit: Times,
    /// How many ledgers the present step waits for, and how many are late.
    awaited: usize,
    late: usize,
}

impl Patience {
    pub(super) fn ask(&mut self, cx: &Context, ledger: Name, question: Question, call: CallId) {
        let asked = Asked { question, call, at_ms: cx.host.uptime_ms(), is_late: false, decision: None };
        let earlier = self.peers.entry(ledger).or_default().asked.replace(asked);
        assert!(earlier.is_none(), "a late ledger is left out");
        self.awaited += 1;
    }

    /// Learns that `ledger` has answered. There is no answer to take if it was never asked.
    pub(super) fn answered(&mut self, cx: &Context, ledger: Name) -> Option<Answered> {
        let (peer, now_ms) = (self.peers.get_mut(&ledger)?, cx.host.uptime_ms());
        let Asked { question, at_ms, is_late, decision, .. } = peer.asked.take()?;
        let mut times = peer.times(question, now_ms).unwrap_or_default();
        times.note(now_ms - at_ms);
        peer.times[question as usize] = Some((times, now_ms));
        *if is_late { &mut self.late } else { &mut self.awaited } -= 1;
        Some(if is_late { Answered::Late { decision } } else { Answered::InTime })
    }

    pub(super) fn note_commit(&mut self, took_ms: u64) {
        self.commit.note(took_ms);
    }

    pub(super) fn awaits_any(&self) -> bool {
        self.awaited > 0
    }

    pub(super) fn awaits(&self, ledger: Name) -> bool {
        self.peers.get(&ledger).is_some_and(|it| it.awaited().is_some())
    }

    pub(super) fn is_late(&self, ledger: Name) -> bool {
        self.late > 0
            && self.peers.get(&ledger).is_some_and(|it| it.asked.as_ref().is_some_and(|it| it.is_late))
    }

    /// Stops waiting, and returns the ledgers that have not answered.
    pub(super) fn stop_waiting(&mut self) -> Vec<Name> {
        let mut late = Vec::new();
        for (&ledger, peer) in self.peers.iter_mut().filter(|_| self.awaited > 0) {
            if let Some(asked) = peer.asked.as_mut().filter(|it| !it.is_late) {
                asked.is_late = true;
                late.push(ledger);
            }
        }
        (self.awaited, self.late) = (0, self.late + late.len());
        late
    }

    /// Keeps the `decision` on a round, if its ledger has yet to answer the offer.
    pub(super) fn keep_for_late_vote(&mut self, decision: &Certificate) {
        let asked = self.peers.get_mut(&decision.ledger).and_then(|it| it.asked.as_mut());
        if let Some(asked) = asked.filter(|it| it.question == Question::Offer) {
            asked.decision = Some(decision.clone().into());
        }
    }

    /// A ledger that will never answer its old question may yet answer a new one.
    pub(super) fn give_up_on_the_silent(&mut self, cx: &Context, ledgers: &mut Ledgers) {
        let is_hopeless = |it: &mut Asked| it.is_late && cx.host.uptime_ms() >= it.at_ms + MEMORY_MS;
        let any_late = self.late > 0;
        for asked in
            self.peers.values_mut().take_while(|_| any_late).filter_map(|it| it.asked.take_if(is_hopeless))
        {
            ledgers.cancel(asked.call);
            self.late -= 1;
        }
    }

    /// What half of the ledgers have lately taken. With `so_far`, one that is awaited counts for as long as it has been.
    fn usual_ms(&self, cx: &Context, question: Question, so_far: bool) -> u64 {
        let now_ms = cx.host.uptime_ms();
        let took_ms = |peer: &Peer| {
            let waited_ms =
                peer.awaited().filter(|it| so_far && it.question == question).map(|it| now_ms - it.at_ms);
            peer.times(question, now_ms).map(|it| it.last_ms).max(waited_ms)
        };
        let mut all_ms = Vec::from_iter(self.peers.values().filter_map(took_ms));
        all_ms.sort_unstable();
        let usual_ms = all_ms.get(all_ms.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        // A vote needs a commit, and before any ledger has shown how long that takes, the group's own does.
        if question == Question::Offer { usual_ms.max(self.commit.last_ms) } else { usual_ms }
    }

    fn least_ms(cx: &Context, question: Question) -> u64 {
        let timing = cx.network.round_timing(cx.round_ms());
        if question == Question::Read { timing.read_ms } else { timing.vote_ms }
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
        let (now_ms, from_ms) = (cx.host.uptime_ms(), asked_ms + (weight / WEIGHT_PER_MS) as u64);
        let least_ms = from_ms + Self::least_ms(cx, question);
        if now_ms < least_ms {
            return least_ms;
        }
        let awaited = self.peers.values().filter(|it| it.awaited().is_some());
        let own_ms = awaited.filter_map(|it| it.times(question, now_ms)).map(Times::steady_ms).max();
        let usual_ms = least_ms + FACTOR * self.usual_ms(cx, question, true).max(own_ms.unwrap_or(0));
        let longest_ms = cx.network.round_timing(cx.round_ms()).longest_ms;
        let longest_ms = from_ms + longest_ms + FACTOR * self.usual_ms(cx, question, false);
        if now_ms < usual_ms || is_in_the_way() { usual_ms.min(longest_ms) } else { longest_ms }
    }

    /// The ledgers that keep taking so much longer than the others that each round with them holds those up.
    pub(super) fn slow_ledgers(&self, cx: &Context) -> Vec<Name> {
        let (now_ms, least_ms) = (cx.host.uptime_ms(), Self::least_ms(cx, Question::Offer));
        let mut slow = Vec::new();
        for question in [Question::Read, Question::Offer] {
            let mut usual_ms = None;
            for (&ledger, peer) in &self.peers {
                let steady_ms = peer.times(question, now_ms).map_or(0, Times::steady_ms);
                if let Some(beyond_ms) = steady_ms.checked_sub(least_ms)
                    && beyond_ms
                        > FACTOR * *usual_ms.get_or_insert_with(|| self.usual_ms(cx, question, false))
                {
                    slow.push(ledger);
                }
            }
        }
        slow
    }

    /// How long a round of this `weight` is likely to take from its start until the ledgers have its offers.
    pub(super) fn until_offered_ms(&self, cx: &Context, weight: usize) -> u64 {
        let work_ms = self.commit.steady_ms() + (weight / READ_WEIGHT_PER_MS) as u64;
        work_ms * 3 / 2 + cx.network.round_timing(cx.round_ms()).to_offer_ms
    }
}

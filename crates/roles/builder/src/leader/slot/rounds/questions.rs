//! The reads and offers that ledgers have yet to answer.
//!
//! A question is *awaited* while its round has a use for the answer, and is *abandoned* after that. A ledger that has let
//! a deadline pass is *late*, and is left out of all rounds until it has answered after all.

use std::collections::BTreeMap;

use sb_group::CallId;
use sb_protocol::{Certificate, Name};

use super::super::answer_times::MEMORY_MS;
use crate::leader::{Context, Ledgers};

/// What a ledger has been asked.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Question {
    /// For its state, by the round with this ticket.
    Read(u64),
    /// For its vote on the round with this number.
    Offer(u64),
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
    call: CallId,
    at_ms: u64,
    /// Of the parts that it is about.
    weight: usize,
}

struct Abandoned {
    asked: Asked,
    is_overdue: bool,
    decision: Option<Box<Certificate>>,
}

/// Moments are uptimes.
#[derive(Default)]
pub(super) struct Questions {
    awaited: BTreeMap<Question, BTreeMap<Name, Asked>>,
    abandoned: BTreeMap<(Name, Question), Abandoned>,
}

impl Questions {
    pub(super) fn ask(
        &mut self,
        cx: &Context,
        (ledger, question): (Name, Question),
        call: CallId,
        weight: usize,
    ) {
        let asked = Asked { call, at_ms: cx.host.uptime_ms(), weight };
        self.awaited.entry(question).or_default().insert(ledger, asked);
    }

    /// Learns that `ledger` has answered, and returns when it was asked. There is no answer to take if it never was.
    pub(super) fn answered(&mut self, ledger: Name, question: Question) -> Option<(u64, Answered)> {
        if let Some(asked) = self.awaited.get_mut(&question).and_then(|it| it.remove(&ledger)) {
            self.awaited.retain(|_, ledgers| !ledgers.is_empty());
            return Some((asked.at_ms, Answered::InTime));
        }
        let Abandoned { asked, decision, .. } = self.abandoned.remove(&(ledger, question))?;
        Some((asked.at_ms, Answered::Late { decision }))
    }

    pub(super) fn awaits_any(&self, question: Question) -> bool {
        self.awaited.contains_key(&question)
    }

    pub(super) fn awaited(&self, question: Question) -> impl Iterator<Item = Name> {
        self.awaited.get(&question).into_iter().flat_map(BTreeMap::keys).copied()
    }

    pub(super) fn awaits(&self, question: Question, ledger: Name) -> bool {
        self.awaited.get(&question).is_some_and(|it| it.contains_key(&ledger))
    }

    /// The weight that `ledger` has been asked about, and is awaited for.
    pub(super) fn weight_on(&self, ledger: Name) -> usize {
        self.awaited.values().filter_map(|it| it.get(&ledger)).map(|it| it.weight).sum()
    }

    /// Whether any read of `ledger` is awaited.
    pub(super) fn is_reading(&self, ledger: Name) -> bool {
        self.awaited
            .iter()
            .any(|(question, it)| matches!(question, Question::Read(_)) && it.contains_key(&ledger))
    }

    pub(super) fn is_late(&self, ledger: Name) -> bool {
        let all = (ledger, Question::Read(0))..=(ledger, Question::Offer(u64::MAX));
        self.abandoned.range(all).any(|(_, it)| it.is_overdue)
    }

    /// Stops waiting, and returns the ledgers that have not answered. They are late if the question `is_overdue`.
    pub(super) fn stop_waiting(
        &mut self,
        ledgers: &mut Ledgers,
        question: Question,
        is_overdue: bool,
    ) -> Vec<Name> {
        let awaited = self.awaited.remove(&question).unwrap_or_default();
        let names = awaited.keys().copied().collect();
        for (ledger, asked) in awaited {
            // The answer to such a read only shows that a late ledger is back, and one is enough for that.
            if matches!(question, Question::Read(_)) && (!is_overdue || self.is_late(ledger)) {
                ledgers.cancel(asked.call);
            } else {
                self.abandoned.insert((ledger, question), Abandoned { asked, is_overdue, decision: None });
            }
        }
        names
    }

    /// Keeps the `decision` on a round, if its ledger has yet to answer the offer.
    pub(super) fn keep_for_late_vote(&mut self, decision: &Certificate) {
        if let Some(it) = self.abandoned.get_mut(&(decision.ledger, Question::Offer(decision.link.number))) {
            it.decision = Some(decision.clone().into());
        }
    }

    /// A ledger that will never answer its old question may yet answer a new one.
    pub(super) fn give_up_on_the_silent(&mut self, cx: &Context, ledgers: &mut Ledgers) {
        if let Some(asked_by_ms) = cx.host.uptime_ms().checked_sub(MEMORY_MS) {
            self.give_up_on_the_late(ledgers, asked_by_ms);
        }
    }

    /// Cancels the abandoned questions that were asked by this uptime.
    pub(super) fn give_up_on_the_late(&mut self, ledgers: &mut Ledgers, asked_by_ms: u64) {
        for (_, it) in self.abandoned.extract_if(.., |_, it| it.asked.at_ms <= asked_by_ms) {
            ledgers.cancel(it.asked.call);
        }
    }
}

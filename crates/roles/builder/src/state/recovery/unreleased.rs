//! Rule 4: a bundle that was void without a veto may fail only once one of its ledgers is done with that link.

use sb_protocol::{LinkAt, Name, Step};
use serde::{Deserialize, Serialize};

use crate::{
    Link,
    state::{BuilderState, Head},
};

/// The links on which one ledger may still lack a certificate, by the pulses that leaders have heard.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Unreleased {
    first: u64,
    last: LinkAt,
}

impl Unreleased {
    pub(crate) fn may_lack(&self, number: u64) -> bool {
        self.first <= number
    }
}

impl BuilderState {
    pub(crate) fn await_its_ledgers(&mut self, link: &Link) {
        for (ledger, last) in link.ledgers() {
            self.head.unreleased.entry(ledger).or_insert(Unreleased { first: link.number, last }).last = last;
        }
    }

    pub(crate) fn release(&mut self, ledgers: Vec<(Name, u64)>) {
        let Head { unreleased, unsettled_voids, line, .. } = &mut self.head;
        for (ledger, below) in ledgers {
            unreleased.entry(ledger).and_modify(|it| it.first = it.first.max(below));
        }
        unreleased.retain(|_, it| it.first <= it.last.number);
        unsettled_voids.retain(|id, &mut number| {
            self.turns.get(id).is_some_and(|turn| line[turn].may_be_open_in(number, unreleased))
        });
    }

    pub(crate) fn settled(&mut self, ledgers: &[(Name, u64)], first: u64) {
        let Head { unsettled_voids, line, resumption, .. } = &mut self.head;
        unsettled_voids.retain(|id, &mut number| {
            let has_settled = |step: &Step| {
                ledgers.iter().any(|&(it, below)| it == step.ledger && (first..below).contains(&number))
            };
            let is_open = |turn| !line[turn].bundle.bundle.steps.iter().any(has_settled);
            self.turns.get(id).is_some_and(|turn| is_open(turn) || resumption.was_interrupted(id))
        });
    }

    /// Whether some bundle cannot fail until one of its ledgers is released.
    pub(crate) fn awaits_release(&self) -> bool {
        !self.head.unsettled_voids.is_empty()
    }

    /// Whether it is news that `ledger` lacks no certificate on a link `below` that number.
    pub(crate) fn is_unreleased(&self, ledger: Name, below: u64) -> bool {
        self.head.unreleased.get(&ledger).is_some_and(|it| it.first < below)
    }

    /// The last link of each ledger that may still lack a certificate.
    pub(crate) fn unreleased(&self) -> impl Iterator<Item = (Name, LinkAt)> {
        self.head.unreleased.iter().map(|(&ledger, it)| (ledger, it.last))
    }
}

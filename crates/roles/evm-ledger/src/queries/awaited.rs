//! Queries that wait only for the open parts of the first rounds. The leader knows when the others can be passed.

use std::{cell::RefCell, collections::BTreeMap};

use sb_eth::{At, Query};
use sb_evm::Evm;
use sb_ledger::engine::{Queried, Reply};
use sb_protocol::{BundleId, LinkAt};
use sb_store::Store;

use crate::engine::EvmEngine;

/// A query that runs for longer is taken to be freed by a pause.
const MAX_WORK_US: u64 = 150;

/// The holds of the first so many open rounds, as queries have needed them since the last command.
#[derive(Default)]
pub(crate) struct FirstHolds(RefCell<BTreeMap<usize, Evm>>);

impl EvmEngine {
    /// As [`Engine::query_awaiting`](sb_ledger::engine::Engine::query_awaiting).
    pub(crate) fn answer_awaiting(
        &self,
        store: &Store,
        question: &[u8],
        max_work_us: u64,
        last_round: u64,
    ) -> Queried {
        // An estimate must leave room for what the open parts may do, and an owed part is committed.
        let may_pass = Query::decode(question)
            .is_some_and(|query| reads_present_state(&query) && !matches!(query, Query::Estimate { .. }));
        let open = self.links.open();
        let count = open.iter().rposition(|it| it.link.number <= last_round).map_or(0, |last| last + 1);
        if !may_pass || count == open.len() || !self.links.owed().is_empty() {
            return self.answer(&self.evm, store, question, max_work_us);
        }
        let (mut made, mut work_us) = (self.first_holds.0.borrow_mut(), 0);
        let evm = made.entry(count).or_insert_with(|| {
            let ids = self.open_parts_of(&Vec::from_iter(open[..count].iter().map(|it| it.link)));
            work_us = ids.len() as u64;
            self.evm.with_only(&self.present(), &ids)
        });
        let queried = self.answer(evm, store, question, max_work_us);
        Queried { work_us: work_us + queried.work_us, ..queried }
    }

    /// As [`Engine::can_answer_beside`](sb_ledger::engine::Engine::can_answer_beside).
    pub(crate) fn are_answered_beside(
        &self,
        store: &Store,
        questions: &[&[u8]],
        links: &[LinkAt],
    ) -> Vec<bool> {
        let ids = self.open_parts_of(links);
        let evm = (!ids.is_empty()).then(|| self.evm.with_only(&self.present(), &ids));
        let is_answered = |question: &&[u8]| {
            let is_in_doubt =
                |evm| matches!(self.answer(evm, store, question, MAX_WORK_US).reply, Reply::InDoubt);
            Query::decode(question).is_some_and(|query| reads_present_state(&query))
                && !evm.as_ref().is_some_and(is_in_doubt)
        };
        questions.iter().map(is_answered).collect()
    }

    fn open_parts_of(&self, links: &[LinkAt]) -> Vec<BundleId> {
        let open = self.links.open().iter().filter(|it| links.contains(&it.link));
        open.flat_map(|it| &it.parts).flatten().map(|part| part.id).collect()
    }
}

/// The others wait for a cut, for the end of a link, or for one bundle.
fn reads_present_state(query: &Query) -> bool {
    use Query::{Balance, Call, Code, Estimate, MoneyBalance, Nonce, Simulate, Storage};
    match query {
        Balance { at, .. } | Nonce { at, .. } | Code { at, .. } | Storage { at, .. } | Call { at, .. } => {
            *at == At::Latest
        }
        _ => matches!(query, MoneyBalance { .. } | Estimate { .. } | Simulate { .. }),
    }
}

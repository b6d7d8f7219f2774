//! Which queries that are in doubt a pause of the rounds would free.

use sb_eth::{At, Query};
use sb_ledger::engine::Reply;
use sb_protocol::LinkAt;
use sb_store::Store;

use crate::engine::EvmEngine;

/// A query that runs for longer is taken to be freed.
const MAX_WORK_US: u64 = 150;

impl EvmEngine {
    /// As [`Engine::can_answer_beside`](sb_ledger::engine::Engine::can_answer_beside).
    pub(crate) fn are_answered_beside(
        &self,
        store: &Store,
        questions: &[&[u8]],
        links: &[LinkAt],
    ) -> Vec<bool> {
        let open = self.links.open().iter().filter(|it| links.contains(&it.link));
        let ids = Vec::from_iter(open.flat_map(|it| &it.parts).flatten().map(|part| part.id));
        let evm = (!ids.is_empty()).then(|| self.evm.with_only(&self.present(), &ids));
        let is_answered = |question: &&[u8]| {
            let is_in_doubt =
                |evm| matches!(self.answer(evm, store, question, MAX_WORK_US).reply, Reply::InDoubt);
            reads_present_state(question) && !evm.as_ref().is_some_and(is_in_doubt)
        };
        questions.iter().map(is_answered).collect()
    }
}

/// The others wait for a cut, for the end of a link, or for one bundle.
fn reads_present_state(question: &[u8]) -> bool {
    use Query::{Balance, Call, Code, Estimate, MoneyBalance, Nonce, Simulate, Storage};
    match Query::decode(question) {
        Some(
            Balance { at, .. } | Nonce { at, .. } | Code { at, .. } | Storage { at, .. } | Call { at, .. },
        ) => at == At::Latest,
        query => matches!(query, Some(MoneyBalance { .. } | Estimate { .. } | Simulate { .. })),
    }
}

//! Rounds overlap, so a busy word may have an open part at every moment. A query waits only for [some](Awaited).

use std::{cell::RefCell, collections::BTreeMap};

use sb_eth::Query;
use sb_evm::Evm;
use sb_ledger::engine::{Awaited, Queried, Reply, RoundPlace};
use sb_store::Store;

use crate::engine::EvmEngine;

/// For each last round that queries have awaited since the last command, the holds up to it.
#[derive(Default)]
pub(crate) struct EarlierHolds(RefCell<BTreeMap<RoundPlace, Evm>>);

impl EvmEngine {
    pub(crate) fn answer_awaiting(
        &self,
        store: &Store,
        question: &[u8],
        max_work_us: u64,
        awaited: Awaited,
    ) -> Queried {
        let beside_all = self.answer(&self.evm, store, question, max_work_us);
        if !matches!(beside_all.reply, Reply::InDoubt) {
            return beside_all;
        }
        // A search ends at a closed block, which nothing enters any more.
        let is_search = matches!(Query::decode(question), Some(Query::Logs(_)));
        let last = if is_search { awaited.open } else { awaited.open.max(awaited.overtaken) };
        if self.links.open().iter().all(|it| last.covers(it.link)) {
            return beside_all;
        }
        let mut work_us = beside_all.work_us;
        let mut made = self.earlier_holds.0.borrow_mut();
        let evm = made.entry(last).or_insert_with(|| {
            let links = self.links.open().iter().filter(|it| last.covers(it.link));
            let ids = Vec::from_iter(links.flat_map(|it| &it.parts).flatten().map(|part| part.id));
            work_us += ids.len() as u64;
            self.evm.with_only(&self.present(), &ids)
        });
        let queried = self.answer(evm, store, question, max_work_us);
        Queried { work_us: work_us + queried.work_us, ..queried }
    }
}

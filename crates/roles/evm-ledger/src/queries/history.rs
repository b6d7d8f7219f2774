//! Reads of blocks, transactions and logs. The node's thread decides only whether one must wait.

use alloy_primitives::B256;
use sb_eth::{Answer, At, Detail, LogFilter, MAX_HEADS, MAX_LOG_BLOCKS, Unanswerable};
use sb_ledger::engine::Reply;
use sb_protocol::{sabotage::Bug, wire};
use sb_store::{HashSearch, Store};

use super::{now, refuse};
use crate::{
    blocks::{BlockReader, Miss, Place},
    engine::EvmEngine,
};

/// A block, as far as the node's thread can tell at once.
#[derive(Clone)]
enum Named {
    Number(u64),
    Hash(B256, HashSearch),
    Future,
}

impl Named {
    fn number(self, blocks: &BlockReader) -> Result<u64, Miss> {
        match self {
            Self::Number(number) => Ok(number),
            Self::Hash(hash, search) => blocks.find_block(hash, search),
            Self::Future => Err(Unanswerable::NotFound.into()),
        }
    }
}

impl EvmEngine {
    pub(super) fn block(&self, store: &Store, at: At, detail: Detail) -> Reply {
        let block = self.name(store, at);
        self.read(store, move |blocks| Ok(Answer::Block(blocks.block(block.number(blocks)?, detail)?.into())))
    }

    pub(super) fn block_heads(&self, store: &Store, newest: At, count: u64) -> Reply {
        let (newest, count) = (self.name(store, newest), count.min(MAX_HEADS));
        self.read(store, move |blocks| Ok(Answer::BlockHeads(blocks.heads(newest.number(blocks)?, count)?)))
    }

    pub(super) fn transaction_at(&self, store: &Store, at: At, index: u32) -> Reply {
        let block = self.name(store, at);
        self.read(store, move |blocks| {
            Ok(Answer::Transaction(blocks.transaction(Place { block: block.number(blocks)?, index })?.into()))
        })
    }

    pub(super) fn transaction(&self, store: &Store, hash: B256) -> Reply {
        if self.links.is_in_doubt(&hash) && !Bug::AbsentForOpenPart.is_planted() {
            return Reply::InDoubt;
        }
        if self.blocks.tip().has_settled(&hash) {
            return Reply::NotYet;
        }
        let search = self.blocks.search_transaction(store, &hash);
        self.read(store, move |blocks| Ok(Answer::Transaction(blocks.find_transaction(hash, search)?.into())))
    }

    /// Refuses to read the state as of a block that is not recent, and says whether there is such a block.
    pub(super) fn refuse_state(&self, store: &Store, at: At) -> Reply {
        let (block, oldest) = (self.name(store, at), self.state.undo.oldest());
        self.read(store, move |blocks| {
            block.number(blocks).and(Err(Unanswerable::StateTooOld { oldest }.into()))
        })
    }

    pub(super) fn has_landed(&self, store: &Store, hash: B256) -> Reply {
        if self.links.is_in_doubt(&hash) {
            return Reply::InDoubt;
        }
        if self.blocks.tip().has_settled(&hash) {
            return now(Answer::Landed(true));
        }
        let search = self.blocks.search_transaction(store, &hash);
        self.read(store, move |blocks| {
            Ok(Answer::Landed(search.finish()?.is_some() || blocks.find_in_latest(&hash).is_some()))
        })
    }

    pub(super) fn logs(&self, store: &Store, filter: LogFilter) -> Reply {
        let (first, last) = (self.name(store, filter.from), self.name(store, filter.to));
        // Whoever got a part of the range would take it for all, and never ask for the rest.
        if matches!((&first, &last), (Named::Future, _) | (_, Named::Future)) {
            return refuse(Unanswerable::BadRange);
        }
        if let Some(wait) = self.wait_for_logs(&filter) {
            return wait;
        }
        self.read(store, move |blocks| {
            let (first, last) = (first.number(blocks)?, last.number(blocks)?);
            if last.checked_sub(first).ok_or(Unanswerable::BadRange)? >= MAX_LOG_BLOCKS {
                return Err(Unanswerable::TooLarge.into());
            }
            Ok(Answer::Logs(blocks.logs(first..=last, &filter)?))
        })
    }

    /// A search that runs up to the present must not leave out a log of a part that another ledger may have shown.
    fn wait_for_logs(&self, filter: &LogFilter) -> Option<Reply> {
        let tip = self.blocks.tip();
        let is_behind = match filter.to {
            At::Latest => false,
            At::Finalized => self.heads().finalized < tip.last_with_parts,
            At::Number(_) | At::Hash(_) => return None,
        };
        if is_behind || self.evm.may_log(&filter.addresses) || !self.links.owed().is_empty() {
            return Some(Reply::InDoubt);
        }
        let mut settled = tip.settled.iter().flat_map(|it| &it.steps).flat_map(|step| &step.logs);
        settled.any(|log| filter.matches(log)).then_some(Reply::NotYet)
    }

    fn name(&self, store: &Store, at: At) -> Named {
        let heads = self.heads();
        match at {
            At::Latest => Named::Number(heads.latest),
            At::Finalized => Named::Number(heads.finalized),
            At::Number(number) if number <= heads.latest => Named::Number(number),
            At::Number(_) => Named::Future,
            At::Hash(hash) => Named::Hash(hash, self.blocks.search_block(store, &hash)),
        }
    }

    fn read(
        &self,
        store: &Store,
        read: impl FnOnce(&BlockReader) -> Result<Answer, Miss> + Clone + Send + 'static,
    ) -> Reply {
        let blocks = self.blocks.reader(store);
        Reply::FromDisk(Box::new(move || {
            let answer = match read.clone()(&blocks.clone()) {
                Ok(answer) => answer,
                Err(Miss::Unanswerable(why)) => Answer::Unanswerable(why),
                Err(Miss::Store(error)) => return Err(error),
            };
            Ok(wire::encode(&answer).into())
        }))
    }
}

//! Answers to [`Query`]s.
//!
//! Nobody who has seen one part of a bundle may be told that another is absent. Another ledger may show its part as
//! soon as the bundle is committed, while the part here is still open, or settled and in no block yet. So a question
//! about the present, by a hash or at `latest` or `finalized`, waits until no such part could change its answer.
//! A question about a numbered block never waits: that block will not change.

mod awaited;
mod cursors;
mod history;
mod state;

pub(crate) use awaited::FirstHolds;
use bytes::Bytes;
pub(crate) use cursors::{Cursors, Logged};
use sb_eth::{Answer, Heads, Info, Query, Unanswerable};
use sb_evm::{Evm, Key};
use sb_ledger::engine::{Queried, Reply};
use sb_protocol::{format::since, wire};
use sb_store::Store;

use crate::engine::EvmEngine;

impl EvmEngine {
    /// `evm` has the open parts that it waits for.
    pub(crate) fn answer(&self, evm: &Evm, store: &Store, question: &[u8], max_work_us: u64) -> Queried {
        let Some(query) = Query::decode(question) else {
            return Queried::from(refuse(Unanswerable::Malformed));
        };
        let reply = match query {
            Query::Info => {
                let config = self.evm.config();
                now(Answer::Info(Box::new(Info {
                    chain_id: config.chain_id,
                    settings: config.settings.clone(),
                })))
            }
            Query::Heads => now(Answer::Heads(self.heads())),
            Query::Balance { account, at } => return self.word(evm, store, Key::Balance(account), at),
            Query::Nonce { account, at } => return self.word(evm, store, Key::Nonce(account), at),
            Query::Code { account, at } => return self.word(evm, store, Key::Code(account), at),
            Query::Storage { account, slot, at } => {
                return self.word(evm, store, Key::Slot(account, slot), at);
            }
            Query::MoneyBalance { account } => return self.money_balance(evm, account, max_work_us),
            Query::Call { call, at } => return self.call(evm, store, &call, at, max_work_us),
            Query::Estimate { call } => return self.estimate(evm, &call, max_work_us),
            Query::Simulate { bundle } => return self.simulate(evm, &bundle, max_work_us),
            Query::Block { at, detail } => self.block(store, at, detail),
            Query::BlockHeads { newest, count } => self.block_heads(store, newest, count),
            Query::Transaction { hash } => self.transaction(store, hash),
            Query::TransactionAt { at, index } => self.transaction_at(store, at, index),
            Query::Logs(filter) => self.logs(store, filter),
            Query::FreeNonce { account, is_pending } => self.free_nonce(account, is_pending),
            Query::RaiseCursor { filter, at_least } => {
                Reply::Unchecked(wire::encode(&Answer::Word(self.cursors.raise(filter, at_least))).into())
            }
            Query::MoveCursor { filter, wanted } => {
                let is_logged = self.evm.config().format >= since::LOGGED_CURSORS;
                return self.cursors.ask_to_move(filter, wanted, is_logged);
            }
            Query::ResumeAfter { heard } => {
                let after = self.cursors.resume_after(heard, self.blocks.tip().latest, self.slot_ms);
                Reply::Unchecked(wire::encode(&Answer::Word(alloy_primitives::U256::from(after))).into())
            }
            Query::UsedNonces(nonces) => self.used_nonces(&nonces),
            Query::HasLanded { hash } => self.has_landed(store, hash),
        };
        Queried::from(reply)
    }

    /// A link comes after the block of its own height, since that closed at the cut.
    pub(crate) fn heads(&self) -> Heads {
        let tip = self.blocks.tip();
        let latest = tip.latest.number;
        Heads { latest, finalized: self.links.oldest_height().unwrap_or(latest), oldest: tip.oldest() }
    }
}

/// See [`Engine::denial`](sb_ledger::engine::Engine::denial). It names every query, so that a new one must say whether it has any.
pub(crate) fn denial(question: &[u8]) -> Option<Bytes> {
    let answer = match Query::decode(question)? {
        Query::Transaction { .. } => Answer::Unanswerable(Unanswerable::NotFound),
        // A gateway asks this only to explain why a single has just failed, and singles go on in a ledger that is in doubt.
        Query::HasLanded { .. } => return None,
        // These read its state or its blocks, and ask after no transaction.
        Query::Info
        | Query::Heads
        | Query::Balance { .. }
        | Query::Nonce { .. }
        | Query::FreeNonce { .. }
        | Query::UsedNonces(_)
        | Query::Code { .. }
        | Query::Storage { .. }
        | Query::MoneyBalance { .. }
        | Query::Call { .. }
        | Query::Estimate { .. }
        | Query::Simulate { .. }
        | Query::Block { .. }
        | Query::BlockHeads { .. }
        | Query::TransactionAt { .. }
        | Query::RaiseCursor { .. }
        | Query::MoveCursor { .. }
        | Query::ResumeAfter { .. }
        | Query::Logs(_) => return None,
    };
    Some(wire::encode(&answer).into())
}

fn now(answer: Answer) -> Reply {
    Reply::Now(wire::encode(&answer).into())
}

fn refuse(why: Unanswerable) -> Reply {
    now(Answer::Unanswerable(why))
}

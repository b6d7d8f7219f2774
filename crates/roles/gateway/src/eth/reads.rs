//! Which query each read makes, and what it makes of the answer.

use alloy_eips::eip7825::MAX_TX_GAS_LIMIT_OSAKA;
use alloy_primitives::{Address, B256, U256};
use sb_client::{
    ApiError,
    api::Reply,
    eth::{EthError, EthMethod, EthReply, EthResult},
};
use sb_eth::{
    Answer, At, BlockHead, Call, Detail, Located, MAX_HEADS, Outcome, Query, Transactions, Unanswerable,
};
use sb_group::{Request, Response};
use sb_host::Host;
use sb_protocol::{format::since, wire};

use super::{Chain, done, logs, views};
use crate::plans::{Heard, MISFIT, Plan, encoded_bytes};

/// A ledger waits at least this long for a block that is yet to come, before it has a query asked again.
const LEDGERS_WAIT_MS: u64 = 500;
/// A transaction is encoded in fewer than 64 [pieces](wire::decode_within), and fuel keeps a block far below 2^18 of them.
const MAX_ANSWER_PIECES: usize = 64 << 18;
/// An estimate is raised by less than this. Gas that is not used costs nothing.
const GAS_VARIATION: u64 = 512;
/// That of a plain payment of ether. Wallets count on it to the last wei when they empty an account, so a ledger
/// estimates more only if the sender has ether to spare.
const PAYMENT_GAS: u64 = 21_000;

/// Makes a result of an answer, or `None` if that is the answer to another kind of query.
pub(super) trait Show: FnOnce(Answer) -> Option<EthResult> + Send + 'static {}

impl<F: FnOnce(Answer) -> Option<EthResult> + Send + 'static> Show for F {}

macro_rules! show {
    ($answer:pat => $result:expr) => {
        move |answer| if let $answer = answer { Some($result) } else { None }
    };
}

pub(super) fn plan(host: &mut dyn Host, chain: Chain, method: EthMethod) -> Plan {
    let known = |reply| done(Ok(reply));
    let word = show!(Answer::Word(word) => Ok(EthReply::Quantity(word)));
    let transaction = show!(Answer::Transaction(it) => views::located_transaction(*it).map(Ok)?);
    match method {
        EthMethod::ChainId => known(quantity(chain.id)),
        EthMethod::NetVersion => known(EthReply::Text(chain.id.to_string())),
        EthMethod::ClientVersion => {
            known(EthReply::Text(concat!("superbuilder/v", env!("CARGO_PKG_VERSION")).into()))
        }
        EthMethod::Listening => known(EthReply::Flag(true)),
        // Every answer is a leader's, and no replica leads until it has caught up.
        EthMethod::Syncing => known(EthReply::Flag(false)),
        EthMethod::Accounts => known(EthReply::Accounts(Vec::new())),
        // A tip buys no place in a block.
        EthMethod::MaxPriorityFee => known(quantity(0)),
        EthMethod::BlockNumber => {
            chain.read(Query::Heads, show!(Answer::Heads(it) => Ok(quantity(it.latest))))
        }
        EthMethod::GasPrice => {
            chain.read(Query::Info, show!(Answer::Info(it) => Ok(quantity(it.settings.base_fee))))
        }
        EthMethod::FeeHistory { count, newest, percentiles } => chain.read(
            Query::BlockHeads { newest, count: count.min(MAX_HEADS) },
            show!(Answer::BlockHeads(heads) => Ok(views::fee_history(&heads, percentiles))),
        ),
        EthMethod::Balance { account, at } => chain.read(Query::Balance { account, at }, word),
        EthMethod::PendingNonce(account) => chain.free_nonce(account, true, word),
        EthMethod::Nonce { account, at: At::Latest } => chain.free_nonce(account, false, word),
        EthMethod::Nonce { account, at } => chain.read(Query::Nonce { account, at }, word),
        EthMethod::Code { account, at } => {
            chain.read(Query::Code { account, at }, show!(Answer::Code(code) => Ok(EthReply::Data(code))))
        }
        EthMethod::Storage { account, slot, at } => chain.read(
            Query::Storage { account, slot, at },
            show!(Answer::Word(word) => Ok(EthReply::Word(word.into()))),
        ),
        EthMethod::Call { call, at } => chain.read(
            Query::Call { call, at },
            show!(Answer::Ran(it) => returned(it).map(|it| EthReply::Data(it.output))),
        ),
        EthMethod::EstimateGas(call) => chain.estimate(call, host.random() % GAS_VARIATION),
        EthMethod::Block { at, detail } => {
            chain.find(Query::Block { at, detail }, show!(Answer::Block(it) => Ok(views::block(*it)?)))
        }
        EthMethod::Header(at) => chain.head(at, |head| EthReply::Header(views::header(head).into())),
        EthMethod::TransactionCount(at) => chain.head(at, |head| quantity(head.transaction_count.into())),
        EthMethod::BlockReceipts(at) => chain.find(Query::Block { at, detail: Detail::Full }, block_receipts),
        EthMethod::Transaction(hash) => chain.find(Query::Transaction { hash }, transaction),
        EthMethod::TransactionAt { at, index } => chain.find(Query::TransactionAt { at, index }, transaction),
        EthMethod::Receipt(hash) => chain.find(
            Query::Transaction { hash },
            show!(Answer::Transaction(it) => Ok(views::located_receipt(*it)?)),
        ),
        EthMethod::Logs(filter) => logs::search(chain, *filter),
        EthMethod::BlockHashes { newest, count } => chain.read(
            Query::BlockHeads { newest: At::Number(newest), count },
            show!(Answer::BlockHeads(heads) => Ok(EthReply::Hashes(heads.iter().map(|it| it.hash).collect()))),
        ),
        // A gateway that counted alone would tell everything again after each restart.
        EthMethod::RaiseCursor { filter, at_least } => chain.read(Query::RaiseCursor { filter, at_least }, word),
        EthMethod::MoveCursor { filter, wanted } if host.format() < since::LOGGED_CURSORS => {
            chain.read(Query::RaiseCursor { filter, at_least: wanted.to }, move |_| word(Answer::Word(U256::ONE)))
        }
        EthMethod::MoveCursor { filter, wanted } => chain.read(Query::MoveCursor { filter, wanted }, word),
        EthMethod::ResumeAfter(heard) if host.format() < since::LOGGED_CURSORS => {
            chain.read(Query::Heads, move |_| word(Answer::Word(U256::from(heard))))
        }
        EthMethod::ResumeAfter(heard) => chain.read(Query::ResumeAfter { heard }, word),
        EthMethod::AtLength(read) => plan(host, Chain { is_read_at_length: true, ..chain }, *read),
        EthMethod::Send(_) | EthMethod::SendForReceipt(_) => unreachable!("these are no reads"),
    }
}

/// The receipt of a transaction that is known to have landed. Whatever goes wrong, the answer says that much.
pub(super) fn receipt_of_landed(chain: Chain, hash: B256) -> Plan {
    chain.ask_patiently(chain.request(&Query::Transaction { hash }), chain.attempts(), move |heard| {
        if matches!(heard, Err(ApiError::OverLimit(_))) && !chain.is_read_at_length {
            return Ok(receipt_of_landed(Chain { is_read_at_length: true, ..chain }, hash));
        }
        Plan::compute(encoded_bytes(&heard), move || {
            let located: Option<Located> = match answer_in(heard) {
                Ok(Answer::Transaction(located)) => Some(*located),
                _ => None,
            };
            Ok(Reply::Eth(located.and_then(views::located_receipt).ok_or(EthError::NoReceiptYet(hash))))
        })
    })
}

impl Chain {
    /// A read of something that is there whenever its block is.
    fn read(self, query: Query, show: impl Show) -> Plan {
        self.ask_patiently(self.request(&query), self.attempts(), |heard| {
            Plan::compute(encoded_bytes(&heard), || result_in(heard, show).map(Reply::Eth))
        })
    }

    /// A wallet that got the nonce of a payment which is under way would sign an equal payment as the very same
    /// transaction, and take the first one's receipt for the second's.
    fn free_nonce(self, account: Address, is_pending: bool, show: impl Show) -> Plan {
        let settled = Query::Nonce { account, at: At::Latest };
        let request = self.request(&Query::FreeNonce { account, is_pending });
        self.ask_again(request, self.attempts(), move |heard| match heard {
            // Its transactions are held up, and the settled nonce is still the true answer for `latest`.
            Err(ApiError::NotFound) => Ok(self.read(settled, show)),
            heard => Ok(done(show(answer_in(heard)?).ok_or(MISFIT)?)),
        })
    }

    /// With a random `extra`, equal calls that are signed with one nonce become two transactions, and one of them fails.
    fn estimate(self, call: Box<Call>, extra: u64) -> Plan {
        let most = call.gas.unwrap_or(u64::MAX).min(MAX_TX_GAS_LIMIT_OSAKA);
        let vary =
            move |gas: u64| if gas > PAYMENT_GAS { gas + extra.min(most.saturating_sub(gas)) } else { gas };
        self.read(
            Query::Estimate { call },
            show!(Answer::Ran(it) => returned(it).map(|it| quantity(vary(it.gas)))),
        )
    }

    pub(super) fn request(self, query: &Query) -> Request {
        let cost = if self.is_read_at_length { Request::LONG_READ_COST } else { cost_of(query) };
        Request::Query { question: query.encode().into(), cost }
    }

    /// A read whose result is `null` if there is no such thing.
    fn find(self, query: Query, show: impl Show) -> Plan {
        self.read(query, |answer| match answer {
            Answer::Unanswerable(Unanswerable::NotFound) => Some(Ok(EthReply::Null)),
            answer => show(answer),
        })
    }

    fn head(self, at: At, show: fn(BlockHead) -> EthReply) -> Plan {
        self.find(
            Query::BlockHeads { newest: at, count: 1 },
            show!(Answer::BlockHeads(mut heads) => Ok(show(heads.pop()?))),
        )
    }

    /// Enough to wait for two slots.
    pub(super) fn attempts(self) -> u64 {
        (2 * self.slot_ms).div_ceil(LEDGERS_WAIT_MS).max(2)
    }

    /// Asks again while the answer hangs on a block that is yet to come. That must never be told as absent.
    pub(super) fn ask_patiently(
        self,
        request: Request,
        attempts: u64,
        sequel: impl FnOnce(Heard) -> Result<Plan, ApiError> + Send + 'static,
    ) -> Plan {
        self.ask_again(request, attempts, |heard| match heard {
            Err(ApiError::NotFound) => sequel(Err(ApiError::Unavailable)),
            heard => sequel(heard),
        })
    }

    fn ask_again(
        self,
        request: Request,
        attempts: u64,
        sequel: impl FnOnce(Heard) -> Result<Plan, ApiError> + Send + 'static,
    ) -> Plan {
        Plan::ask(self.ledger, request.clone(), move |heard| match heard {
            Err(ApiError::NotFound) if attempts > 1 => Ok(self.ask_again(request, attempts - 1, sequel)),
            heard => sequel(heard),
        })
    }
}

pub(crate) fn request(query: &Query) -> Request {
    Request::Query { question: query.encode().into(), cost: cost_of(query) }
}

/// As [`Request::read_cost`] counts, where a key in memory is 1.
fn cost_of(query: &Query) -> u16 {
    match query {
        Query::Block { .. } | Query::Logs(_) => Request::LONG_READ_COST,
        Query::Estimate { .. } | Query::Simulate { .. } => 512,
        Query::Call { .. } | Query::MoneyBalance { .. } => 128,
        Query::Transaction { .. } | Query::TransactionAt { .. } | Query::Code { .. } => 64,
        &Query::BlockHeads { count, .. } => Request::LOOK_UP_COST + count.min(MAX_HEADS) as u16,
        _ => Request::LOOK_UP_COST,
    }
}

pub(super) fn result_in(heard: Heard, show: impl Show) -> Result<EthResult, ApiError> {
    Ok(match answer_in(heard)? {
        missing @ Answer::Unanswerable(Unanswerable::NotFound) => {
            show(missing).unwrap_or(Err(EthError::NoSuchBlock))
        }
        Answer::Unanswerable(why) => Err(why.into()),
        answer => show(answer).ok_or(MISFIT)?,
    })
}

pub(crate) fn answer_in(heard: Heard) -> Result<Answer, ApiError> {
    let Response::Queried { answer, .. } = heard? else { return Err(MISFIT) };
    wire::decode_within(&answer, MAX_ANSWER_PIECES).or(Err(MISFIT))
}

pub(super) struct Returned {
    output: alloy_primitives::Bytes,
    gas: u64,
}

pub(super) fn returned(outcome: Outcome) -> Result<Returned, EthError> {
    match outcome {
        Outcome::Returned { output, gas } => Ok(Returned { output, gas }),
        Outcome::Reverted(data) => Err(EthError::Reverted(data)),
        Outcome::Failed(why) => Err(EthError::Halted(why)),
    }
}

fn block_receipts(answer: Answer) -> Option<EthResult> {
    let Answer::Block(block) = answer else { return None };
    let Transactions::Full(all) = block.transactions else { return None };
    views::receipts(&block.head, all).map(Ok)
}

fn quantity(number: u64) -> EthReply {
    EthReply::Quantity(U256::from(number))
}

//! Serves installed filters.
//!
//! A filter is in its id. Its ledger keeps its *cursor*, which says how far it has told. Each gateway also remembers its own last
//! poll, and the later of the two counts. If both are lost, a poll fails once, and the filter begins again at its first block,
//! since a client can drop a repeat but cannot make up for a gap. Journal: journal/bugs/812-filters-lost-logs.md.

use std::time::Instant;

use alloy_primitives::{B256, U64, U256};
use sb_client::{
    ApiError,
    eth::{Cursor, EthCall, EthError, EthMethod, EthSubscription, FilterCall, InstalledFilter},
};
use sb_eth::{At, CursorMove, LogFilter, MAX_HEADS, MAX_LOG_BLOCKS, Unanswerable};
use sb_protocol::Name;
use serde::{Deserialize, de::DeserializeOwned};

use super::{
    arrival::Arrival,
    eth_calls::{CallError, read_patiently, result},
    json_rpc::{Answer, Json, json},
    polls::Poll,
    session::{Client, Patience},
};

const LOST: &str = "how far it had got is forgotten, so it will tell all again from its first block";
const REPLACED: &str = "a restore may have replaced a block that it has told of, so install another";
const PRUNED: &str = "the last block that it has told of is pruned, so install another";
const UNREADABLE: &str = "its ledger cannot be read just now, so ask again or use eth_getLogs";

/// The move of a cursor past what a poll has found.
pub(super) struct Advance {
    pub(super) ledger: Name,
    pub(super) key: B256,
    pub(super) from: Cursor,
    pub(super) to: Cursor,
}

impl Advance {
    /// Returns whether it has moved the cursor. If not, another poll has told of those blocks.
    pub(super) async fn make(self, client: &Client) -> bool {
        let Self { ledger, key, from, to } = self;
        let Some(mut turn) = client.session.port.cursors.take_turn((ledger, key), from) else { return false };
        let wanted = CursorMove { from: from.0, to: to.0, token: rand::random() };
        let verdict = Chain { client, ledger }.result(EthMethod::MoveCursor { filter: key, wanted }).await;
        // The ledger may have made the move though no answer comes, so only its refusal keeps back what was found.
        let has_moved = !verdict.is_ok_and(|it| parse::<U256>(&it).is_zero());
        if has_moved {
            turn.moved_to = to;
        }
        has_moved
    }
}

/// What a call about a filter comes to.
pub(super) enum Outcome {
    Answer(Answer),
    /// It has left its filter where it was. Its caller commits it once it is sure to send the answer.
    Poll(Poll),
}

pub(super) async fn carry_out(
    client: &Client,
    (ledger, call): (Name, FilterCall),
    arrival: Arrival,
) -> Outcome {
    let chain = Chain { client, ledger };
    let answer = match call {
        FilterCall::Install { wanted, after } => {
            chain.install(wanted, after, arrival).await.map_err(as_left_out)
        }
        FilterCall::Changes(filter) => match chain.changes(&filter, arrival).await {
            Ok(poll) => return Outcome::Poll(poll),
            Err(error) => Err(as_interruption(error)),
        },
        FilterCall::Logs(filter) => chain.all_logs(filter, arrival).await,
        FilterCall::Uninstall(Some(filter)) => chain.uninstall(&filter, arrival).await,
        FilterCall::Uninstall(None) => Ok(json(&false)),
    };
    Outcome::Answer(answer.map_err(|error| error.into_object(false)))
}

fn parse<T: DeserializeOwned>(result: &Json) -> T {
    serde_json::from_str(result.get()).expect("this gateway has written it")
}

fn as_left_out(error: CallError) -> CallError {
    match error {
        CallError::Api(it) if it.is_transient() || matches!(it, ApiError::OverLimit(_)) => {
            EthError::without_filters(UNREADABLE).into()
        }
        other => other,
    }
}

fn as_interruption(error: CallError) -> CallError {
    match error {
        CallError::Api(ApiError::Forked) => EthError::FilterInterrupted(REPLACED).into(),
        CallError::Eth(EthError::Unanswerable(Unanswerable::Pruned { .. })) => {
            EthError::FilterInterrupted(PRUNED).into()
        }
        other => other,
    }
}

struct Chain<'a> {
    client: &'a Client,
    ledger: Name,
}

impl Chain<'_> {
    async fn install(
        &self,
        mut wanted: EthSubscription,
        mut after: Option<u64>,
        arrival: Arrival,
    ) -> Result<Json, CallError> {
        let mut start = self.block(newest_for(&wanted), arrival).await?;
        // After a restore, viem asks to go on from the last log that it had of the replaced chain.
        if let (Some(heard), EthSubscription::Logs(logs)) =
            (after.filter(|&it| it > start.number()), &mut wanted)
        {
            let resumed = self
                .read::<U256>(EthMethod::ResumeAfter(heard), Arrival::now())
                .await?
                .saturating_to::<u64>();
            (after, logs.from) = (Some(resumed), At::Number(resumed.saturating_add(1)));
        }
        if let Some(after) = after.filter(|&after| after < start.number()) {
            start = self.block(At::Number(after), Arrival::now()).await?;
        }
        let filter = InstalledFilter { wanted, start, salt: rand::random() };
        let id = filter.id()?;
        // From now on, a cursor that nobody knows has been lost.
        self.told(&filter, start, Arrival::now()).await?;
        self.advance(&filter, start, start).make(self.client).await;
        Ok(json(&id))
    }

    async fn uninstall(&self, filter: &InstalledFilter, arrival: Arrival) -> Result<Json, CallError> {
        match self.told(filter, Cursor::UNKNOWN, arrival).await {
            Err(CallError::Eth(EthError::NoSuchFilter)) => Ok(json(&false)),
            told => told
                .map(drop)
                .and(Ok(json(&self.advance(filter, Cursor::END, Cursor::END).make(self.client).await))),
        }
    }

    async fn all_logs(&self, filter: InstalledFilter, arrival: Arrival) -> Result<Json, CallError> {
        self.told(&filter, Cursor::UNKNOWN, arrival).await?;
        let EthSubscription::Logs(wanted) = filter.wanted else { return Err(EthError::NoSuchFilter.into()) };
        self.result(EthMethod::Logs(wanted)).await
    }

    async fn changes(&self, filter: &InstalledFilter, arrival: Arrival) -> Result<Poll, CallError> {
        let told = self.told(filter, Cursor::UNKNOWN, arrival).await?;
        if told.0 == CursorMove::REPLACED {
            return Err(ApiError::Forked.into());
        }
        if told == Cursor::UNKNOWN {
            self.advance(filter, told, filter.start).make(self.client).await;
            return Err(EthError::FilterInterrupted(LOST).into());
        }
        let told = told.max(filter.start);
        let mut last = self.block(newest_for(&filter.wanted), Arrival::now()).await?;
        if last == told {
            return Ok(Poll::of_nothing());
        }
        let most = if filter.wanted == EthSubscription::Heads { MAX_HEADS } else { MAX_LOG_BLOCKS };
        let after = told.number();
        let mut blocks = last.number().saturating_sub(after).min(most);
        let found = loop {
            if last.number() != after + blocks {
                last = self.block(At::Number(after + blocks), Arrival::now()).await?;
            }
            // If the chain is replaced after this, the next call finds that by `last`.
            if blocks == 0 || !told.is_in(self.block(At::Number(told.last_number()), Arrival::now()).await?) {
                return Err(ApiError::Forked.into());
            }
            let Some(search) = search(&filter.wanted, after + 1, after + blocks) else {
                break Vec::new();
            };
            match self.result(search).await {
                Err(CallError::Eth(
                    EthError::TooManyLogs { .. } | EthError::Unanswerable(Unanswerable::TooLarge),
                )) if blocks > 1 => blocks /= 2,
                found => break parse(&found?),
            }
        };
        Ok(Poll::new(found, self.advance(filter, told, last)))
    }

    /// The later of the two cursors. This gateway's begins at `if_new`.
    async fn told(
        &self,
        filter: &InstalledFilter,
        if_new: Cursor,
        arrival: Arrival,
    ) -> Result<Cursor, CallError> {
        let (port, key) = (&self.client.session.port, filter.key());
        let room = (&port.memory.filters, self.client.origin);
        let here = port.cursors.look_up(room, (self.ledger, key), if_new, Instant::now());
        let here = here.ok_or_else(|| ApiError::OverLimit("too many filters are in use".into()))?;
        match Cursor(self.read(EthMethod::RaiseCursor { filter: key, at_least: here.0 }, arrival).await?) {
            Cursor::END => Err(EthError::NoSuchFilter.into()),
            told => Ok(told),
        }
    }

    fn advance(&self, filter: &InstalledFilter, from: Cursor, to: Cursor) -> Advance {
        Advance { ledger: self.ledger, key: filter.key(), from, to }
    }

    async fn block(&self, at: At, arrival: Arrival) -> Result<Cursor, CallError> {
        #[derive(Deserialize)]
        struct Header {
            number: U64,
            hash: B256,
        }
        let header: Option<Header> = self.read(EthMethod::Header(at), arrival).await?;
        Ok(header.map(|it| Cursor::new(it.number.to(), it.hash)).ok_or(ApiError::Forked)?)
    }

    async fn read<T: DeserializeOwned>(&self, method: EthMethod, arrival: Arrival) -> Result<T, CallError> {
        let result = read_patiently(self.client, EthCall { ledger: self.ledger, method }, arrival).await?;
        Ok(parse(&result))
    }

    async fn result(&self, method: EthMethod) -> Result<Json, CallError> {
        result(self.client, EthCall { ledger: self.ledger, method }, Arrival::now(), Patience::Clients).await
    }
}

fn newest_for(wanted: &EthSubscription) -> At {
    match wanted {
        EthSubscription::Logs(filter) if filter.to == At::Finalized => At::Finalized,
        _ => At::Latest,
    }
}

/// The read of what is `wanted` of these blocks, unless it wants none of them.
fn search(wanted: &EthSubscription, first: u64, last: u64) -> Option<EthMethod> {
    let EthSubscription::Logs(filter) = wanted else {
        return Some(EthMethod::BlockHashes { newest: last, count: last - first + 1 });
    };
    let first = if let At::Number(from) = filter.from { from.max(first) } else { first };
    let last = if let At::Number(to) = filter.to { to.min(last) } else { last };
    let (from, to) = (At::Number(first), At::Number(last));
    (first <= last)
        .then(|| EthMethod::Logs(LogFilter { from, to, skips_pruned: false, ..(**filter).clone() }.into()))
}

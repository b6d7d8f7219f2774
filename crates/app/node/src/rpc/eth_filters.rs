//! Installed filters, for ethers' listeners over HTTP.
//!
//! With none, ethers searches ranges of blocks that overlap, and reports an event several times. Other libraries search
//! rightly, and are safer so: a filter is in one gateway's memory, and the logs in an answer that is lost never come again.
//! So only a filter in the form that ethers writes is installed. Journal: journal/bugs/ethers-hears-events-twice.md.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use alloy_primitives::{B256, U64, U128};
use sb_client::{
    ApiError,
    eth::{EthCall, EthError, EthMethod, FilterCall},
};
use sb_eth::{At, LogFilter, MAX_LOG_BLOCKS, Unanswerable};
use sb_gateway::Origin;
use sb_protocol::Name;
use serde::Deserialize;

use super::{
    bridge::Arrival,
    eth_calls::{CallError, read_patiently, result},
    json_rpc::{Answer, Json, json},
    overload::memory::{Claim, Pool},
    session::{Client, Patience},
};

/// A filter that nobody has asked about for so long makes way, if a new one finds no room.
const IDLE_AFTER: Duration = Duration::from_secs(300);
/// What a filter counts for, beside its addresses and topics.
const LEAST_FILTER_BYTES: usize = 1 << 10;

/// A block, up to which logs are told.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
struct Cursor {
    number: U64,
    hash: B256,
}

struct Filter {
    wanted: Arc<LogFilter>,
    told: Cursor,
    asked_at: Instant,
    _room: Claim,
}

/// A filter's ledger and id. The id is random, so that it fits no filter of another client, gateway or run.
type Key = (Name, U128);

#[derive(Default)]
pub(super) struct Filters(Mutex<BTreeMap<Key, Filter>>);

impl Filters {
    fn install(
        &self,
        (pool, origin): (&Pool, Origin),
        (ledger, wanted, told): (Name, LogFilter, Cursor),
        now: Instant,
    ) -> Option<U128> {
        let terms = wanted.addresses.len() + wanted.topics.iter().map(Vec::len).sum::<usize>();
        let take_room = || pool.take(origin, LEAST_FILTER_BYTES + terms * size_of::<B256>());
        let room = take_room().or_else(|| {
            self.all().retain(|_, filter| now < filter.asked_at + IDLE_AFTER);
            take_room()
        })?;
        let id = U128::from(rand::random::<u128>());
        self.all().insert((ledger, id), Filter { wanted: wanted.into(), told, asked_at: now, _room: room });
        Some(id)
    }

    fn look_up(&self, key: Key, now: Instant) -> Option<(Arc<LogFilter>, Cursor)> {
        let mut all = self.all();
        let filter = all.get_mut(&key)?;
        filter.asked_at = now;
        Some((filter.wanted.clone(), filter.told))
    }

    /// Of calls that overlap, only one succeeds, and may tell what it has found.
    fn advance(&self, key: Key, from: Cursor, to: Cursor) -> bool {
        self.all().get_mut(&key).filter(|it| it.told == from).map(|it| it.told = to).is_some()
    }

    fn all(&self) -> MutexGuard<'_, BTreeMap<Key, Filter>> {
        self.0.lock().expect("a panic stops the process")
    }
}

pub(super) async fn carry_out(
    client: &Client,
    (ledger, call): (Name, FilterCall),
    arrival: Arrival,
) -> Answer {
    let answer = match call {
        FilterCall::Install(wanted) => install(client, ledger, *wanted, arrival).await,
        FilterCall::Changes(id) => changes(client, (ledger, id), arrival).await,
        FilterCall::Uninstall(id) => {
            Ok(json(&client.session.port.filters.all().remove(&(ledger, id)).is_some()))
        }
    };
    answer.map_err(|error| error.into_object(false))
}

async fn install(
    client: &Client,
    ledger: Name,
    wanted: LogFilter,
    arrival: Arrival,
) -> Result<Json, CallError> {
    let (port, newest) = (&client.session.port, newest_block(client, ledger, arrival).await?);
    let id =
        port.filters.install((&port.memory.filters, client.origin), (ledger, wanted, newest), Instant::now());
    Ok(json(&id.ok_or_else(|| ApiError::OverLimit("too many filters are installed".into()))?))
}

/// A call that fails leaves the filter where it was.
async fn changes(client: &Client, key @ (ledger, _): Key, arrival: Arrival) -> Result<Json, CallError> {
    let (filters, no_logs) = (&client.session.port.filters, json(&[(); 0]));
    let (wanted, told) = filters.look_up(key, Instant::now()).ok_or(EthError::NoSuchFilter)?;
    let mut last = newest_block(client, ledger, arrival).await?;
    if last == told {
        return Ok(no_logs);
    }
    let numbered = async |number| -> Result<_, CallError> {
        Ok(block(client, ledger, At::Number(number), Arrival::now()).await?.ok_or(ApiError::Forked)?)
    };
    let after: u64 = told.number.to();
    let mut blocks = last.number.to::<u64>().saturating_sub(after).min(MAX_LOG_BLOCKS);
    let logs = loop {
        if last.number != U64::from(after + blocks) {
            last = numbered(after + blocks).await?;
        }
        // If the chain is replaced after this, the next call finds that by `last`.
        if blocks == 0 || numbered(after).await? != told {
            return Err(ApiError::Forked.into());
        }
        let (from, to) = (At::Number(after + 1), At::Number(after + blocks));
        let method = EthMethod::Logs(LogFilter { from, to, ..(*wanted).clone() }.into());
        match result(client, EthCall { ledger, method }, Arrival::now(), Patience::Clients).await {
            Err(CallError::Eth(EthError::Unanswerable(Unanswerable::TooLarge))) if blocks > 1 => blocks /= 2,
            logs => break logs?,
        }
    };
    Ok(if filters.advance(key, told, last) { logs } else { no_logs })
}

async fn newest_block(client: &Client, ledger: Name, arrival: Arrival) -> Result<Cursor, CallError> {
    Ok(block(client, ledger, At::Latest, arrival).await?.ok_or(ApiError::Unavailable)?)
}

async fn block(client: &Client, ledger: Name, at: At, arrival: Arrival) -> Result<Option<Cursor>, CallError> {
    let header = read_patiently(client, EthCall { ledger, method: EthMethod::Header(at) }, arrival).await?;
    Ok(serde_json::from_str(header.get()).expect("a header has a number and a hash"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rpc::overload::memory::Memory;

    #[test]
    fn a_strangers_filters_are_bounded_and_displace_only_idle_ones() {
        let (filters, pool, began) = (Filters::default(), Memory::default().filters, Instant::now());
        let ledger = Name::new("cash");
        let install = |address: u8, now| {
            let origin = Origin { address: [10, 0, 0, address].into(), connection: address.into() };
            filters.install((&pool, origin), (ledger, LogFilter::default(), Cursor::default()), now)
        };
        let [used, idle] = [1, 2].map(|address| (ledger, install(address, began).unwrap()));
        assert!((0..20_000).any(|_| install(3, began).is_none()));
        assert!(install(4, began).is_some() && filters.look_up(idle, began).is_some());

        let later = began + IDLE_AFTER;
        filters.look_up(used, later).unwrap();
        install(3, later).unwrap();
        assert_eq!([used, idle].map(|key| filters.look_up(key, later).is_some()), [true, false]);
    }
}

//! Serves installed filters.
//!
//! A filter is in its id. Its *cursor*, the block up to which it has told, is in the memory of each gateway that has served it, and
//! of the ledger's leader. A poll goes on from the later of those two. If both are lost, it begins again at the filter's first
//! block, since a client can drop a repeat but cannot make up for a gap. Journal: journal/bugs/ethers-hears-events-twice.md.

use std::time::Instant;

use alloy_primitives::{B256, U64};
use sb_client::{
    ApiError,
    eth::{Cursor, EthCall, EthError, EthMethod, EthSubscription, FilterCall, InstalledFilter},
};
use sb_eth::{At, LogFilter, MAX_HEADS, MAX_LOG_BLOCKS, Unanswerable};
use sb_protocol::Name;
use serde::{Deserialize, de::DeserializeOwned};

use super::{
    arrival::Arrival,
    eth_calls::{CallError, read_patiently, result},
    json_rpc::{Answer, Json, json},
    session::{Client, Patience},
};

pub(super) async fn carry_out(
    client: &Client,
    (ledger, call): (Name, FilterCall),
    arrival: Arrival,
) -> Answer {
    let chain = Chain { client, ledger };
    let answer = match call {
        FilterCall::Install(wanted) => chain.install(wanted, arrival).await,
        FilterCall::Changes(filter) => chain.changes(&filter, arrival).await,
        FilterCall::Logs(filter) => chain.all_logs(filter, arrival).await,
        FilterCall::Uninstall(Some(filter)) => chain.uninstall(&filter, arrival).await,
        FilterCall::Uninstall(None) => Ok(json(&false)),
    };
    answer.map_err(|error| error.into_object(false))
}

struct Chain<'a> {
    client: &'a Client,
    ledger: Name,
}

impl Chain<'_> {
    async fn install(&self, wanted: EthSubscription, arrival: Arrival) -> Result<Json, CallError> {
        let start = self.block(newest_for(&wanted), arrival).await?;
        Ok(json(&InstalledFilter { wanted, start, salt: rand::random() }.id()?))
    }

    async fn uninstall(&self, filter: &InstalledFilter, arrival: Arrival) -> Result<Json, CallError> {
        match self.told(filter, arrival).await {
            Err(CallError::Eth(EthError::NoSuchFilter)) => Ok(json(&false)),
            told => told.map(drop).and(Ok(json(&self.advance(filter, Cursor::END, Cursor::END).await))),
        }
    }

    async fn all_logs(&self, filter: InstalledFilter, arrival: Arrival) -> Result<Json, CallError> {
        self.told(&filter, arrival).await?;
        let EthSubscription::Logs(wanted) = filter.wanted else { return Err(EthError::NoSuchFilter.into()) };
        self.result(EthMethod::Logs(wanted)).await
    }

    /// A call that fails leaves the filter where it was.
    async fn changes(&self, filter: &InstalledFilter, arrival: Arrival) -> Result<Json, CallError> {
        let (told, nothing) = (self.told(filter, arrival).await?, json(&[(); 0]));
        let mut last = self.block(newest_for(&filter.wanted), Arrival::now()).await?;
        if last == told {
            return Ok(nothing);
        }
        let most = if filter.wanted == EthSubscription::Heads { MAX_HEADS } else { MAX_LOG_BLOCKS };
        let after = told.number();
        let mut blocks = last.number().saturating_sub(after).min(most);
        let found = loop {
            if last.number() != after + blocks {
                last = self.block(At::Number(after + blocks), Arrival::now()).await?;
            }
            // If the chain is replaced after this, the next call finds that by `last`.
            if blocks == 0 || self.block(At::Number(after), Arrival::now()).await? != told {
                return Err(ApiError::Forked.into());
            }
            let Some(search) = search(&filter.wanted, after + 1, after + blocks) else {
                break nothing.clone();
            };
            match self.result(search).await {
                Err(CallError::Eth(
                    EthError::TooManyLogs { .. } | EthError::Unanswerable(Unanswerable::TooLarge),
                )) if blocks > 1 => blocks /= 2,
                found => break found?,
            }
        };
        Ok(if self.advance(filter, told, last).await { found } else { nothing })
    }

    async fn told(&self, filter: &InstalledFilter, arrival: Arrival) -> Result<Cursor, CallError> {
        let (port, key) = (&self.client.session.port, filter.key());
        let room = (&port.memory.filters, self.client.origin);
        let here = port.cursors.look_up(room, (self.ledger, key), filter.start, Instant::now());
        let here = here.ok_or_else(|| ApiError::OverLimit("too many filters are in use".into()))?;
        match Cursor(self.read(EthMethod::RaiseCursor { filter: key, at_least: here.0 }, arrival).await?) {
            Cursor::END => Err(EthError::NoSuchFilter.into()),
            told => Ok(told),
        }
    }

    /// Returns whether this call has moved the cursor.
    async fn advance(&self, filter: &InstalledFilter, from: Cursor, to: Cursor) -> bool {
        let has_moved = self.client.session.port.cursors.advance((self.ledger, filter.key()), from, to);
        if has_moved {
            // The leader may have heard this though no answer comes, so what was found must be told in any case.
            let _ = self.result(EthMethod::RaiseCursor { filter: filter.key(), at_least: to.0 }).await;
        }
        has_moved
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
        Ok(serde_json::from_str(result.get()).expect("this gateway has written it"))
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

//! Reads the logs of tokens that belong to a block of an EVM ledger.
//!
//! Its singles are in the `eth_` block of the same height. Its parts are in the one that closed next after they were
//! settled, which as a rule is the following one.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::{B256, Bytes, U64};
use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use hashbrown::{HashMap, HashSet};
use jsonrpsee::core::client::Error;
use sb_client::{Connection, api};
use sb_protocol::{Address, Block, BundleId, Name};
use serde::Deserialize;
use serde_json::json;

use crate::cut::parts;
use crate::inquiry::still_holds;
use crate::shared::{AT_ONCE, Shared};
use crate::standards::{self, TOPICS, Transfer};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// The code of an error that says that a block is pruned.
const PRUNED: i32 = 4444;

/// Those of each bundle in one `eth_` block. A bundle without any has an entry too.
type ByBundle = HashMap<BundleId, Vec<Transfer>>;

pub(crate) struct TransferReader {
    shared: Arc<Shared>,
    ledger: Name,
    connection: Option<Connection>,
    /// Each failure of a gateway leads to the next.
    gateways_left: usize,
    /// The `eth_` blocks that were read last, by their numbers.
    read: BTreeMap<u64, ByBundle>,
}

#[derive(Deserialize)]
struct EthBlock {
    hash: B256,
    transactions: Vec<Transaction>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Transaction {
    hash: B256,
    bundle_id: BundleId,
}

#[derive(Deserialize)]
struct Receipt {
    logs: Vec<Log>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Log {
    address: Address,
    topics: Vec<B256>,
    data: Bytes,
    block_hash: B256,
    transaction_index: U64,
}

impl TransferReader {
    pub(crate) fn new(shared: Arc<Shared>, ledger: Name) -> Self {
        Self { shared, ledger, connection: None, gateways_left: 0, read: BTreeMap::new() }
    }

    /// The transfers that the singles and parts of `block` have made. Its ledger has `sealed` so many blocks at least.
    pub(crate) async fn read(
        &mut self,
        block: &Block,
        sealed: u64,
        patience: Duration,
    ) -> Result<Vec<Transfer>> {
        self.search(block, sealed, patience).await.inspect_err(|_| self.read.clear())
    }

    async fn search(&mut self, block: &Block, mut sealed: u64, patience: Duration) -> Result<Vec<Transfer>> {
        let reader = &self.shared.client.clone().with_patience(patience);
        let (ledger, height) = (self.ledger, block.seal.header.height);
        let mut wanted: HashSet<_> = parts(block).map(|part| part.id).collect();
        let (mut number, mut transfers) = (height + u64::from(block.own.is_empty()), Vec::new());
        let (mut due_below, mut last_possible) = (0, None);
        self.read = self.read.split_off(&number);
        // A restore ends the connection, and may have replaced what was read ahead on it.
        if !self.connection.as_ref().is_some_and(Connection::is_open) {
            self.read.clear();
        }
        while !wanted.is_empty() {
            if !self.read.contains_key(&number) {
                if number > height + 1 {
                    // A part that a restore has voided under the same header would never come.
                    let holds = still_holds(reader, &block.seal, &wanted).await?;
                    ensure!(holds, "its parts have other outcomes now");
                    sealed = reader.call(api::GetHead { ledger }).await?.height;
                    // They are settled, and the ledger may have cut one block more than it has sealed.
                    let last = *last_possible.get_or_insert(sealed + 2);
                    ensure!(number <= last, "its logs are in no eth_ block that is kept");
                }
                self.fetch(number, sealed, patience).await.inspect_err(|_| self.leave_gateway())?;
            }
            let Some(found) = self.read.get(&number) else {
                // Nor would those of a chain that has been replaced.
                let again = self.shared.client.call(api::GetHeader { ledger, height }).await?;
                ensure!(again.hash == block.seal.hash, "it has been replaced");
                if number < due_below {
                    self.leave_gateway();
                    bail!("a gateway lacks the eth_ block {number}, which the ledger has made");
                }
                due_below = self.shared.client.call(api::GetHead { ledger }).await?.height;
                tokio::time::sleep(ASK_AGAIN_AFTER).await;
                continue;
            };
            transfers.extend(found.iter().filter(|(id, _)| wanted.remove(*id)).flat_map(|(_, made)| made));
            number += 1;
        }
        Ok(transfers)
    }

    /// Reads the block with the `first` number, if there is one so far, and some that follow it up to the `sealed` one.
    async fn fetch(&mut self, first: u64, sealed: u64, patience: Duration) -> Result<()> {
        let connection = match self.connection.take() {
            Some(connection) if connection.is_open() => connection,
            _ => self.connect().await?,
        };
        let numbers = first..=sealed.clamp(first, first + AT_ONCE - 1);
        let fetches =
            numbers.clone().map(|number| fetch(&connection, self.ledger, U64::from(number), patience));
        self.read.clear();
        for (number, found) in numbers.zip(join_all(fetches).await) {
            match found {
                Ok(Some(found)) => drop(self.read.insert(number, found)),
                Err(error) if number == first => return Err(error),
                _ => break,
            }
        }
        self.connection = Some(connection);
        Ok(())
    }

    fn leave_gateway(&mut self) {
        self.connection = None;
        self.gateways_left += 1;
    }

    async fn connect(&self) -> Result<Connection> {
        let gateway = &self.shared.gateways[self.gateways_left % self.shared.gateways.len()];
        Ok(Connection::open(&format!("{}/eth/{}", gateway.trim_end_matches('/'), self.ledger)).await?)
    }
}

/// `None` if there is no such block so far. One that is pruned has no bundle, so a part that was in it is never found.
async fn fetch(
    connection: &Connection,
    ledger: Name,
    number: U64,
    patience: Duration,
) -> Result<Option<ByBundle>> {
    let block = match connection.request("eth_getBlockByNumber", (number, true), patience).await {
        Err(Error::Call(error)) if error.code() == PRUNED => return Ok(Some(ByBundle::new())),
        block => block?,
    };
    let Some(EthBlock { hash, transactions }) = block else { return Ok(None) };
    let filter = json!({ "blockHash": hash, "topics": [TOPICS] });
    let logs = match connection.request("eth_getLogs", [filter], patience).await {
        // One block may have more logs than fit in an answer.
        Err(Error::Call(_) | Error::RequestTimeout) => {
            logs_from_receipts(connection, &transactions, patience).await?
        }
        logs => logs?,
    };
    let mut found: ByBundle = transactions.iter().map(|it| (it.bundle_id, Vec::new())).collect();
    for log in logs {
        let transaction = transactions.get(log.transaction_index.saturating_to::<usize>());
        let bundle =
            transaction.filter(|_| log.block_hash == hash).context("a log is of another block")?.bundle_id;
        found.entry(bundle).or_default().extend(log.transfers(bundle, ledger));
    }
    Ok(Some(found))
}

async fn logs_from_receipts(
    connection: &Connection,
    transactions: &[Transaction],
    patience: Duration,
) -> Result<Vec<Log>> {
    let mut logs = Vec::new();
    for transaction in transactions {
        // A refusal for load must not start a long block again.
        let asked = Instant::now();
        let receipt: Receipt = loop {
            match connection.request("eth_getTransactionReceipt", [transaction.hash], patience).await {
                Err(Error::Call(_)) if asked.elapsed() < crate::shared::PATIENCE => {
                    tokio::time::sleep(ASK_AGAIN_AFTER).await
                }
                receipt => break receipt?,
            }
        };
        logs.extend(
            receipt.logs.into_iter().filter(|log| log.topics.first().is_some_and(|it| TOPICS.contains(it))),
        );
    }
    Ok(logs)
}

impl Log {
    fn transfers(&self, bundle: BundleId, ledger: Name) -> impl Iterator<Item = Transfer> {
        let (contract, moves) = (self.address, standards::moves(&self.topics, &self.data).into_iter());
        moves.map(move |(from, to, token, amount)| Transfer {
            bundle,
            ledger,
            contract,
            from,
            to,
            token,
            amount,
        })
    }
}

#[cfg(test)]
mod tests {
    use jsonrpsee::{RpcModule, server::Server};

    use super::*;

    #[tokio::test]
    async fn a_patient_connection_does_not_keep_the_reader_on_a_frozen_gateway() {
        let (server, mut frozen) =
            (Server::builder().build("127.0.0.1:0").await.unwrap(), RpcModule::new(()));
        frozen
            .register_async_method("eth_getBlockByNumber", |_, _, _| std::future::pending::<u64>())
            .unwrap();
        let (url, _server) = (format!("ws://{}", server.local_addr().unwrap()), server.start(frozen));
        let connection = Connection::open(&url).await.unwrap();

        let read = fetch(&connection, Name::new("rollup"), U64::ZERO, Duration::from_millis(10));

        assert!(tokio::time::timeout(Duration::from_secs(20), read).await.is_ok_and(|it| it.is_err()));
    }
}

//! Reads the logs of tokens that belong to a block of an EVM ledger.
//!
//! Its singles are in the `eth_` block of the same height. Its parts are in the one that closed next after they were
//! settled, which as a rule is the following one.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::{B256, Bytes, U64, U256};
use anyhow::{Context, Result, bail, ensure};
use hashbrown::{HashMap, HashSet};
use jsonrpsee::core::client::{ClientT, Error};
use jsonrpsee::ws_client::{WsClient, WsClientBuilder};
use sb_client::api;
use sb_protocol::{Address, Block, BundleId, Name};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::Shared;
use crate::cut::parts;
use crate::inquiry::still_holds;
use crate::standards::{self, TOPICS, Token};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Transfer {
    pub(crate) bundle: BundleId,
    pub(crate) ledger: Name,
    pub(crate) contract: Address,
    pub(crate) from: Address,
    pub(crate) to: Address,
    pub(crate) token: Token,
    pub(crate) amount: U256,
}

/// Those of each bundle in one `eth_` block. A bundle without any has an entry too.
type ByBundle = HashMap<BundleId, Vec<Transfer>>;

pub(crate) struct TransferReader {
    shared: Arc<Shared>,
    ledger: Name,
    connection: Option<WsClient>,
    /// For how long a call on that connection may take.
    patience: Duration,
    /// Each failure of a gateway leads to the next.
    gateways_left: usize,
    /// The last `eth_` block that was read, which has this number.
    last: Option<(u64, ByBundle)>,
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
        Self { shared, ledger, connection: None, patience: crate::PATIENCE, gateways_left: 0, last: None }
    }

    /// The transfers that the singles and parts of `block` have made.
    pub(crate) async fn read(&mut self, block: &Block, patience: Duration) -> Result<Vec<Transfer>> {
        if self.connection.is_none() || patience > self.patience {
            (self.connection, self.patience) = (None, patience);
        }
        let reader = &self.shared.client.clone().with_patience(patience);
        let (ledger, height) = (self.ledger, block.seal.header.height);
        let mut wanted: HashSet<_> = parts(block).map(|part| part.id).collect();
        let (mut number, mut transfers) = (height + u64::from(block.own.is_empty()), Vec::new());
        let mut due_below = 0;
        while !wanted.is_empty() {
            let found = match self.last.take() {
                Some((kept, last)) if kept == number => Some(last),
                _ => self.fetch(number, patience).await.inspect_err(|_| self.leave_gateway())?,
            };
            let Some(found) = found else {
                // In a chain that has been replaced, the parts would never come.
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
            self.last = Some((number, found));
            // Nor would a part that a restore has voided under the same header.
            if number > height && !wanted.is_empty() {
                ensure!(
                    still_holds(reader, &block.seal, &wanted).await?,
                    "its parts have other outcomes now"
                );
            }
            number += 1;
        }
        Ok(transfers)
    }

    /// `None` if there is no such block so far.
    async fn fetch(&mut self, number: u64, patience: Duration) -> Result<Option<ByBundle>> {
        let connection = match self.connection.take() {
            Some(connection) if connection.is_connected() => connection,
            _ => self.connect().await?,
        };
        let found = fetch(&connection, self.ledger, U64::from(number), patience).await?;
        self.connection = Some(connection);
        Ok(found)
    }

    fn leave_gateway(&mut self) {
        self.connection = None;
        self.gateways_left += 1;
    }

    async fn connect(&self) -> Result<WsClient> {
        let gateway = &self.shared.gateways[self.gateways_left % self.shared.gateways.len()];
        let url = sb_client::websocket_url(&format!("{}/eth/{}", gateway.trim_end_matches('/'), self.ledger));
        let (url, login) = sb_client::split_login(url);
        let builder = WsClientBuilder::new().set_headers(login).max_response_size(api::MAX_ANSWER_BYTES);
        Ok(builder.request_timeout(self.patience).build(url).await?)
    }
}

async fn fetch(
    connection: &WsClient,
    ledger: Name,
    number: U64,
    patience: Duration,
) -> Result<Option<ByBundle>> {
    // A connection that was made after failures would wait far longer for a gateway that has frozen since.
    let block = tokio::time::timeout(patience, connection.request("eth_getBlockByNumber", (number, true)));
    let block: Option<EthBlock> = block.await.unwrap_or(Err(Error::RequestTimeout))?;
    let Some(EthBlock { hash, transactions }) = block else { return Ok(None) };
    let filter = json!({ "blockHash": hash, "topics": [TOPICS] });
    let logs = match connection.request("eth_getLogs", [filter]).await {
        // One block may have more logs than fit in an answer.
        Err(Error::Call(_) | Error::RequestTimeout) => logs_from_receipts(connection, &transactions).await?,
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

async fn logs_from_receipts(connection: &WsClient, transactions: &[Transaction]) -> Result<Vec<Log>> {
    let mut logs = Vec::new();
    for transaction in transactions {
        // A refusal for load must not start a long block again.
        let asked = Instant::now();
        let receipt: Receipt = loop {
            match connection.request("eth_getTransactionReceipt", [transaction.hash]).await {
                Err(Error::Call(_)) if asked.elapsed() < crate::PATIENCE => {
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
        let builder = WsClientBuilder::new().request_timeout(Duration::from_secs(3600));
        let connection = builder.build(url).await.unwrap();

        let read = fetch(&connection, Name::new("rollup"), U64::ZERO, Duration::from_millis(10));

        assert!(tokio::time::timeout(Duration::from_secs(20), read).await.is_ok_and(|it| it.is_err()));
    }
}

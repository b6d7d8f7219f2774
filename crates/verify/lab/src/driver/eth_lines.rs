//! WebSockets to the EVM ledgers, one through each gateway, and the reads that are made on them.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, Bytes};
use sb_audit::{EthRead, EthSeen};
use sb_protocol::{Name, action::kind};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::Mutex;

use super::Assignment;
use crate::{Entrances, eth::EthSocket};

pub(super) struct EthLines {
    entrances: Entrances,
    /// By ledger, and then by gateway.
    sockets: BTreeMap<Name, Vec<Mutex<Option<EthSocket>>>>,
}

impl EthLines {
    pub(super) fn new(Assignment { entrances, network, .. }: &Assignment) -> Self {
        let ledgers = network.ledgers.iter().filter(|ledger| ledger.kind == kind::EVM);
        let unopened = || entrances.urls.iter().map(|_| Mutex::default()).collect();
        Self { entrances: entrances.clone(), sockets: ledgers.map(|it| (it.name, unopened())).collect() }
    }

    /// `None` if the ledger does not run the EVM, or the gateway cannot be reached.
    pub(super) async fn socket(&self, gateway: usize, ledger: Name) -> Option<EthSocket> {
        let mut socket = self.sockets.get(&ledger)?[gateway].lock().await;
        if !socket.as_ref().is_some_and(EthSocket::is_open) {
            *socket = self.entrances.connect_eth(gateway, ledger).await.ok();
        }
        socket.clone()
    }
}

/// Errors, *in doubt* among them, say nothing.
impl EthSocket {
    pub(super) async fn receipt(&self, hash: B256) -> Option<EthSeen> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Receipt {
            block_hash: B256,
        }
        let receipt: Option<Receipt> = self.call("eth_getTransactionReceipt", [hash]).await.ok()?;
        Some(EthSeen::Receipt { hash, block: receipt.map(|it| it.block_hash) })
    }

    pub(super) async fn read(&self, to: Address, input: Bytes, is_finalized: bool) -> Option<EthSeen> {
        let at = if is_finalized { "finalized" } else { "latest" };
        let output = self.call("eth_call", (json!({ "to": to, "input": input }), at)).await.ok()?;
        Some(EthSeen::Call(EthRead { to, input, is_finalized, output }.into()))
    }
}

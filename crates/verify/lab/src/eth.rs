//! A client of Ethereum's JSON-RPC, over a WebSocket.

use std::{sync::Arc, time::Duration};

use alloy_consensus::{SignableTransaction, TxEip1559};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{B256, Bytes, Signature, keccak256};
use jsonrpsee::{
    core::{
        client::{ClientT, Error},
        params::BatchRequestBuilder,
        traits::ToRpcParams,
    },
    types::ErrorObject,
    ws_client::{WsClient, WsClientBuilder},
};
use sb_audit::RawAnswer;
use sb_client::{ApiError, TlsConfig, api::MAX_ANSWER_BYTES, websocket_url};
use sb_eth::Settings;
use sb_protocol::{Hash, Reason, Wallet};
use serde::{Deserialize, de::DeserializeOwned};

/// The most calls that a gateway takes in one batch, by default.
pub const MAX_BATCH_CALLS: usize = 100;
const CONNECT_PATIENCE: Duration = Duration::from_secs(5);
const CALL_PATIENCE: Duration = Duration::from_secs(60);
const REVERTED: i32 = 3;

/// One connection to one chain.
#[derive(Debug, Clone)]
pub struct EthSocket(Arc<WsClient>);

/// What came of one `eth_sendRawTransaction`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sending {
    /// As the record has it.
    Answered(RawAnswer),
    /// It reached no leader, and so was not saved.
    Unavailable,
}

impl EthSocket {
    /// Connects to `url`, which may begin with `http`.
    pub async fn open(url: &str, tls: Option<&TlsConfig>) -> Result<Self, Error> {
        let mut builder = WsClientBuilder::new()
            .connection_timeout(CONNECT_PATIENCE)
            .request_timeout(CALL_PATIENCE)
            .max_response_size(MAX_ANSWER_BYTES)
            .set_tcp_no_delay(true);
        if let Some(tls) = tls {
            builder = builder.with_custom_cert_store(tls.clone());
        }
        Ok(Self(Arc::new(builder.build(websocket_url(url)).await?)))
    }

    pub(crate) fn is_open(&self) -> bool {
        self.0.is_connected()
    }

    /// Makes one call.
    pub async fn call<R: DeserializeOwned>(
        &self,
        method: &str,
        parameters: impl ToRpcParams + Send,
    ) -> Result<R, Error> {
        self.0.request(method, parameters).await
    }

    /// Sends signed transactions in one batch. `None` if no answer came.
    pub async fn send(&self, transactions: &[Bytes]) -> Option<Vec<Sending>> {
        let mut batch = BatchRequestBuilder::new();
        for transaction in transactions {
            batch.insert("eth_sendRawTransaction", [transaction]).expect("bytes are plain data");
        }
        let answers = self.0.batch_request::<B256>(batch).await.ok()?;
        let sending = |(answer, transaction): (Result<B256, ErrorObject>, &Bytes)| match answer {
            Ok(hash) if hash == keccak256(transaction) => Sending::Answered(RawAnswer::Landed),
            Ok(_) => Sending::Answered(RawAnswer::Unknown),
            Err(error) => sending_of(&error),
        };
        Some(answers.into_iter().zip(transactions).map(sending).collect())
    }
}

fn sending_of(error: &ErrorObject) -> Sending {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Data {
        Api(ApiError),
        Failed { reason: Reason },
    }
    Sending::Answered(match error.data().and_then(|data| serde_json::from_str(data.get()).ok()) {
        _ if error.code() == REVERTED => RawAnswer::Failed(Reason::Reverted),
        Some(Data::Failed { reason }) => RawAnswer::Failed(reason),
        Some(Data::Api(ApiError::Unavailable)) => return Sending::Unavailable,
        Some(Data::Api(ApiError::Refused(_) | ApiError::OverLimit(_))) => RawAnswer::Refused,
        _ => RawAnswer::Unknown,
    })
}

/// Signs `transaction`, with a fee that covers the usual base fee.
pub fn sign(wallet: &Wallet, transaction: TxEip1559) -> Bytes {
    let transaction = TxEip1559 { max_fee_per_gas: 2 * u128::from(Settings::BASE_FEE), ..transaction };
    let signature = wallet.sign_digest(&Hash(transaction.signature_hash().0));
    let signature = Signature::from_raw_array(&signature.0).expect("a wallet's signature is well formed");
    transaction.into_signed(signature).encoded_2718().into()
}

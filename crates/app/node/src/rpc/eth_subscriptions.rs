//! Serves `eth_subscribe`.
//!
//! An Ethereum block has the number of the ledger's own block that it was cut with. So this follows the ledger's signed
//! headers, by which it notices a fork, and tells of the Ethereum block in place of each.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use sb_client::{
    ApiError, Method,
    api::{Reply, Request},
    eth::{EthCall, EthError, EthReply, EthSubscription},
};
use sb_eth::Unanswerable;
use sb_protocol::Name;
use serde_json::value::RawValue;

use super::{
    arrival::Arrival,
    chains::Ends,
    json_rpc::Json,
    session::{Client, Patience},
};

/// Stands between [`pass_on`](super::chains::pass_on) and a subscriber.
pub(super) struct EthFollower<'a, S> {
    pub(super) subscriber: &'a S,
    /// Sends the subscriber an item, and does not wait for it to be read.
    pub(super) tell: &'a (dyn Fn(Json) + Sync),
    pub(super) client: &'a Client,
    pub(super) ledger: Name,
    pub(super) wanted: EthSubscription,
    /// The number of the block to tell of next.
    pub(super) next: AtomicU64,
}

impl<S: Ends> Ends for EthFollower<'_, S> {
    const CAN_RESUME: bool = false;

    async fn call<M: Method>(&self, call: M) -> Result<M::Output, ApiError> {
        self.subscriber.call(call).await
    }

    async fn read<M: Method>(
        &self,
        call: M,
        is_doubted: bool,
        check: impl FnOnce(M::Output) -> Result<M::Output, ApiError>,
    ) -> Result<Json, ApiError> {
        self.call(call).await.and_then(check)?;
        let request =
            Request::Eth(EthCall { ledger: self.ledger, method: self.wanted.read(self.next.load(Relaxed)) });
        let check = |reply| match reply {
            Reply::Eth(Err(EthError::Unanswerable(Unanswerable::Pruned { .. }))) => Err(ApiError::Pruned),
            Reply::Eth(Err(_) | Ok(EthReply::Null)) => Err(ApiError::Unavailable),
            reply => Ok(reply),
        };
        self.client.result(request.into(), Arrival::now(), (Patience::Own, is_doubted), check).await
    }

    async fn send(&self, item: Json) {
        self.next.fetch_add(1, Relaxed);
        if self.wanted == EthSubscription::Heads {
            return self.subscriber.send(item).await;
        }
        let logs: Vec<&RawValue> = serde_json::from_str(item.get()).expect("logs are written as an array");
        // They are all handed over before any wait, since only then do they count as unread.
        logs.into_iter().for_each(|log| (self.tell)(log.to_owned()));
        drop(item);
        self.client.session.until_flowing().await;
    }
}

//! Serves `eth_subscribe`.
//!
//! An Ethereum block has the number of the ledger's own block that it was cut with, and exists from that cut on. With
//! rounds, that own block is sealed a whole slot later. So this follows the ledger's signed headers, and for each tells
//! of the *next* Ethereum block, as soon as that has been cut.

use std::sync::Mutex;

use sb_client::{
    ApiError, Method,
    api::{Reply, WaitForHeight},
    eth::{EthCall, EthError, EthMethod, EthReply, EthSubscription},
};
use sb_eth::Unanswerable;
use sb_protocol::{Hash, Name};

use super::{
    chains::{Ends, RETRY_AFTER},
    json_rpc::Json,
};

/// With rounds a cut follows the seal before it at once, or nearly. One that has not come by so many looks belongs to a
/// ledger without rounds, whose next seal will soon follow it.
const QUICK_LOOKS: usize = 3;

/// What an [`EthFollower`] needs of the gateway and the client, beyond what any follower does.
pub(super) trait EthEnds: Ends {
    /// Like [`Ends::read`], for a call of Ethereum's.
    async fn read_eth(
        &self,
        call: EthCall,
        is_doubted: bool,
        check: impl FnOnce(Reply) -> Result<Reply, ApiError>,
    ) -> Result<Json, ApiError>;

    /// Sends each item of a JSON `array`.
    async fn send_each(&self, array: Json);
}

/// Stands between [`pass_on`](super::chains::pass_on) and a subscriber.
pub(super) struct EthFollower<'a, S> {
    pub(super) subscriber: &'a S,
    pub(super) ledger: Name,
    pub(super) wanted: EthSubscription,
    pub(super) next: Mutex<Next>,
}

/// The block to tell of next.
#[derive(Clone, Copy)]
pub(super) struct Next {
    pub(super) number: u64,
    /// The hash of the last that was told of.
    pub(super) parent: Option<Hash>,
}

impl<S: EthEnds> EthFollower<'_, S> {
    fn next(&self) -> Next {
        *self.next.lock().expect("a panic stops the process")
    }

    /// Makes a call about one block, whose result must pass `check`. A block that is yet to come is *not found*.
    async fn ask(
        &self,
        method: EthMethod,
        is_doubted: bool,
        check: impl FnOnce(&EthReply) -> Result<(), ApiError>,
    ) -> Result<Json, ApiError> {
        let check = |reply| match &reply {
            Reply::Eth(Err(EthError::Unanswerable(Unanswerable::Pruned { .. }))) => Err(ApiError::Pruned),
            Reply::Eth(Ok(EthReply::Null)) => Err(ApiError::NotFound),
            Reply::Eth(Ok(result)) => check(result).map(|()| reply),
            _ => Err(ApiError::Unavailable),
        };
        self.subscriber.read_eth(EthCall { ledger: self.ledger, method }, is_doubted, check).await
    }

    /// The header of the next block and its hash, once it has been cut.
    async fn next_header(&self) -> Result<(Json, Hash), ApiError> {
        let (Next { number, parent }, mut hash) = (self.next(), Hash::default());
        let mut look = 0;
        loop {
            look += 1;
            let check = |result: &EthReply| {
                let EthReply::Header(header) = result else { return Err(ApiError::Unavailable) };
                hash = Hash(header.hash.0);
                parent.is_none_or(|it| it.0 == header.parent_hash.0).then_some(()).ok_or(ApiError::Forked)
            };
            match self.ask(EthSubscription::Heads.read(number), false, check).await {
                Err(ApiError::NotFound) if look < QUICK_LOOKS => tokio::time::sleep(RETRY_AFTER).await,
                Err(ApiError::NotFound) if look == QUICK_LOOKS => {
                    self.call(WaitForHeight { ledger: self.ledger, height: number }).await?;
                }
                header => return header.map(|header| (header, hash)),
            }
        }
    }
}

impl<S: EthEnds> Ends for EthFollower<'_, S> {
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
        let Next { number, .. } = self.next();
        // No header comes before the first block.
        if number > 1 {
            self.call(call).await.and_then(check)?;
        }
        let (mut item, hash) = self.next_header().await?;
        if self.wanted != EthSubscription::Heads {
            item = self.ask(self.wanted.read(number), is_doubted, |_| Ok(())).await?;
        }
        *self.next.lock().expect("a panic stops the process") =
            Next { number: number + 1, parent: Some(hash) };
        Ok(item)
    }

    async fn send(&self, item: Json) {
        match self.wanted {
            EthSubscription::Heads => self.subscriber.send(item).await,
            EthSubscription::Logs(_) => self.subscriber.send_each(item).await,
        }
    }
}

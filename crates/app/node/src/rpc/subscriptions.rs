//! Serves the API's subscriptions.
//!
//! One that cannot go on ends with a notification that has an `error` in place of its `result`. Ethereum's
//! clients know no such notification, so theirs end by closing the connection.

use std::sync::{
    Mutex,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use jsonrpsee::types::{ErrorObjectOwned, error::reject_too_many_subscriptions};
use sb_client::{
    ApiError, Method,
    api::{
        GetBlock, GetHead, GetHeader, Reply, Request, SubscribeBlocks, SubscribeHeaders, SubscribeOutcomes,
        Subscription, WaitForHeight, WatchOutcomes,
    },
    eth::{EthCall, EthMethod, EthReply, EthSubscription},
};
use sb_protocol::{Name, SignedHeader};
use serde_json::value::RawValue;
use tokio::sync::oneshot;

use super::{
    arrival::Arrival,
    chains::{Ends, GIVE_UP_LAST_AFTER, RETRY_AFTER, Start, pass_on},
    errands::Fetched,
    eth_subscriptions::{EthEnds, EthFollower, Next},
    json_rpc::{self, Answer, Json, json},
    outbox::Outbox,
    overload::memory::Claim,
    session::Patience,
    subscription_calls::{Subscribe, Unsubscribe},
};

const ETH_NOTIFICATION: &str = "eth_subscription";

/// A call that opens a subscription, and has yet to be answered.
pub(super) struct Opening {
    pub(super) id: Json,
    pub(super) call: Subscribe,
    pub(super) arrival: Arrival,
}

/// Answers the call, and serves the subscription until it ends.
pub(super) async fn serve(outbox: &Outbox, Opening { id, call, arrival }: Opening) {
    match call {
        Subscribe::Outcomes(SubscribeOutcomes { ids }) => {
            let subscriber = Subscriber::new::<SubscribeOutcomes>(outbox, id);
            let watch = WatchOutcomes { subscription: subscriber.number, ids };
            subscriber.serve(subscriber.tell_outcomes(watch, arrival)).await;
        }
        Subscribe::Blocks(SubscribeBlocks { ledger, from_height }) => {
            let (subscriber, chain) =
                (Subscriber::new::<SubscribeBlocks>(outbox, id), Chain { ledger, from_height });
            let read = |height| GetBlock { ledger, height };
            subscriber.serve(subscriber.follow(chain, arrival, read, |block| &block.seal)).await;
        }
        Subscribe::Headers(SubscribeHeaders { ledger, from_height }) => {
            let (subscriber, chain) =
                (Subscriber::new::<SubscribeHeaders>(outbox, id), Chain { ledger, from_height });
            let read = |height| GetHeader { ledger, height };
            subscriber.serve(subscriber.follow(chain, arrival, read, |seal| seal)).await;
        }
        Subscribe::Eth { ledger, wanted } => {
            let subscriber = Subscriber::of_eth(outbox, id);
            subscriber.serve(Box::pin(subscriber.follow_eth(ledger, wanted, arrival))).await;
        }
    }
}

/// What a subscriber to blocks or headers has asked for.
#[derive(Clone, Copy)]
struct Chain {
    ledger: Name,
    from_height: Option<u64>,
}

struct Subscriber<'a> {
    outbox: &'a Outbox,
    number: u64,
    /// The same, as the client sees it.
    name: Json,
    notification: &'static str,
    closer: Unsubscribe,
    /// The id of the call that opens it, until that is answered.
    unanswered: Mutex<Option<Json>>,
}

impl<'a> Subscriber<'a> {
    fn new<S: Subscription>(outbox: &'a Outbox, id: Json) -> Self {
        let number = Self::next_number();
        let closer = Unsubscribe { method: S::UNSUBSCRIBE, subscription: Some(number) };
        Self {
            outbox,
            number,
            name: json(&number),
            notification: S::NOTIFICATION,
            closer,
            unanswered: Mutex::new(Some(id)),
        }
    }

    fn of_eth(outbox: &'a Outbox, id: Json) -> Self {
        let number = Self::next_number();
        let (name, closer) = (json(&format!("{number:#x}")), Unsubscribe::eth(Some(number)));
        Self {
            outbox,
            number,
            name,
            notification: ETH_NOTIFICATION,
            closer,
            unanswered: Mutex::new(Some(id)),
        }
    }

    fn next_number() -> u64 {
        static NUMBERS: AtomicU64 = AtomicU64::new(1);
        NUMBERS.fetch_add(1, Relaxed)
    }

    /// Runs `serving`, which must accept the subscription before it sends anything else, until that is closed.
    async fn serve(&self, serving: impl Future<Output = Result<(), ApiError>>) {
        let closed = match self.register() {
            Ok(closed) => closed,
            Err(error) => return self.tell(Err(error)),
        };
        tokio::select! {
            biased;
            _ = closed => {}
            ending = serving => {
                self.outbox.subscriptions.close(self.closer);
                ending.unwrap_or_else(|error| self.fail(error));
            }
        }
    }

    fn fail(&self, error: ApiError) {
        let is_accepted = self.unanswered.lock().expect("a panic stops the process").is_none();
        if is_accepted && self.notification == ETH_NOTIFICATION {
            self.outbox.client.session.make_way();
        } else {
            self.tell(Err(error.into()));
        }
    }

    fn register(&self) -> Result<oneshot::Receiver<()>, ErrorObjectOwned> {
        let (mut open, most) =
            (self.outbox.subscriptions.open(), self.outbox.client.session.port.limits.subscriptions);
        if open.len() >= most as usize {
            return Err(reject_too_many_subscriptions(most));
        }
        let (closing, closed) = oneshot::channel();
        open.insert(self.closer, closing);
        Ok(closed)
    }

    fn accept(&self) {
        self.tell(Ok(self.name.clone()));
    }

    /// The first thing told is the answer to the call, and the rest are notifications.
    fn tell(&self, item: Answer) {
        self.outbox.client.session.note_progress();
        self.outbox.send(match self.unanswered.lock().expect("a panic stops the process").take() {
            Some(id) => json_rpc::response(&id, item),
            None => json_rpc::notification(self.notification, &self.name, item),
        });
    }

    async fn call_as<M: Method>(&self, call: M, arrival: Arrival) -> Result<M::Output, ApiError> {
        match self.outbox.client.fetch(Box::new(call.into()), arrival, Patience::Own).await? {
            Fetched::Reply(reply) => Ok(M::output(reply)),
            Fetched::Work(work, _held) => work.run().map(M::output),
        }
    }

    async fn tell_outcomes(&self, watch: WatchOutcomes, arrival: Arrival) -> Result<(), ApiError> {
        let session = &self.outbox.client.session;
        let _listening = session.begin_feed();
        let mut feed = session.port.bridge.open_feed(self.outbox.client.origin, self.number);
        self.call_as(watch, arrival).await?;
        self.accept();
        while let Some(reports) = feed.outcomes.recv().await {
            let item = json(&reports?.0);
            self.send(item).await;
        }
        Err(ApiError::OverLimit("the subscription's reader fell too far behind".into()))
    }

    async fn follow<M: Method>(
        &self,
        chain: Chain,
        arrival: Arrival,
        read: impl Fn(u64) -> M,
        seal_of: fn(&M::Output) -> &SignedHeader,
    ) -> Result<(), ApiError> {
        let (start, _room) = self.begin_following(chain, arrival).await?;
        pass_on(self, start, chain.ledger, read, seal_of).await
    }

    async fn follow_eth(
        &self,
        ledger: Name,
        wanted: EthSubscription,
        arrival: Arrival,
    ) -> Result<(), ApiError> {
        let client = &self.outbox.client;
        // This fails for any other kind of ledger.
        let chain_id = Request::Eth(EthCall { ledger, method: EthMethod::ChainId });
        client.fetch(chain_id.into(), arrival, Patience::Own).await?;
        let _room = self.room_to_follow()?;
        // A client that subscribes again after losing its connection tries only once.
        let latest = tokio::time::timeout(GIVE_UP_LAST_AFTER, async {
            loop {
                let request = Request::Eth(EthCall { ledger, method: EthMethod::BlockNumber });
                match client.fetch(request.into(), Arrival::now(), Patience::Own).await {
                    Ok(Fetched::Reply(Reply::Eth(Ok(EthReply::Quantity(it))))) => {
                        return Ok(it.saturating_to());
                    }
                    Ok(_) | Err(ApiError::Unavailable) => {}
                    Err(error) => return Err(error),
                }
                tokio::time::sleep(RETRY_AFTER).await;
            }
        });
        let Ok(latest) = latest.await else {
            client.session.make_way();
            return Ok(());
        };
        let start = Start { height: latest?, is_from_head: true };
        self.accept();
        let next = Next { number: start.height + 1, parent: None }.into();
        let follower = EthFollower { subscriber: self, ledger, wanted, next };
        pass_on(&follower, start, ledger, |height| GetHeader { ledger, height }, |seal| seal).await
    }

    fn room_to_follow(&self) -> Result<Claim, ApiError> {
        let client = &self.outbox.client;
        let room = client.session.port.memory.followers.take(client.origin, 1);
        room.ok_or_else(|| ApiError::OverLimit("too many subscriptions to blocks and headers".into()))
    }

    /// Accepts the subscription. Returns where it begins, and the room that it holds.
    async fn begin_following(
        &self,
        Chain { ledger, from_height }: Chain,
        arrival: Arrival,
    ) -> Result<(Start, Claim), ApiError> {
        let room = self.room_to_follow()?;
        let height = match from_height {
            Some(0) => return Err(ApiError::InvalidRequest("heights count from 1".into())),
            Some(height) => {
                self.call_as(WaitForHeight { ledger, height: 0 }, arrival).await.map(|_| height)?
            }
            None => self.call_as(GetHead { ledger }, arrival).await?.height + 1,
        };
        self.accept();
        Ok((Start { height, is_from_head: from_height.is_none() }, room))
    }
}

impl Ends for Subscriber<'_> {
    async fn call<M: Method>(&self, call: M) -> Result<M::Output, ApiError> {
        self.call_as(call, Arrival::now()).await
    }

    async fn read<M: Method>(
        &self,
        call: M,
        is_doubted: bool,
        check: impl FnOnce(M::Output) -> Result<M::Output, ApiError>,
    ) -> Result<Json, ApiError> {
        let check = |reply| check(M::output(reply)).map(M::reply);
        self.outbox
            .client
            .result(Box::new(call.into()), Arrival::now(), (Patience::Own, is_doubted), check)
            .await
    }

    async fn send(&self, item: Json) {
        self.tell(Ok(item));
        self.outbox.client.session.until_flowing().await;
    }
}

impl EthEnds for Subscriber<'_> {
    async fn read_eth(
        &self,
        call: EthCall,
        is_doubted: bool,
        check: impl FnOnce(Reply) -> Result<Reply, ApiError>,
    ) -> Result<Json, ApiError> {
        let request = Request::Eth(call).into();
        self.outbox.client.result(request, Arrival::now(), (Patience::Own, is_doubted), check).await
    }

    async fn send_each(&self, array: Json) {
        let items: Vec<&RawValue> = serde_json::from_str(array.get()).expect("it was written as an array");
        // They are all handed over before any wait, since only then do they count as unread.
        items.into_iter().for_each(|item| self.tell(Ok(item.to_owned())));
        drop(array);
        self.outbox.client.session.until_flowing().await;
    }
}

//! Serves the API's subscriptions.
//!
//! One that cannot go on ends with a notification that has an `error` in place of its `result`.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use jsonrpsee::{
    PendingSubscriptionSink, RpcModule, SubscriptionSink,
    core::SubscriptionError,
    types::{ErrorObjectOwned, SubscriptionId},
};
use sb_client::{
    ApiError, Method,
    api::{
        GetBlock, GetHead, GetHeader, Ping, SubscribeBlocks, SubscribeHeaders, SubscribeOutcomes,
        Subscription, WaitForHeight, WatchOutcomes,
    },
};
use sb_gateway::FeedId;
use sb_protocol::{Name, SignedHeader};
use serde_json::value::RawValue;

use super::session::{Session, json, parse};

/// The pause before asking again for a block that a ledger could not give.
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A subscription ends once its next block has been out of reach for this long, since another gateway may have it.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

pub(super) fn register(module: &mut RpcModule<()>) {
    add(module, outcomes);
    add(module, |session, SubscribeBlocks { ledger, from_height }, subscriber| {
        follow(
            session,
            subscriber,
            ledger,
            from_height,
            move |height| GetBlock { ledger, height },
            |block| &block.seal,
        )
    });
    add(module, |session, SubscribeHeaders { ledger, from_height }, subscriber| {
        follow(
            session,
            subscriber,
            ledger,
            from_height,
            move |height| GetHeader { ledger, height },
            |seal| seal,
        )
    });
}

fn add<S: Subscription, Serving>(
    module: &mut RpcModule<()>,
    serve: fn(Arc<Session>, S, Subscriber) -> Serving,
) where
    Serving: Future<Output = Result<(), ApiError>> + Send + 'static,
{
    let (name, notification, unsubscribe) = (S::NAME, S::NOTIFICATION, S::UNSUBSCRIBE);
    let added =
        module.register_subscription(name, notification, unsubscribe, move |params, pending, _, it| {
            let (session, subscriber) = (Session::of(&it).clone(), Subscriber(pending));
            async move {
                let call = session.admit().and_then(|_| parse(&params));
                // They may be padded to the longest request, and a subscription lasts.
                drop(params);
                let Some((call, subscriber)) = subscriber.unless_failed(call).await else { return Ok(()) };
                serve(session, call, subscriber)
                    .await
                    .map_err(|error| SubscriptionError::from_json(json(&ErrorObjectOwned::from(error))))
            }
        });
    added.expect("no two methods share a name");
}

/// A client whose subscription is neither accepted nor rejected yet.
struct Subscriber(PendingSubscriptionSink);

impl Subscriber {
    /// Rejects the subscription if `step` failed.
    async fn unless_failed<T>(self, step: Result<T, ApiError>) -> Option<(T, Self)> {
        match step {
            Ok(value) => Some((value, self)),
            Err(error) => {
                self.0.reject(error).await;
                None
            }
        }
    }

    /// Accepts the subscription unless `step` failed or the client has gone.
    async fn accept_after<T>(self, step: Result<T, ApiError>) -> Option<(T, SubscriptionSink)> {
        let (value, subscriber) = self.unless_failed(step).await?;
        Some((value, subscriber.0.accept().await.ok()?))
    }
}

async fn outcomes(
    session: Arc<Session>,
    call: SubscribeOutcomes,
    subscriber: Subscriber,
) -> Result<(), ApiError> {
    let SubscriptionId::Num(subscription) = subscriber.0.subscription_id() else {
        unreachable!("the server numbers its subscriptions")
    };
    let mut feed =
        session.bridge_handle.open_feed(FeedId { connection: session.origin.connection, subscription });
    let watched = session.call(WatchOutcomes { subscription, ids: call.ids }).await;
    let Some(((), sink)) = subscriber.accept_after(watched).await else { return Ok(()) };
    until_closed(&sink, async {
        while let Some(reports) = feed.outcomes.recv().await {
            send(&session, &sink, json(&reports?)).await;
        }
        Err(ApiError::OverLimit("the subscription's reader fell too far behind".into()))
    })
    .await
}

/// Reads one height after another, at the client's pace, so that there is no gap and no queue.
/// All that it sends is of one chain.
async fn follow<M: Method>(
    session: Arc<Session>,
    subscriber: Subscriber,
    ledger: Name,
    from_height: Option<u64>,
    read: impl Fn(u64) -> M,
    seal_of: fn(&M::Output) -> &SignedHeader,
) -> Result<(), ApiError> {
    let Some((_room, subscriber)) = subscriber.unless_failed(session.admit_follower()).await else {
        return Ok(());
    };
    let first = match from_height {
        Some(0) => Err(ApiError::InvalidRequest("heights count from 1".into())),
        Some(height) => session.call(WaitForHeight { ledger, height: 0 }).await.map(|_| height),
        None => session.call(GetHead { ledger }).await.map(|head| head.height + 1),
    };
    let Some((height, sink)) = subscriber.accept_after(first).await else { return Ok(()) };
    let start = (height, from_height.is_none());
    until_closed(&sink, pass_on(&(&*session, &sink), start, ledger, read, seal_of)).await
}

/// The gateway and the client between which a chain is passed on.
trait Ends {
    async fn call<M: Method>(&self, call: M) -> Result<M::Output, ApiError>;

    /// See [`Session::call_for_checked_json`].
    async fn read<M: Method>(
        &self,
        call: M,
        is_doubted: bool,
        check: impl FnOnce(M::Output) -> Result<M::Output, ApiError>,
    ) -> Result<Box<RawValue>, ApiError>;

    async fn send(&self, item: Box<RawValue>);
}

impl Ends for (&Session, &SubscriptionSink) {
    async fn call<M: Method>(&self, call: M) -> Result<M::Output, ApiError> {
        self.0.call(call).await
    }

    async fn read<M: Method>(
        &self,
        call: M,
        is_doubted: bool,
        check: impl FnOnce(M::Output) -> Result<M::Output, ApiError>,
    ) -> Result<Box<RawValue>, ApiError> {
        self.0.call_for_checked_json(call, is_doubted, check).await
    }

    async fn send(&self, item: Box<RawValue>) {
        send(self.0, self.1, item).await;
    }
}

async fn pass_on<M: Method>(
    ends: &impl Ends,
    (mut height, is_from_head): (u64, bool),
    ledger: Name,
    read: impl Fn(u64) -> M,
    seal_of: fn(&M::Output) -> &SignedHeader,
) -> Result<(), ApiError> {
    let (mut unavailable_since, mut last_hash, mut is_doubted) = (None, None, false);
    loop {
        let since = unavailable_since.take();
        let sealed = ends.call(WaitForHeight { ledger, height }).await;
        if let Some(sealed_height) = sealed.clone().ok().filter(|&it| it < height) {
            // A chain that has gone back may take long to reach this height. A wait's answer may be old.
            let is_behind = |tip| tip < height - 1 && (last_hash.is_some() || is_from_head);
            if is_behind(sealed_height)
                && ends.call(GetHead { ledger }).await.is_ok_and(|head| is_behind(head.height))
            {
                return Err(ApiError::Forked);
            }
            continue;
        }
        let mut hash = None;
        let check = |output| {
            let seal = seal_of(&output);
            hash = Some(seal.hash);
            let is_next = last_hash.is_none_or(|last| last == seal.header.parent);
            is_next.then_some(output).ok_or(ApiError::Forked)
        };
        // A read of a ledger with no leader would only hold room that other ledgers' blocks need.
        let item = match sealed {
            Err(ApiError::Unavailable) => Err(ApiError::Unavailable),
            _ => ends.read(read(height), is_doubted, check).await,
        };
        is_doubted = matches!(item, Err(ApiError::InDoubt | ApiError::Unavailable));
        match item {
            Ok(item) => {
                ends.send(item).await;
                (height, last_hash) = (height + 1, hash);
            }
            Err(error @ (ApiError::Pruned | ApiError::Forked)) => return Err(error),
            Err(error) => {
                if error == ApiError::Unavailable
                    && unavailable_since.insert(since.unwrap_or_else(Instant::now)).elapsed() >= GIVE_UP_AFTER
                {
                    return Err(error);
                }
                tokio::time::sleep(RETRY_AFTER).await;
                // A gateway that hears no leader at all is probably cut off, while the chain goes on.
                ends.call(Ping {}).await?;
            }
        }
    }
}

async fn until_closed(
    sink: &SubscriptionSink,
    serving: impl Future<Output = Result<(), ApiError>>,
) -> Result<(), ApiError> {
    tokio::select! {
        biased;
        () = sink.closed() => Ok(()),
        ending = serving => ending,
    }
}

async fn send(session: &Session, sink: &SubscriptionSink, item: Box<RawValue>) {
    session.until_flowing().await;
    // It fails only once the sink is closed, which `until_closed` sees.
    let _ = sink.send(item).await;
}

#[cfg(test)]
#[path = "subscriptions_tests.rs"]
mod tests;

//! The two ends of the hand-over between tokio's workers and the gateway's thread.

use std::{collections::HashMap, sync::Arc, time::Instant};

use sb_client::{
    ApiError, Notice,
    api::{Reply, Request},
};
use sb_gateway::{CallId, FeedId, Gateway, Origin, Output};
use sb_host::{Bytes, Channel, Done, Fatal, Host, Process};
use sb_protocol::NodeId;
use tokio::sync::{mpsc, oneshot};

use super::certificate::CurrentCertificate;
use super::overload::{
    permits::Permit,
    shedder::Shedder,
    turns::{Held, Room},
};
use crate::Remote;

/// An outcome subscription whose reader is this many notifications behind is ended.
const MAX_NOTIFICATIONS_UNSENT: usize = 1_024;

type Caller = oneshot::Sender<Result<Reply, ApiError>>;

/// A gateway, and the way back to each of its callers.
pub(super) struct Bridge {
    pub(super) gateway: Gateway,
    pub(super) certificate: Option<Arc<CurrentCertificate>>,
    next_call: u64,
    /// Each call keeps its connection's permit, since its task ends as soon as the client hangs up.
    callers: HashMap<CallId, (Caller, Arc<Permit>)>,
    feeds: HashMap<FeedId, mpsc::Sender<Result<Vec<Notice>, ApiError>>>,
}

impl Bridge {
    pub(super) fn new(gateway: Gateway, certificate: Option<Arc<CurrentCertificate>>) -> Self {
        Self { gateway, certificate, next_call: 0, callers: HashMap::new(), feeds: HashMap::new() }
    }

    fn deliver(&mut self, output: Output) {
        match output {
            Output::Answer(call, answer) => {
                // The caller may have hung up.
                let _ = self.callers.remove(&call).expect("a call is answered once").0.send(answer);
            }
            Output::Outcomes(feed, reports) => {
                if self.feeds.get(&feed).is_some_and(|reader| reader.try_send(Ok(reports)).is_err()) {
                    self.close_feed(feed);
                }
            }
        }
    }

    fn close_feed(&mut self, feed: FeedId) {
        self.feeds.remove(&feed);
        self.gateway.close_feed(feed);
    }
}

impl Process for Bridge {
    fn receive(&mut self, host: &mut dyn Host, from: NodeId, channel: Channel, message: Bytes) {
        self.gateway.receive(host, from, channel, message);
    }

    fn complete(&mut self, host: &mut dyn Host, done: Done) -> Result<(), Fatal> {
        self.gateway.complete(host, done)
    }

    fn advance(&mut self, host: &mut dyn Host) -> Result<u64, Fatal> {
        let wake_at_ms = self.gateway.advance(host)?;
        self.gateway.take_outputs().into_iter().for_each(|output| self.deliver(output));
        for feed in self.gateway.stranded_feeds() {
            // A reader with no room for the reason still sees the end.
            let _ = self.feeds[&feed].try_send(Err(ApiError::Unavailable));
            self.close_feed(feed);
        }
        Ok(wake_at_ms)
    }
}

/// Where tokio's workers hand things in for the [`Bridge`].
#[derive(Clone)]
pub(super) struct BridgeHandle {
    pub(super) bridge: Remote<Bridge>,
    pub(super) shedder: Arc<Shedder>,
    pub(super) room: Arc<Room>,
}

impl BridgeHandle {
    /// `held` is given back once the gateway's thread has taken the call.
    pub(super) async fn call(
        &self,
        (origin, permit): (Origin, Arc<Permit>),
        request: Request,
        held: Held<'_>,
    ) -> Result<Reply, ApiError> {
        let (caller, answer) = oneshot::channel();
        let bundles = match &request {
            Request::SendBundle(_) | Request::SendAndWait(_) => 1,
            Request::SendBundles(it) => it.bundles.len(),
            _ => 0,
        };
        let (taking, taken) = (!held.is_empty()).then(oneshot::channel::<()>).unzip();
        let (shedder, entered) = (self.shedder.clone(), Instant::now());
        shedder.enter(bundles, entered);
        self.bridge.send(move |bridge, host| {
            shedder.leave();
            bridge.next_call += 1;
            bridge.callers.insert(CallId(bridge.next_call), (caller, permit));
            let queued_ms = entered.elapsed().as_millis() as u64;
            bridge.gateway.queued_call(host, (CallId(bridge.next_call), queued_ms), origin, request);
            drop(taking);
        });
        if let Some(taken) = taken {
            let _ = taken.await;
        }
        drop(held);
        // Only a node that is stopping drops a call, and it may have passed it on.
        answer.await.unwrap_or(Err(ApiError::OutcomeUnknown))
    }

    pub(super) fn open_feed(&self, id: FeedId) -> Feed {
        let (reader, outcomes) = mpsc::channel(MAX_NOTIFICATIONS_UNSENT);
        self.bridge.send(move |bridge, _| {
            bridge.feeds.insert(id, reader);
            bridge.gateway.open_feed(id);
        });
        Feed { id, outcomes, bridge_handle: self.clone() }
    }

    pub(super) fn hang_up(&self, origin: Origin) {
        self.bridge.send(move |bridge, _| bridge.gateway.hang_up(origin));
    }
}

/// The reading end of an outcome subscription, which closes when dropped.
pub(super) struct Feed {
    id: FeedId,
    pub(super) outcomes: mpsc::Receiver<Result<Vec<Notice>, ApiError>>,
    bridge_handle: BridgeHandle,
}

impl Drop for Feed {
    fn drop(&mut self) {
        let id = self.id;
        self.bridge_handle.bridge.send(move |bridge, _| bridge.close_feed(id));
    }
}

//! The workers' end of the hand-over to the gateway's thread. The other end is the [bridge](super::bridge).

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use sb_client::{
    ApiError, Notice,
    api::{Reply, Request},
};
use sb_gateway::{CallId, FeedId, Origin, Work};
use tokio::sync::{mpsc, oneshot};

use super::{
    arrival::{Arrival, Held},
    overload::memory::Claim,
    workers::Worker,
};

/// An outcome subscription whose reader is this many notifications behind is ended.
const MAX_NOTIFICATIONS_UNSENT: usize = 1_024;

/// What the gateway has for a call.
#[allow(clippy::large_enum_variant, reason = "most are replies, which a box would slow")]
pub(super) enum Fetched {
    Reply(Reply),
    /// With the room that its answer holds.
    Work(Work, Claim),
}

pub(super) type Answer = Result<Fetched, ApiError>;
/// Outcomes for a subscription, with the room that they hold until its reader takes them.
pub(super) type Notification = Result<(Vec<Notice>, Claim), ApiError>;

/// The way back to whoever made a call.
pub(super) struct Caller {
    pub(super) answer: oneshot::Sender<Answer>,
    pub(super) origin: Origin,
    /// The thread on which it waits.
    pub(super) worker: Worker,
    /// Its connection, whose end the gateway must not hear of before it has answered.
    _session: Held,
    /// Whether it was told to stop waiting before the gateway had it.
    pub(super) is_hurried: bool,
    pub(super) is_write: bool,
    _held: Option<Held>,
}

/// A call that the gateway has yet to take.
pub(super) struct Queued {
    pub(super) call: CallId,
    pub(super) request: Box<Request>,
    pub(super) arrival: Arrival,
}

/// What a worker asks of the gateway's thread.
pub(super) enum Errand {
    Call(Caller, Queued),
    Hurry(CallId),
    OpenFeed(FeedId, Origin, mpsc::Sender<Notification>),
    CloseFeed(FeedId),
    HangUp(Origin),
}

/// A later call has a higher one.
pub(super) fn next_call_id() -> CallId {
    static CALLS: AtomicU64 = AtomicU64::new(0);
    CallId(CALLS.fetch_add(1, Relaxed))
}

/// Where the workers hand their errands in.
#[derive(Clone)]
pub(super) struct BridgeHandle(Arc<dyn Fn(Errand) + Send + Sync>);

impl BridgeHandle {
    pub(super) fn new(post: impl Fn(Errand) + Send + Sync + 'static) -> Self {
        Self(Arc::new(post))
    }

    pub(super) fn call(
        &self,
        (origin, worker): (Origin, Worker),
        session: Held,
        request: Box<Request>,
        mut arrival: Arrival,
    ) -> (CallId, oneshot::Receiver<Answer>) {
        let (call, (answer, answered)) = (next_call_id(), oneshot::channel());
        let caller = Caller {
            answer,
            origin,
            worker,
            _session: session,
            is_hurried: false,
            is_write: request.is_write(),
            _held: arrival.held.take(),
        };
        self.0(Errand::Call(caller, Queued { call, request, arrival }));
        (call, answered)
    }

    /// Has a call that waits end as if its time were up.
    pub(super) fn hurry(&self, call: CallId) {
        self.0(Errand::Hurry(call));
    }

    pub(super) fn open_feed(&self, origin: Origin, subscription: u64) -> Feed {
        let id = FeedId { connection: origin.connection, subscription };
        let (reader, outcomes) = mpsc::channel(MAX_NOTIFICATIONS_UNSENT);
        self.0(Errand::OpenFeed(id, origin, reader));
        Feed { id, outcomes, bridge: self.clone() }
    }

    pub(super) fn hang_up(&self, origin: Origin) {
        self.0(Errand::HangUp(origin));
    }
}

/// The reading end of an outcome subscription, which closes when dropped.
pub(super) struct Feed {
    id: FeedId,
    pub(super) outcomes: mpsc::Receiver<Notification>,
    bridge: BridgeHandle,
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.bridge.0(Errand::CloseFeed(self.id));
    }
}

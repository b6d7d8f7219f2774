//! The two ends of the hand-over between the port's workers and the gateway's thread.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use sb_client::{
    ApiError, Notice,
    api::{Reply, Request},
};
use sb_gateway::{CallId, FeedId, Gateway, Origin, Output, Work};
use sb_group::Rule;
use sb_host::{Bytes, Channel, Done, Fatal, Host, Process};
use sb_protocol::NodeId;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

use super::{
    faults::Cause,
    overload::{
        call_queue::{CallQueue, cost_of},
        memory::Claim,
    },
    proxies::{Forwarded, is_forwarded},
    server::Server,
    session::Client,
    workers::Worker,
};
use crate::Remote;

/// An outcome subscription whose reader is this many notifications behind is ended.
const MAX_NOTIFICATIONS_UNSENT: usize = 1_024;

/// What the gateway has for a call.
#[allow(clippy::large_enum_variant, reason = "most are replies, which a box would slow")]
pub(super) enum Fetched {
    Reply(Reply),
    /// With the room that its answer holds.
    Work(Work, Claim),
}

type Answer = Result<Fetched, ApiError>;
/// Outcomes for a subscription, with the room that they hold until its reader takes them.
type Notification = Result<(Vec<Notice>, Claim), ApiError>;
type Held = Arc<dyn Send + Sync>;

/// How a call came.
#[derive(Clone)]
pub(super) struct Arrival {
    pub(super) at: Instant,
    /// It is given back once the gateway's thread has taken the call.
    pub(super) place_in_line: Option<Arc<OwnedSemaphorePermit>>,
    /// It is given back once the gateway has ended the call, even if the client has hung up before.
    held: Option<Held>,
}

impl Arrival {
    pub(super) fn now() -> Self {
        Self { at: Instant::now(), place_in_line: None, held: None }
    }

    /// Has the call keep `more`, such as memory or a turn, for as long as the gateway works on it.
    pub(super) fn holding(self, more: impl Send + Sync + 'static) -> Self {
        Self { held: Some(Arc::new((self.held, more))), ..self }
    }
}

/// The way back to whoever made a call.
struct Caller {
    answer: oneshot::Sender<Answer>,
    client: Client,
    /// Whether it was told to stop waiting before the gateway had it.
    is_hurried: bool,
    is_write: bool,
    _held: Option<Held>,
}

/// A call that the gateway has yet to take.
struct Queued {
    call: CallId,
    request: Box<Request>,
    arrival: Arrival,
}

/// A gateway, the calls that queue for it, and the way back to each of its callers.
pub(super) struct Bridge {
    pub(super) gateway: Gateway,
    pub(super) server: Server,
    queue: CallQueue<Queued>,
    callers: HashMap<CallId, Caller>,
    answers: BTreeMap<Worker, Vec<(Caller, Answer)>>,
    feeds: HashMap<FeedId, (Origin, mpsc::Sender<Notification>)>,
    forwarded: Forwarded,
}

impl Bridge {
    pub(super) fn new(gateway: Gateway, server: Server) -> Self {
        Self {
            gateway,
            server,
            queue: CallQueue::new(),
            callers: HashMap::new(),
            answers: BTreeMap::new(),
            feeds: HashMap::new(),
            forwarded: Forwarded::default(),
        }
    }

    pub(super) fn open_calls(&self) -> usize {
        self.callers.len()
    }

    fn arrive(&mut self, host: &mut dyn Host, caller: Caller, queued: Queued) {
        let (origin, cost) = (caller.client.origin, cost_of(&queued.request));
        self.callers.insert(queued.call, caller);
        if let Some(queued) = self.queue.offer(origin, cost, queued) {
            self.start(host, queued);
        }
        while let Some(Queued { call, .. }) = self.queue.pop_excess() {
            let refusal = Rule::FairQueue.refusal();
            self.callers[&call].client.note(Cause::CallRefused.because(&refusal));
            self.answer(call, Err(refusal.into()));
        }
    }

    fn start(&mut self, host: &mut dyn Host, Queued { call, request, arrival }: Queued) {
        let Caller { client: Client { mut origin, .. }, is_hurried, .. } = self.callers[&call];
        if is_forwarded(origin) && request.is_write() {
            origin = self.forwarded.greet(origin.address, host.uptime_ms());
        }
        self.gateway.queued_call(host, (call, arrival.at.elapsed().as_millis() as u64), origin, *request);
        if is_hurried {
            self.gateway.hurry(call);
        }
    }

    fn hurry(&mut self, call: CallId) {
        if let Some(caller) = self.callers.get_mut(&call) {
            caller.is_hurried = true;
            self.gateway.hurry(call);
        }
    }

    fn answer(&mut self, call: CallId, answer: Answer) {
        let caller = self.callers.remove(&call).expect("a call is answered once");
        self.answers.entry(caller.client.session.worker).or_default().push((caller, answer));
    }

    /// Waking a task from this thread may cost a system call, and a slot's outcomes come by the thousand. So one
    /// task is woken on each worker, and it wakes the others.
    fn deliver(&mut self) {
        for (call, work) in self.gateway.take_work() {
            let Caller { client, is_write, .. } = &self.callers[&call];
            let held = self.server.port.memory.fetched.take_for_answer(client.origin, work.bytes());
            let held = held.ok_or_else(|| client.no_room_for_result(*is_write));
            self.answer(call, held.map(|held| Fetched::Work(work, held)));
        }
        for output in self.gateway.take_outputs() {
            match output {
                Output::Answer(call, answer) => self.answer(call, answer.map(Fetched::Reply)),
                Output::Outcomes(feed, reports) => {
                    let Some((origin, reader)) = self.feeds.get(&feed) else { continue };
                    let held = self.server.port.memory.unanswered.take(*origin, size_of_val(&reports[..]));
                    if held.is_none_or(|held| reader.try_send(Ok((reports, held))).is_err()) {
                        self.close_feed(feed);
                    }
                }
            }
        }
        for (worker, answers) in std::mem::take(&mut self.answers) {
            // A caller may have hung up.
            let hand_out =
                async { answers.into_iter().for_each(|(to, answer)| drop(to.answer.send(answer))) };
            self.server.workers.spawn(worker, hand_out);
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
        while let Some(queued) = self.queue.pop() {
            self.start(host, queued);
        }
        while let Some(origin) = self.forwarded.take_gone(host.uptime_ms()) {
            self.gateway.hang_up(origin);
        }
        let wake_at_ms = self.gateway.advance(host)?;
        self.deliver();
        for feed in self.gateway.stranded_feeds() {
            // A reader with no room for the reason still sees the end.
            let _ = self.feeds[&feed].1.try_send(Err(ApiError::Unavailable));
            self.close_feed(feed);
        }
        Ok(if self.queue.is_empty() { wake_at_ms } else { 0 })
    }
}

/// A later call has a higher one.
pub(super) fn next_call_id() -> CallId {
    static CALLS: AtomicU64 = AtomicU64::new(0);
    CallId(CALLS.fetch_add(1, Relaxed))
}

/// Where the workers hand things in for the [`Bridge`].
#[derive(Clone)]
pub(super) struct BridgeHandle(pub(super) Remote<Bridge>);

impl BridgeHandle {
    pub(super) fn call(
        &self,
        client: Client,
        request: Box<Request>,
        mut arrival: Arrival,
    ) -> (CallId, oneshot::Receiver<Answer>) {
        let (call, (answer, answered)) = (next_call_id(), oneshot::channel());
        let caller = Caller {
            answer,
            client,
            is_hurried: false,
            is_write: request.is_write(),
            _held: arrival.held.take(),
        };
        let queued = Queued { call, request, arrival };
        self.0.send(move |bridge, host| bridge.arrive(host, caller, queued));
        (call, answered)
    }

    /// Has a call that waits end as if its time were up.
    pub(super) fn hurry(&self, call: CallId) {
        self.0.send(move |bridge, _| bridge.hurry(call));
    }

    pub(super) fn open_feed(&self, origin: Origin, subscription: u64) -> Feed {
        let id = FeedId { connection: origin.connection, subscription };
        let (reader, outcomes) = mpsc::channel(MAX_NOTIFICATIONS_UNSENT);
        self.0.send(move |bridge, _| {
            bridge.feeds.insert(id, (origin, reader));
            bridge.gateway.open_feed(id);
        });
        Feed { id, outcomes, bridge: self.clone() }
    }

    pub(super) fn hang_up(&self, origin: Origin) {
        self.0.send(move |bridge, _| bridge.gateway.hang_up(origin));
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
        let id = self.id;
        self.bridge.0.send(move |bridge, _| bridge.close_feed(id));
    }
}

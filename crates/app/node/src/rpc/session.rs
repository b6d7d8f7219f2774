//! One connection: what it is doing, and what its calls hold.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use sb_client::{
    ApiError, Report,
    api::{Reply, Request},
};
use sb_gateway::{CallId, Origin};
use sb_protocol::{Name, Status};
use serde_json::value::RawValue;
use tokio::sync::{Notify, oneshot};

use super::{
    arrival::{Arrival, Message},
    errands::{Fetched, next_call_id},
    faults::{Cause, Fault},
    overload::{
        door::{self, Door},
        memory::{Claim, LEAST_CALL_BYTES, RESERVE_BYTES},
        processors,
    },
    port::Port,
    workers::Worker,
};

/// The most that a proxy keeps an idle connection for, in Google's load balancer, is 600 s. If the gateway closed one
/// first, the proxy might be sending on it just then, and its client would get a 502.
const PROXY_IDLE_LIMIT: Duration = Duration::from_secs(650);
/// A WebSocket with more than this unwritten is not read, and given no long answers.
const MAX_UNWRITTEN_BYTES: usize = 1 << 20;
const CHUNK_BYTES: usize = 16 << 10;

/// What a connection speaks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Protocol {
    Http1,
    Http2,
    WebSocket,
}

/// What a connection is doing, and since when it has got nothing else done.
pub(super) enum Activity {
    /// Some of its calls wait for outcomes or for blocks.
    Waiting {
        since: Instant,
    },
    /// It has an outcome subscription.
    Listening {
        since: Instant,
    },
    /// It speaks HTTP, and is between requests.
    Idle {
        since: Instant,
    },
    Other,
}

/// What a connection's socket, calls and subscriptions share.
pub(super) struct Session {
    pub(super) port: Arc<Port>,
    /// Its peer, which may be a proxy.
    pub(super) origin: Origin,
    pub(super) is_proxy: bool,
    /// The thread that runs it.
    pub(super) worker: Worker,
    pub(super) opened_at: Instant,
    state: Mutex<State>,
    leaving: Notify,
    flowing: Notify,
}

struct State {
    protocol: Protocol,
    requests: usize,
    unanswered_bytes: usize,
    unwritten_bytes: usize,
    /// When it last took some of those, or last had none.
    flowed_at: Instant,
    /// The calls that wait and have not been hurried, oldest first.
    waits: BTreeMap<CallId, Waiter>,
    feeds: usize,
    /// When it last got something done, or began a wait afresh.
    since: Instant,
    /// Whether its last answer was *pending*, so that its next wait is likely for the same bundle.
    is_kept_waiting: bool,
    /// Whether the gateway may remember it as a sender.
    has_sent: bool,
    is_leaving: bool,
    /// Only a connection that a queue has refused has one.
    door: Option<Box<Door>>,
}

/// Who does a call's waiting.
enum Waiter {
    Gateway,
    /// Its own task, which stops when it hears from this.
    Task(oneshot::Sender<()>),
}

impl Session {
    pub(super) fn new(port: Arc<Port>, origin: Origin, is_proxy: bool, worker: Worker) -> Arc<Self> {
        let opened_at = Instant::now();
        let state = Mutex::new(State {
            protocol: Protocol::Http1,
            requests: 0,
            unanswered_bytes: 0,
            unwritten_bytes: 0,
            flowed_at: opened_at,
            waits: BTreeMap::new(),
            feeds: 0,
            since: opened_at,
            is_kept_waiting: false,
            has_sent: false,
            is_leaving: false,
            door: None,
        });
        Arc::new(Self {
            port,
            origin,
            is_proxy,
            worker,
            opened_at,
            state,
            leaving: Notify::new(),
            flowing: Notify::new(),
        })
    }

    pub(super) fn speaks(&self, protocol: Protocol) {
        self.state().protocol = protocol;
    }

    pub(super) fn note(&self, fault: impl Into<Fault>) {
        self.port.faults.note(Some(self.origin.address), fault);
    }

    /// For how long it is kept between two requests of HTTP.
    pub(super) fn idle_limit(&self) -> Duration {
        let silence = Duration::from_millis(self.port.limits.silence_ms);
        if self.is_proxy { silence.max(PROXY_IDLE_LIMIT) } else { silence }
    }

    pub(super) fn activity(&self) -> Activity {
        let State { protocol, requests, ref waits, feeds, since, .. } = *self.state();
        match protocol {
            _ if !waits.is_empty() => Activity::Waiting { since },
            _ if feeds > 0 => Activity::Listening { since },
            Protocol::Http1 | Protocol::Http2 if requests == 0 => Activity::Idle { since },
            _ => Activity::Other,
        }
    }

    /// Counts a request of HTTP as under way, until the result is dropped.
    pub(super) fn begin_request(&self) -> Undo<'_> {
        self.state().requests += 1;
        Undo(self, |state| state.requests -= 1)
    }

    /// Counts an outcome subscription likewise.
    pub(super) fn begin_feed(&self) -> Undo<'_> {
        self.state().feeds += 1;
        Undo(self, |state| state.feeds -= 1)
    }

    /// Notes that a subscription has had something to tell.
    pub(super) fn note_progress(&self) {
        self.state().since = Instant::now();
    }

    /// Has it end its waits, answer its other calls, and close.
    pub(super) fn make_way(&self) {
        let mut state = self.state();
        state.is_leaving = true;
        std::mem::take(&mut state.waits).into_iter().for_each(|wait| self.hurry(wait));
        self.leaving.notify_waiters();
    }

    fn hurry(&self, (call, waiter): (CallId, Waiter)) {
        match waiter {
            Waiter::Gateway => self.port.bridge.hurry(call),
            Waiter::Task(stop) => _ = stop.send(()),
        }
    }

    pub(super) fn is_leaving(&self) -> bool {
        self.state().is_leaving
    }

    pub(super) async fn until_leaving(&self) {
        let leaving = self.leaving.notified();
        if !self.is_leaving() {
            leaving.await;
        }
    }

    /// Waits until the client reads again, so that no more answers pile up for one that does not.
    pub(super) async fn until_flowing(&self) {
        loop {
            let flowing = self.flowing.notified();
            if self.is_flowing() {
                return;
            }
            flowing.await;
        }
    }

    /// Notes that the client has taken some of an answer.
    pub(super) fn note_flow(&self) {
        self.state().flowed_at = Instant::now();
    }

    /// For how long it has had answers, and taken nothing of any.
    pub(super) fn stalled_for(&self) -> Duration {
        let state = self.state();
        if state.unwritten_bytes == 0 { Duration::ZERO } else { state.flowed_at.elapsed() }
    }

    pub(super) fn is_flowing(&self) -> bool {
        self.state().unwritten_bytes <= MAX_UNWRITTEN_BYTES
    }

    /// Whether a send that comes now is to be refused unread.
    pub(super) fn is_door_shut(&self) -> bool {
        self.state().door.as_mut().is_some_and(|door| door.is_shut(self.age_ms(), processors::are_short))
    }

    fn note_answer(&self, transactions: usize, answer: &Result<Fetched, ApiError>) {
        let (refused, mut state) = (door::refused_in(answer, transactions), self.state());
        // A proxy's connection of HTTP has many clients, and the light ones must keep their places in the queue.
        if refused > 0 && (!self.is_proxy || state.protocol == Protocol::WebSocket) {
            state.door.get_or_insert_default();
        }
        state.door.iter_mut().for_each(|door| door.note_answer(self.age_ms(), transactions, refused));
    }

    fn age_ms(&self) -> u64 {
        self.opened_at.elapsed().as_millis() as u64
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic stops the process")
    }
}

/// Each call keeps its session until it is answered, so the gateway hears nothing from the connection after this.
impl Drop for Session {
    fn drop(&mut self) {
        if self.state().has_sent {
            self.port.bridge.hang_up(self.origin);
        }
    }
}

/// Takes something off a session's counts when it is dropped.
pub(super) struct Undo<'a>(&'a Session, fn(&mut State));

impl Drop for Undo<'_> {
    fn drop(&mut self) {
        self.1(&mut self.0.state());
    }
}

/// Who calls on a connection. A proxy's connection has another client with each request.
#[derive(Clone)]
pub(super) struct Client {
    pub(super) session: Arc<Session>,
    pub(super) origin: Origin,
    /// The ledger in the path `/eth/LEDGER`, if it calls there. Each waiting call has a copy, so it is kept small.
    pub(super) eth_ledger: Option<Arc<Name>>,
}

/// For how long a call that waits may do so.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Patience {
    /// As long as the client has asked, unless its place is needed.
    Clients,
    /// As long as it takes. It is a subscription's or a retry, and would only be made again.
    Own,
    /// Not at all, since nobody hears the answer.
    None,
}

impl Client {
    pub(super) fn note(&self, fault: impl Into<Fault>) {
        self.session.port.faults.note(Some(self.origin.address), fault);
    }

    /// Puts a call to the gateway.
    pub(super) async fn fetch(
        &self,
        request: Box<Request>,
        arrival: Arrival,
        patience: Patience,
    ) -> Result<Fetched, ApiError> {
        let (is_wait, is_write) = (request.is_wait(), request.is_write());
        let transactions = door::transactions_in(&request);
        transactions
            .zip(self.session.state().door.as_mut())
            .into_iter()
            .for_each(|(read, door)| door.note_read(read));
        let (call, answer) = self.session.port.bridge.call(
            (self.origin, self.session.worker),
            self.session.clone(),
            request,
            arrival,
        );
        self.session.state().has_sent |= is_write && self.origin.connection == self.session.origin.connection;
        let mut wait = is_wait.then(|| self.begin_wait(call, Waiter::Gateway, patience));
        // Only a node that is stopping drops a call, and it may have passed it on.
        let reply = answer.await.unwrap_or(Err(ApiError::OutcomeUnknown));
        wait.iter_mut().for_each(|wait| wait.is_with_gateway = false);
        transactions.inspect(|&transactions| self.session.note_answer(transactions, &reply));
        if patience == Patience::Clients {
            let is_pending = |report: &Report| matches!(report.status, Status::Pending(_));
            let mut state = self.session.state();
            state.is_kept_waiting = matches!(
                &reply,
                Ok(Fetched::Reply(Reply::SendAndWait(it) | Reply::WaitForOutcome(it))) if is_pending(it)
            );
            if !state.is_kept_waiting {
                state.since = Instant::now();
            }
        }
        reply
    }

    /// Counts `waiting` among the connection's waits. Gives `None` if it had to make way.
    pub(super) async fn wait_for<T>(&self, waiting: impl Future<Output = T>) -> Option<T> {
        let (stop, stopped) = oneshot::channel();
        let _wait = self.begin_wait(next_call_id(), Waiter::Task(stop), Patience::Clients);
        tokio::select! {
            result = waiting => Some(result),
            _ = stopped => None,
        }
    }

    /// Waits may fill three quarters of a connection's room. Beyond that, each new one ends the oldest.
    fn begin_wait(&self, call: CallId, waiter: Waiter, patience: Patience) -> Wait<'_> {
        let Session { port, .. } = &*self.session;
        let mut state = self.session.state();
        let is_with_gateway = matches!(waiter, Waiter::Gateway);
        if patience == Patience::None || state.is_leaving {
            self.session.hurry((call, waiter));
        } else if patience == Patience::Clients {
            if state.waits.is_empty() && !state.is_kept_waiting {
                state.since = Instant::now();
            }
            state.waits.insert(call, waiter);
            if state.unanswered_bytes > port.limits.unanswered_bytes as usize / 4 * 3 {
                self.session.hurry(state.waits.pop_first().expect("it has just been added to"));
            }
        }
        Wait { session: &self.session, call, is_with_gateway }
    }

    /// Refuses a request of HTTP/2 whose answer would find no room. Any other connection is simply not read meanwhile.
    pub(super) fn check_room_for_stream(&self) -> Result<(), Fault> {
        match self.session.port.memory.unread.has_room(self.origin, LEAST_CALL_BYTES) {
            true => Ok(()),
            false => Err(Cause::NoMemory.because("too many answers are unread")),
        }
    }

    /// Begins to take in a message.
    pub(super) fn begin_message(&self) -> Result<PartialMessage<'_>, Fault> {
        let is_stream = self.session.state().protocol == Protocol::Http2;
        let claim = self.session.port.memory.incoming.claim(self.origin);
        let mut message =
            PartialMessage { client: self, full: Vec::new(), last: Vec::new(), claim, is_stream };
        message.extend(&[]).map(|()| message)
    }

    /// Takes the memory for an unanswered call of this length.
    pub(super) fn charge(&self, bytes: usize) -> Result<Charge<'_>, ApiError> {
        let (port, bytes) = (&self.session.port, bytes.max(LEAST_CALL_BYTES));
        let shared = port.memory.unanswered.take(self.origin, bytes - LEAST_CALL_BYTES);
        let shared =
            shared.ok_or_else(|| ApiError::OverLimit("too many large calls are unanswered".into()))?;
        let mut state = self.session.state();
        if state.unanswered_bytes + bytes > port.limits.unanswered_bytes as usize {
            return Err(ApiError::OverLimit("too many unanswered calls on this connection".into()));
        }
        state.unanswered_bytes += bytes;
        Ok(Charge {
            session: &self.session,
            bytes,
            shared: (bytes > LEAST_CALL_BYTES).then(|| shared.into()),
        })
    }

    /// Refuses a long result to a client that does not read those that it has.
    pub(super) fn check_room_for(&self, result: &RawValue) -> Result<(), ApiError> {
        let bytes = result.get().len();
        if bytes <= LEAST_CALL_BYTES || self.session.port.memory.unread.has_room(self.origin, bytes) {
            return Ok(());
        }
        Err(self.session.port.no_room_for_result(self.origin, false))
    }

    /// Counts `bytes` as unread, until the result is dropped.
    pub(super) fn unread(&self, bytes: impl Into<Vec<u8>>) -> Unread {
        let (mut bytes, mut claim) = (bytes.into(), self.session.port.memory.unread.claim(self.origin));
        bytes.shrink_to_fit();
        let mut state = self.session.state();
        if state.unwritten_bytes == 0 {
            state.flowed_at = Instant::now();
        }
        state.unwritten_bytes += Unread::weight(&bytes);
        let protocol = state.protocol;
        drop(state);
        claim.add(match protocol {
            Protocol::Http1 => bytes.len().saturating_sub(RESERVE_BYTES),
            Protocol::Http2 => bytes.len() + LEAST_CALL_BYTES,
            Protocol::WebSocket => Unread::weight(&bytes),
        });
        Unread { bytes, session: self.session.clone(), _claim: claim }
    }
}

/// A call that waits. If its client hangs up, the gateway is told to stop waiting.
struct Wait<'a> {
    session: &'a Session,
    call: CallId,
    is_with_gateway: bool,
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.session.state().waits.remove(&self.call);
        if self.is_with_gateway {
            self.session.port.bridge.hurry(self.call);
        }
    }
}

/// The memory of an unanswered call, which is free again when this is dropped.
pub(super) struct Charge<'a> {
    session: &'a Session,
    bytes: usize,
    shared: Option<Arc<Claim>>,
}

impl Charge<'_> {
    /// Keeps a long call counted against its address for as long as the gateway has it.
    pub(super) fn lend_to(&self, arrival: Arrival) -> Arrival {
        match &self.shared {
            Some(claim) => arrival.holding(claim.clone()),
            None => arrival,
        }
    }
}

impl Drop for Charge<'_> {
    fn drop(&mut self) {
        self.session.state().unanswered_bytes -= self.bytes;
    }
}

/// A message that has only partly come.
pub(super) struct PartialMessage<'a> {
    client: &'a Client,
    /// It is kept in chunks of one size, which the allocator can reuse. One buffer that doubles leaves as much again behind.
    full: Vec<Vec<u8>>,
    last: Vec<u8>,
    claim: Claim,
    /// Whether its connection may have others. One that is alone can use the connection's reserve with no lock.
    is_stream: bool,
}

impl PartialMessage<'_> {
    pub(super) fn len(&self) -> usize {
        self.full.len() * CHUNK_BYTES + self.last.len()
    }

    pub(super) fn extend(&mut self, mut piece: &[u8]) -> Result<(), Fault> {
        let (Client { session, origin, .. }, bytes) = (self.client, self.len() + piece.len());
        // Its answer may be as long, since that repeats its id.
        if bytes > RESERVE_BYTES && !session.port.memory.unread.has_room(*origin, bytes) {
            return Err(Cause::NoMemory.because("a long message came while too many answers are unread"));
        }
        let counted =
            if self.is_stream { bytes.max(LEAST_CALL_BYTES) } else { bytes.saturating_sub(RESERVE_BYTES) };
        if !self.claim.grow_to(counted) {
            return Err(Cause::NoMemory.because("too many long messages are half sent"));
        }
        while let Some(filling) = piece.split_off(..CHUNK_BYTES - self.last.len()) {
            self.last.reserve_exact(filling.len());
            self.last.extend_from_slice(filling);
            self.full.push(std::mem::replace(&mut self.last, Vec::with_capacity(CHUNK_BYTES)));
        }
        self.last.extend_from_slice(piece);
        Ok(())
    }

    pub(super) fn finish(mut self) -> Message {
        if self.full.is_empty() {
            return Message::new(self.last);
        }
        self.full.push(self.last);
        Message::new(self.full.concat())
    }
}

/// An answer on its way out.
pub(super) struct Unread {
    bytes: Vec<u8>,
    session: Arc<Session>,
    _claim: Claim,
}

impl Unread {
    /// Even an empty one has its place in a queue.
    fn weight(bytes: &[u8]) -> usize {
        bytes.len() + size_of::<Self>()
    }
}

impl AsRef<[u8]> for Unread {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        let mut state = self.session.state();
        state.flowed_at = Instant::now();
        let was_full = state.unwritten_bytes > MAX_UNWRITTEN_BYTES;
        state.unwritten_bytes -= Self::weight(&self.bytes);
        if was_full && state.unwritten_bytes <= MAX_UNWRITTEN_BYTES {
            self.session.flowing.notify_waiters();
        }
    }
}

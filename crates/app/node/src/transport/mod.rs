//! Messages between nodes: frames of four bytes of length, then the message, over mutual TLS.
//!
//! A node dials one connection for each peer and [`Channel`] that it sends on, when it first does, and
//! only ever writes to it. Dialing and handshakes happen on the side thread. From then on the
//! connection belongs to the core thread, which writes a message the moment it is sent and sleeps in
//! `epoll` on the sockets themselves, so that no other thread touches a message.
//!
//! Nothing is ever sent twice: what a lost connection or a full queue drops, the protocol retries.

mod failures;
mod handshake;
mod inbound;
mod outbound;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};

use failures::{Failures, Reach};
use handshake::{Handshakes, Shaken};
use inbound::Inbound;
use mio::{Events, Interest, Poll, Token, Waker};
use outbound::Outbound;
use sb_host::{Bytes, Channel, MAX_MESSAGE_BYTES};
use sb_protocol::NodeId;

use crate::mailbox::Mailbox;
use crate::tls::is_refusal;
use crate::{Credentials, NetworkFile};

const HEADER_BYTES: usize = 4;
const READ_BUFFER_BYTES: usize = 128 << 10;
const MAX_EVENTS: usize = 1024;
/// Between attempts to reach a peer that is down.
const REDIAL_GAP: Duration = Duration::from_millis(20);
/// Between attempts to reach a peer that turns this node away.
const REFUSED_GAP: Duration = Duration::from_secs(1);
const WAKE: Token = Token(usize::MAX);

/// A message, and the peer that it is from or for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Envelope {
    pub(crate) peer: NodeId,
    pub(crate) channel: Channel,
    pub(crate) message: Bytes,
}

/// Totals since the process started.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Traffic {
    pub(crate) sent_messages: u64,
    pub(crate) sent_bytes: u64,
    pub(crate) dropped_messages: u64,
    /// Connections that this node dialed, and on which one side would not accept the other.
    pub(crate) refusals: u64,
}

/// Both directions of one channel with one peer. Route `n` has the tokens `2n` (out) and `2n + 1` (in).
struct Route {
    peer: NodeId,
    channel: Channel,
    outbound: Outbound,
    inbound: Option<Inbound>,
    failures: Failures,
}

impl Route {
    fn hang_up(&mut self, why: &io::Error, traffic: &mut Traffic) {
        let (peer, channel) = (self.peer, self.channel);
        let was_open = self.outbound.reach() == Reach::Open;
        if let Some(cause) = self.failures.note(why, was_open, Instant::now()) {
            tracing::warn!(%peer, ?channel, "a peer stays out of reach: {cause}");
        }
        let gap = if is_refusal(why) {
            tracing::warn!(%peer, ?channel, "cannot talk to a peer: {why}");
            traffic.refusals += 1;
            REFUSED_GAP
        } else {
            tracing::trace!(%peer, ?channel, "no connection to a peer: {why}");
            REDIAL_GAP
        };
        traffic.dropped_messages += self.outbound.close(Instant::now() + gap);
    }
}

pub(crate) struct Transport {
    poll: Poll,
    events: Events,
    waker: Arc<Waker>,
    handshakes: Handshakes,
    shaken: Mailbox<Shaken>,
    routes: Vec<Route>,
    places: BTreeMap<(NodeId, Channel), usize>,
    /// Routes with something to read. One that has had its turn and has more stays here.
    readable: Vec<usize>,
    read_buffer: Box<[u8]>,
    arrived: VecDeque<Envelope>,
    /// The peers that have closed their replication channels, after all that has arrived from them.
    hung_up: Vec<NodeId>,
    traffic: Traffic,
}

impl Transport {
    /// Starts letting the nodes of `file` in at `listener`.
    pub(crate) fn new(
        credentials: Credentials,
        file: Arc<NetworkFile>,
        listener: TcpListener,
        side: &tokio::runtime::Handle,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKE)?);
        let shaken = Mailbox::new(waker.clone());
        Ok(Self {
            poll,
            events: Events::with_capacity(MAX_EVENTS),
            waker,
            handshakes: Handshakes::start(credentials, file, listener, shaken.clone(), side),
            shaken,
            routes: Vec::new(),
            places: BTreeMap::new(),
            readable: Vec::new(),
            read_buffer: vec![0; READ_BUFFER_BYTES].into(),
            arrived: VecDeque::new(),
            hung_up: Vec::new(),
            traffic: Traffic::default(),
        })
    }

    /// A mailbox whose letters end [`Self::wait`].
    pub(crate) fn mailbox<T>(&self) -> Mailbox<T> {
        Mailbox::new(self.waker.clone())
    }

    pub(crate) fn traffic(&self) -> Traffic {
        self.traffic
    }

    /// The peers that it has been failing to reach for some seconds, each with the cause.
    pub(crate) fn out_of_reach(&self) -> BTreeMap<NodeId, String> {
        let (now, known) =
            (Instant::now(), self.routes.iter().filter(|route| self.handshakes.knows(route.peer)));
        known
            .filter_map(|it| Some((it.peer, it.failures.lasting(it.outbound.reach(), now)?.into())))
            .collect()
    }

    /// Hangs up on the nodes that `file` no longer admits.
    pub(crate) fn set_network(&mut self, file: Arc<NetworkFile>) {
        for route in self.routes.iter_mut().filter(|route| !file.nodes.contains_key(&route.peer)) {
            route.inbound = None;
            route.hang_up(&io::ErrorKind::NotFound.into(), &mut self.traffic);
        }
        self.handshakes.set_network(file);
    }

    pub(crate) fn send(&mut self, Envelope { peer, channel, message }: Envelope) {
        if message.len() > MAX_MESSAGE_BYTES {
            // The roles' bounds rule this out. If they were wrong, a panic would stop each new leader in turn.
            tracing::error!(%peer, bytes = message.len(), "dropped a message that is too long to send");
            self.traffic.dropped_messages += 1;
            return;
        }
        self.traffic.sent_messages += 1;
        self.traffic.sent_bytes += message.len() as u64;
        let place = self.place(peer, channel);
        let outbound = &mut self.routes[place].outbound;
        if !outbound.push(message) {
            self.traffic.dropped_messages += 1;
        } else if let Some(not_before) = outbound.start_dialing() {
            self.handshakes.dial(peer, channel, not_before);
        } else {
            self.tend(place, Outbound::flush);
        }
    }

    /// The next message that [`Self::wait`] has read.
    pub(crate) fn receive(&mut self) -> Option<Envelope> {
        self.arrived.pop_front()
    }

    /// The next peer that [`Self::wait`] has seen close its replication channel.
    pub(crate) fn next_hang_up(&mut self) -> Option<NodeId> {
        self.hung_up.pop()
    }

    /// Sleeps until a socket or a mailbox has something, for `timeout` at most, then reads and writes.
    pub(crate) fn wait(&mut self, timeout: Duration) {
        let timeout = if self.readable.is_empty() { timeout } else { Duration::ZERO };
        let mut events = std::mem::replace(&mut self.events, Events::with_capacity(0));
        if let Err(error) = self.poll.poll(&mut events, Some(timeout)) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "epoll failed: {error}");
        }
        for event in events.iter().filter(|event| event.token() != WAKE) {
            let place = event.token().0 / 2;
            if event.token().0 % 2 == 0 {
                self.tend(place, if event.is_readable() { Outbound::hear } else { Outbound::flush });
            } else if let Some(inbound) = &mut self.routes[place].inbound {
                inbound.is_closing |= event.is_read_closed();
                self.readable.push(place);
            }
        }
        self.events = events;
        self.shaken.take().into_iter().for_each(|shaken| self.adopt(shaken));
        self.read();
    }

    /// Waits until all that was sent is in the kernel's hands, for `patience` at most.
    pub(crate) fn drain(&mut self, patience: Duration) {
        let deadline = Instant::now() + patience;
        while self.routes.iter().any(|route| route.outbound.is_behind()) && Instant::now() < deadline {
            self.wait(deadline.saturating_duration_since(Instant::now()));
        }
        // This may have used up the wakeup for a letter or a message that is still to be taken.
        self.shaken.wake();
    }

    fn place(&mut self, peer: NodeId, channel: Channel) -> usize {
        *self.places.entry((peer, channel)).or_insert_with(|| {
            self.routes.push(Route {
                peer,
                channel,
                outbound: Outbound::new(),
                inbound: None,
                failures: Failures::default(),
            });
            self.routes.len() - 1
        })
    }

    fn tend(&mut self, place: usize, work: impl FnOnce(&mut Outbound) -> io::Result<()>) {
        let route = &mut self.routes[place];
        if let Err(error) = work(&mut route.outbound) {
            // A write can fail before the peer's reason for hanging up has been read.
            let reason =
                if is_refusal(&error) { None } else { route.outbound.hear().err().filter(is_refusal) };
            route.hang_up(&reason.unwrap_or(error), &mut self.traffic);
        }
    }

    fn adopt(&mut self, Shaken { peer, channel, outcome }: Shaken) {
        let place = self.place(peer, channel);
        let registry = self.poll.registry();
        match outcome {
            handshake::Outcome::Dialed(dialed) => {
                let dialed = dialed.and_then(|(mut socket, session)| {
                    registry.register(
                        &mut socket,
                        Token(2 * place),
                        Interest::READABLE | Interest::WRITABLE,
                    )?;
                    Ok((socket, session))
                });
                self.tend(place, |outbound| {
                    dialed.and_then(|(socket, session)| outbound.open(socket, session))
                });
            }
            handshake::Outcome::Accepted(mut socket, session) => {
                let token = Token(2 * place + 1);
                if self.handshakes.knows(peer)
                    && registry.register(&mut socket, token, Interest::READABLE).is_ok()
                {
                    self.routes[place].inbound = Some(Inbound::new(socket, session));
                    // The first messages may have come with the handshake.
                    self.readable.push(place);
                }
            }
        }
    }

    fn read(&mut self) {
        self.readable.sort_unstable();
        self.readable.dedup();
        self.readable.retain(|&place| {
            let Route { peer, channel, inbound: slot, .. } = &mut self.routes[place];
            let Some(inbound) = slot else { return false };
            let mut deliver =
                |message| self.arrived.push_back(Envelope { peer: *peer, channel: *channel, message });
            inbound.read(&mut self.read_buffer, &mut deliver).unwrap_or_else(|error| {
                tracing::debug!(%peer, ?channel, "a connection from a peer ended: {error}");
                self.hung_up.extend((*channel == Channel::Replication).then_some(*peer));
                *slot = None;
                false
            })
        });
    }
}

//! All the connections that a node has dialed.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::ClientConnection;
use sb_host::{Channel, MAX_MESSAGE_BYTES, WeakInterest};
use sb_protocol::NodeId;

use super::dialect::Dialect;
use super::failures::{Failures, Reach};
use super::handshake::Handshakes;
use super::outbound::Outbound;
use super::{Envelope, Traffic};
use crate::tls::is_refusal;

/// Between attempts to reach a peer that is down.
const REDIAL_GAP: Duration = Duration::from_millis(20);
/// Between attempts to reach a peer that turns this node away.
const REFUSED_GAP: Duration = Duration::from_secs(1);

/// One channel to one peer. Route `n` has the token `2n`.
struct Route {
    peer: NodeId,
    channel: Channel,
    outbound: Outbound,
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

pub(super) struct Sending {
    registry: Registry,
    handshakes: Arc<Handshakes>,
    dialect: Dialect,
    routes: Vec<Route>,
    places: BTreeMap<(NodeId, Channel), usize>,
    pub(super) traffic: Traffic,
}

impl Sending {
    pub(super) fn new(registry: Registry, handshakes: Arc<Handshakes>, dialect: Dialect) -> Self {
        Self {
            registry,
            handshakes,
            dialect,
            routes: Vec::new(),
            places: BTreeMap::new(),
            traffic: Traffic::default(),
        }
    }

    pub(super) fn out_of_reach(&self) -> BTreeMap<NodeId, String> {
        let (now, known) =
            (Instant::now(), self.routes.iter().filter(|route| self.handshakes.knows(route.peer)));
        known
            .filter_map(|it| Some((it.peer, it.failures.lasting(it.outbound.reach(), now)?.into())))
            .collect()
    }

    /// Whether something is still to be written.
    pub(super) fn is_behind(&self) -> bool {
        self.routes.iter().any(|route| route.outbound.is_behind())
    }

    pub(super) fn is_carrying(&mut self, peer: NodeId, channel: Channel, sent: Instant) -> bool {
        self.places.get(&(peer, channel)).is_some_and(|&place| self.routes[place].outbound.is_carrying(sent))
    }

    /// Hangs up on the nodes that `file` does not admit.
    pub(super) fn keep_only(&mut self, stays: impl Fn(NodeId) -> bool) {
        for route in self.routes.iter_mut().filter(|route| !stays(route.peer)) {
            route.hang_up(&io::ErrorKind::NotFound.into(), &mut self.traffic);
        }
    }

    /// Each peer is told so before its next message.
    pub(super) fn switch_to(&mut self, dialect: Dialect) {
        self.dialect = dialect;
    }

    pub(super) fn send(
        &mut self,
        Envelope { peer, channel, message }: Envelope,
        interest: Option<WeakInterest>,
    ) {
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
        if !outbound.push(message, interest, &self.dialect) {
            self.traffic.dropped_messages += 1;
        } else if let Some(not_before) = outbound.start_dialing() {
            self.handshakes.dial(peer, channel, not_before);
        } else {
            self.tend(place, Outbound::flush);
        }
    }

    pub(super) fn connect(&mut self, peer: NodeId, channel: Channel) {
        let place = self.place(peer, channel);
        if let Some(not_before) = self.routes[place].outbound.start_dialing() {
            self.handshakes.dial(peer, channel, not_before);
        }
    }

    /// Takes the outcome of dialing.
    pub(super) fn adopt(
        &mut self,
        peer: NodeId,
        channel: Channel,
        dialed: io::Result<(TcpStream, Box<ClientConnection>)>,
    ) {
        let place = self.place(peer, channel);
        let dialed = dialed.and_then(|(mut socket, session)| {
            self.registry.register(&mut socket, Token(2 * place), Interest::READABLE | Interest::WRITABLE)?;
            Ok((socket, session))
        });
        self.tend(place, |outbound| dialed.and_then(|(socket, session)| outbound.open(socket, session)));
    }

    fn place(&mut self, peer: NodeId, channel: Channel) -> usize {
        *self.places.entry((peer, channel)).or_insert_with(|| {
            self.routes.push(Route {
                peer,
                channel,
                outbound: Outbound::new(),

                failures: Failures::default(),
            });
            self.routes.len() - 1
        })
    }

    pub(super) fn tend(&mut self, place: usize, work: impl FnOnce(&mut Outbound) -> io::Result<()>) {
        let route = &mut self.routes[place];
        if let Err(error) = work(&mut route.outbound) {
            // A write can fail before the peer's reason for hanging up has been read.
            let reason =
                if is_refusal(&error) { None } else { route.outbound.hear().err().filter(is_refusal) };
            route.hang_up(&reason.unwrap_or(error), &mut self.traffic);
        }
    }
}

//! Making connections, on the side thread, so that name lookups, key exchanges and strangers never
//! hold the core thread up.

use std::collections::BTreeSet;
use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::net::sockopt;
use rustls::{ClientConnection, ServerConnection};
use sb_host::{Bytes, Channel};
use sb_protocol::NodeId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::inbound::Frames;
use crate::dialer::{self, Dialer};
use crate::listener::{self, within};
use crate::mailbox::Mailbox;
use crate::tls::{Purpose, certified_revision, refusal};
use crate::{Credentials, Identity, NetworkFile};

/// Shorter than the second after which the kernel would try again.
const CONNECT_PATIENCE: Duration = Duration::from_millis(400);
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(3);
/// A connection whose bytes go unacknowledged for this long is dead. Left to itself, TCP would back
/// off for minutes, and stay silent long after a partition had healed.
const SILENCE: Duration = Duration::from_millis(1200);
const KEEPALIVE_GAP: Duration = Duration::from_secs(2);
/// A node of a later network file is heard for this long before it is turned away. It repeats its reminders sooner.
const NEWCOMER_PATIENCE: Duration = Duration::from_millis(500);
/// Each of the patiences above leaves room for this many of the network's one-way delays.
const DELAYS_ALLOWED: u64 = 6;
/// No more than this is read from such a node at one call.
const MAX_NEWCOMER_BYTES: u64 = 64 << 10;

/// The end of one handshake.
pub(super) struct Shaken {
    pub(super) peer: NodeId,
    pub(super) channel: Channel,
    pub(super) outcome: Outcome,
}

pub(super) enum Outcome {
    Dialed(io::Result<(mio::net::TcpStream, Box<ClientConnection>)>),
    Accepted(mio::net::TcpStream, Box<ServerConnection>),
    /// One frame from a node of a later network file.
    Overheard(Bytes),
}

#[derive(Clone)]
pub(super) struct Handshakes {
    pub(super) credentials: Credentials,
    file: watch::Sender<Arc<NetworkFile>>,
    shaken: Mailbox<Shaken>,
    dialer: Dialer,
    side: Handle,
}

impl Handshakes {
    pub(super) fn start(
        credentials: Credentials,
        file: Arc<NetworkFile>,
        listener: TcpListener,
        shaken: Mailbox<Shaken>,
        side: &Handle,
    ) -> Self {
        let (dialer, side) = (Dialer::default(), side.clone());
        let handshakes = Self { credentials, file: watch::Sender::new(file.clone()), shaken, dialer, side };
        handshakes.set_network(file);
        let door = handshakes.clone();
        handshakes.side.spawn(listener::serve(listener, "peer", move |socket| {
            let (patience, door) = (door.allowing_delay(HANDSHAKE_PATIENCE), door.clone());
            within(
                patience,
                async move { door.credentials.while_trusting(door.clone().accept(socket)).await },
            )
        }));
        handshakes
    }

    pub(super) fn set_network(&self, file: Arc<NetworkFile>) {
        // A peer may first be needed at a failover, when there is no time for a look-up.
        for host in BTreeSet::from_iter(file.nodes.values().map(|endpoint| endpoint.address.clone())) {
            let dialer = self.dialer.clone();
            self.side.spawn(async move { dialer.addresses(&host).await });
        }
        self.credentials.follow_owners(&file);
        self.file.send_replace(file);
    }

    pub(super) fn knows(&self, node: NodeId) -> bool {
        self.file.borrow().nodes.contains_key(&node)
    }

    /// Makes one attempt, and posts its outcome.
    pub(super) fn dial(&self, peer: NodeId, channel: Channel, not_before: Instant) {
        let this = self.clone();
        self.side.spawn(async move {
            if not_before > Instant::now() {
                tokio::time::sleep_until(not_before.into()).await;
            }
            let dialed = this.credentials.while_trusting(this.connect(peer, channel)).await;
            this.shaken.post(Shaken { peer, channel, outcome: Outcome::Dialed(dialed) });
        });
    }

    async fn connect(
        &self,
        peer: NodeId,
        channel: Channel,
    ) -> io::Result<(mio::net::TcpStream, Box<ClientConnection>)> {
        let endpoint = self.file.borrow().nodes.get(&peer).cloned().ok_or(io::ErrorKind::NotFound)?;
        let addresses = self.dialer.addresses(&endpoint.address).await?;
        let socket =
            dialer::connect(&addresses, endpoint.peer_port, self.allowing_delay(CONNECT_PATIENCE)).await?;
        let address = socket.peer_addr()?.ip();
        let shaking = self.credentials.connect(socket, peer, Purpose::Peer(channel));
        let shaken = within(self.allowing_delay(HANDSHAKE_PATIENCE), shaking).await;
        let (socket, session) =
            shaken.inspect_err(|_| self.dialer.pass_over(&endpoint.address, address))?.into_inner();
        Ok((self.for_core_thread(socket)?, Box::new(session)))
    }

    async fn accept(self, socket: TcpStream) -> io::Result<()> {
        let (mut stream, caller, purpose) = self.credentials.accept(socket).await?;
        match self.admit(caller, purpose) {
            Ok((peer, channel)) => {
                let (socket, session) = stream.into_inner();
                let outcome = Outcome::Accepted(self.for_core_thread(socket)?, Box::new(session));
                self.shaken.post(Shaken { peer, channel, outcome });
                Ok(())
            }
            Err(reason) => {
                let is_later =
                    certified_revision(stream.get_ref().1) > Some(self.file.borrow().network.revision);
                if let (Identity::Node(peer), Purpose::Peer(Channel::Service), true) =
                    (caller, purpose, is_later)
                {
                    let _ends_either_way =
                        within(self.allowing_delay(NEWCOMER_PATIENCE), self.overhear(peer, &mut stream))
                            .await;
                    if self.knows(peer) {
                        return Ok(());
                    }
                }
                stream.write_all(reason.as_bytes()).await?;
                stream.flush().await?;
                // Hanging up first, with its messages unread, would reset the connection and lose the reason.
                while stream.read(&mut [0; 1024]).await.is_ok_and(|length| length > 0) {}
                Err(refusal(reason))
            }
        }
    }

    /// This node's file may be from a copy, and then the `newcomer` may hold the only proof of that.
    async fn overhear(&self, newcomer: NodeId, stream: impl AsyncRead + Unpin) -> io::Result<()> {
        let (mut stream, mut frames, mut buffer) =
            (stream.take(MAX_NEWCOMER_BYTES), Frames::default(), [0; 1024]);
        let mut post = |frame| {
            self.shaken.post(Shaken {
                peer: newcomer,
                channel: Channel::Service,
                outcome: Outcome::Overheard(frame),
            })
        };
        while let length @ 1.. = stream.read(&mut buffer).await? {
            frames.take(&buffer[..length], &mut post)?;
        }
        Ok(())
    }

    fn admit(&self, caller: Identity, purpose: Purpose) -> Result<(NodeId, Channel), String> {
        let (Identity::Node(peer), Purpose::Peer(channel)) = (caller, purpose) else {
            return Err(format!("this port is for messages between nodes, not for {caller}"));
        };
        let is_colleague = matches!(self.credentials.identity(), Identity::Node(own) if self.file.borrow().share_a_log(own, peer));
        if !self.knows(peer) {
            Err(format!("{peer} is not in the network file"))
        } else if channel == Channel::Replication && !is_colleague {
            Err(format!("{peer} is of another group, and has no part in the log"))
        } else {
            Ok((peer, channel))
        }
    }

    fn for_core_thread(&self, socket: TcpStream) -> io::Result<mio::net::TcpStream> {
        sockopt::set_tcp_user_timeout(&socket, self.allowing_delay(SILENCE).as_millis() as u32)?;
        sockopt::set_tcp_keepidle(&socket, KEEPALIVE_GAP)?;
        sockopt::set_tcp_keepintvl(&socket, KEEPALIVE_GAP)?;
        sockopt::set_socket_keepalive(&socket, true)?;
        Ok(mio::net::TcpStream::from_std(socket.into_std()?))
    }

    fn allowing_delay(&self, patience: Duration) -> Duration {
        patience + Duration::from_millis(DELAYS_ALLOWED * self.file.borrow().network.delay_ms)
    }
}

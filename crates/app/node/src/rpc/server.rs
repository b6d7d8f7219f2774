//! Accepts connections, and finds out what each speaks.

use std::{
    io::Write,
    net,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use sb_gateway::Origin;
use tokio::{
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

use super::{
    certificate::CurrentCertificate,
    faults::{Cause, Fault},
    http1, http2,
    overload::places::{Place, Places},
    port::Port,
    session::Session,
    websocket,
    wire::{GREETING_TIMEOUT, Socket, Stream, Wire},
    workers::{Dealer, Workers},
};

/// The pause after a failure to accept, such as for want of file descriptors.
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// For how long a connection that makes way may go on with its calls. A call waits through an election for 2 s.
const LEAVE_WITHIN: Duration = Duration::from_secs(3);
const BUSY: &[u8] =
    b"HTTP/1.1 503 Service Unavailable\r\nretry-after: 1\r\naccess-control-allow-origin: *\r\n\
    connection: close\r\ncontent-length: 0\r\n\r\n";

/// The public port's server.
#[derive(Clone)]
pub(super) struct Server {
    pub(super) port: Arc<Port>,
    pub(super) places: Arc<Places>,
    pub(super) tls: Option<Arc<CurrentCertificate>>,
    pub(super) workers: Arc<Workers>,
}

impl Server {
    /// Serves for as long as it is polled.
    pub(super) async fn serve(self, listener: net::TcpListener) {
        let listener = TcpListener::from_std(listener).expect("a bound socket can be polled");
        let mut dealer = Dealer::new(&self.workers);
        for connection in 0.. {
            self.places.until_settled().await;
            // It leaves this thread's event loop for its worker's.
            let accepted = listener.accept().await.and_then(|(stream, peer)| Ok((stream.into_std()?, peer)));
            let (mut stream, peer) = match accepted {
                Ok(accepted) => accepted,
                Err(error) => {
                    self.port.faults.note(None, Cause::CannotAccept.because(error));
                    sleep(ACCEPT_AGAIN_AFTER).await;
                    continue;
                }
            };
            let (origin, is_proxy) =
                (Origin::new(connection, peer.ip()), self.port.proxies.trusts(peer.ip()));
            let worker = dealer.choose();
            match self.places.take(Session::new(self.port.clone(), origin, is_proxy, worker), Instant::now())
            {
                Ok(place) => self.workers.spawn(worker, serve_connection(stream, place, self.tls.clone())),
                Err(cause) => {
                    self.port.faults.note(Some(peer.ip()), cause);
                    // Saying so in TLS would cost a handshake.
                    if self.tls.is_none() {
                        let _ = stream.write(BUSY);
                    }
                }
            }
        }
    }
}

async fn serve_connection(stream: net::TcpStream, place: Place, tls: Option<Arc<CurrentCertificate>>) {
    let session = &place.session;
    let overstaying = async {
        session.until_leaving().await;
        session.note(Cause::MadeWay);
        sleep(LEAVE_WITHIN).await;
    };
    tokio::select! {
        biased;
        () = overstaying => {}
        ended = speak(stream, session, tls) => ended.unwrap_or_else(|fault| session.note(fault)),
    }
}

/// What is boxed here is large, and a client that waits on HTTP/1.1 is not to pay for it.
async fn speak(
    stream: net::TcpStream,
    session: &Arc<Session>,
    tls: Option<Arc<CurrentCertificate>>,
) -> Result<(), Fault> {
    stream.set_nodelay(true)?;
    let socket =
        Socket::new(TcpStream::from_std(stream)?, Duration::from_millis(session.port.limits.stall_ms));
    let mut wire = Wire { stream: Box::pin(secure(socket, tls)).await?, unused: Bytes::new() };
    if !http1::until_request(&mut wire, session).await? {
        return Ok(());
    }
    if Box::pin(http2::has_preface(&mut wire)).await? {
        return Box::pin(http2::serve(wire, session)).await;
    }
    match http1::serve(&mut wire, session).await? {
        Some(client) => Box::pin(websocket::serve(wire, client)).await,
        None => Ok(()),
    }
}

async fn secure(socket: Socket, tls: Option<Arc<CurrentCertificate>>) -> Result<Box<dyn Stream>, Fault> {
    let Some(tls) = tls else { return Ok(Box::new(socket)) };
    match timeout(GREETING_TIMEOUT, tls.accept(socket)).await {
        Ok(Ok(stream)) => Ok(Box::new(stream)),
        Ok(Err(error)) => Err(Cause::Handshake.because(error)),
        Err(elapsed) => Err(Cause::Handshake.because(elapsed)),
    }
}

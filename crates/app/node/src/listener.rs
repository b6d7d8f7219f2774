//! The accept loop that a node's own ports share.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, net};

use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with, sockopt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use crate::tls::is_refusal;

/// Callers that one port serves at a time. Further ones wait in the kernel's backlog.
const MAX_CALLERS: usize = 512;
/// Connections that the kernel holds until they are accepted, as far as `net.core.somaxconn` allows. One that finds
/// no room is tried again only after a second, and the standard library asks for 128.
const BACKLOG: i32 = 65_535;
/// After a failed accept, which means that the process is out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// Strangers must not be able to fill the log.
const WARNING_GAP: Duration = Duration::from_secs(1);

/// `::` stands for all interfaces of both families, or those of IPv4 on a machine that has no other.
pub(crate) fn bind(interface: IpAddr, port: u16) -> io::Result<net::TcpListener> {
    let address = SocketAddr::new(interface, port);
    match listen(address) {
        Err(error) if interface == Ipv6Addr::UNSPECIFIED && error.kind() != io::ErrorKind::AddrInUse => {
            bind(Ipv4Addr::UNSPECIFIED.into(), port)
        }
        bound => bound
            .map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))),
    }
}

fn listen(address: SocketAddr) -> io::Result<net::TcpListener> {
    let family = if address.is_ipv6() { AddressFamily::INET6 } else { AddressFamily::INET };
    let socket = socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK, None)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    if address.is_ipv6() {
        sockopt::set_ipv6_v6only(&socket, false)?;
    }
    rustix::net::bind(&socket, &address)?;
    rustix::net::listen(&socket, BACKLOG)?;
    Ok(socket.into())
}

/// Serves each caller in a task of its own, and logs those that are turned away.
pub(crate) async fn serve<F>(
    listener: net::TcpListener,
    port: &'static str,
    serve_one: impl Fn(TcpStream) -> F,
) where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    let listener = TcpListener::from_std(listener).expect("a bound socket can be polled");
    let places = Arc::new(Semaphore::new(MAX_CALLERS));
    let quiet_until = Arc::new(Mutex::new(Instant::now()));
    loop {
        let place = places.clone().acquire_owned().await.expect("the semaphore is never closed");
        let Ok((socket, caller)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let (serving, quiet_until) = (serve_one(socket), quiet_until.clone());
        tokio::spawn(async move {
            let outcome = serving.await;
            drop(place);
            let mut quiet_until = quiet_until.lock().expect("a panic stops the process");
            match outcome {
                Err(error) if is_refusal(&error) && *quiet_until <= Instant::now() => {
                    *quiet_until = Instant::now() + WARNING_GAP;
                    tracing::warn!(port, %caller, "turned a caller away: {error}");
                }
                Err(error) => tracing::debug!(port, %caller, "lost a caller: {error}"),
                Ok(()) => {}
            }
        });
    }
}

/// `work`, or an error if it takes longer than `patience`.
pub(crate) async fn within<T>(
    patience: Duration,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::time::timeout(patience, work).await?
}

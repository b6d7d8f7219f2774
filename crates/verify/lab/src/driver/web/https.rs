//! One HTTPS connection to a gateway.

use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};

use anyhow::Context;
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{
    Request, Response, Uri,
    client::conn::{http1, http2},
    header::{CONTENT_TYPE, HOST},
    http::uri::Authority,
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::pki_types::ServerName;
use tokio::{
    net::{TcpSocket, TcpStream},
    sync::OwnedSemaphorePermit,
};
use tokio_rustls::TlsConnector;

pub(super) const HTTP_1: &[u8] = b"http/1.1";
pub(super) const HTTP_2: &[u8] = b"h2";

/// The right to make one request at a time on a connection. That closes when all are dropped.
pub(super) enum Channel {
    Http1(http1::SendRequest<Full<Bytes>>),
    Http2(http2::SendRequest<Full<Bytes>>),
}

/// A gateway's public port.
pub(super) struct Server {
    authority: Authority,
    name: ServerName<'static>,
    address: SocketAddr,
}

impl Server {
    /// Looks its name up, once.
    pub(super) fn at(url: &str) -> anyhow::Result<Self> {
        let authority = url.parse::<Uri>()?.authority().context("it names no host")?.clone();
        let host = authority.host().trim_matches(['[', ']']).to_owned();
        let address = (host.as_str(), authority.port_u16().unwrap_or(443)).to_socket_addrs()?.next();
        Ok(Self { authority, name: host.try_into()?, address: address.context("it has no address")? })
    }

    /// `from` is a loopback address. A gateway on another machine sees this machine's own address instead.
    pub(super) async fn connect(&self, from: Ipv4Addr) -> Option<TcpStream> {
        let socket = if self.address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }.ok()?;
        socket.set_nodelay(true).ok()?;
        if self.address.is_ipv4() && self.address.ip().is_loopback() {
            socket.bind((from, 0).into()).ok()?;
        }
        socket.connect(self.address).await.ok()
    }
}

impl Channel {
    /// Shakes hands. The connection keeps `file` until it closes.
    pub(super) async fn over(
        stream: TcpStream,
        server: &Server,
        tls: &TlsConnector,
        file: OwnedSemaphorePermit,
    ) -> Option<Self> {
        let stream = tls.connect(server.name.clone(), stream).await.ok()?;
        if stream.get_ref().1.alpn_protocol() == Some(HTTP_2) {
            let (sender, connection) =
                http2::handshake(TokioExecutor::new(), TokioIo::new(stream)).await.ok()?;
            tokio::spawn(async move { drop((connection.await, file)) });
            Some(Self::Http2(sender))
        } else {
            let (sender, connection) = http1::handshake(TokioIo::new(stream)).await.ok()?;
            tokio::spawn(async move { drop((connection.await, file)) });
            Some(Self::Http1(sender))
        }
    }

    /// Another on the same connection, if that can carry several requests at once.
    pub(super) fn another(&self) -> Option<Self> {
        match self {
            Self::Http1(_) => None,
            Self::Http2(sender) => Some(Self::Http2(sender.clone())),
        }
    }

    pub(super) fn is_closed(&self) -> bool {
        match self {
            Self::Http1(sender) => sender.is_closed(),
            Self::Http2(sender) => sender.is_closed(),
        }
    }

    /// Posts JSON. A proxy names the client that it speaks for.
    pub(super) async fn post(
        &mut self,
        server: &Server,
        forwarded_for: Option<Ipv4Addr>,
        json: Bytes,
    ) -> hyper::Result<Response<Bytes>> {
        let mut request = Request::post("/").header(CONTENT_TYPE, "application/json");
        if let Some(client) = forwarded_for {
            request = request.header("x-forwarded-for", client.to_string());
        }
        let finish = |request: hyper::http::request::Builder| {
            request.body(Full::new(json)).expect("it is well formed")
        };
        let response = match self {
            Self::Http1(sender) => {
                sender.ready().await?;
                sender.send_request(finish(request.header(HOST, server.authority.as_str()))).await?
            }
            Self::Http2(sender) => {
                sender.send_request(finish(request.uri(format!("https://{}/", server.authority)))).await?
            }
        };
        let (head, body) = response.into_parts();
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    }
}

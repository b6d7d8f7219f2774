//! One HTTPS connection to a gateway on this machine.

use std::net::{Ipv4Addr, SocketAddr};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{
    Request, Response,
    client::conn::{http1, http2},
    header::{CONTENT_TYPE, HOST},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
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

pub(super) async fn connect(from: Ipv4Addr, to: SocketAddr) -> Option<TcpStream> {
    let socket = TcpSocket::new_v4().ok()?;
    socket.set_nodelay(true).ok()?;
    socket.bind((from, 0).into()).ok()?;
    socket.connect(to).await.ok()
}

impl Channel {
    /// Shakes hands. The connection keeps `file` until it closes.
    pub(super) async fn over(
        stream: TcpStream,
        tls: &TlsConnector,
        file: OwnedSemaphorePermit,
    ) -> Option<Self> {
        let stream = tls.connect(stream.peer_addr().ok()?.ip().into(), stream).await.ok()?;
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

    /// Posts JSON to `host`. A proxy names the client that it speaks for.
    pub(super) async fn post(
        &mut self,
        host: SocketAddr,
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
                sender.send_request(finish(request.header(HOST, host.to_string()))).await?
            }
            Self::Http2(sender) => {
                sender.send_request(finish(request.uri(format!("https://{host}/")))).await?
            }
        };
        let (head, body) = response.into_parts();
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    }
}

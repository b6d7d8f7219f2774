//! Accepts connections, and sorts each request: a page, a browser's preflight, or JSON-RPC.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use hyper::{
    Method, StatusCode,
    body::{Body, Incoming},
    header::{self, HeaderValue},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use jsonrpsee::{
    Methods,
    core::{BoxError, middleware::RpcServiceBuilder},
    server::{
        BatchRequestConfig, HttpBody, HttpRequest, HttpResponse, PingConfig, ServerConfig, ServerHandle,
        StopHandle, TowerServiceBuilder, stop_channel, ws::is_upgrade_request,
    },
};
use sb_client::api;
use sb_gateway::Origin;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    time::timeout,
};
use tower::{Service, layer::util::Identity};

use super::{
    Limits,
    bridge::{Bridge, BridgeHandle},
    certificate::CurrentCertificate,
    methods,
    overload::{
        batches::BoundedBatches,
        intake::Intake,
        permits::{Eviction, Permit, Permits},
        turns::Room,
    },
    session::{LEAST_CALL_BYTES, Session},
    socket::Socket,
};
use crate::{Remote, monitor};

/// For the TLS handshake, and for a request's headers.
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// The pause after a failure to accept, such as for want of file descriptors.
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// The answer to a plain `GET`.
#[derive(Debug, Clone)]
pub struct Page {
    /// Its HTTP status.
    pub status: StatusCode,
    /// Its `Content-Type`.
    pub content_type: &'static str,
    /// Its body.
    pub body: String,
}

/// Gives the page at a path, if there is one. It must not block.
pub type Pages = Arc<dyn Fn(&str) -> Option<Page> + Send + Sync>;

/// The public port's server.
pub(super) struct Server {
    limits: Limits,
    tls: Option<Arc<CurrentCertificate>>,
    bridge_handle: BridgeHandle,
    pages: Pages,
    methods: Methods,
    json_rpc: TowerServiceBuilder<Identity, Identity>,
    /// Dropping these stops the WebSockets.
    running: (StopHandle, ServerHandle),
    permits: Permits,
}

impl Server {
    pub(super) fn new(
        limits: Limits,
        tls: Option<Arc<CurrentCertificate>>,
        bridge: Remote<Bridge>,
        pages: Pages,
    ) -> Self {
        // Pings make a live client speak, and the socket closes a silent one.
        let pings = PingConfig::new()
            .ping_interval(Duration::from_millis((limits.silence_ms / 3).max(1)))
            .max_failures(usize::MAX);
        let json_rpc = ServerConfig::builder()
            .max_connections(u32::try_from(limits.connections).unwrap_or(u32::MAX))
            .max_request_body_size(api::MAX_REQUEST_BYTES)
            .max_response_body_size(api::MAX_ANSWER_BYTES)
            .max_subscriptions_per_connection(limits.subscriptions)
            .set_batch_request_config(BatchRequestConfig::Limit(limits.batch_calls))
            .set_message_buffer_capacity(limits.unanswered_bytes / LEAST_CALL_BYTES + 1)
            .enable_ws_ping(pings);
        Self {
            limits,
            tls,
            bridge_handle: BridgeHandle { bridge, shedder: Arc::default(), room: Room::of_gateway().into() },
            pages,
            methods: methods::all().into(),
            json_rpc: jsonrpsee::server::Server::builder().set_config(json_rpc.build()).to_service_builder(),
            running: stop_channel(),
            permits: Permits::default(),
        }
    }

    /// Serves for as long as it is polled.
    pub(super) async fn serve(self, listener: std::net::TcpListener) {
        let listener = TcpListener::from_std(listener).expect("a bound socket can be polled");
        let server = Arc::new(self);
        for connection in 0.. {
            match listener.accept().await {
                Ok((stream, peer)) => {
                    let origin = Origin::new(connection, peer.ip());
                    if let Some(permit) = server.permits.take(origin, &server.limits) {
                        let serving = server.clone().serve_connection(stream, origin, permit);
                        tokio::spawn(async move {
                            serving
                                .await
                                .unwrap_or_else(|error| tracing::debug!(%peer, %error, "client lost"));
                        });
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    tokio::time::sleep(ACCEPT_AGAIN_AFTER).await;
                }
            }
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        stream: TcpStream,
        origin: Origin,
        (permit, eviction): (Permit, Eviction),
    ) -> Result<(), BoxError> {
        stream.set_nodelay(true)?;
        let session = Arc::new(Session::new(origin, self.bridge_handle.clone(), &self.limits, permit));
        let socket = Socket::new(stream, session.clone(), &self.limits, eviction);
        match &self.tls {
            Some(tls) => {
                self.speak_http(timeout(GREETING_TIMEOUT, tls.acceptor().accept(socket)).await??, session)
                    .await
            }
            None => self.speak_http(socket, session).await,
        }
    }

    async fn speak_http(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        session: Arc<Session>,
    ) -> Result<(), BoxError> {
        let stream = Intake::new(stream, session.clone());
        let service = service_fn(|request: HttpRequest<Incoming>| {
            // This cannot wait until the answer is polled, since the library reads on meanwhile.
            if is_upgrade_request(&request) && request.body().is_end_stream() {
                session.begun_bytes.store(0, Relaxed);
                session.is_websocket.store(true, Relaxed);
            }
            self.answer(request, session.clone())
        });
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(GREETING_TIMEOUT);
        Ok(http.serve_connection(TokioIo::new(stream), service).with_upgrades().await?)
    }

    async fn answer(
        &self,
        mut request: HttpRequest<Incoming>,
        session: Arc<Session>,
    ) -> Result<HttpResponse, BoxError> {
        let (is_upgrade, is_websocket) = (is_upgrade_request(&request), session.is_websocket.load(Relaxed));
        let mut response = match *request.method() {
            // `Intake` could not tell where its body ends and the frames begin.
            _ if is_upgrade && !is_websocket => {
                HttpResponse::builder().status(StatusCode::BAD_REQUEST).body(HttpBody::empty())?
            }
            Method::OPTIONS => preflight()?,
            Method::GET | Method::HEAD if !is_upgrade => self.page(request.uri().path()).await?,
            _ => {
                request.extensions_mut().insert(session.clone());
                let session = session.clone();
                let start_within = match is_upgrade {
                    true => Duration::MAX,
                    false => Duration::from_millis(self.limits.silence_ms / 3),
                };
                let batches =
                    move |service| BoundedBatches { service, session: session.clone(), start_within };
                let json_rpc =
                    self.json_rpc.clone().set_rpc_middleware(RpcServiceBuilder::new().layer_fn(batches));
                json_rpc.build(self.methods.clone(), self.running.0.clone()).call(request).await?
            }
        };
        if !is_websocket {
            session.begun_bytes.store(0, Relaxed);
        } else if response.status() != StatusCode::SWITCHING_PROTOCOLS {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        // Any page may call: nothing here rests on a cookie or on where a call comes from.
        response.headers_mut().insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
        Ok(response)
    }

    async fn page(&self, path: &str) -> Result<HttpResponse, hyper::http::Error> {
        let page = match (self.pages)(path) {
            Some(page) => page,
            None => {
                // The metrics are for the monitor port, which an operator may keep from strangers.
                let path = if path == "/metrics" { "" } else { path };
                let (status, body) = monitor::page(path, &self.bridge_handle.bridge).await;
                Page { status, content_type: monitor::CONTENT_TYPE, body }
            }
        };
        let response = HttpResponse::builder().status(page.status);
        response.header(header::CONTENT_TYPE, page.content_type).body(page.body.into())
    }
}

fn preflight() -> Result<HttpResponse, hyper::http::Error> {
    HttpResponse::builder()
        .status(StatusCode::NO_CONTENT)
        .header(header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST")
        .header(header::ACCESS_CONTROL_ALLOW_HEADERS, "content-type")
        .header(header::ACCESS_CONTROL_MAX_AGE, "86400")
        .body(HttpBody::empty())
}

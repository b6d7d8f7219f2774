//! The monitor port: `/healthz`, `/readyz` and `/metrics` over plain HTTP, one request a connection.

use std::io;
use std::net::TcpListener;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;

use crate::admin::Health;
use crate::listener::{self, within};
use crate::{Hosted, Remote};

const MAX_REQUEST_BYTES: usize = 8 << 10;
const CALLER_PATIENCE: Duration = Duration::from_secs(5);
/// A core thread that is busy for longer keeps none of its promises.
const CORE_PATIENCE: Duration = Duration::from_secs(2);

const OK: StatusCode = StatusCode::OK;
const DEGRADED: StatusCode = StatusCode::PARTIAL_CONTENT;
const NOT_FOUND: StatusCode = StatusCode::NOT_FOUND;
const UNAVAILABLE: StatusCode = StatusCode::SERVICE_UNAVAILABLE;

pub(crate) const CONTENT_TYPE: &str = "text/plain; version=0.0.4";

pub(crate) async fn serve<P: Hosted>(listener: TcpListener, remote: Remote<P>) {
    listener::serve(listener, "monitor", |socket| within(CALLER_PATIENCE, serve_one(socket, remote.clone())))
        .await;
}

async fn serve_one<P: Hosted>(socket: TcpStream, remote: Remote<P>) -> io::Result<()> {
    let mut http = http1::Builder::new();
    http.keep_alive(false).half_close(true).title_case_headers(true).max_buf_size(MAX_REQUEST_BYTES);
    let service = service_fn(|request| respond(request, &remote));
    http.serve_connection(TokioIo::new(socket), service).await.map_err(io::Error::other)
}

async fn respond<P: Hosted>(
    request: Request<Incoming>,
    remote: &Remote<P>,
) -> hyper::http::Result<Response<String>> {
    let (status, body) = page(request.uri().path(), remote).await;
    Response::builder().status(status).header(header::CONTENT_TYPE, CONTENT_TYPE).body(body)
}

/// A gateway serves these on its public port too, but for the metrics.
pub(crate) async fn page<P: Hosted>(path: &str, remote: &Remote<P>) -> (StatusCode, String) {
    let answer = tokio::time::timeout(CORE_PATIENCE, answer(path, remote)).await;
    answer.unwrap_or((UNAVAILABLE, "down: the core thread does not answer\n".into()))
}

async fn answer<P: Hosted>(path: &str, remote: &Remote<P>) -> (StatusCode, String) {
    match path {
        "/healthz" => match remote.with_core(|core| core.status()).await.role.health {
            Health::Good => (OK, "good\n".into()),
            Health::Degraded(reason) => (DEGRADED, format!("degraded: {reason}\n")),
            Health::Down(reason) => (UNAVAILABLE, format!("down: {reason}\n")),
        },
        "/readyz" if remote.with_core(|core| core.status()).await.role.ready => (OK, "ready\n".into()),
        "/readyz" => (UNAVAILABLE, "not ready\n".into()),
        "/metrics" => {
            let (metrics, status, traffic) = remote
                .with_core(|core| (core.host.metrics.clone(), core.status(), core.host.transport.traffic()))
                .await;
            (OK, metrics.expose(&status, traffic))
        }
        _ => (NOT_FOUND, "try /healthz, /readyz, or on the monitor port /metrics\n".into()),
    }
}

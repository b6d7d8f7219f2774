//! The monitor port: `/healthz`, `/readyz` and `/metrics` over plain HTTP, one request a connection.

use std::io;
use std::net::TcpListener;
use std::time::Duration;

use hyper::StatusCode;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::admin::Health;
use crate::listener::{self, within};
use crate::{Hosted, Remote};

const MAX_REQUEST_BYTES: u64 = 8 << 10;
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

async fn serve_one<P: Hosted>(mut socket: TcpStream, remote: Remote<P>) -> io::Result<()> {
    let mut lines = BufReader::new((&mut socket).take(MAX_REQUEST_BYTES)).lines();
    let request = lines.next_line().await?.unwrap_or_default();
    while lines.next_line().await?.is_some_and(|header| !header.is_empty()) {}
    let path =
        request.strip_prefix("GET ").and_then(|rest| rest.split([' ', '?']).next()).unwrap_or_default();
    let (code, body) = page(path, &remote).await;
    let headers = format!("Content-Type: {CONTENT_TYPE}\r\nContent-Length: {}", body.len());
    socket
        .write_all(format!("HTTP/1.1 {code}\r\n{headers}\r\nConnection: close\r\n\r\n{body}").as_bytes())
        .await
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

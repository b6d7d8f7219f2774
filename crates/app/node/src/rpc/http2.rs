//! HTTP/2, for a client that has chosen it in its TLS handshake, or that simply begins with it.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use http_body_util::Full;
use hyper::{Method, Request, Response, body::Incoming, server::conn::http2::Builder, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::time::timeout;

use super::{
    faults::{Cause, Fault},
    http::{self, MAX_HEADER_BYTES},
    overload::memory::LEAST_CALL_BYTES,
    server::GREETING_TIMEOUT,
    session::{Protocol, Session},
    wire::Wire,
};

/// How HTTP/2's preface begins, and no request of HTTP/1.1.
const PREFACE: &[u8] = b"PRI ";
/// A proxy may queue a call behind a full connection, so the bound on streams is beyond the one at which
/// waits begin to make way. Calls beyond that are refused, which tells their client more than a reset stream does.
const SPARE_STREAMS: usize = 128;
/// A connection is closed if more requests than this were given up before they were read. After a pause of the gateway
/// a proxy has many, and at the library's 20 all its other calls would fail and come again.
const MAX_GIVEN_UP_UNREAD: usize = 1_024;

pub(super) async fn has_preface(wire: &mut Wire) -> Result<bool, Fault> {
    while wire.unused.len() < PREFACE.len() && PREFACE.starts_with(&wire.unused) {
        if !timeout(GREETING_TIMEOUT, wire.fill()).await.or(Err(Cause::Silent))?? {
            break;
        }
    }
    Ok(wire.unused.starts_with(PREFACE))
}

pub(super) async fn serve(wire: Wire, session: &Arc<Session>) -> Result<(), Fault> {
    session.speaks(Protocol::Http2);
    let limits = &session.port.limits;
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .timer(TokioTimer::new())
        .keep_alive_interval(session.idle_limit())
        .keep_alive_timeout(Duration::from_millis(limits.stall_ms))
        .max_pending_accept_reset_streams(MAX_GIVEN_UP_UNREAD)
        .max_header_list_size(MAX_HEADER_BYTES as u32)
        .max_concurrent_streams((limits.unanswered_bytes as usize / LEAST_CALL_BYTES + SPARE_STREAMS) as u32);
    // What a stream holds while it waits is kept small, and its headers are not among it.
    let service = service_fn(|request| answer(session.clone(), Box::new(request)));
    let mut connection = pin!(builder.serve_connection(TokioIo::new(wire), service));
    let ended = tokio::select! {
        biased;
        ended = connection.as_mut() => ended,
        () = session.until_leaving() => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    ended.map_err(|error| {
        Fault::behind(&error, if error.is_timeout() { Cause::Silent } else { Cause::BadHttp })
    })
}

/// An error resets the stream, and leaves the connection open.
async fn answer(
    session: Arc<Session>,
    request: Box<Request<Incoming>>,
) -> Result<Response<Full<Bytes>>, Fault> {
    let _busy = session.begin_request();
    let (client, wants_body) = (http::client_of(&session, &*request), request.method() != Method::HEAD);
    let errand = Box::pin(http::read(&client, *request)).await.inspect_err(|it| session.note(it.clone()))?;
    Ok(http::respond(&client, errand)
        .await
        .map(|body| if wants_body { Full::new(body) } else { Full::default() }))
}

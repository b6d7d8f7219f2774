//! HTTP/2, for a client that has chosen it in its TLS handshake, or that simply begins with it.

use std::{
    convert::Infallible,
    io,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use hyper::{
    Method, Request, Response,
    body::{Body, Frame, Incoming, SizeHint},
    server::conn::http2::Builder,
    service::service_fn,
};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{sleep, timeout},
};

use super::{
    faults::{Cause, Fault},
    http::{self, MAX_HEADER_BYTES},
    overload::memory::LEAST_CALL_BYTES,
    session::{Protocol, Session},
    wire::{GREETING_TIMEOUT, Wire},
};

/// How HTTP/2's preface begins, and no request of HTTP/1.1.
const PREFACE: &[u8] = b"PRI ";
/// A proxy may queue a call behind a full connection, so the bound on streams is beyond the one at which
/// waits begin to make way. Calls beyond that are refused, which tells their client more than a reset stream does.
const SPARE_STREAMS: usize = 128;
/// A connection is closed if more requests than this were given up before they were read. After a pause of the gateway
/// a proxy has many, and at the library's 20 all its other calls would fail and come again.
const MAX_GIVEN_UP_UNREAD: usize = 1_024;
const FRAME_BYTES: usize = 16 << 10;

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
    let wire = Metered { wire, session: session.clone(), unnoted_bytes: 0 };
    let mut connection = pin!(builder.serve_connection(TokioIo::new(wire), service));
    let ended = tokio::select! {
        biased;
        ended = connection.as_mut() => ended,
        () = until_stalled(session), if !session.is_proxy => return Err(Cause::Stalled.into()),
        () = session.until_leaving() => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    ended.map_err(|error| {
        Fault::behind(&error, if error.is_timeout() { Cause::Silent } else { Cause::BadHttp })
    })
}

/// A client can read its socket and still take nothing, by giving its streams no window. Behind a proxy that may be
/// one client of many, whom the proxy cuts off itself.
async fn until_stalled(session: &Session) {
    let stall = Duration::from_millis(session.port.limits.stall_ms);
    while let Some(left) = stall.checked_sub(session.stalled_for()) {
        sleep(left).await;
    }
}

/// A wire that notes flow for each frame's worth of bytes that it has taken. The library may buffer all the answers at
/// once, and then only this shows that they move. A few replies to pings do not add up to that.
struct Metered {
    wire: Wire,
    session: Arc<Session>,
    unnoted_bytes: usize,
}

impl AsyncRead for Metered {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.wire).poll_read(context, out)
    }
}

impl AsyncWrite for Metered {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.wire).poll_write(context, bytes))?;
        self.unnoted_bytes += written;
        if self.unnoted_bytes >= FRAME_BYTES {
            self.unnoted_bytes = 0;
            self.session.note_flow();
        }
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.wire).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.wire).poll_shutdown(context)
    }
}

/// An error resets the stream, and leaves the connection open.
async fn answer(session: Arc<Session>, request: Box<Request<Incoming>>) -> Result<Response<Outgoing>, Fault> {
    let _busy = session.begin_request();
    let (client, wants_body) = (http::client_of(&session, &*request), request.method() != Method::HEAD);
    client.check_room_for_stream().inspect_err(|it| session.note(it.clone()))?;
    let errand = Box::pin(http::read(&client, *request)).await.inspect_err(|it| session.note(it.clone()))?;
    let response = http::respond(&client, errand).await;
    Ok(response
        .map(|body| Outgoing { rest: if wants_body { body } else { Bytes::new() }, session: client.session }))
}

/// An answer's body. The library takes it a frame at a time as the client makes room, which shows that it moves.
struct Outgoing {
    rest: Bytes,
    session: Arc<Session>,
}

impl Body for Outgoing {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        self.session.note_flow();
        let length = self.rest.len().min(FRAME_BYTES);
        Poll::Ready((length > 0).then(|| Ok(Frame::data(self.rest.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.rest.len() as u64)
    }
}

//! HTTP/1.1.
//!
//! hyper reads each request, and is then taken apart. It keeps two buffers of 8 KiB for as long as it has a
//! connection, which is more than all else that a waiting client costs. So the response is written here.

use std::{
    convert::Infallible,
    future::pending,
    io::Write,
    sync::{Arc, Mutex},
    time::{Duration, SystemTime},
};

use bytes::{Buf, Bytes};
use http_body_util::Empty;
use hyper::{
    Method, Request, Response, StatusCode, Version, body::Incoming, header, server::conn::http1::Builder,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use tokio::{io::AsyncWriteExt, sync::oneshot, time::timeout};

use super::{
    faults::{Cause, Fault},
    http::{self, Errand, MAX_HEADER_BYTES},
    session::{Client, Protocol, Session},
    wire::{GREETING_TIMEOUT, Wire},
};

/// A request that has wholly come.
struct Exchange {
    client: Client,
    errand: Errand,
    manner: Manner,
}

/// What a request says of how to answer it.
#[derive(Clone, Copy)]
struct Manner {
    wants_body: bool,
    keeps_alive: bool,
}

/// Serves requests until the connection ends, or becomes the WebSocket of the client that is returned.
pub(super) async fn serve(wire: &mut Wire, session: &Arc<Session>) -> Result<Option<Client>, Fault> {
    while until_request(wire, session).await? {
        let _busy = session.begin_request();
        let Some(Exchange { client, errand, mut manner }) = Box::pin(read(wire, session)).await? else {
            break;
        };
        // After a refusal, the rest of a body may still be to come.
        manner.keeps_alive &= !matches!(errand, Errand::Refuse(_));
        let response = tokio::select! {
            biased;
            response = http::respond(&client, errand) => response,
            () = until_hang_up(wire) => break,
        };
        let is_upgrade = response.status() == StatusCode::SWITCHING_PROTOCOLS;
        manner.keeps_alive &= !session.is_leaving();
        wire.stream.write_all_buf(&mut encode(response, manner, session.idle_limit())).await?;
        wire.flush().await?;
        if is_upgrade {
            session.speaks(Protocol::WebSocket);
            return Ok(Some(client));
        } else if !manner.keeps_alive {
            break;
        }
    }
    // The client may have gone already.
    let _ = wire.shutdown().await;
    Ok(None)
}

/// Waits for the first bytes of a request. Says whether they came before it was time to close.
pub(super) async fn until_request(wire: &mut Wire, session: &Session) -> Result<bool, Fault> {
    if !wire.unused.is_empty() {
        return Ok(true);
    }
    tokio::select! {
        biased;
        // A reset between requests loses nothing, and it is how proxies end their health checks.
        filled = timeout(session.idle_limit(), wire.fill()) => Ok(matches!(filled, Ok(Ok(true)))),
        () = session.until_leaving() => Ok(false),
    }
}

/// A client that has sent its next request already is not read until that one's turn.
async fn until_hang_up(wire: &mut Wire) {
    if !wire.unused.is_empty() || wire.fill().await.is_ok_and(|has_more| has_more) {
        pending().await
    }
}

async fn read(wire: &mut Wire, session: &Arc<Session>) -> Result<Option<Exchange>, Fault> {
    let (heard, hearing) = oneshot::channel::<Request<Incoming>>();
    let heard = Mutex::new(Some(heard));
    let service = service_fn(|request| {
        let heard = heard.lock().expect("a panic stops the process").take();
        let _ = heard.expect("no request is read before the last is answered").send(request);
        pending::<Result<Response<Empty<Bytes>>, Infallible>>()
    });
    let mut builder = Builder::new();
    // With `half_close`, it reads no further once it has the request.
    builder.half_close(true).header_read_timeout(None).max_buf_size(MAX_HEADER_BYTES);
    let mut connection = builder.serve_connection(TokioIo::new(&mut *wire), service);
    let reading = async {
        let request =
            timeout(GREETING_TIMEOUT, hearing).await.or(Err(Cause::Silent))?.or(Err(Cause::BadHttp))?;
        let (client, manner) = (http::client_of(session, &request), Manner::of(&request));
        let errand = http::read(&client, request).await?;
        Ok::<_, Fault>(Exchange { client, errand, manner })
    };
    let exchange = tokio::select! {
        biased;
        ended = &mut connection => return ended.map(|()| None).map_err(|it| Fault::behind(&it, Cause::BadHttp)),
        exchange = reading => exchange?,
    };
    let read_too_far = connection.into_parts().read_buf;
    wire.put_back(&read_too_far);
    Ok(Some(exchange))
}

impl Manner {
    fn of(request: &Request<Incoming>) -> Self {
        let lines = request.headers().get_all(header::CONNECTION);
        let options = || lines.iter().flat_map(|line| line.as_bytes().split(|&byte| byte == b','));
        let says = |word: &[u8]| options().any(|it| it.trim_ascii().eq_ignore_ascii_case(word));
        // A request with both a length and chunks must be the last, and hyper does not show whether it had both.
        let is_chunked = request.headers().contains_key(header::TRANSFER_ENCODING);
        let is_kept = request.version() == Version::HTTP_11 || says(b"keep-alive");
        Self {
            wants_body: request.method() != Method::HEAD,
            keeps_alive: is_kept && !says(b"close") && !is_chunked,
        }
    }
}

fn encode(response: Response<Bytes>, manner: Manner, idle_limit: Duration) -> impl Buf {
    let (status, mut head) = (response.status(), Vec::with_capacity(256));
    let mut line = |text: std::fmt::Arguments| write!(head, "{text}\r\n").expect("a vector takes all");
    line(format_args!("HTTP/1.1 {status}\r\ndate: {}", httpdate::HttpDate::from(SystemTime::now())));
    for (name, value) in response.headers() {
        line(format_args!("{name}: {}", value.to_str().expect("our own headers are text")));
    }
    if status != StatusCode::SWITCHING_PROTOCOLS {
        if status != StatusCode::NO_CONTENT {
            line(format_args!("content-length: {}", response.body().len()));
        }
        match manner.keeps_alive {
            true => {
                line(format_args!("connection: keep-alive\r\nkeep-alive: timeout={}", idle_limit.as_secs()))
            }
            false => line(format_args!("connection: close")),
        }
    }
    line(format_args!(""));
    Bytes::from(head).chain(if manner.wants_body { response.into_body() } else { Bytes::new() })
}

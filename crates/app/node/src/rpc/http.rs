//! What HTTP/1.1 and HTTP/2 have in common: a request is for a page, a browser's preflight, JSON-RPC or a WebSocket.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::{
    Method, Request, Response, StatusCode, Version,
    body::{Body, Incoming},
    header::{self, HeaderName, HeaderValue},
};
use sb_client::api::MAX_REQUEST_BYTES;
use sb_gateway::Origin;
use soketto::handshake::http::{Server as Handshake, is_upgrade_request};
use tokio::time::timeout;

use super::{
    arrival::Message,
    dispatch::{self, Handled},
    faults::{Cause, Fault},
    json_rpc,
    pages::Page,
    session::{Client, Session},
};
use crate::monitor;

/// The longest that a request's headers may be. It is what nginx lets through.
pub(super) const MAX_HEADER_BYTES: usize = 32 << 10;
const PROBES: [&str; 2] = ["/healthz", "/readyz"];
const JSON: &str = "application/json; charset=utf-8";

/// What a request that has wholly come is for. Nothing of its headers is kept.
pub(super) enum Errand {
    Call(Message),
    Page(String),
    Preflight,
    /// With its `Sec-WebSocket-Accept`.
    Upgrade(HeaderValue),
    Refuse(StatusCode),
}

/// Who makes this request.
pub(super) fn client_of<B>(session: &Arc<Session>, request: &Request<B>) -> Client {
    let named = session.is_proxy.then(|| session.port.proxies.client(request.headers()));
    let named = named.and_then(|it| it.map_err(|fault| session.note(fault)).ok()?);
    let origin = match named {
        // A WebSocket stays one client's, and its subscriptions belong to it alone.
        Some(client) if is_upgrade_request(request) => Origin { address: client.address, ..session.origin },
        Some(client) => client,
        None => session.origin,
    };
    // What is no name at all is answered like any other ledger that there is not.
    let ledger = |name: &str| Arc::new(name.trim_end_matches('/').parse().unwrap_or_default());
    Client {
        session: session.clone(),
        origin,
        eth_ledger: request.uri().path().strip_prefix("/eth/").map(ledger),
    }
}

/// Reads the rest of a request.
pub(super) async fn read(client: &Client, request: Request<Incoming>) -> Result<Errand, Fault> {
    let errand = match *request.method() {
        _ if request.version() == Version::HTTP_11 && is_upgrade_request(&request) => upgrade(&request),
        // Load balancers check with all kinds of methods, and go by the status alone.
        _ if PROBES.contains(&request.uri().path()) => Errand::Page(request.uri().path().to_owned()),
        Method::POST if is_json(&request) => return read_call(client, request.into_body()).await,
        Method::POST => Errand::Refuse(StatusCode::UNSUPPORTED_MEDIA_TYPE),
        Method::GET | Method::HEAD => Errand::Page(request.uri().path().to_owned()),
        Method::OPTIONS => Errand::Preflight,
        _ => Errand::Refuse(StatusCode::METHOD_NOT_ALLOWED),
    };
    Ok(if request.body().size_hint().exact() == Some(0) {
        errand
    } else {
        skip_body(client, request, errand).await?
    })
}

/// Whatever parameters its type has. JSON is always UTF-8.
fn is_json(request: &Request<Incoming>) -> bool {
    let content_type = request.headers().get(header::CONTENT_TYPE).and_then(|it| it.to_str().ok());
    let name = content_type.and_then(|it| it.split(';').next()).unwrap_or_default().trim();
    ["application/json", "application/json-rpc"].iter().any(|it| it.eq_ignore_ascii_case(name))
}

fn upgrade(request: &Request<Incoming>) -> Errand {
    let accepted = Handshake::new().receive_request(request).ok();
    let key = accepted.and_then(|mut it| it.headers_mut().remove(header::SEC_WEBSOCKET_ACCEPT));
    key.map_or(Errand::Refuse(StatusCode::BAD_REQUEST), Errand::Upgrade)
}

async fn skip_body(client: &Client, request: Request<Incoming>, errand: Errand) -> Result<Errand, Fault> {
    Ok(match read_call(client, request.into_body()).await? {
        Errand::Call(_) => errand,
        refusal => refusal,
    })
}

async fn read_call(client: &Client, mut body: Incoming) -> Result<Errand, Fault> {
    let (mut message, mut announced) = (client.begin_message()?, body.size_hint().lower());
    let silence = Duration::from_millis(client.session.port.limits.silence_ms);
    while announced <= MAX_REQUEST_BYTES.into() {
        let Some(frame) = timeout(silence, body.frame()).await.or(Err(Cause::Silent))? else {
            return Ok(Errand::Call(message.finish()));
        };
        let data =
            frame.map_err(|error| Fault::behind(&error, Cause::BadHttp))?.into_data().unwrap_or_default();
        announced = announced.max((message.len() + data.len()) as u64);
        if announced <= MAX_REQUEST_BYTES.into() {
            message.extend(&data)?;
        }
    }
    client.note(Cause::TooLong);
    Ok(Errand::Refuse(StatusCode::PAYLOAD_TOO_LARGE))
}

/// Carries an errand out.
pub(super) async fn respond(client: &Client, errand: Errand) -> Response<Bytes> {
    let (status, content_type, body) = match errand {
        Errand::Call(message) => match dispatch::handle(client, message, None).await {
            Handled::Answer(text) => (StatusCode::OK, JSON, text),
            Handled::Silence => return response(StatusCode::NO_CONTENT, &[], Bytes::new()),
            Handled::Subscribe(_) => unreachable!("only a WebSocket opens subscriptions"),
        },
        Errand::Page(path) => {
            let Page { status, content_type, body } = Box::pin(page(client, &path)).await;
            (status, content_type, body)
        }
        Errand::Preflight => {
            let headers = [
                (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST"),
                // To a browser, `*` means any but `authorization`.
                (header::ACCESS_CONTROL_ALLOW_HEADERS, "content-type, authorization, *"),
                (header::ACCESS_CONTROL_MAX_AGE, "86400"),
            ];
            return response(StatusCode::NO_CONTENT, &headers, Bytes::new());
        }
        Errand::Upgrade(key) => {
            let headers = [(header::CONNECTION, "upgrade"), (header::UPGRADE, "websocket")];
            let mut response = response(StatusCode::SWITCHING_PROTOCOLS, &headers, Bytes::new());
            response.headers_mut().insert(header::SEC_WEBSOCKET_ACCEPT, key);
            return response;
        }
        Errand::Refuse(status @ StatusCode::PAYLOAD_TOO_LARGE) => (status, JSON, json_rpc::too_long()),
        Errand::Refuse(status @ StatusCode::UNSUPPORTED_MEDIA_TYPE) => {
            (status, "text/plain", "a call needs the header `content-type: application/json`\n".into())
        }
        Errand::Refuse(status) => {
            return response(status, &[(header::ALLOW, "GET, HEAD, POST, OPTIONS")], Bytes::new());
        }
    };
    response(status, &[(header::CONTENT_TYPE, content_type)], Bytes::from_owner(client.unread(body)))
}

fn response(status: StatusCode, headers: &[(HeaderName, &'static str)], body: Bytes) -> Response<Bytes> {
    // Any page may call: nothing here rests on a cookie or on where a call comes from.
    let mut response = Response::builder().status(status).header(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*");
    for (name, value) in headers {
        response = response.header(name, HeaderValue::from_static(value));
    }
    response.body(body).expect("the headers are valid")
}

async fn page(client: &Client, path: &str) -> Page {
    let port = &client.session.port;
    if let Some(page) = (port.pages)(path) {
        return page;
    }
    // The metrics are for the monitor port, which an operator may keep from strangers.
    let (status, body) = match PROBES.into_iter().find(|&it| it == path) {
        Some(path) => probe(client, path).await,
        None => (port.monitor)("").await,
    };
    Page { status, content_type: monitor::CONTENT_TYPE, body }
}

/// Asks the gateway's thread how it is. The turn lasts until that has answered, even if the client hangs up.
async fn probe(client: &Client, path: &'static str) -> (StatusCode, String) {
    let (port, busy) = (&client.session.port, (StatusCode::SERVICE_UNAVAILABLE, "too many checks\n".into()));
    let Ok(turn) = port.probes.wait(client.origin, 1).await else { return busy };
    let page = (port.monitor)(path);
    let asking = tokio::spawn(async move {
        let _turn = turn;
        page.await
    });
    asking.await.unwrap_or(busy)
}

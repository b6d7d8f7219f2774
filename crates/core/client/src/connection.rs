//! One WebSocket to one gateway.

use std::{pin::pin, sync::Arc, time::Duration};

use base64::prelude::{BASE64_STANDARD, Engine};
use jsonrpsee::{
    core::{
        client::{self, ClientT, SubscriptionClientT, SubscriptionKind},
        traits::ToRpcParams,
    },
    types::SubscriptionId,
    ws_client::{CustomCertStore, HeaderMap, WsClient, WsClientBuilder},
};
use percent_encoding::percent_decode_str;
use serde::{
    Serialize,
    de::{DeserializeOwned, IgnoredAny},
};
use serde_json::value::{RawValue, to_raw_value};
use tokio::{
    net::TcpStream,
    sync::Mutex,
    time::{Instant, sleep, timeout},
};
use url::{Position, Url};

use crate::api::{self, ApiError, Method, Notice, SubscribeOutcomes, Subscription};
use crate::transport::{self, Traffic};

/// A call that is silent for so long leads to a ping, and a ping or a handshake to another connection.
pub(crate) const SILENCE: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A gateway that runs answers every call well before this.
const CALL_TIMEOUT: Duration = Duration::from_millis(api::MAX_WAIT_MS + 10_000);
/// A long answer that has begun to arrive may pause for so long.
const LONGEST_STALL: Duration = Duration::from_secs(10);
/// The library's own limit on a call, which cannot tell whether its answer is arriving.
const NO_TIMEOUT: Duration = Duration::from_secs(86_400);
const MAX_CALLS_QUEUED: usize = 4_096;
/// A stream that falls this far behind ends.
const MAX_NOTIFICATIONS_UNREAD: usize = 65_536;

/// A `rustls::ClientConfig`, for gateways whose certificates the system does not trust.
pub type TlsConfig = CustomCertStore;

/// Why a call on one [`Connection`] has no result.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The gateway answered so.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// There was no answer, so the call may or may not have taken effect.
    #[error("no answer from the gateway: {0}")]
    NoAnswer(String),
}

impl From<client::Error> for CallError {
    fn from(error: client::Error) -> Self {
        match error {
            client::Error::Call(object) if is_a_gateways(object.code()) => Self::Api(object.into()),
            other => Self::NoAnswer(other.to_string()),
        }
    }
}

/// Any other code is a proxy's, which may have passed the call on, or tells of an internal error.
fn is_a_gateways(code: i32) -> bool {
    matches!(code, 1001..=1999 | 2001..=2007 | -32700 | -32602..=-32600 | -32007..=-32006)
}

/// One WebSocket to one gateway. Clones share it, and any number of calls may be under way.
#[derive(Debug, Clone)]
pub struct Connection(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    client: WsClient,
    traffic: Traffic,
    /// When the last ping that got nothing back was sent. It is locked during one, so that many silent calls share it.
    unanswered_ping: Mutex<Option<Instant>>,
}

impl Connection {
    /// Connects to `url`: `ws://HOST:PORT`, `wss://…`, the same with `http`, or a bare `HOST:PORT`.
    pub async fn open(url: &str) -> Result<Self, CallError> {
        Self::open_with(url, None).await
    }

    /// The same, checking the gateway's certificate with `tls` if that is given.
    pub async fn open_with(url: &str, tls: Option<&TlsConfig>) -> Result<Self, CallError> {
        let ((url, login), traffic) = (split_login(websocket_url(url)), Traffic::default());
        let builder = || builder().set_headers(login.clone());
        let stream = timeout(CONNECT_TIMEOUT, transport::connect(&url, tls, &traffic)).await;
        let stream = stream.unwrap_or_else(|late| Err(late.into()));
        let stream = stream.map_err(|error| CallError::NoAnswer(format!("cannot connect: {error}")))?;
        let client = match builder().build_with_stream(&url, stream).await {
            // Only a connection that the library opens itself follows a redirection. Its error's type is not exported.
            Err(error) if error.to_string().contains("redirected") => {
                tls.map_or_else(builder, |tls| builder().with_custom_cert_store(tls.clone())).build(url).await
            }
            opened => opened,
        };
        Ok(Self::new(client?, traffic))
    }

    /// The same over a `stream` to the gateway that is open already, such as one from a chosen address.
    pub async fn over(url: &str, stream: TcpStream) -> Result<Self, CallError> {
        let (url, login) = split_login(websocket_url(url));
        Ok(Self::new(builder().set_headers(login).build_with_stream(url, stream).await?, Traffic::default()))
    }

    fn new(client: WsClient, traffic: Traffic) -> Self {
        Self(Arc::new(Shared { client, traffic, unanswered_ping: Mutex::default() }))
    }

    /// Whether it has not yet been seen to close. A frozen gateway's stays open.
    pub fn is_open(&self) -> bool {
        self.0.client.is_connected()
    }

    pub(crate) fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Returns once not a byte has come after a ping. On a slow line the ping's own answer waits behind a long one.
    pub(crate) async fn falls_silent(&self) {
        let traffic = &self.0.traffic;
        loop {
            let began = Instant::now();
            sleep(SILENCE).await;
            let mut unanswered_ping = self.0.unanswered_ping.lock().await;
            if unanswered_ping.is_some_and(|sent_at| !traffic.has_heard_since(sent_at)) {
                return;
            }
            if traffic.has_heard_since(began) {
                continue;
            }
            let sent_at = Instant::now();
            if timeout(SILENCE + traffic.upload_time(), self.call(&api::Ping {})).await.is_ok() {
                traffic.hear(0);
            } else if !traffic.has_heard_since(sent_at) {
                *unanswered_ping = Some(sent_at);
                return;
            }
        }
    }

    /// Returns once every answer that the gateway has begun to send has come, or the line has fallen silent. Answers come
    /// one after another, so that of a ping comes after them.
    pub(crate) async fn drained(&self) {
        let traffic = &self.0.traffic;
        let mut ping = pin!(self.0.client.request::<IgnoredAny, _>(api::Ping::NAME, ByName(&api::Ping {})));
        let mut pause = if traffic.is_amid_long_answer() { LONGEST_STALL } else { SILENCE };
        let mut since = Instant::now().checked_sub(pause);
        while since.is_some_and(|it| traffic.has_heard_since(it)) {
            since = Some(Instant::now());
            if timeout(pause, &mut ping).await.is_ok() {
                return;
            }
            pause = LONGEST_STALL;
        }
    }

    /// Waits for an `answer` for so long, and then for as long as it may be arriving.
    async fn within<T>(
        &self,
        patience: Duration,
        answer: impl Future<Output = Result<T, client::Error>>,
    ) -> Result<T, client::Error> {
        let overdue = async {
            sleep(patience).await;
            Box::pin(self.drained()).await
        };
        tokio::select! {
            biased;
            answer = answer => {
                self.0.traffic.note_answer();
                answer
            }
            () = overdue => Err(client::Error::RequestTimeout),
        }
    }

    /// Calls a method that is not of this API, such as one of Ethereum's. An answer that is arriving outlasts the `patience`.
    pub async fn request<T: DeserializeOwned>(
        &self,
        method: &str,
        parameters: impl ToRpcParams + Send,
        patience: Duration,
    ) -> Result<T, client::Error> {
        self.within(patience, self.0.client.request(method, parameters)).await
    }

    /// Makes one call.
    pub async fn call<M: Method>(&self, call: &M) -> Result<M::Output, CallError> {
        Ok(self.request(M::NAME, ByName(call), CALL_TIMEOUT).await?)
    }

    /// Makes one call and skips over its result, which costs far less than parsing it.
    pub async fn call_unparsed<M: Method>(&self, call: &M) -> Result<(), CallError> {
        Ok(self.request(M::NAME, ByName(call), CALL_TIMEOUT).await.map(|IgnoredAny| ())?)
    }

    /// Opens a subscription.
    pub async fn subscribe<S: Subscription>(&self, call: &S) -> Result<Stream<S::Item>, CallError> {
        let inner =
            self.within(CALL_TIMEOUT, self.0.client.subscribe(S::NAME, ByName(call), S::UNSUBSCRIBE)).await?;
        let &SubscriptionKind::Subscription(SubscriptionId::Num(id)) = inner.kind() else {
            return Err(CallError::NoAnswer("the subscription's id is not a number".into()));
        };
        Ok(Stream { id, inner, _connection: self.clone() })
    }

    /// Opens an outcome subscription that watches nothing yet.
    pub async fn outcomes(&self) -> Result<Stream<Vec<Notice>>, CallError> {
        self.subscribe(&SubscribeOutcomes { ids: Vec::new() }).await
    }
}

/// The WebSocket of the gateway at `url`, which may have any form that [`Connection::open`] takes.
pub fn websocket_url(url: &str) -> String {
    match url.split_once("://") {
        None => format!("ws://{url}"),
        Some((scheme, rest)) => format!("{}://{rest}", scheme.replace("http", "ws")),
    }
}

/// Takes any user and password out of `url`, and puts them in a header. jsonrpsee would leave them percent-encoded.
pub fn split_login(url: String) -> (String, HeaderMap) {
    let mut headers = HeaderMap::new();
    let Ok(parsed) = Url::parse(&url) else { return (url, headers) };
    let (user, password) = (parsed.username(), parsed.password().unwrap_or_default());
    if user.is_empty() && password.is_empty() {
        return (url, headers);
    }
    let login = Vec::from_iter(percent_decode_str(&format!("{user}:{password}")));
    let basic = format!("Basic {}", BASE64_STANDARD.encode(login));
    headers.insert("authorization", basic.parse().expect("base64 fits a header"));
    (format!("{}://{}", parsed.scheme(), &parsed[Position::BeforeHost..]), headers)
}

fn builder() -> WsClientBuilder {
    WsClientBuilder::new()
        .connection_timeout(CONNECT_TIMEOUT)
        .request_timeout(NO_TIMEOUT)
        .max_request_size(api::MAX_REQUEST_BYTES)
        .max_response_size(api::MAX_ANSWER_BYTES)
        .max_concurrent_requests(MAX_CALLS_QUEUED)
        .max_buffer_capacity_per_subscription(MAX_NOTIFICATIONS_UNREAD)
        .set_tcp_no_delay(true)
}

/// An open subscription. Dropping it unsubscribes.
#[derive(Debug)]
pub struct Stream<T> {
    id: u64,
    inner: client::Subscription<T>,
    _connection: Connection,
}

impl<T: DeserializeOwned> Stream<T> {
    /// What [`api::SendBundles::notify`] and [`api::WatchOutcomes`] call it.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// The next notification. `None` once it has ended: the connection closed, this reader was
    /// too slow, or the gateway ended it. Safe to cancel.
    ///
    /// It does not tell why, so [`ApiError::Forked`] looks like [`ApiError::Unavailable`]. Whoever subscribes
    /// to a chain again must compare the first `parent` with the hash of the last block that it has.
    pub async fn next(&mut self) -> Option<T> {
        self.inner.next().await?.ok()
    }
}

struct ByName<'a, T>(&'a T);

impl<T: Serialize> ToRpcParams for ByName<'_, T> {
    fn to_rpc_params(self) -> Result<Option<Box<RawValue>>, serde_json::Error> {
        to_raw_value(self.0).map(Some)
    }
}

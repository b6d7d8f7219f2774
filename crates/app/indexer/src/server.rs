//! Serves the [methods](crate::api) as JSON-RPC, over HTTP and WebSocket.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use jsonrpsee::server::{BatchRequestConfig, PingConfig, Server, ServerConfig, ServerHandle};
use jsonrpsee::types::{ErrorCode, ErrorObjectOwned};
use jsonrpsee::{Methods, RpcModule};
use rusqlite::{Connection, OpenFlags};
use rustix::net::sockopt;
use sb_client::ApiError;
use serde_json::value::to_raw_value;
use tokio::{sync::Semaphore, task::spawn_blocking};

use crate::answers::Snapshot;
use crate::api::{Answer, MAX_ANSWER_BYTES, Question};
use crate::disk;
use crate::monitor::{Look, WithPages};
use crate::shared::Shared;

/// How many calls read the database at once.
pub(crate) const READERS: usize = 4;
const MAX_CONNECTIONS: u32 = 256;
const MAX_REQUEST_BYTES: u32 = 16 << 10;
const MAX_BATCH: u32 = 20;
const SILENCE: Duration = Duration::from_secs(60);

type Reader<Q> = fn(&Snapshot, Q) -> Result<<Q as Question>::Value>;

pub(crate) async fn serve(listener: TcpListener, shared: Arc<Shared>) {
    let mut methods = RpcModule::from_arc(shared.clone());
    let readers = Arc::new(Semaphore::new(READERS));
    register(&mut methods, &readers, |snapshot, question| snapshot.holdings(question));
    register(&mut methods, &readers, |snapshot, question| snapshot.history(question));
    register(&mut methods, &readers, |snapshot, question| snapshot.orders(question));
    register(&mut methods, &readers, |snapshot, question| snapshot.sales(question));
    register(&mut methods, &readers, |snapshot, question| snapshot.seat_map(question));
    register(&mut methods, &readers, |snapshot, question| snapshot.holders(question));
    register(&mut methods, &readers, |snapshot, question| snapshot.feed(question));
    register(&mut methods, &readers, |snapshot, question| snapshot.alarms(question));
    let look = Arc::new(move || observe(&shared, |_| Ok(())));
    match start(listener, methods, look, SILENCE) {
        Ok(server) => server.stopped().await,
        Err(error) => tracing::error!("the indexer cannot serve: {error}"),
    }
}

/// A client that is gone would keep its place for ever. So a WebSocket is pinged, and closed after so much `silence`.
/// The system probes every other connection.
fn start(
    listener: TcpListener,
    methods: impl Into<Methods>,
    look: Look,
    silence: Duration,
) -> Result<ServerHandle> {
    sockopt::set_socket_keepalive(&listener, true)?;
    sockopt::set_tcp_keepidle(&listener, SILENCE)?;
    sockopt::set_tcp_keepintvl(&listener, SILENCE / 12)?;
    let config = ServerConfig::builder()
        .max_connections(MAX_CONNECTIONS)
        .enable_ws_ping(PingConfig::new().ping_interval(silence / 4).inactive_limit(silence).max_failures(1))
        .max_request_body_size(MAX_REQUEST_BYTES)
        .max_response_body_size(MAX_ANSWER_BYTES)
        .set_batch_request_config(BatchRequestConfig::Limit(MAX_BATCH));
    let pages = tower::ServiceBuilder::new().layer_fn(move |calls| WithPages { calls, look: look.clone() });
    Ok(Server::builder()
        .set_config(config.build())
        .set_http_middleware(pages)
        .build_from_tcp(listener)?
        .start(methods))
}

/// A call waits for one of the `readers` before it gets a thread, since a thread's queue would keep it after its client has gone.
fn register<Q: Question + 'static>(
    methods: &mut RpcModule<Shared>,
    readers: &Arc<Semaphore>,
    read: Reader<Q>,
) {
    let readers = readers.clone();
    let registered = methods.register_async_method(Q::NAME, move |parameters, shared, _| {
        let readers = readers.clone();
        let answered = async move {
            let reader = readers.acquire_owned().await?;
            let reading = spawn_blocking(move || {
                let _reader = reader;
                Ok(to_raw_value(&answer(&shared, parameters.as_str().unwrap_or("{}"), read)?)?)
            });
            reading.await?
        };
        async move { answered.await.map_err(error_object) }
    });
    registered.expect("each method has its own name");
}

fn error_object(error: anyhow::Error) -> ErrorObjectOwned {
    match error.downcast_ref::<ApiError>() {
        Some(refusal) => ErrorObjectOwned::owned(refusal.code(), error.to_string(), Some(refusal)),
        None => ErrorObjectOwned::owned(ErrorCode::InternalError.code(), format!("{error:#}"), None::<()>),
    }
}

fn answer<Q: Question>(shared: &Shared, parameters: &str, read: Reader<Q>) -> Result<Answer<Q::Value>> {
    let question = serde_json::from_str(parameters);
    let question = question.map_err(|error| ApiError::InvalidRequest(sb_client::api::complaint(&error)))?;
    observe(shared, |snapshot| read(snapshot, question))
}

/// What `read` finds, and how the index stands at that moment.
fn observe<T>(shared: &Shared, read: impl FnOnce(&Snapshot) -> Result<T>) -> Result<Answer<T>> {
    let _reading = shared.gate.enter();
    let mut connection = Connection::open_with_flags(&shared.database, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    let database = connection.transaction()?;
    let snapshot = Snapshot::new(&database, &shared.opening, shared.is_outdated.load(Relaxed))?;
    let troubles = snapshot.troubles().chain(shared.troubles().clone()).collect();
    Ok(Answer {
        value: read(&snapshot)?,
        disk: disk::measure(&database, &shared.database, snapshot.as_of.time_ms)?,
        as_of: snapshot.as_of,
        alarms: database.query_row("SELECT count(*) FROM alarms", [], |row| row.get(0))?,
        troubles,
    })
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::{net::TcpStream, time::timeout};

    use super::*;

    const HELLO: &[u8] =
        b"GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
        Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";

    #[tokio::test]
    async fn a_websocket_that_answers_no_ping_is_closed() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap();
        let look = Arc::new(|| anyhow::bail!("there is no index"));
        let _server = start(listener, RpcModule::new(()), look, Duration::from_millis(40)).unwrap();
        let (mut mute, mut heard) = (TcpStream::connect(address).await.unwrap(), Vec::new());
        mute.write_all(HELLO).await.unwrap();

        timeout(Duration::from_secs(60), mute.read_to_end(&mut heard)).await.unwrap().unwrap();

        assert!(heard.starts_with(b"HTTP/1.1 101"));
    }
}

//! Serves the [methods](crate::api) as JSON-RPC, over HTTP and WebSocket.

use std::net::TcpListener;
use std::sync::Arc;

use anyhow::Result;
use jsonrpsee::RpcModule;
use jsonrpsee::server::{BatchRequestConfig, Server, ServerConfig};
use jsonrpsee::types::{ErrorCode, ErrorObjectOwned};
use rusqlite::{Connection, OpenFlags};
use sb_client::ApiError;

use crate::answers::Snapshot;
use crate::api::{Answer, MAX_ANSWER_BYTES, Question};
use crate::{Shared, disk};

/// How many calls read the database at once.
pub(crate) const READERS: usize = 4;
const MAX_CONNECTIONS: u32 = 256;
const MAX_REQUEST_BYTES: u32 = 16 << 10;
const MAX_BATCH: u32 = 20;

type Reader<Q> = fn(&Snapshot, Q) -> Result<<Q as Question>::Value>;

pub(crate) async fn serve(listener: TcpListener, shared: Arc<Shared>) {
    let mut methods = RpcModule::from_arc(shared);
    register(&mut methods, |snapshot, question| snapshot.holdings(question));
    register(&mut methods, |snapshot, question| snapshot.history(question));
    register(&mut methods, |snapshot, question| snapshot.orders(question));
    register(&mut methods, |snapshot, question| snapshot.sales(question));
    register(&mut methods, |snapshot, question| snapshot.alarms(question));
    let config = ServerConfig::builder()
        .max_connections(MAX_CONNECTIONS)
        .max_request_body_size(MAX_REQUEST_BYTES)
        .max_response_body_size(MAX_ANSWER_BYTES)
        .set_batch_request_config(BatchRequestConfig::Limit(MAX_BATCH));
    match Server::builder().set_config(config.build()).build_from_tcp(listener) {
        Ok(server) => server.start(methods).stopped().await,
        Err(error) => tracing::error!("the indexer cannot serve: {error}"),
    }
}

fn register<Q: Question + 'static>(methods: &mut RpcModule<Shared>, read: Reader<Q>) {
    let registered = methods.register_blocking_method(Q::NAME, move |parameters, shared, _| {
        answer(&shared, parameters.as_str().unwrap_or("{}"), read).map_err(|error| {
            match error.downcast::<ApiError>() {
                Ok(refusal) => refusal.into(),
                Err(error) => {
                    ErrorObjectOwned::owned(ErrorCode::InternalError.code(), format!("{error:#}"), None::<()>)
                }
            }
        })
    });
    registered.expect("each method has its own name");
}

fn answer<Q: Question>(shared: &Shared, parameters: &str, read: Reader<Q>) -> Result<Answer<Q::Value>> {
    let question = serde_json::from_str(parameters);
    let question = question.map_err(|error| ApiError::InvalidRequest(sb_client::api::complaint(&error)))?;
    let mut connection = Connection::open_with_flags(&shared.database, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    let database = connection.transaction()?;
    let snapshot = Snapshot::new(&database, &shared.opening)?;
    Ok(Answer {
        value: read(&snapshot, question)?,
        disk: disk::measure(&database, &shared.database, snapshot.as_of.time_ms)?,
        as_of: snapshot.as_of,
        alarms: database.query_row("SELECT count(*) FROM alarms", [], |row| row.get(0))?,
        troubles: shared.troubles().clone(),
    })
}

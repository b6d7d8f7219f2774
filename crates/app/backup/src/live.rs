//! A running archive, read through its admin port.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use sb_archive::export::{ExportAnswer, ExportRequest};
use sb_archive::restore::Source;
use sb_node::admin::{Admin, AdminError, ExportConnection};
use sb_protocol::NodeId;
use tokio::runtime::Handle;

use crate::writer::lock;

/// For one answer, which is a few MiB.
const PATIENCE: Duration = Duration::from_secs(15);
/// An archive that has once taken longer is asked last, so that it cannot draw a backup out.
const SLOW: Duration = Duration::from_secs(1);

/// One running archive.
pub struct LiveArchive {
    id: NodeId,
    admin: Admin,
    runtime: Handle,
    idle: Mutex<Vec<ExportConnection>>,
    /// Once an archive has failed to answer it is not asked again, so that a frozen one is waited for only once.
    failure: OnceLock<String>,
    is_slow: AtomicBool,
}

impl LiveArchive {
    /// The archive `id`. Its sockets are driven by `runtime`.
    pub fn new(id: NodeId, admin: &Admin, runtime: &Handle) -> Self {
        Self {
            id,
            admin: admin.clone(),
            runtime: runtime.clone(),
            idle: Mutex::default(),
            failure: OnceLock::new(),
            is_slow: false.into(),
        }
    }

    fn call<T>(
        &self,
        call: impl AsyncFnOnce(&mut ExportConnection) -> Result<T, AdminError>,
    ) -> Result<T, &String> {
        self.failure.get().map_or(Ok(()), Err)?;
        let (idle, begun) = (lock(&self.idle).pop(), Instant::now());
        let outcome = self.runtime.block_on(async {
            let mut connection = match idle {
                Some(connection) => connection,
                None => self.admin.export(self.id, PATIENCE).await?,
            };
            let answer = call(&mut connection).await?;
            lock(&self.idle).push(connection);
            Ok(answer)
        });
        self.is_slow.fetch_or(begun.elapsed() > SLOW, Relaxed);
        outcome.map_err(|error: AdminError| {
            self.failure.get_or_init(|| {
                tracing::warn!("{error}");
                "it does not answer".into()
            })
        })
    }
}

impl Source for LiveArchive {
    fn name(&self) -> String {
        self.id.to_string()
    }

    fn ask(&self, request: ExportRequest) -> ExportAnswer {
        let answer = self.call(async |connection| connection.ask(request).await);
        answer.unwrap_or_else(|failure| ExportAnswer::Lacks(failure.clone()))
    }

    fn is_slow(&self) -> bool {
        self.is_slow.load(Relaxed)
    }

    fn agrees(&self, request: ExportRequest, answer: &ExportAnswer) -> bool {
        self.call(async |connection| connection.agrees(request, answer).await) == Ok(true)
    }
}

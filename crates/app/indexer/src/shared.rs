//! What the indexer's threads have in common.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use sb_client::Client;
use sb_protocol::{Name, Network};

use crate::log::Gate;
use crate::opening::{NetworkFiles, Opening};
use crate::reserve::Reserve;

/// How many blocks are fetched at once while it catches up.
pub(crate) const AT_ONCE: u64 = 8;
/// For how long a call is tried before it counts as a trouble.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);

/// A busy block on a slow line needs longer, so the patience doubles with each failure in a row, twice at most.
pub(crate) fn patience_after(failures: u32) -> Duration {
    PATIENCE * (1 << failures.min(2))
}

pub(crate) struct Shared {
    pub(crate) database: PathBuf,
    pub(crate) gate: Gate,
    pub(crate) client: Client,
    pub(crate) gateways: Vec<String>,
    pub(crate) files: Arc<dyn NetworkFiles>,
    pub(crate) opening: Opening,
    pub(crate) reserve: Reserve,
    /// The longest that the file or a gateway has named, or 0. The file may be old, and what is pruned stays so.
    pub(crate) retention_s: AtomicU32,
    /// Why a ledger, or the indexer itself, makes no progress just now.
    pub(crate) troubles: Mutex<BTreeMap<Name, String>>,
    /// Whether a chain has been replaced, and the index has not gone back so far.
    pub(crate) is_outdated: AtomicBool,
    pub(crate) is_stopping: AtomicBool,
}

impl Shared {
    pub(crate) fn note_retention(&self, network: &Network) {
        self.retention_s.fetch_max(network.retention_s.unwrap_or_default(), Relaxed);
    }

    pub(crate) fn retention_s(&self) -> Option<u32> {
        Some(self.retention_s.load(Relaxed)).filter(|&it| it > 0)
    }

    pub(crate) fn troubles(&self) -> MutexGuard<'_, BTreeMap<Name, String>> {
        self.troubles.lock().expect("nothing panics while it is held")
    }

    /// Notes a trouble, and logs it if it is new.
    pub(crate) fn complain(&self, subject: Name, error: &anyhow::Error) {
        let trouble = format!("{error:#}");
        if self.troubles().insert(subject, trouble.clone()).as_ref() != Some(&trouble) {
            tracing::warn!("the index waits for {subject}: {trouble}");
        }
    }
}

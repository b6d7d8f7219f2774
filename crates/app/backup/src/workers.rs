//! The threads of a backup or a restore.

use anyhow::Result;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::runtime::{Builder, Runtime};

/// Each mostly waits for an archive, a store or an fsync, and holds one piece of up to 8 MiB.
const THREADS: usize = 16;
const SOCKET_THREADS: usize = 2;

pub(crate) struct Workers {
    /// Drives the sockets for the pool's threads.
    pub(crate) runtime: Runtime,
    pub(crate) pool: ThreadPool,
}

impl Workers {
    pub(crate) fn start() -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(SOCKET_THREADS).enable_all().build()?;
        Ok(Self { runtime, pool: ThreadPoolBuilder::new().num_threads(THREADS).build()? })
    }
}

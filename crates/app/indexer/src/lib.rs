//! Follows a network's blocks through its public API into SQLite, and answers what an account owns and what happened.
//!
//! ```text
//! gateway -> source -> follower (one for each ledger) -> cut -> replay -> database -> answers -> server
//! ```
//!
//! An EVM ledger's parts are not run again. Its follower reads their `transfers` from its logs, and `tokens` adds them up.
//!
//! The writer stores only *cuts*: a height for each ledger, such that every bundle is wholly in or wholly out. A cut is
//! one SQLite transaction, and so is each answer. So no reader sees half a bundle, and a crash loses only time.
//! Bundles are listed in the order in which they are stored, so a cut keeps `pace` with the ledger that is furthest behind.
//! A part that stays missing starts an inquiry, which may end in an [`api::Alarm`].
//! A ledger that cannot be replayed, or cannot finalize a block, drops out of the `coverage`, and the others go on.
//!
//! It persists the index, whose tables are in `schema.sql`, and a `reserve` of the blocks that wait for it.

mod answers;
pub mod api;
mod coverage;
mod cut;
mod database;
mod disk;
mod event;
mod feed;
mod follower;
mod history;
mod holdings;
mod inquiry;
mod leavers;
mod log;
mod monitor;
mod opening;
mod order;
mod pace;
mod replay;
mod reserve;
mod rewind;
mod sales;
mod schema;
mod seats;
mod server;
mod shared;
mod source;
mod standards;
mod tokens;
mod transfers;
mod unpinned;
mod writer;

use std::fs::{self, File};
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, ensure};
use sb_client::Client;
use sb_protocol::Genesis;
use tokio::runtime::{self, Runtime};

pub use crate::opening::NetworkFiles;
use crate::opening::Opening;
use crate::reserve::Reserve;
use crate::shared::{PATIENCE, Shared};

/// What an indexer needs.
pub struct Config {
    /// Where it keeps its database.
    pub directory: PathBuf,
    /// What the operator says of the network.
    pub files: Arc<dyn NetworkFiles>,
    /// The ledgers' opening state, which is in no block.
    pub genesis: Genesis,
    /// The gateways' URLs.
    pub gateways: Vec<String>,
}

/// A running indexer, on threads of its own. Dropping it stops it.
pub struct Indexer {
    address: SocketAddr,
    shared: Arc<Shared>,
    threads: Option<(JoinHandle<()>, Runtime)>,
    lock: File,
    /// The device and the inode of the database that it writes to.
    database_file: (u64, u64),
}

impl Indexer {
    /// Goes on from where its database ends, and answers on `listener`.
    pub fn start(config: Config, listener: TcpListener) -> Result<Self> {
        let Config { directory, files, genesis, gateways } = config;
        let network = files.network()?;
        let about = || format!("the index in {}", directory.display());
        fs::create_dir_all(&directory).with_context(about)?;
        let lock = File::create(directory.join("lock")).with_context(about)?;
        lock.try_lock().with_context(|| format!("another indexer uses {}", about()))?;
        let path = directory.join("index.sqlite");
        let connection = schema::open(&path, &network, &genesis).with_context(about)?;
        let database_file = file_at(&path).with_context(about)?;
        let shared = Arc::new(Shared {
            database: path,
            gate: log::Gate::default(),
            client: Client::new(&gateways).with_patience(PATIENCE),
            gateways,
            opening: Opening::new(genesis, &network, files.clone()),
            reserve: Reserve::open(&directory.join("reserve.sqlite")).with_context(about)?,
            retention_s: network.retention_s.unwrap_or_default().into(),
            files,
            troubles: Mutex::default(),
            is_outdated: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
        });

        let address = listener.local_addr()?;
        listener.set_nonblocking(true)?;
        let mut builder = runtime::Builder::new_multi_thread();
        builder.worker_threads(2).max_blocking_threads(server::READERS).thread_name("indexer");
        let runtime = builder.enable_all().build()?;
        runtime.spawn(server::serve(listener, shared.clone()));
        let (handle, for_writer) = (runtime.handle().clone(), shared.clone());
        let writer = thread::spawn(move || {
            let _in_runtime = handle.enter();
            writer::run(connection, &for_writer);
        });
        Ok(Self { address, shared, threads: Some((writer, runtime)), lock, database_file })
    }

    /// Fails if its database is no longer at its path. What it writes from then on is lost, so it should be restarted.
    pub fn check_database(&self) -> Result<()> {
        let path = &self.shared.database;
        let is_there = file_at(path).is_ok_and(|file| file == self.database_file);
        ensure!(is_there, "{} was removed or replaced while the indexer ran, so it stops", path.display());
        Ok(())
    }

    /// Where it answers.
    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }
}

fn file_at(path: &Path) -> std::io::Result<(u64, u64)> {
    fs::metadata(path).map(|file| (file.dev(), file.ino()))
}

impl Drop for Indexer {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Relaxed);
        if let Some((writer, runtime)) = self.threads.take() {
            writer.thread().unpark();
            let _ = writer.join();
            runtime.shutdown_background();
        }
        // Closing is not enough while a child that this process is starting has a copy of the file.
        let _ = self.lock.unlock();
    }
}

//! Keeps the blocks that the index cannot store yet, so that a retention does not take them away first.
//!
//! One is used only once its ledger has pruned it, and is then checked like any other. They are in a file of their own, so
//! that they never wait for the index's writer. A damaged file is set aside, and a new one is begun.

use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::Result;
use rusqlite::{Connection, ErrorCode, params};
use sb_protocol::{Block, Name, wire};
use tokio::task::block_in_place;

use crate::database::{execute, value};
use crate::standards::Transfer;

const SCHEMA: &str = "PRAGMA auto_vacuum = FULL; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;
    CREATE TABLE IF NOT EXISTS blocks (ledger TEXT, height INTEGER, bytes BLOB, PRIMARY KEY (ledger, height));";

pub(crate) struct Reserve {
    path: PathBuf,
    connection: Mutex<Option<Connection>>,
}

impl Reserve {
    pub(crate) fn open(path: &Path) -> Result<Self> {
        let reserve = Self { path: path.into(), connection: Mutex::default() };
        reserve.with_blocking(|_| Ok(()))?;
        Ok(reserve)
    }

    pub(crate) fn put(&self, block: &Block, transfers: &[Transfer]) -> Result<()> {
        let (header, bytes) = (&block.seal.header, wire::encode(&(block, transfers)));
        let row = params![header.ledger.as_str(), header.height, bytes];
        self.with(|it| execute(it, "REPLACE INTO blocks VALUES (?, ?, ?)", row))
    }

    pub(crate) fn get(&self, ledger: Name, height: u64) -> Result<Option<(Block, Vec<Transfer>)>> {
        let sql = "SELECT bytes FROM blocks WHERE ledger = ? AND height = ?";
        let bytes: Option<Vec<u8>> = self.with(|it| value(it, sql, params![ledger.as_str(), height]))?;
        Ok(bytes.map(|bytes| wire::decode(&bytes)).transpose()?)
    }

    /// That of its last block of `ledger`, or 0.
    pub(crate) fn height(&self, ledger: Name) -> Result<u64> {
        let sql = "SELECT height FROM blocks WHERE ledger = ? ORDER BY height DESC LIMIT 1";
        Ok(self.with(|it| value(it, sql, [ledger.as_str()]))?.unwrap_or_default())
    }

    pub(crate) fn forget_below(&self, ledger: Name, height: u64) -> Result<()> {
        let sql = "DELETE FROM blocks WHERE ledger = ? AND height < ?";
        self.with(|it| execute(it, sql, params![ledger.as_str(), height]))
    }

    pub(crate) fn forget_from(&self, ledger: Name, height: u64) -> Result<()> {
        let sql = "DELETE FROM blocks WHERE ledger = ? AND height >= ?";
        self.with(|it| execute(it, sql, params![ledger.as_str(), height]))
    }

    fn with<T>(&self, work: impl Fn(&Connection) -> Result<T>) -> Result<T> {
        block_in_place(|| self.with_blocking(work))
    }

    fn with_blocking<T>(&self, work: impl Fn(&Connection) -> Result<T>) -> Result<T> {
        let attempt = |connection: &mut Option<Connection>| match connection {
            Some(open) => work(open),
            None => {
                let new = Connection::open(&self.path)?;
                new.execute_batch(SCHEMA)?;
                work(connection.insert(new))
            }
        };
        let mut connection = self.connection.lock().expect("nothing panics while it is held");
        match attempt(&mut connection) {
            Err(error) if is_damage(&error) => {
                *connection = None;
                let aside = self.path.with_extension("damaged");
                // SQLite discards a log that it finds beside an empty file.
                std::fs::rename(&self.path, &aside)?;
                tracing::warn!("the reserve is damaged, and is now {}: {error:#}", aside.display());
                attempt(&mut connection)
            }
            result => result,
        }
    }
}

fn is_damage(error: &anyhow::Error) -> bool {
    let code = error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
    matches!(code, Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase))
}

//! Bounds SQLite's write-ahead log.
//!
//! SQLite begins it again only once all of it is in the database, and copies nothing that is newer than a reader's snapshot.
//! Calls that overlap would keep that moment from ever coming, so they are held back while the last of it is copied.

use std::fs;
use std::path::Path;
use std::sync::{PoisonError, RwLock, RwLockReadGuard};

use anyhow::Result;
use rusqlite::Connection;

/// The log is folded into the database beyond this size, so that a page which changes often is copied once.
pub(crate) const MAX_BYTES: u64 = 256 << 20;

/// The size of the log of the `database` at this path.
pub(crate) fn bytes(database: &Path) -> u64 {
    fs::metadata(database.with_extension("sqlite-wal")).map_or(0, |file| file.len())
}

/// It is open to readers, but for the end of a fold.
#[derive(Default)]
pub(crate) struct Gate(RwLock<()>);

impl Gate {
    /// A reader keeps this for as long as its transaction.
    pub(crate) fn enter(&self) -> RwLockReadGuard<'_, ()> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// Copies the log into the database, so that the next cut begins it again. A reader of another process can prevent that.
    pub(crate) fn fold(&self, connection: &Connection) -> Result<()> {
        let copy = || connection.execute_batch("PRAGMA wal_checkpoint(PASSIVE)");
        copy()?;
        let _shut = self.0.write();
        Ok(copy()?)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::{thread, time::Duration};

    use super::*;

    #[test]
    fn the_log_is_begun_again_though_readers_always_overlap() {
        let folder = tempfile::tempdir().unwrap();
        let (path, gate, is_over) =
            (folder.path().join("index.sqlite"), Gate::default(), AtomicBool::new(false));
        let writer = Connection::open(&path).unwrap();
        let settings = "PRAGMA journal_mode = WAL; PRAGMA synchronous = OFF; PRAGMA wal_autocheckpoint = 0";
        writer.execute_batch(&format!("{settings}; CREATE TABLE cuts (cut BLOB)")).unwrap();
        let read = || {
            while !is_over.load(Relaxed) {
                let (_reading, reader) = (gate.enter(), Connection::open(&path).unwrap());
                reader.execute_batch("BEGIN; SELECT count(*) FROM cuts").unwrap();
                thread::sleep(Duration::from_millis(20));
                drop(reader);
            }
        };
        thread::scope(|scope| {
            (0..4).for_each(|_| _ = scope.spawn(read));
            let cut = |_| {
                writer.execute_batch("INSERT INTO cuts VALUES (zeroblob(100000))")?;
                gate.fold(&writer)
            };
            let written = (0..100).try_for_each(cut);
            is_over.store(true, Relaxed);
            written.unwrap();
        });
        assert!((100_000..300_000).contains(&bytes(&path)), "the log has {} bytes", bytes(&path));
    }
}

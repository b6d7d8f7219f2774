//! Opens the SQLite file, makes its tables, and sets them aside when the chains are replaced.

use std::path::{self, Path};

use anyhow::{Result, ensure};
use rusqlite::Connection;
use sb_protocol::{Genesis, Hasher, Network, wire};

use crate::database::{LISTS, STATE, execute, list_ledgers, next_position, rows, value};
use crate::rewind::{self, Mark};
use crate::{coverage, feed, log, sales};

const SCHEMA: &str = include_str!("schema.sql");
const VERSION: u32 = 2;
/// That of a file in which a ledger is [left out](coverage). A release before 0.5.0 would take it for covered.
const VERSION_WITH_GAPS: u32 = 3;

/// A cut is on disk before a reader sees it: one that is read again after a power cut could list its bundles in another
/// order, and the feed's cursors would then be refused. The cache has 256 MiB. The writer folds the [`log`] itself.
/// Without recursive triggers, a row that `REPLACE` removes could not be put back.
const SETTINGS: &str = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA recursive_triggers = ON;
    PRAGMA cache_size = -262144; PRAGMA wal_autocheckpoint = 0;";

/// Opens or makes the database, for its one writer.
pub(crate) fn open(path: &Path, network: &Network, genesis: &Genesis) -> Result<Connection> {
    let mut connection = connect(path)?;
    let database = connection.transaction()?;
    let version: u32 = database.pragma_query_value(None, "user_version", |row| row.get(0))?;
    ensure!(
        [0, VERSION, VERSION_WITH_GAPS].contains(&version),
        "another release made it: remove it, and it is built again"
    );
    make_tables(&database, network)?;
    sales::discard_older_reviews(&database)?;

    let identity = (network.name, network.ledgers.first().map(|ledger| ledger.id()), genesis);
    let origin = Hasher::new("index").bytes(&wire::encode(&identity)).finish().0;
    match value::<[u8; 32]>(&database, "SELECT origin FROM about", [])? {
        Some(stored) => ensure!(stored == origin, "it is of another network"),
        None => execute(&database, "INSERT INTO about VALUES (?, 0)", [origin])?,
    }
    database.commit()?;
    Ok(connection)
}

fn connect(path: &Path) -> Result<Connection> {
    let connection = Connection::open(path)?;
    connection.execute_batch(SETTINGS)?;
    connection.pragma_update(None, "journal_size_limit", log::MAX_BYTES)?;
    connection.set_prepared_statement_cache_capacity(64);
    // The index's directory may be the only one that can be written, or that has room. This holds for the whole process.
    if let Some(directory) = path::absolute(path)?.parent().and_then(Path::to_str) {
        connection.pragma_update(None, "temp_store_directory", directory)?;
    }
    Ok(connection)
}

/// Call it in each transaction that may leave out a ledger, or cover one again.
pub(crate) fn mark_version(database: &Connection) -> Result<()> {
    let version = if coverage::left_out(database)?.is_empty() { VERSION } else { VERSION_WITH_GAPS };
    Ok(database.pragma_update(None, "user_version", version)?)
}

fn make_tables(database: &Connection, network: &Network) -> Result<()> {
    // A table that is set aside takes its indexes, and their names, with it.
    let sql = "SELECT name FROM sqlite_schema WHERE name IN ('holders', 'sold_seats') AND tbl_name LIKE 'replaced%'";
    for index in rows(database, sql, [], |row| Ok(row.get::<_, String>(0)?))? {
        database.execute_batch(&format!("DROP INDEX {index}"))?;
    }
    database.execute_batch(SCHEMA)?;
    feed::note_gap(database)?;
    mark_version(database)?;
    list_ledgers(database, network)
}

/// Takes the index back to `mark`, or else to the genesis. What it had is set aside under the number of the `alarm`, since
/// it may be the only record of what was lost.
pub(crate) fn go_back(
    database: &Connection,
    network: &Network,
    alarm: i64,
    mark: Option<Mark>,
) -> Result<()> {
    let (prefix, position) = (format!("replaced_{alarm}"), next_position(database)?);
    if let Some(mark) = mark {
        execute(database, "REPLACE INTO rewinds VALUES (?)", [position])?;
        rewind::go_back(database, &mark, &prefix)?;
    } else {
        execute(database, "UPDATE about SET first_position = ?", [position])?;
        for table in STATE.iter().chain(&LISTS) {
            database.execute_batch(&format!("ALTER TABLE {table} RENAME TO {prefix}_{table}"))?;
        }
        rewind::forget(database)?;
    }
    make_tables(database, network)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn temporary_files_are_beside_the_database() {
        let folder = tempfile::tempdir().unwrap();
        let connection = connect(&folder.path().join("index.sqlite")).unwrap();
        let spill = "PRAGMA temp.cache_size = 1; CREATE TEMP TABLE large AS SELECT zeroblob(10000000)";
        connection.execute_batch(spill).unwrap();

        let files =
            std::fs::read_dir("/proc/self/fd").unwrap().filter_map(|it| it.ok()?.path().read_link().ok());
        let mut temporary = files.filter(|file| file.to_string_lossy().contains("etilqs_"));
        assert!(temporary.any(|file| file.starts_with(folder.path().canonicalize().unwrap())));
    }
}

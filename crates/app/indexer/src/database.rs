//! The SQLite file: opening it, where its chains end, and its alarms.

use std::path::Path;

use anyhow::{Result, ensure};
use hashbrown::HashSet;
use rusqlite::{Connection, OptionalExtension, Params, Row, params, types::FromSql};
use sb_protocol::{Block, BundleId, Genesis, Hash, Hasher, LedgerInfo, Name, Network, SignedHeader, wire};

use crate::api::{Alarm, Tip};
use crate::feed;
use crate::rewind::{self, Mark};
use crate::unpinned::{self, Unpinned};

const SCHEMA: &str = include_str!("schema.sql");
const VERSION: u32 = 2;
/// The tables that are made from the chains: those whose rows change, and those that only grow by `position`.
pub(crate) const STATE: [&str; 10] = [
    "ledgers",
    "unpinned",
    "holdings",
    "seats",
    "marked_seats",
    "tokens",
    "more_tokens",
    "counted",
    "state",
    "takings",
];
pub(crate) const LISTS: [&str; 7] =
    ["bundles", "history", "orders", "sales", "event_steps", "changes", "corrections"];

/// A cut is on disk before a reader sees it: one that is read again after a power cut could list its bundles in another
/// order, and the feed's cursors would then be refused. The cache has 256 MiB, and
/// the log is folded into the file at about that size, so that a page which changes often is copied once.
/// Without recursive triggers, a row that `REPLACE` removes could not be put back.
const SETTINGS: &str = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA recursive_triggers = ON;
    PRAGMA cache_size = -262144; PRAGMA wal_autocheckpoint = 65536;";

/// Opens or makes the database, for its one writer.
pub(crate) fn open(path: &Path, network: &Network, genesis: &Genesis) -> Result<Connection> {
    let mut connection = Connection::open(path)?;
    connection.execute_batch(SETTINGS)?;
    connection.set_prepared_statement_cache_capacity(64);
    let database = connection.transaction()?;
    let version: u32 = database.pragma_query_value(None, "user_version", |row| row.get(0))?;
    ensure!([0, VERSION].contains(&version), "another release made it: remove it, and it is built again");
    database.pragma_update(None, "user_version", VERSION)?;
    make_tables(&database, network)?;

    let identity = (network.name, network.ledgers.first().map(|ledger| ledger.id()), genesis);
    let origin = Hasher::new("index").bytes(&wire::encode(&identity)).finish().0;
    match value::<[u8; 32]>(&database, "SELECT origin FROM about", [])? {
        Some(stored) => ensure!(stored == origin, "it is of another network"),
        None => execute(&database, "INSERT INTO about VALUES (?, 0)", [origin])?,
    }
    database.commit()?;
    Ok(connection)
}

fn make_tables(database: &Connection, network: &Network) -> Result<()> {
    // A table that is set aside takes its indexes, and their names, with it.
    let sql = "SELECT name FROM sqlite_schema WHERE name IN ('holders', 'sold_seats') AND tbl_name LIKE 'replaced%'";
    for index in rows(database, sql, [], |row| Ok(row.get::<_, String>(0)?))? {
        database.execute_batch(&format!("DROP INDEX {index}"))?;
    }
    database.execute_batch(SCHEMA)?;
    feed::note_gap(database)?;
    list_ledgers(database, network)
}

/// Of the ledgers without a stored block, lists just those of `network`. A restore may have lost the others.
pub(crate) fn list_ledgers(database: &Connection, network: &Network) -> Result<()> {
    execute(database, "DELETE FROM ledgers WHERE height = 0", [])?;
    network.serving_ledgers().try_for_each(|ledger| tip(database, ledger).map(drop))
}

pub(crate) fn execute(database: &Connection, sql: &str, parameters: impl Params) -> Result<()> {
    database.prepare_cached(sql)?.execute(parameters)?;
    Ok(())
}

/// The first column of the first row, if there is one.
pub(crate) fn value<T: FromSql>(
    database: &Connection,
    sql: &str,
    parameters: impl Params,
) -> Result<Option<T>> {
    Ok(database.prepare_cached(sql)?.query_row(parameters, |row| row.get(0)).optional()?)
}

pub(crate) fn rows<T>(
    database: &Connection,
    sql: &str,
    parameters: impl Params,
    read: impl FnMut(&Row) -> Result<T>,
) -> Result<Vec<T>> {
    database.prepare_cached(sql)?.query_and_then(parameters, read)?.collect()
}

pub(crate) fn name(row: &Row, column: &str) -> Result<Name> {
    Ok(row.get_ref(column)?.as_str()?.parse()?)
}

/// Where the index has got to on `ledger`, which is added if it is new.
pub(crate) fn tip(database: &Connection, ledger: &LedgerInfo) -> Result<Tip> {
    let (name, kind) = (ledger.name.as_str(), ledger.kind.as_str());
    execute(database, "INSERT OR IGNORE INTO ledgers VALUES (?, ?, 0, zeroblob(32), 0)", [name, kind])?;
    let read = |row: &Row| Ok(Tip { ledger: ledger.name, height: row.get(0)?, hash: Hash(row.get(1)?) });
    Ok(database.query_row("SELECT height, hash FROM ledgers WHERE ledger = ?", [name], read)?)
}

pub(crate) fn unpinned(database: &Connection, ledger: Name) -> Result<Vec<Unpinned>> {
    let stored: Option<Vec<u8>> =
        value(database, "SELECT blocks FROM unpinned WHERE ledger = ?", [ledger.as_str()])?;
    Ok(stored.map(|bytes| wire::decode(&bytes)).transpose()?.unwrap_or_default())
}

pub(crate) fn advance(database: &Connection, block: &Block) -> Result<()> {
    let SignedHeader { header, hash, .. } = &block.seal;
    let mut blocks = unpinned(database, header.ledger)?;
    unpinned::advance(&mut blocks, block);
    execute(
        database,
        "REPLACE INTO unpinned VALUES (?, ?)",
        params![header.ledger.as_str(), wire::encode(&blocks)],
    )?;
    let sql = "UPDATE ledgers SET height = ?, hash = ?, sealed_at_ms = ? WHERE ledger = ?";
    execute(database, sql, params![header.height, hash.0, header.sealed_at_ms, header.ledger.as_str()])
}

/// The position that the next bundle gets. No position is used twice, so a client's place in a list stays good.
pub(crate) fn next_position(database: &Connection) -> Result<u64> {
    let sql = "SELECT max(coalesce((SELECT max(position) FROM bundles) + 1, first_position),
        coalesce((SELECT max(next_position) FROM rewinds), 0)) FROM about";
    Ok(database.query_row(sql, [], |row| row.get(0))?)
}

/// Stores and logs `alarm`, and returns its number.
pub(crate) fn raise(database: &Connection, alarm: &Alarm) -> Result<i64> {
    tracing::error!("ALARM: {alarm}");
    execute(database, "INSERT INTO alarms (json) VALUES (?)", [serde_json::to_string(alarm)?])?;
    Ok(database.last_insert_rowid())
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

pub(crate) fn alarm(row: &Row) -> Result<Alarm> {
    Ok(serde_json::from_str(row.get_ref("json")?.as_str()?)?)
}

/// The bundles that are known to be split in the present chains.
pub(crate) fn split_bundles(database: &Connection) -> Result<HashSet<BundleId>> {
    let mut ids = HashSet::new();
    for alarm in rows(database, "SELECT json FROM alarms ORDER BY number", [], alarm)? {
        match alarm {
            Alarm::Split(split) => ids.extend(split.ids),
            Alarm::Replaced(_) => ids.clear(),
        }
    }
    Ok(ids)
}

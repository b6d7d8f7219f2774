//! Access to the SQLite file: where its chains end, and its alarms.

use anyhow::Result;
use hashbrown::HashSet;
use rusqlite::{Connection, OptionalExtension, Params, Row, params, types::FromSql};
use sb_protocol::{Block, BundleId, Hash, LedgerInfo, Name, Network, SignedHeader, wire};

use crate::api::{Alarm, Entry, Tip};
use crate::unpinned::{self, Unpinned};

/// The tables that are made from the chains: those whose rows change, and those that only grow by `position`.
pub(crate) const STATE: [&str; 13] = [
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
    "unreplayed",
    "skipped",
    "stalled",
];
pub(crate) const LISTS: [&str; 8] =
    ["bundles", "history", "orders", "sales", "event_steps", "changes", "corrections", "free_seats"];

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

/// Reads a row of `bundles`.
pub(crate) fn entry(row: &Row) -> Result<Entry> {
    Ok(Entry {
        id: BundleId(row.get("id")?),
        time_ms: row.get("time_ms")?,
        heights: wire::decode(row.get_ref("heights")?.as_blob()?)?,
        steps: wire::decode(row.get_ref("steps")?.as_blob()?)?,
    })
}

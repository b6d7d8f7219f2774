//! Takes the index back to an earlier cut. With a retention it cannot begin again, since the first blocks are gone.
//!
//! While a cut is stored, triggers write the statements that undo it, as in <https://sqlite.org/undoredo.html>.
//! A *mark* then notes where the chains, those statements and the bundles end.
//!
//! A backup may be of any age, so none of this is ever dropped. Only the old marks are thinned out.

use anyhow::{Result, bail};
use rusqlite::{Connection, Row, params};
use sb_client::{ApiError, Client, api};
use sb_protocol::{Hash, Name, Network, wire};

use crate::api::Tip;
use crate::database::{self, LISTS, STATE, execute};
use crate::shared::Shared;

/// A restore is mostly from a recent backup, so every mark is kept for this long, or for the retention if that is longer.
const ALL_KEPT_S: u64 = 86_400;
/// Older ones are at most this far apart...
const MAX_GAP_MS: u64 = 60_000;
/// ...and so many of them fall within the retention, since the blocks after a mark must be read again from the restored network.
const MARKS_PER_RETENTION: u64 = 8;
/// Marks with more statements than this between them are left as they are. They take little room beside those.
const MAX_THINNED_STATEMENTS: u64 = 20_000;

/// A cut that the index can be taken back to.
pub(crate) struct Mark {
    number: u64,
    time_ms: u64,
    last_undo: u64,
    next_position: u64,
    /// With each ledger's kind. One without a block is left out.
    tips: Vec<(Tip, Name)>,
}

/// Runs `store`, so that it can be undone if the network has a retention, or has had one.
pub(crate) fn record(
    database: &Connection,
    retention_s: Option<u32>,
    store: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let has_had_one = database::value::<u32>(database, "SELECT 0 FROM marks LIMIT 1", [])?;
    let Some(retention_s) = retention_s.or(has_had_one) else { return store() };
    if marks(database)?.is_empty() {
        forget(database)?;
        add_mark(database)?;
    }
    STATE.iter().try_for_each(|table| watch(database, table))?;
    store()?;
    for table in STATE {
        database.execute_batch(
            &["INSERT", "UPDATE", "DELETE"].map(|it| format!("DROP TRIGGER {table}_{it};")).concat(),
        )?;
    }
    let retention_s = u64::from(retention_s);
    let old_before_ms = add_mark(database)?.saturating_sub(ALL_KEPT_S.max(retention_s) * 1000);
    thin_out(database, old_before_ms, MAX_GAP_MS.min(retention_s * 1000 / MARKS_PER_RETENTION))
}

/// Joins the next old cuts of `gap_ms` into one, so that the record of an idle network stays small.
fn thin_out(database: &Connection, old_before_ms: u64, gap_ms: u64) -> Result<()> {
    // An older release may have taken the index back meanwhile.
    let thinned = database::value(database, "SELECT number FROM thinned JOIN marks USING (number)", [])?;
    let first = mark(database, thinned.unwrap_or_default())?;
    let sql = "SELECT number FROM marks WHERE number > ?1 AND time_ms NOT BETWEEN ?2 AND ?2 + ?3 ORDER BY number LIMIT 1";
    let beyond = (first.time_ms + gap_ms < old_before_ms)
        .then(|| database::value::<u64>(database, sql, [first.number, first.time_ms, gap_ms]));
    let Some(beyond) = beyond.transpose()?.flatten() else { return Ok(()) };
    let last = mark(database, (beyond - 1).max(first.number + 1))?;
    if last.last_undo - first.last_undo <= MAX_THINNED_STATEMENTS {
        execute(database, "DELETE FROM marks WHERE number > ? AND number < ?", [first.number, last.number])?;
        // Every block changes these tables, whose one key is their first column. Going back ends with a row's earliest statement.
        let sql = "DELETE FROM undo WHERE number IN (SELECT number FROM (
                SELECT number, row_number() OVER (PARTITION BY substr(sql, 1, instr(sql || ',', ',')) ORDER BY number) AS turn
                FROM undo WHERE number > ?1 AND number <= ?2 AND EXISTS (
                    SELECT 1 FROM (VALUES ('ledgers'), ('unpinned'), ('counted'))
                    WHERE sql GLOB 'REPLACE INTO ' || column1 || ' *' OR sql GLOB 'DELETE FROM ' || column1 || ' *')
            ) WHERE turn > 1)";
        execute(database, sql, [first.last_undo, last.last_undo])?;
    }
    execute(database, "DELETE FROM thinned", [])?;
    execute(database, "INSERT INTO thinned VALUES (?)", [last.number])
}

/// The triggers are temporary, so that a release that does not know them never runs them.
fn watch(database: &Connection, table: &str) -> Result<()> {
    let read = |row: &Row| Ok((row.get::<_, String>(0)?, row.get::<_, bool>(1)?));
    let columns = database::rows(database, "SELECT name, pk > 0 FROM pragma_table_info(?)", [table], read)?;
    let values = Vec::from_iter(columns.iter().map(|(name, _)| format!("' || quote(old.{name}) || '")));
    let keys = columns.iter().filter(|(_, is_key)| *is_key);
    let is_same = Vec::from_iter(keys.clone().map(|(name, _)| format!("{name} = new.{name}"))).join(" AND ");
    let keys = Vec::from_iter(keys.map(|(name, _)| format!("{name} = ' || quote(new.{name}) || '")));
    let put_back = format!("'REPLACE INTO {table} VALUES ({})'", values.join(","));
    let take_out = format!("'DELETE FROM {table} WHERE {}'", keys.join(" AND "));
    // A row that is replaced is deleted first, and to put that one back is enough.
    let is_new = &*format!("NOT EXISTS (SELECT 1 FROM {table} WHERE {is_same})");
    for (change, when, undo) in
        [("INSERT", is_new, &take_out), ("UPDATE", "1", &put_back), ("DELETE", "1", &put_back)]
    {
        database.execute_batch(&format!(
            "CREATE TEMP TRIGGER {table}_{change} BEFORE {change} ON {table} WHEN {when}
            BEGIN INSERT INTO undo (sql) VALUES ({undo}); END"
        ))?;
    }
    Ok(())
}

/// Returns its time.
fn add_mark(database: &Connection) -> Result<u64> {
    let time_ms = database::value(database, "SELECT max(sealed_at_ms) FROM ledgers", [])?.unwrap_or_default();
    let sql = "INSERT INTO marks SELECT NULL, ?, coalesce(max(number), 0), ?, ? FROM undo";
    execute(
        database,
        sql,
        params![time_ms, database::next_position(database)?, wire::encode(&tips(database)?)],
    )?;
    Ok(time_ms)
}

fn tips(database: &Connection) -> Result<Vec<(Tip, Name)>> {
    database::rows(database, "SELECT * FROM ledgers WHERE height > 0 ORDER BY ledger", [], |row| {
        let tip = Tip {
            ledger: database::name(row, "ledger")?,
            height: row.get("height")?,
            hash: Hash(row.get("hash")?),
        };
        Ok((tip, database::name(row, "kind")?))
    })
}

/// The numbers of the marks. None is of use if a cut has been stored without one.
fn marks(database: &Connection) -> Result<std::ops::Range<u64>> {
    let end = |order| {
        database::value::<u64>(
            database,
            &format!("SELECT number FROM marks ORDER BY number {order} LIMIT 1"),
            [],
        )
    };
    Ok(match (end("ASC")?, end("DESC")?) {
        (Some(first), Some(last)) if mark(database, last)?.tips == tips(database)? => first..last + 1,
        _ => 0..0,
    })
}

/// The first that is left from this `number` on.
fn mark(database: &Connection, number: u64) -> Result<Mark> {
    let sql = "SELECT * FROM marks WHERE number >= ? ORDER BY number LIMIT 1";
    let (number, time_ms, last_undo, next_position, tips): (_, _, _, _, Vec<u8>) =
        database.query_row(sql, [number], |row| row.try_into())?;
    Ok(Mark { number, time_ms, last_undo, next_position, tips: wire::decode(&tips)? })
}

pub(crate) fn forget(database: &Connection) -> Result<()> {
    Ok(database.execute_batch("DELETE FROM marks; DELETE FROM undo; DELETE FROM thinned")?)
}

/// The mark to go back to, or `None` to begin again. It fails if there is no mark and the first blocks may be gone.
pub(crate) async fn way_back(
    database: &Connection,
    shared: &Shared,
    network: &Network,
    replaced: Tip,
) -> Result<Option<Mark>> {
    if let Some(mark) = find(database, &shared.client, network, replaced).await? {
        return Ok(Some(mark));
    }
    let may_be_pruned = shared.retention_s().is_some() || !marks(database)?.is_empty();
    for ledger in network.serving_ledgers().map(|it| it.name) {
        match shared.client.call(api::GetEncodedBlock { ledger, height: 1 }).await {
            Ok(_) | Err(ApiError::NotFound) => {}
            Err(ApiError::Pruned) => bail!(
                "it cannot go back so far, nor begin again, since {ledger} has pruned its first block. \
                 Put back a copy of its directory that is older than the backup which was restored"
            ),
            Err(error) if may_be_pruned => {
                bail!("{ledger} does not say whether it has its first block: {error}")
            }
            Err(_) => {}
        }
    }
    Ok(None)
}

/// The last mark from before the `replaced` block, whose other blocks are still in their chains too.
async fn find(
    database: &Connection,
    client: &Client,
    network: &Network,
    replaced: Tip,
) -> Result<Option<Mark>> {
    let is_gone = async |&(Tip { ledger, height, hash }, kind): &(Tip, Name)| {
        network.ledger(ledger).is_none_or(|it| it.kind != kind)
            || ledger == replaced.ledger && height >= replaced.height
            // If a ledger cannot tell now, its follower raises another alarm once it can.
            || !network.departures.has_left(ledger) && match client.call(api::GetHeader { ledger, height }).await {
                Ok(header) => header.hash != hash,
                Err(ApiError::NotFound) => client.call(api::GetHead { ledger }).await.is_ok_and(|it| it.height < height),
                Err(error) => error.may_be_stale(),
            }
    };
    let (mut numbers, mut found) = (marks(database)?, None);
    while !numbers.is_empty() {
        let middle = numbers.start.midpoint(numbers.end);
        let mark = mark(database, middle)?;
        if futures_util::future::join_all(mark.tips.iter().map(&is_gone)).await.contains(&true) {
            numbers.end = middle;
        } else {
            numbers.start = mark.number + 1;
            found = Some(mark);
        }
    }
    Ok(found)
}

/// Goes back to `mark`. The state as it was, and the entries that are taken out, are kept in tables with that `prefix`.
pub(crate) fn go_back(database: &Connection, mark: &Mark, prefix: &str) -> Result<()> {
    for table in STATE {
        database.execute_batch(&format!("CREATE TABLE {prefix}_{table} AS SELECT * FROM {table}"))?;
    }
    for table in LISTS {
        let later = format!("FROM {table} WHERE position >= {}", mark.next_position);
        database
            .execute_batch(&format!("CREATE TABLE {prefix}_{table} AS SELECT * {later}; DELETE {later}"))?;
    }
    let mut undo = database.prepare("SELECT sql FROM undo WHERE number > ? ORDER BY number DESC")?;
    for sql in undo.query_map([mark.last_undo], |row| row.get::<_, String>(0))? {
        database.execute_batch(&sql?)?;
    }
    execute(database, "DELETE FROM undo WHERE number > ?", [mark.last_undo])?;
    execute(database, "UPDATE thinned SET number = min(number, ?)", [mark.number])?;
    execute(database, "DELETE FROM marks WHERE number > ?", [mark.number])
}

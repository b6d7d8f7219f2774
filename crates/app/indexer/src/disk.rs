//! Works out for how long the database has room to grow.

use std::path::Path;

use anyhow::Result;
use rusqlite::Connection;

use crate::api::Disk;
use crate::{database, log};

/// The pace is that of so many of the newest bundles.
const RECENT_BUNDLES: u64 = 1_000_000;
/// The first few bundles of a new index say little about a day.
const MIN_SPAN_MS: u64 = 60_000;
const DAY_MS: f64 = 86_400_000.0;

/// `now_ms` is the time that the index has reached.
pub(crate) fn measure(database: &Connection, file: &Path, now_ms: u64) -> Result<Disk> {
    let sql = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
    let file_bytes: u64 = database.query_row(sql, [], |row| row.get(0))?;
    let free_bytes = rustix::fs::statvfs(file).map(|disk| disk.f_bavail * disk.f_frsize)?;

    let count = database::next_position(database)?;
    let sql = "SELECT position, time_ms FROM bundles WHERE position >= ? ORDER BY position LIMIT 1";
    let mut days_left = database::rows(database, sql, [count.saturating_sub(RECENT_BUNDLES)], |oldest| {
        let recent_bytes = file_bytes as f64 * (count - oldest.get::<_, u64>(0)?) as f64 / count as f64;
        let span_ms = now_ms.saturating_sub(oldest.get(1)?).max(MIN_SPAN_MS);
        Ok((free_bytes as f64 / recent_bytes * span_ms as f64 / DAY_MS) as u64)
    })?;
    Ok(Disk { used_bytes: file_bytes + log::bytes(file), free_bytes, days_left: days_left.pop() })
}

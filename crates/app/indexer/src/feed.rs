//! The feed: the bundles in the order in which they were stored, each with what it has changed.
//!
//! A [`Cursor`] has a position, and a digest of the ids of all bundles up to there. So it is taken only by an index that has
//! given its reader just those bundles. No restore, rebuilt index or old copy of one can then make a reader miss or repeat any.

use std::{fmt, str::FromStr};

use anyhow::{Result, anyhow, ensure};
use hashbrown::HashMap;
use rusqlite::{Connection, Row, params};
use sb_client::ApiError;
use sb_protocol::{Address, BundleId, Hasher, MAX_AMOUNT, Name, wire};
use serde::{Deserialize, Serialize};

use crate::api::{Change, FeedEntry};
use crate::database::{self, execute, rows};

/// Those of each bundle of a cut.
pub(crate) type Changes = HashMap<BundleId, Vec<Change>>;

type Digest = [u8; 8];

/// A place in the feed of one index, just after a bundle. As text it begins with a letter, and means nothing to a reader.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Cursor {
    position: u64,
    digest: Digest,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "f{}-{:016x}", self.position, u64::from_be_bytes(self.digest))
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (position, digest) = text.strip_prefix('f')?.split_once('-').filter(|it| it.1.len() == 16)?;
            let position = position.parse().ok().filter(|&it| it <= MAX_AMOUNT)?;
            Some(Self { position, digest: u64::from_str_radix(digest, 16).ok()?.to_be_bytes() })
        };
        parse().ok_or("not a cursor that a feed has given")
    }
}

impl TryFrom<String> for Cursor {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Cursor> for String {
    fn from(cursor: Cursor) -> Self {
        cursor.to_string()
    }
}

fn extend(digest: Digest, id: &BundleId) -> Digest {
    *Hasher::new("feed").bytes(&digest).bytes(&id.0).finish().0.first_chunk().expect("a hash is longer")
}

/// The cursor after the last bundle at or below `position`.
fn cursor_up_to(database: &Connection, position: u64) -> Result<Option<Cursor>> {
    let sql = "SELECT position, id, digest FROM bundles LEFT JOIN changes USING (position)
        WHERE position <= ? ORDER BY position DESC LIMIT 1";
    Ok(rows(database, sql, [position], cursor)?.pop())
}

fn cursor(row: &Row) -> Result<Cursor> {
    let (id, digest): (_, Option<Digest>) = (BundleId(row.get("id")?), row.get("digest")?);
    Ok(Cursor {
        position: row.get("position")?,
        digest: digest.unwrap_or_else(|| extend(Digest::default(), &id)),
    })
}

/// Notes it if a release without the feed has stored the last bundle.
pub(crate) fn note_gap(database: &Connection) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO feed_gaps SELECT last FROM (SELECT max(position) AS last FROM bundles)
        WHERE last NOT NULL AND NOT EXISTS (SELECT 1 FROM changes WHERE position = last)";
    execute(database, sql, [])
}

/// Adds the bundles of one cut.
pub(crate) struct Writer<'a> {
    database: &'a Connection,
    digest: Digest,
}

impl<'a> Writer<'a> {
    pub(crate) fn new(database: &'a Connection) -> Result<Self> {
        Ok(Self {
            database,
            digest: cursor_up_to(database, MAX_AMOUNT)?.map(|it| it.digest).unwrap_or_default(),
        })
    }

    pub(crate) fn add(&mut self, position: u64, id: &BundleId, changes: &Changes) -> Result<()> {
        self.digest = extend(self.digest, id);
        let changes = wire::encode(changes.get(id).map_or(&[][..], Vec::as_slice));
        execute(
            self.database,
            "INSERT INTO changes VALUES (?, ?, ?)",
            params![position, self.digest, changes],
        )
    }
}

/// The first position to read, if the feed is whole from there on.
pub(crate) fn position_after(database: &Connection, after: Option<Cursor>) -> Result<u64> {
    if let Some(after) = after {
        let refusal = "this feed does not have the cursor's bundles: a restore or an override has replaced the chains, or \
            the index is not the one that gave the cursor. Go back to an earlier cursor, or else to the start";
        ensure!(
            cursor_up_to(database, after.position)? == Some(after),
            anyhow!(ApiError::Forked).context(refusal)
        );
    }
    let from = after.map_or(0, |it| it.position + 1);
    let gap = database::value::<Option<u64>>(database, "SELECT max(position) FROM feed_gaps", [])?.flatten();
    if let Some(last) = gap.map(|gap| cursor_up_to(database, gap)).transpose()?.flatten() {
        let refusal = || {
            format!(
                "a release without the feed has made the index up to {last}: begin after that, or build the index again"
            )
        };
        ensure!(from > last.position, anyhow!(ApiError::Pruned).context(refusal()));
    }
    Ok(from)
}

/// Whose bundles a feed has.
#[derive(Clone, Copy)]
pub(crate) enum Subject {
    All,
    Account(Address),
    Event(Name, Name),
}

/// Up to `limit` entries `from` a position on, and whether there are more.
pub(crate) fn read(
    database: &Connection,
    subject: Subject,
    from: u64,
    limit: usize,
) -> Result<(Vec<FeedEntry>, bool)> {
    let positions = match subject {
        Subject::All => "SELECT position FROM bundles WHERE position >= ?1",
        Subject::Account(_) => "SELECT position FROM history WHERE account = ?3 AND position >= ?1",
        Subject::Event(..) => {
            "SELECT position FROM sales WHERE ledger = ?3 AND event = ?4 AND position >= ?1
            UNION SELECT position FROM event_steps WHERE ledger = ?3 AND event = ?4 AND position >= ?1"
        }
    };
    let sql = format!(
        "SELECT * FROM bundles JOIN changes USING (position)
        WHERE position IN ({positions} ORDER BY position LIMIT ?2) ORDER BY position"
    );
    let entry = |row: &Row| {
        let mut changes: Vec<Change> = wire::decode(row.get_ref("changes")?.as_blob()?)?;
        changes.retain(|it| !matches!(subject, Subject::Account(account) if account != it.account));
        Ok(FeedEntry {
            cursor: cursor(row)?,
            bundle: database::entry(row)?,
            changes,
            not_covered: Vec::new(),
        })
    };
    let most = limit + 1;
    let mut entries = match subject {
        Subject::All => rows(database, &sql, params![from, most], entry),
        Subject::Account(account) => rows(database, &sql, params![from, most, account.0], entry),
        Subject::Event(ledger, event) => {
            rows(database, &sql, params![from, most, ledger.as_str(), event.as_str()], entry)
        }
    }?;
    let has_more = entries.len() > limit;
    entries.truncate(limit);
    Ok((entries, has_more))
}

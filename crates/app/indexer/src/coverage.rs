//! Leaves out a ledger that the index cannot keep up, so that the others stay covered.
//!
//! A ledger is *unreplayed* while its opening state is missing, or once one of its parts fails. Its blocks are still
//! stored and listed, and are kept whole, so that they can be replayed later whatever the network has pruned.
//! A ledger has *stalled* once a builder group's lie keeps it from finalizing a block. No more of it is read.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use rusqlite::{Connection, Row, params};
use sb_protocol::{Block, LedgerInfo, Name, Network, action::kind, wire};

use crate::cut::parts;
use crate::database::{self, execute, name, rows};
use crate::feed::Changes;
use crate::holdings::is_covered;
use crate::opening::Opening;
use crate::{replay, sales};

/// With each cut, so many of the blocks that were skipped are replayed.
const CATCH_UP_BLOCKS: usize = 32;

/// Replays each cut, as far as its ledgers can be.
#[derive(Default)]
pub(crate) struct Replayer {
    /// The ledgers with a part that has failed. It would again, so they are tried only once in each run.
    faulty: BTreeSet<Name>,
}

impl Replayer {
    /// Returns what each bundle has changed on the ledgers that are covered.
    pub(crate) fn store(
        &mut self,
        database: &Connection,
        opening: &Opening,
        network: &Network,
        blocks: &[Block],
    ) -> Result<Changes> {
        let mut changes = Changes::new();
        for ledger in network.ledgers.iter().filter(|ledger| is_covered(ledger.kind)) {
            let own = Vec::from_iter(blocks.iter().filter(|block| block.seal.header.ledger == ledger.name));
            if self.faulty.contains(&ledger.name) {
                skip(database, &own)?;
                continue;
            }
            match self.replay(database, opening, network, ledger, &own) {
                Ok(own) => own.into_iter().for_each(|(id, own)| changes.entry(id).or_default().extend(own)),
                Err(error) if error.is::<rusqlite::Error>() => return Err(error),
                Err(error) => {
                    note_unreplayed(database, ledger.name, &format!("{error:#}"))?;
                    skip(database, &own)?;
                }
            }
        }
        Ok(changes)
    }

    /// Replays the `new` blocks of `ledger`, after those that were skipped. If it fails, it has stored none of the new.
    fn replay(
        &mut self,
        database: &Connection,
        opening: &Opening,
        network: &Network,
        ledger: &LedgerInfo,
        new: &[&Block],
    ) -> Result<Changes> {
        let name = ledger.name.as_str();
        let first_position =
            database::value(database, "SELECT first_position FROM unreplayed WHERE ledger = ?", [name])?;
        if first_position.is_none() && new.is_empty() {
            return Ok(Changes::new());
        }
        let opening = opening.of(ledger.name, ledger.kind)?;
        let mut run = |blocks: &[&Block]| {
            replay::store(database, &opening, network, ledger, blocks)
                .inspect_err(|_| _ = self.faulty.insert(ledger.name))
        };
        if let Some(first_position) = first_position {
            let sql =
                "SELECT block FROM skipped WHERE ledger = ? AND block IS NOT NULL ORDER BY height LIMIT ?";
            let skipped: Vec<Block> = rows(database, sql, params![name, CATCH_UP_BLOCKS], |row| {
                Ok(wire::decode(row.get_ref(0)?.as_blob()?)?)
            })?;
            run(&Vec::from_iter(&skipped))?;
            for block in &skipped {
                let sql = "UPDATE skipped SET block = NULL WHERE (ledger, height) = (?, ?)";
                execute(database, sql, params![name, block.seal.header.height])?;
            }
            if skipped.len() == CATCH_UP_BLOCKS {
                bail!("the index is replaying the blocks that it had to skip");
            }
            execute(database, "DELETE FROM unreplayed WHERE ledger = ?", [name])?;
            if ledger.kind == kind::TICKETING {
                sales::review_again(database, first_position)?;
            }
        }
        run(new)
    }
}

fn note_unreplayed(database: &Connection, ledger: Name, reason: &str) -> Result<()> {
    if left_out(database)?.get(&ledger).is_none_or(|known| known != reason) {
        tracing::warn!("the index leaves out {ledger}: {reason}");
    }
    let sql =
        "INSERT INTO unreplayed VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET reason = ?2 WHERE reason != ?2";
    execute(database, sql, params![ledger.as_str(), reason, database::next_position(database)?])
}

fn skip(database: &Connection, blocks: &[&Block]) -> Result<()> {
    blocks.iter().filter(|block| parts(block).next().is_some()).try_for_each(|block| {
        let header = &block.seal.header;
        execute(
            database,
            "INSERT INTO skipped VALUES (?, ?, ?)",
            params![header.ledger.as_str(), header.height, wire::encode(block)],
        )
    })
}

/// Whether the feed lacks the changes of this block.
pub(crate) fn was_skipped(database: &Connection, ledger: Name, height: u64) -> Result<bool> {
    let sql = "SELECT 1 FROM skipped WHERE (ledger, height) = (?, ?)";
    Ok(database::value::<bool>(database, sql, params![ledger.as_str(), height])?.is_some())
}

/// Notes that `ledger` cannot finalize the block at `height`.
pub(crate) fn note_stalled(database: &Connection, ledger: Name, height: u64) -> Result<()> {
    let reason =
        format!("it cannot finalize block {height}, since a builder group has lied to it: see the alarms");
    tracing::warn!("the index leaves out {ledger}: {reason}");
    execute(database, "REPLACE INTO stalled VALUES (?, ?)", [ledger.as_str(), &reason])
}

pub(crate) fn stalled(database: &Connection) -> Result<BTreeSet<Name>> {
    Ok(rows(database, "SELECT ledger FROM stalled", [], |row| name(row, "ledger"))?.into_iter().collect())
}

/// Each ledger that is unreplayed or has stalled, with the reason.
pub(crate) fn left_out(database: &Connection) -> Result<BTreeMap<Name, String>> {
    let sql = "SELECT ledger, reason FROM stalled UNION ALL SELECT ledger, reason FROM unreplayed";
    let read = |row: &Row| Ok((name(row, "ledger")?, row.get("reason")?));
    Ok(rows(database, sql, [], read)?.into_iter().collect())
}

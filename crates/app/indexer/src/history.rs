//! Stores a cut's bundles, and lists each under its accounts, its events and its reference.

use std::collections::BTreeMap;

use anyhow::Result;
use hashbrown::{HashMap, HashSet};
use rusqlite::{Connection, params};
use sb_protocol::{Address, Block, BundleId, Name, Network, wire};

use crate::database::{self, execute};
use crate::feed::{self, Changes};
use crate::order::{Placed, as_they_ran};
use crate::sales;
use crate::standards::Transfer;

/// A bundle that is `split` is not listed.
pub(crate) fn store(
    database: &Connection,
    network: &Network,
    blocks: &[Block],
    transfers: &[Transfer],
    changes: &Changes,
    split: &HashSet<BundleId>,
) -> Result<()> {
    let mut position = database::next_position(database)?;
    let mut feed = feed::Writer::new(database)?;
    let mut parties = Vec::new();
    let mut named_in_logs = HashMap::<BundleId, Vec<Address>>::new();
    transfers.iter().for_each(|it| named_in_logs.entry(it.bundle).or_default().extend([it.from, it.to]));
    for Placed { bundle: part, places } in as_they_ran(blocks) {
        let heights: BTreeMap<Name, u64> = places.iter().map(|(it, _)| (it.ledger, it.height)).collect();
        let Some((header, _)) = places.last().filter(|_| !split.contains(&part.id)) else { continue };
        let (steps, time_ms) = (&part.bundle.steps, header.start_ms(network.slot_ms));
        let row = params![position, part.id.0, time_ms, wire::encode(&heights), wire::encode(steps)];
        execute(database, "INSERT INTO bundles VALUES (?, ?, ?, ?, ?)", row)?;
        if let Some(step) = part.bundle.reference() {
            execute(
                database,
                "INSERT INTO orders VALUES (?, ?, ?)",
                params![&*step.data, step.from.0, position],
            )?;
        }
        feed.add(position, &part.id, changes)?;
        sales::store(database, network, &part.bundle, position)?;
        parties.extend(steps.iter().flat_map(|step| [(step.from, position), (step.to, position)]));
        parties.extend(named_in_logs.get(&part.id).into_iter().flatten().map(|&account| (account, position)));
        position += 1;
    }
    parties.sort_unstable();
    parties.dedup();
    for (account, position) in parties.into_iter().filter(|&(account, _)| account != Address::default()) {
        execute(database, "INSERT INTO history VALUES (?, ?)", params![account.0, position])?;
    }
    Ok(())
}

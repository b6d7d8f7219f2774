//! Runs a cut's parts by the ledgers' own rules, and stores who owns what afterwards.

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use hashbrown::HashMap;
use rusqlite::{Connection, params};
use sb_execution::{
    CellView, Effect, Key, Keys, Range, References, Rulebook, State, Verdict,
    kinds::{Seat, Ticketing},
};
use sb_protocol::{Block, Bundle, LedgerInfo, Name, Network, Step, wire};

use crate::api::Change;
use crate::cut::parts;
use crate::database::{self, execute};
use crate::feed::Changes;
use crate::holdings::{Owned, is_covered};
use crate::opening::{LedgerOpening, Opening, count};
use crate::seats::{self, Place};

/// Returns what each bundle has changed.
pub(crate) fn store(
    database: &Connection,
    opening: &Opening,
    network: &Network,
    blocks: &[Block],
) -> Result<Changes> {
    let (rulebook, mut changes) = (&Rulebook::standard(), Changes::new());
    for ledger in network.ledgers.iter().filter(|ledger| is_covered(ledger.kind)) {
        let opening = opening.of(ledger.name, ledger.kind)?;
        let mut replay = Replay { database, network, rulebook, ledger, opening, touched: HashMap::new() };
        for block in blocks.iter().filter(|block| block.seal.header.ledger == ledger.name) {
            let place = || format!("replaying block {} of {}", block.seal.header.height, ledger.name);
            for part in parts(block) {
                replay.run(&part.bundle, changes.entry(part.id).or_default()).with_context(place)?;
            }
        }
        replay.touched.iter().try_for_each(|(key, value)| replay.save(key, value))?;
    }
    Ok(changes)
}

/// The value of a key that is not [`Owned`].
pub(crate) fn stored(
    database: &Connection,
    opening: &LedgerOpening,
    ledger: Name,
    key: &Key,
) -> Result<Bytes> {
    let sql = "SELECT value FROM state WHERE ledger = ? AND key = ?";
    let stored: Option<Vec<u8>> = database::value(database, sql, params![ledger.as_str(), key.0])?;
    Ok(stored.map_or_else(|| opening.value(key), Bytes::from))
}

struct Replay<'a> {
    database: &'a Connection,
    network: &'a Network,
    rulebook: &'a Rulebook,
    ledger: &'a LedgerInfo,
    opening: LedgerOpening<'a>,
    /// So a key is read and written once in a cut, however busy it is.
    touched: HashMap<Key, Value>,
}

enum Value {
    Counter { amount: u64, owned: Option<Owned> },
    Cell { before: Bytes, now: Bytes, seat: Option<Place> },
}

impl Replay<'_> {
    fn run(&mut self, bundle: &Bundle, changes: &mut Vec<Change>) -> Result<()> {
        let (network, ledger) = (self.network, self.ledger.name);
        bundle.check_form(network)?;
        self.rulebook.check_part(network, bundle, ledger)?;
        let rules = self.rulebook.of(network, ledger).expect("the kind is built in");
        let mut keys: Vec<Keys> = Vec::new();
        for (_, step) in bundle.part(ledger) {
            let of_step = rules.keys(step, bundle.payment_of(step));
            for key in &of_step {
                if !self.touched.contains_key(key) && !References::has_counter(key) {
                    self.touched.insert(*key, self.load(key, bundle, step)?);
                }
            }
            keys.push(of_step);
        }
        let effects = match sb_execution::run_on_keys(&**rules, bundle, ledger, self, &keys) {
            Verdict::Yes(effects) => effects,
            verdict => {
                bail!("a part fails, so the ledger is faulty or opened with another state: {verdict:?}")
            }
        };
        for (key, effect) in effects {
            match (self.touched.get_mut(&key), effect) {
                (_, Effect::Read) => {}
                _ if References::has_counter(&key) => {}
                (Some(Value::Counter { amount, owned }), Effect::Add(change)) => {
                    *amount = amount.strict_add_signed(change);
                    if let Some(Owned { account, kind, asset }) = owned.filter(|_| change != 0) {
                        changes.push(Change { ledger, account, kind, asset, change });
                    }
                }
                (Some(Value::Cell { now, .. }), Effect::Write(written)) => *now = written,
                _ => unreachable!("built-in rules keep to their keys"),
            }
        }
        Ok(())
    }

    /// Reads a key of `step`, and finds out from the step whose it is.
    fn load(&self, key: &Key, bundle: &Bundle, step: &Step) -> Result<Value> {
        let ledger = self.ledger.name;
        if key.is_cell() {
            let before = stored(self.database, &self.opening, ledger, key)?;
            let (first, event) = (u64::from(step.seat), step.asset);
            let mut seats = if first == 0 { 0..0 } else { first..first + step.amount };
            let seat =
                seats.find(|&it| Ticketing::seat(event, it) == *key).map(|number| Place { event, number });
            return Ok(Value::Cell { now: before.clone(), before, seat });
        }
        let parties = [step.from, step.to].into_iter().chain(bundle.payment_of(step).map(|it| it.payee));
        let mut counters = parties.flat_map(|party| Owned::all(self.ledger.kind, party, step.asset));
        let owned = counters.find(|owned| owned.key() == *key);
        let amount = match owned {
            None => count(&stored(self.database, &self.opening, ledger, key)?),
            Some(owned @ Owned { account, kind, asset }) => {
                let sql = "SELECT amount FROM holdings WHERE (account, ledger, kind, asset) = (?, ?, ?, ?)";
                let row = params![account.0, ledger.as_str(), kind.as_str(), asset.as_str()];
                database::value(self.database, sql, row)?.unwrap_or_else(|| self.opening.amount(owned))
            }
        };
        Ok(Value::Counter { amount, owned })
    }

    fn save(&self, key: &Key, value: &Value) -> Result<()> {
        let (database, ledger) = (self.database, self.ledger.name.as_str());
        let save = |value: &[u8]| {
            execute(database, "REPLACE INTO state VALUES (?, ?, ?)", params![ledger, key.0, value])
        };
        match value {
            Value::Counter { amount, owned: Some(Owned { account, kind, asset }) } => {
                let row = params![account.0, ledger, kind.as_str(), asset.as_str(), amount];
                execute(database, "REPLACE INTO holdings VALUES (?, ?, ?, ?, ?)", row)
            }
            Value::Counter { amount, owned: None } => save(&wire::encode(amount)),
            Value::Cell { before, now, .. } if before == now => Ok(()),
            Value::Cell { now, seat: None, .. } => save(now),
            Value::Cell { before, now, seat: Some(place) } => {
                seats::store(database, self.ledger.name, place, before, now)?;
                save(now)
            }
        }
    }
}

impl State for Replay<'_> {
    fn counter(&self, key: &Key) -> Range {
        // The chain does not say when a reference was forgotten, so each is taken to be free.
        if References::has_counter(key) {
            return Range::default();
        }
        let Value::Counter { amount, .. } = self.touched[key] else { unreachable!("it is a counter's key") };
        Range { low: amount, high: amount }
    }

    fn cell(&self, key: &Key) -> CellView {
        let Value::Cell { now, .. } = &self.touched[key] else { unreachable!("it is a cell's key") };
        // A part that has landed met no reservation that was still in force.
        CellView { value: Seat::shown_at(key, now.clone(), u32::MAX), ..CellView::default() }
    }
}

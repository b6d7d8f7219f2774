//! Runs a cut's parts by the ledgers' own rules, and stores who owns what afterwards.

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use hashbrown::HashMap;
use rusqlite::{Connection, params};
use sb_execution::{
    CellView, Effect, Key, Keys, Range, References, Rulebook, State, Verdict, kinds::Ticketing,
};
use sb_protocol::{Address, Block, Bundle, LedgerInfo, Name, Network, Step, wire};

use crate::cut::parts;
use crate::database::{self, execute};
use crate::holdings::{Owned, is_covered};
use crate::opening::{LedgerOpening, Opening, count};

pub(crate) fn store(
    database: &Connection,
    opening: &Opening,
    network: &Network,
    blocks: &[Block],
) -> Result<()> {
    let rulebook = &Rulebook::standard();
    for ledger in network.ledgers.iter().filter(|ledger| is_covered(ledger.kind)) {
        let opening = opening.of(ledger.name, ledger.kind)?;
        let mut replay = Replay { database, network, rulebook, ledger, opening, touched: HashMap::new() };
        for block in blocks.iter().filter(|block| block.seal.header.ledger == ledger.name) {
            let place = || format!("replaying block {} of {}", block.seal.header.height, ledger.name);
            parts(block).try_for_each(|part| replay.run(&part.bundle)).with_context(place)?;
        }
        replay.touched.iter().try_for_each(|(key, value)| replay.save(key, value))?;
    }
    Ok(())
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
    Cell { before: Bytes, now: Bytes, seat: Option<Seat> },
}

struct Seat {
    event: Name,
    number: u64,
}

impl Replay<'_> {
    fn run(&mut self, bundle: &Bundle) -> Result<()> {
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
                (Some(Value::Counter { amount, .. }), Effect::Add(more)) => {
                    *amount = amount.strict_add_signed(more)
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
                seats.find(|&it| Ticketing::seat(event, it) == *key).map(|number| Seat { event, number });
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
            Value::Cell { before, now, seat: Some(Seat { event, number }) } => {
                let changes = [
                    (before, "DELETE FROM seats WHERE (account, ledger, event, seat) = (?, ?, ?, ?)"),
                    (now, "INSERT INTO seats VALUES (?, ?, ?, ?)"),
                ];
                for (owner, sql) in changes.into_iter().filter(|(owner, _)| !owner.is_empty()) {
                    execute(
                        database,
                        sql,
                        params![wire::decode::<Address>(owner)?.0, ledger, event.as_str(), number],
                    )?;
                }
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
        CellView { value: now.clone(), ..CellView::default() }
    }
}

//! Runs a cut's parts by the ledgers' own rules, and stores who owns what afterwards.

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use hashbrown::HashMap;
use rusqlite::{Connection, params};
use sb_execution::{
    CellView, Effect, Key, Keys, Range, References, Rulebook, State, Verdict,
    kinds::{Seat, Ticketing},
};
use sb_protocol::{
    Block, Bundle, Failure, LedgerInfo, MAX_AMOUNT, Name, Network, Reason, Step, action::SET_LIMIT, wire,
};

use crate::api::Change;
use crate::cut::parts;
use crate::database::{self, execute};
use crate::feed::Changes;
use crate::holdings::Owned;
use crate::opening::{LedgerOpening, count};
use crate::seats::{self, Place};

/// Returns what each bundle of these `blocks` of `ledger` has changed. If a part fails, it stores nothing.
pub(crate) fn store(
    database: &Connection,
    opening: &LedgerOpening,
    network: &Network,
    ledger: &LedgerInfo,
    blocks: &[&Block],
) -> Result<Changes> {
    let (rulebook, mut changes) = (&Rulebook::standard(), Changes::new());
    let mut replay = Replay { database, network, rulebook, ledger, opening, touched: HashMap::new() };
    for block in blocks {
        let place = || format!("replaying block {} of {}", block.seal.header.height, ledger.name);
        for part in parts(block) {
            replay.run(block, &part.bundle, changes.entry(part.id).or_default()).with_context(place)?;
        }
    }
    replay.touched.iter().try_for_each(|(key, value)| replay.save(key, value))?;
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
    opening: &'a LedgerOpening<'a>,
    /// So a key is read and written once in a cut, however busy it is.
    touched: HashMap<Key, Value>,
}

enum Value {
    Counter { amount: u64, owned: Option<Owned> },
    Cell { before: Bytes, now: Bytes, seat: Option<Place> },
}

impl Replay<'_> {
    fn run(&mut self, block: &Block, bundle: &Bundle, changes: &mut Vec<Change>) -> Result<()> {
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
        let run_on = |state: &dyn State| sb_execution::run_on_keys(&**rules, bundle, ledger, state, &keys);
        let mut verdict = run_on(self);
        if matches!(verdict, Verdict::No(failure) if is_past_a_moved_limit(block, bundle, failure)) {
            let height = block.seal.header.height;
            tracing::warn!(
                "block {height} of {ledger} has a single that takes an account past its event's limit"
            );
            verdict = run_on(&Unlimited(self));
        }
        let effects = match verdict {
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
            let before = stored(self.database, self.opening, ledger, key)?;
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
            None => count(&stored(self.database, self.opening, ledger, key)?),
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

/// Whether this is the one `failure` that a sound ledger's block can have. In release 0.4.0, early singles could lower a
/// limit, hand over tickets and put the limit back, and a part of the block before could then fill the same account.
/// The ledger has applied both (journal/bugs/801-a-limit-that-was-put-back.md).
fn is_past_a_moved_limit(block: &Block, bundle: &Bundle, failure: Failure) -> bool {
    let Some((_, failed)) =
        bundle.part(block.seal.header.ledger).find(|(number, _)| Some(*number) == failure.step)
    else {
        return false;
    };
    let steps = block.own.iter().flat_map(|single| &single.bundle.steps);
    failure.reason == Reason::OverLimit
        && bundle.ledgers().len() == 1
        && steps.filter(|step| step.action == SET_LIMIT && step.asset == failed.asset).count() >= 2
}

/// A state in which no credit meets a ceiling of the rules. A part's effects do not depend on those.
struct Unlimited<'a>(&'a dyn State);

impl State for Unlimited<'_> {
    fn counter(&self, key: &Key) -> Range {
        self.0.counter(key)
    }

    fn counter_to_change(&self, key: &Key, _: i128, ceiling: u64) -> Range {
        if ceiling < MAX_AMOUNT { Range::default() } else { self.counter(key) }
    }

    fn cell(&self, key: &Key) -> CellView {
        self.0.cell(key)
    }
}

//! The four things that a step can do to the state. Rule 2 is kept here, whatever the rules do.

use std::cmp::Reverse;

use bytes::Bytes;
use hashbrown::HashMap;
use sb_protocol::{MAX_AMOUNT, Reason, sabotage::Bug, wire};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use smallvec::SmallVec;

use crate::{Chained, Key, Keys, Shortfalls, State};

/// The longest record that a cell holds, which bounds what reading a key costs.
pub const MAX_CELL_BYTES: usize = 256;
/// Up to this many keys are quicker to search than to hash.
pub(crate) const FEW_KEYS: usize = 16;

/// What a part does to one key.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Effect {
    /// Changes a counter: the net of the part's debits and credits.
    Add(i64),
    /// Relies on a cell's value.
    Read,
    /// Sets a cell.
    Write(Bytes),
}

/// All that a part does. It is recorded at the seal and applied as it is, never computed again.
pub type Effects = SmallVec<[(Key, Effect); 3]>;

/// Why a step did not run to its end.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Halt {
    /// It fails whichever way the open parts go.
    No(Reason),
    /// What happens depends on an open part.
    Depends,
}

impl From<Reason> for Halt {
    fn from(reason: Reason) -> Self {
        Self::No(reason)
    }
}

/// What an [early single](crate::run_early_single) has relied on, besides what its [`Effects`] show.
#[derive(Debug, Default)]
pub struct Reliance {
    /// For each credit under a ceiling of its rules, the most that the counter may hold before the single.
    pub ceilings: Vec<(Key, u64)>,
    /// Whether its rules went on after a [`Halt`]. It may then rely on a counter being too low or too high.
    pub has_halted: bool,
}

/// A part's window on the state. Each step sees the effects of the steps before it.
pub struct Access<'a> {
    state: &'a dyn State,
    /// How much of each counter may be borrowed from open credits.
    unspent: &'a dyn Fn(&Key) -> u64,
    pub(crate) effects: Effects,
    shortfalls: Shortfalls,
    /// The place in `effects` of each change beyond the first [`FEW_KEYS`].
    later_changes: HashMap<Key, usize>,
    /// The keys that this step may touch, if its rules are not trusted to keep to them.
    pub(crate) declared: Option<Keys>,
    /// Whether no open part stands in the way of a write.
    pub(crate) may_overwrite: bool,
    /// When the part's bundle expires, in seconds since 1970.
    pub(crate) expires_at: u32,
    /// Only for an early single.
    pub(crate) reliance: Option<Reliance>,
}

impl<'a> Access<'a> {
    #[inline]
    pub(crate) fn new(state: &'a dyn State) -> Self {
        Self::on_credit(state, &|_| 0)
    }

    #[inline]
    pub(crate) fn for_single(state: &'a dyn State) -> Self {
        let mut access = Self::new(state);
        access.may_overwrite = true;
        access
    }

    #[inline]
    pub(crate) fn on_credit(state: &'a dyn State, unspent: &'a dyn Fn(&Key) -> u64) -> Self {
        Self {
            state,
            unspent,
            effects: Effects::new(),
            shortfalls: Shortfalls::new(),
            later_changes: HashMap::default(),
            declared: None,
            may_overwrite: false,
            expires_at: 0,
            reliance: None,
        }
    }

    pub(crate) fn into_chained(mut self) -> Chained {
        // Only the lowest point of each counter matters.
        self.shortfalls.sort_unstable_by_key(|&(key, amount)| (key, Reverse(amount)));
        self.shortfalls.dedup_by_key(|&mut (key, _)| key);
        Chained { effects: self.effects, shortfalls: self.shortfalls }
    }

    /// Takes `amount` from a counter, or fails with `if_short`.
    pub fn debit(&mut self, key: Key, amount: u64, if_short: Reason) -> Result<(), Halt> {
        self.add(key, -i128::from(amount), MAX_AMOUNT, if_short)
    }

    /// Adds `amount` to a counter.
    pub fn credit(&mut self, key: Key, amount: u64) -> Result<(), Halt> {
        self.add(key, amount.into(), MAX_AMOUNT, Reason::Overflow)
    }

    /// Adds `amount` to a counter, or fails with `if_over` if it would then exceed `most`.
    pub fn credit_up_to(&mut self, key: Key, amount: u64, most: u64, if_over: Reason) -> Result<(), Halt> {
        self.add(key, amount.into(), most.min(MAX_AMOUNT), if_over)
    }

    /// Debits one counter and credits another.
    pub fn shift(&mut self, from: Key, to: Key, amount: u64, if_short: Reason) -> Result<(), Halt> {
        self.debit(from, amount, if_short)?;
        self.credit(to, amount)
    }

    fn add(&mut self, key: Key, amount: i128, most: u64, otherwise: Reason) -> Result<(), Halt> {
        assert!(!key.is_cell(), "only counters are debited and credited");
        self.check_declared(&key)?;
        let earlier = self.own_change(&key);
        let delta = match earlier.map(|at| &self.effects[at].1) {
            Some(&Effect::Add(so_far)) => i128::from(so_far) + amount,
            _ => amount,
        };
        if let Some(Reliance { ceilings, .. }) = &mut self.reliance {
            // Effects are net, so they would not show all that it needs of a counter that it takes both up and down.
            if (delta - amount).signum() * amount.signum() < 0 && !Bug::EarlySingleIsNet.is_planted() {
                return Err(self.halt(Halt::Depends));
            }
            ceilings.extend((most < MAX_AMOUNT).then(|| (key, (i128::from(most) - delta).max(0) as u64)));
        }
        let range = self.state.counter_to_change(&key, delta, most);
        let (low, high) = (i128::from(range.low) + delta, i128::from(range.high) + delta);
        if high < 0 || low > most.into() {
            return Err(self.halt(Halt::No(otherwise)));
        }
        if (low < 0 && -low > (self.unspent)(&key).into()) || high > most.into() {
            return Err(self.halt(Halt::Depends));
        }
        if low < 0 {
            self.shortfalls.push((key, -low as u64));
        }
        self.record(earlier, key, Effect::Add(delta as i64));
        Ok(())
    }

    /// The record in a cell, or `None` if it was never written.
    pub fn read<T: DeserializeOwned>(&mut self, key: Key) -> Result<Option<T>, Halt> {
        assert!(key.is_cell(), "only cells are read");
        self.check_declared(&key)?;
        let value = match self.own_change(&key).map(|at| &self.effects[at].1) {
            Some(Effect::Write(value)) => value.clone(),
            _ => {
                let value = self.state.cell(&key).certain().ok_or_else(|| self.halt(Halt::Depends))?.clone();
                self.effects.push((key, Effect::Read));
                value
            }
        };
        // A builder has its cells from a ledger, whose mistake must not stop it or fail a bundle.
        (!value.is_empty()).then(|| wire::decode(&value).map_err(|_| Halt::Depends)).transpose()
    }

    /// Puts a record in a cell. One longer than [`MAX_CELL_BYTES`] fails with [`Reason::Overflow`].
    ///
    /// Open parts stand in the way only of another part, and only if they would write something else, or rely on something else.
    pub fn write<T: Serialize>(&mut self, key: Key, record: &T) -> Result<(), Halt> {
        assert!(key.is_cell(), "only cells are written");
        self.check_declared(&key)?;
        let (cell, value) = (self.state.cell(&key), Bytes::from(wire::encode(record)));
        if value.len() > MAX_CELL_BYTES {
            return Err(Reason::Overflow.into());
        }
        let is_contested =
            cell.open_write.is_some_and(|other| other != value) || (cell.open_read && cell.value != value);
        if is_contested && !self.may_overwrite {
            return Err(Halt::Depends);
        }
        self.record(self.own_change(&key), key, Effect::Write(value));
        Ok(())
    }

    /// Empties a cell, which then takes no room.
    pub fn delete(&mut self, key: Key) -> Result<(), Halt> {
        self.write(key, &())
    }

    /// Notes a `halt` that hangs on the state, since rules may ignore it.
    fn halt(&mut self, halt: Halt) -> Halt {
        self.reliance.iter_mut().for_each(|it| it.has_halted = true);
        halt
    }

    fn check_declared(&self, key: &Key) -> Result<(), Reason> {
        self.declared.as_ref().is_none_or(|keys| keys.contains(key)).then_some(()).ok_or(Reason::RuleBroken)
    }

    /// The place in `effects` of what this part has added to `key`, or written to it.
    fn own_change(&self, key: &Key) -> Option<usize> {
        let mut first = self.effects.iter().take(FEW_KEYS);
        let place = first.position(|(touched, effect)| touched == key && *effect != Effect::Read);
        place.or_else(|| self.later_changes.get(key).copied())
    }

    fn record(&mut self, replacing: Option<usize>, key: Key, effect: Effect) {
        if let Some(at) = replacing {
            self.effects[at].1 = effect;
            return;
        }
        if self.effects.len() >= FEW_KEYS {
            self.later_changes.insert(key, self.effects.len());
        }
        self.effects.push((key, effect));
    }
}

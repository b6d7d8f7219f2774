//! Admits claims only if every range holds for every set of the open parts, in any order.
//!
//! Holds are never released. They are made anew from the claims that remain, so that between commands they are just
//! what a restarted replica would make of the same claims, in whatever order it reads them.

use std::{ops::Range, sync::Arc};

use alloy_primitives::{
    U256,
    map::{HashMap, HashSet},
};
use sb_protocol::sabotage::Bug;

use super::claims::{Claim, Claims, Column, MAX_COLUMNS};
use crate::{
    Key,
    machine::{fuel::Tank, state::State},
};

/// The most rows that are reserved at once. It bounds the time that making the holds anew takes.
const MAX_ROWS: usize = 1 << 17;

/// Why claims were not admitted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Misfit {
    /// In some fate of the open parts, these claims or theirs would not hold.
    Conflict,
    /// Reserving the rows needs more fuel than there is.
    OutOfFuel,
}

/// The sum of all claims on one word.
#[derive(Debug, Clone)]
struct Hold {
    debits: U256,
    credits: U256,
    /// The word must be at least this after all the debits.
    floor: U256,
    /// The word must be at most this after all the credits.
    ceiling: U256,
    is_sole: bool,
    columns: Vec<Reserved>,
}

/// A column whose rows are reserved from the counter's settled value on.
#[derive(Debug, Clone)]
struct Reserved {
    column: Arc<Column>,
    /// The first number that is not reserved.
    end: U256,
}

impl Default for Hold {
    fn default() -> Self {
        let zero = U256::ZERO;
        Self {
            debits: zero,
            credits: zero,
            floor: zero,
            ceiling: U256::MAX,
            is_sole: false,
            columns: Vec::new(),
        }
    }
}

impl Hold {
    fn may_change(&self) -> bool {
        self.is_sole || !self.debits.is_zero() || !self.credits.is_zero()
    }

    /// Adds one of `claims`, whose word has the settled `value`. It fails if a sum overflows.
    fn add(&mut self, claim: &Claim, claims: &Claims, value: impl Fn() -> U256) -> Option<()> {
        self.debits = self.debits.checked_add(claim.debit)?;
        self.credits = self.credits.checked_add(claim.credit)?;
        if Bug::EvmForgetOlderRanges.is_planted() {
            (self.floor, self.ceiling) = (U256::ZERO, U256::MAX);
        }
        // A part sees the others' changes, but not its own.
        self.floor = self.floor.max(claim.low.saturating_sub(claim.debit));
        self.ceiling = self.ceiling.min(claim.high.saturating_add(claim.credit));
        self.is_sole |= claim.is_sole;
        for column in claims.columns.iter().filter(|column| column.counter == claim.key) {
            if self.columns.iter().all(|reserved| reserved.column != *column) {
                self.columns.push(Reserved { column: column.clone(), end: value() });
            }
        }
        Some(())
    }
}

/// What the open parts hold, or what some more parts add to that.
#[derive(Debug, Clone, Default)]
pub(crate) struct Holds {
    words: HashMap<Key, Hold>,
    rows: HashSet<Key>,
}

/// What one transaction's claims add to the holds that they were fitted beside.
#[derive(Debug, Default)]
pub(crate) struct Fit {
    words: Vec<(Key, Hold)>,
    rows: Vec<Key>,
}

impl Holds {
    /// The holds of parts that have been admitted. Nothing is checked, since a promise cannot be taken back.
    pub(crate) fn of<'a>(open: impl Iterator<Item = &'a Claims>, state: &State) -> Self {
        let mut holds = Self::default();
        for claims in open {
            for claim in &claims.words {
                holds.words.entry(claim.key).or_default().add(claim, claims, || state.settled(&claim.key));
            }
        }
        for hold in holds.words.values_mut() {
            for Reserved { column, end } in &mut hold.columns {
                let start = std::mem::replace(end, end.saturating_add(hold.credits));
                holds.rows.extend(numbers(start..*end).map(|number| column.row(number)));
            }
        }
        holds
    }

    pub(crate) fn len(&self) -> usize {
        self.words.len() + self.rows.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// Whether an open part depends on this word, or may change it.
    pub(crate) fn has(&self, key: &Key) -> bool {
        self.words.contains_key(key) || self.rows.contains(key)
    }

    /// Whether an open part may change this word.
    pub(crate) fn may_change(&self, key: &Key) -> bool {
        self.rows.contains(key) || self.words.get(key).is_some_and(Hold::may_change)
    }

    /// Holds a part.
    pub(crate) fn hold(&mut self, fit: Fit) {
        self.words.extend(fit.words);
        self.rows.extend(fit.rows);
    }

    /// Lets a single land. It holds nothing, but if it draws numbers then the open parts reach further rows.
    pub(crate) fn make_way(&mut self, fit: Fit, claims: &Claims, state: &State) {
        if Bug::EvmSingleKeepsRows.is_planted() {
            return;
        }
        self.rows.extend(fit.rows);
        for ((key, hold), claim) in fit.words.into_iter().zip(&claims.words) {
            for reserved in &hold.columns {
                let start = state.settled(&key);
                for number in numbers(start..start + claim.credit) {
                    self.rows.remove(&reserved.column.row(number));
                }
            }
            if !hold.columns.is_empty()
                && let Some(held) = self.words.get_mut(&key)
            {
                held.columns = hold.columns;
            }
        }
    }
}

/// Holds on top of holds, the newest first. A check adds its own to the real ones in this way, and copies nothing.
#[derive(Clone, Copy)]
pub(crate) struct Layers<'a>(pub(crate) &'a [&'a Holds]);

impl<'a> Layers<'a> {
    fn word(self, key: &Key) -> Option<&'a Hold> {
        self.0.iter().find_map(|holds| holds.words.get(key))
    }

    fn is_reserved(self, key: &Key) -> bool {
        self.0.iter().any(|holds| holds.rows.contains(key))
    }

    /// Whether an open part may change this word.
    pub(crate) fn may_change(self, key: &Key) -> bool {
        self.0.iter().any(|holds| holds.may_change(key))
    }

    /// Whether `claims` fit beside these holds.
    pub(crate) fn fit(self, claims: &Claims, state: &State, tank: &mut Tank) -> Result<Fit, Misfit> {
        let mut fit = Fit { words: Vec::with_capacity(claims.words.len()), rows: Vec::new() };
        let mut wanted = Vec::new();
        for claim in &claims.words {
            let value = state.settled(&claim.key);
            let mut hold = self.with(claim, claims, value).ok_or(Misfit::Conflict)?;
            for Reserved { column, end } in &mut hold.columns {
                let start = std::mem::replace(end, value + hold.credits);
                wanted.push((column.clone(), start..*end));
            }
            fit.words.push((claim.key, hold));
        }
        if !wanted.is_empty() {
            fit.rows = self.free_rows(&wanted, claims, state, tank)?;
        }
        Ok(fit)
    }

    /// The hold on a word with `claim` added, if every range on it then holds.
    fn with(self, claim: &Claim, claims: &Claims, value: U256) -> Option<Hold> {
        let old = self.word(&claim.key);
        if old.is_some_and(|old| old.is_sole || claim.is_sole)
            || (self.is_reserved(&claim.key) && !Bug::EvmTouchReservedRow.is_planted())
        {
            return None;
        }
        let mut hold = old.cloned().unwrap_or_default();
        hold.add(claim, claims, || value)?;
        let is_in_range =
            value.checked_sub(hold.debits)? >= hold.floor && value.checked_add(hold.credits)? <= hold.ceiling;
        // A counter that fell would hand out a number whose rows are not reserved.
        let only_rises =
            hold.columns.is_empty() || hold.debits.is_zero() || Bug::EvmCounterFalls.is_planted();
        (is_in_range && only_rises && hold.columns.len() <= MAX_COLUMNS).then_some(hold)
    }

    /// The `wanted` rows, if they are empty, distinct and otherwise untouched.
    fn free_rows(
        self,
        wanted: &[(Arc<Column>, Range<U256>)],
        claims: &Claims,
        state: &State,
        tank: &mut Tank,
    ) -> Result<Vec<Key>, Misfit> {
        let count =
            |range: &Range<U256>| u64::from(range.end.saturating_sub(range.start).saturating_to::<u32>());
        let reserved: usize = self.0.iter().map(|holds| holds.rows.len()).sum();
        if wanted.iter().map(|(_, range)| count(range)).sum::<u64>() + reserved as u64 > MAX_ROWS as u64 {
            return Err(Misfit::Conflict);
        }
        // All is charged first, so that the answer does not depend on the order of the columns.
        if !tank.burn(wanted.iter().map(|(column, range)| count(range) * column.fuel_per_row()).sum()) {
            return Err(Misfit::OutOfFuel);
        }
        let mut rows: Vec<Key> = wanted
            .iter()
            .flat_map(|(column, range)| numbers(range.clone()).map(|number| column.row(number)))
            .collect();
        rows.sort_unstable();
        let are_distinct = rows.is_sorted_by(|a, b| a < b) && !rows.iter().any(|row| self.is_reserved(row));
        let are_untouched = rows.iter().all(|row| self.word(row).is_none())
            && claims.words.iter().all(|claim| rows.binary_search(&claim.key).is_err());
        let are_empty = rows.iter().all(|row| state.settled(row).is_zero());
        let are_free = (are_distinct || Bug::EvmColumnsOverlap.is_planted())
            && (are_untouched || Bug::EvmReserveHeldRow.is_planted())
            && (are_empty || Bug::EvmReserveFullRow.is_planted());
        if are_free { Ok(rows) } else { Err(Misfit::Conflict) }
    }
}

fn numbers(range: Range<U256>) -> impl Iterator<Item = U256> {
    std::iter::successors(Some(range.start), |number| number.checked_add(U256::ONE))
        .take_while(move |number| *number < range.end)
}

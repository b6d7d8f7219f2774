//! Turns what a run has shown into claims.

use std::sync::Arc;

use alloy_primitives::{U256, map::HashSet};
use sb_protocol::sabotage::Bug;

use super::{
    Cause, Pin, Tracker,
    accounts::FeeDoubt,
    words::{SourceId, Tag, Word},
};
use crate::{
    Key,
    guards::claims::{Claim, Claims, Column, MAX_COLUMNS},
    machine::{fuel::Tank, state::State},
};

/// The most numbers that one part may draw from a counter.
const MAX_DRAW: u64 = 64;
/// The most columns of all its counters. They are searched for each of its words, whenever the holds are made anew.
const MAX_PART_COLUMNS: usize = 128;

/// A source whose key was made from a counter.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Row {
    counter: SourceId,
    first: U256,
    id: SourceId,
}

impl Tracker {
    /// Whether the part would pin less in a second run, which knew from its start what the first has written.
    pub(crate) fn wants_second_run(&self, state: &State) -> bool {
        self.pins_all.is_none() && self.words.would_gain_by_knowing(&state.writes)
    }

    /// The claims of the run that has just succeeded, unless the fuel runs out.
    pub(crate) fn finish(&mut self, state: &State, tank: &mut Tank) -> Option<Claims> {
        // No opcode need have touched a nonce, new code, or the balance that takes a tip.
        for write in state.writes.iter() {
            if !self.words.places.contains_key(&write.key) {
                self.words.source(write.key, None, state);
            }
        }
        if let Some(cause) = self.pins_all {
            self.make_gas_exact(cause, state);
        }
        self.words.compare_postponed(&state.writes);
        self.keep_changes_fixed(state);
        let (columns, is_row) = self.find_columns(state, tank)?;
        let ids = (0..self.words.sources.len() as SourceId).filter(|id| !is_row[*id as usize]);
        let mut words = Vec::with_capacity(is_row.len());
        words.extend(ids.map(|id| self.claim(id, &is_row, state)));
        Some(Claims { words, columns })
    }

    /// The words that the finished run changes and pins. No other part that touches one of them can be open with it.
    pub(crate) fn pins(&self, claims: &Claims) -> Vec<Pin> {
        let pin = |claim: &Claim| {
            Some(Pin { key: claim.key, cause: self.words[self.words.places[&claim.key]].pinned_by? })
        };
        claims.words.iter().filter(|claim| claim.may_change()).filter_map(pin).collect()
    }

    /// Gas depends only on the path, on the values in storage, and on whether those who are paid are empty.
    fn make_gas_exact(&mut self, cause: Cause, state: &State) {
        self.words.cause = cause;
        self.fee_doubts.clear();
        while let Some(payee) = self.payees.pop() {
            self.pin_emptiness(payee, state);
        }
        for id in 0..self.words.sources.len() as SourceId {
            if matches!(self.words[id].key, Key::Slot(..)) {
                self.words.pin(Tag::Plus(id));
            }
        }
    }

    fn closing(&self, id: SourceId, state: &State) -> U256 {
        state.writes.get(&self.words[id].key).unwrap_or(self.words[id].opening)
    }

    /// A word's change must be the same for every opening value in its range.
    fn keep_changes_fixed(&mut self, state: &State) {
        self.words.cause = Cause::Overwritten;
        for id in 0..self.words.sources.len() as SourceId {
            let (own, holds) = (Tag::Plus(id), self.words[id].holds);
            if holds == own {
                self.words.keep(Word { tag: own, value: self.closing(id, state) }, U256::ZERO, U256::MAX);
            } else {
                self.words.pin(own);
                self.words.pin_if_only_read(holds, &state.writes);
            }
        }
    }

    /// Finds the columns of each counter that keys were made from, or else pins it. Also says which sources are rows.
    fn find_columns(&mut self, state: &State, tank: &mut Tank) -> Option<(Vec<Arc<Column>>, Vec<bool>)> {
        let recipes =
            (0..).zip(&self.words.sources).filter_map(|(id, source)| Some((id, source.recipe.as_ref()?)));
        let mut rows: Vec<Row> =
            recipes.map(|(id, it)| Row { counter: it.counter, first: it.first, id }).collect();
        rows.sort_unstable();
        let (mut all, mut is_row) = (Vec::new(), vec![false; self.words.sources.len()]);
        let mut taken = HashSet::<Key>::default();
        self.words.cause = Cause::UsedAsKey;
        // A counter comes after the one that its own key was made from, so it is known by then whether it is a row.
        for rows in rows.chunk_by(|a, b| a.counter == b.counter) {
            let id = rows[0].counter;
            let (opening, is_pinned) = (self.words[id].opening, self.words[id].pinned_by.is_some());
            let drawn = self.closing(id, state).saturating_sub(opening).saturating_to::<u64>();
            let is_counter = (1..=MAX_DRAW).contains(&drawn) && !is_pinned && !is_row[id as usize];
            let columns = is_counter.then(|| self.cover(rows, drawn)).flatten();
            let Some(columns) = columns.filter(|more| all.len() + more.len() <= MAX_PART_COLUMNS) else {
                self.words.pin(Tag::Plus(id));
                continue;
            };
            if !tank.burn(columns.iter().map(|column| drawn * column.fuel_per_row()).sum()) {
                return None;
            }
            // Otherwise the part could not be held even with nothing open.
            let is_free = |key: Key| {
                let is_own =
                    |place: &SourceId| self.words[*place].recipe.as_ref().is_some_and(|it| it.counter == id);
                state.settled(&key).is_zero()
                    && self.words.places.get(&key).is_none_or(is_own)
                    && taken.insert(key)
            };
            if columns
                .iter()
                .flat_map(|it| (0..drawn).map(|more| it.row(opening + U256::from(more))))
                .all(is_free)
            {
                rows.iter().for_each(|row| is_row[row.id as usize] = true);
                all.extend(columns.into_iter().map(Arc::new));
            } else {
                self.words.pin(Tag::Plus(id));
            }
        }
        Some((all, is_row))
    }

    /// Columns of `drawn` rows each that cover `rows`, which have one counter, unless that takes too many.
    fn cover(&self, rows: &[Row], drawn: u64) -> Option<Vec<Column>> {
        let height = U256::from(drawn + u64::from(Bug::EvmColumnCoversOneMore.is_planted()));
        let mut columns = Vec::<Column>::new();
        for row in rows {
            let source = &self.words[row.id];
            let (Key::Slot(contract, _), Some(recipe)) = (source.key, &source.recipe) else {
                unreachable!("a row is a slot with a recipe")
            };
            let covers = |it: &Column| {
                it.contract == contract && it.ops == recipe.ops && row.first.wrapping_sub(it.first) < height
            };
            if !columns.iter().any(covers) {
                let counter = self.words[row.counter].key;
                columns.push(Column { counter, contract, first: row.first, ops: recipe.ops.clone() });
            }
            if columns.len() > MAX_COLUMNS {
                return None;
            }
        }
        Some(columns)
    }

    fn claim(&self, id: SourceId, is_row: &[bool], state: &State) -> Claim {
        let (source, closing) = (&self.words[id], self.closing(id, state));
        let fee =
            if let Key::Balance(owner) = source.key { self.fee_doubt(owner) } else { FeeDoubt::default() };
        // A row opens empty in every fate, so a word that was copied from one does not vary.
        let varies =
            self.words.moving_source(source.holds).is_some_and(|from| from != id && !is_row[from as usize]);
        Claim {
            key: source.key,
            low: source.opening - source.down,
            high: source.opening + source.up,
            debit: source.opening.saturating_sub(closing.saturating_sub(fee.more)),
            credit: closing.saturating_add(fee.less).saturating_sub(source.opening),
            is_sole: varies && !Bug::EvmNeverSole.is_planted(),
        }
    }
}

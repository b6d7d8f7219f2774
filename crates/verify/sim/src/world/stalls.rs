//! Time that passes within a turn, between two calls on the [`sb_host::Host`].
//!
//! Short stalls stand for a process's own work, and excuse nothing. A long one is a fault.

use std::cell::{Cell, RefCell};

use super::Conditions;
use crate::dice::Dice;

/// Far less than any deadline. Most short stalls take 1 ms.
const LONGEST_SHORT_STALL_MS: u64 = 4;

/// A pause that begins in the middle of a turn.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct LongStall {
    /// It begins before one call in so many.
    pub(crate) one_in: u64,
    pub(crate) until_ms: u64,
}

/// The stalls of one turn.
pub(super) struct Stalls<'a> {
    began_ms: u64,
    lost_ms: Cell<u64>,
    short_one_in: Option<u64>,
    long: Option<LongStall>,
    dice: RefCell<&'a mut Dice>,
}

impl<'a> Stalls<'a> {
    pub(super) fn new(
        began_ms: u64,
        short_one_in: Option<u64>,
        conditions: &Conditions,
        dice: &'a mut Dice,
    ) -> Self {
        Self { began_ms, lost_ms: Cell::new(0), short_one_in, long: conditions.stall, dice: dice.into() }
    }

    /// Perhaps stalls before a call, and returns how long the turn has taken so far.
    pub(super) fn before_call(&self) -> u64 {
        let (mut dice, mut lost_ms) = (self.dice.borrow_mut(), self.lost_ms.get());
        if self.short_one_in.is_some_and(|calls| dice.below(calls) == 0) {
            lost_ms += if dice.percent(80) { 1 } else { dice.within(2..=LONGEST_SHORT_STALL_MS) };
        }
        if let Some(long) = self.long.filter(|long| dice.below(long.one_in) == 0) {
            lost_ms = lost_ms.max(long.until_ms.saturating_sub(self.began_ms));
        }
        self.lost_ms.set(lost_ms);
        lost_ms
    }

    pub(super) fn lost_ms(&self) -> u64 {
        self.lost_ms.get()
    }
}

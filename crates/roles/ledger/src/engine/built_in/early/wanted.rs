//! The keys that parts, or singles that wait for the cut, want to use. A single that would get in their way waits too.
//!
//! Nothing here is needed for a valid chain. It only decides who goes first. An account that is only paid is never wanted.

use sb_execution::{Effect, Key, Keys};
use serde::{Deserialize, Serialize};

use crate::state::IndexMap;

/// What a part has used stays wanted for so many cuts.
const PART_CUTS: u8 = 8;
/// Parts that have not had to wait add no keys beyond so many.
const MAX_KEYS: usize = 32_768;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Use {
    Debit,
    Read,
    Write,
    /// It is in no part's way. But once it is told, a loser that it would help must wait for the cut, even if a single that
    /// waits will spend it. So a counter that parts draw low is left to the cut altogether.
    Credit,
}

impl Use {
    pub(super) fn of(effect: &Effect) -> Self {
        match *effect {
            Effect::Add(..0) => Self::Debit,
            Effect::Add(_) => Self::Credit,
            Effect::Read => Self::Read,
            Effect::Write(_) => Self::Write,
        }
    }

    /// All but the credits, which no single can take from them.
    pub(super) fn all<'a>(
        effects: impl IntoIterator<Item = &'a (Key, Effect)>,
    ) -> impl Iterator<Item = (Key, Self)> {
        effects.into_iter().map(|(key, effect)| (*key, Self::of(effect))).filter(|it| it.1 != Self::Credit)
    }

    /// For a transaction that has not run to its end.
    pub(super) fn guessed(keys: &[Keys]) -> impl Iterator<Item = (Key, Self)> {
        keys.iter().flatten().map(|&key| (key, if key.is_cell() { Self::Read } else { Self::Debit }))
    }
}

/// For each key and [`Use`], the cuts for which it is still wanted.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Wanted(IndexMap<Key, [u8; 4]>);

impl Wanted {
    pub(super) fn keeps_out(&self, key: &Key, usage: Use) -> bool {
        self.0.get(key).is_some_and(|&[debit, read, write, credit]| match usage {
            Use::Debit => debit > 0,
            Use::Credit => credit > 0,
            Use::Read => write > 0,
            Use::Write => read > 0 || write > 0,
        })
    }

    pub(super) fn note_part(&mut self, uses: impl Iterator<Item = (Key, Use)>) {
        let with_credit =
            |(key, usage)| [Some((key, usage)), (usage == Use::Debit).then_some((key, Use::Credit))];
        self.note(uses.flat_map(with_credit).flatten(), PART_CUTS, MAX_KEYS);
    }

    pub(super) fn note_held_up(&mut self, uses: impl Iterator<Item = (Key, Use)>) {
        self.note(uses, PART_CUTS, usize::MAX);
    }

    pub(super) fn note_single(&mut self, uses: impl Iterator<Item = (Key, Use)>) {
        self.note(uses, 1, usize::MAX);
    }

    fn note(&mut self, uses: impl Iterator<Item = (Key, Use)>, cuts: u8, max_keys: usize) {
        for (key, usage) in uses {
            let left = if self.0.len() < max_keys {
                Some(self.0.entry(key).or_default())
            } else {
                self.0.get_mut(&key)
            };
            if let Some(left) = left {
                left[usage as usize] = left[usage as usize].max(cuts);
            }
        }
    }

    pub(super) fn note_cut(&mut self) {
        self.0.retain(|_, left| {
            *left = left.map(|cuts| cuts.saturating_sub(1));
            *left != [0; 4]
        });
    }
}

//! Runs parts before their ledger's state is known, so that little is left to do once it is.
//!
//! Rules learn nothing of a counter but whether a debit or a credit went through. So a *dry run*, in which all go
//! through and the cells have guessed values, shows what a part needs: a range for each counter, and those values. On
//! any state that meets these needs the rules would do just the same. On any other, a [`Scratch`](crate::Scratch) runs them.

use std::{cell::RefCell, hint::black_box, ops};

use bytes::Bytes;
use sb_protocol::{Bundle, MAX_AMOUNT, Name};
use smallvec::SmallVec;

use crate::{CellView, Effect, Key, Keys, Range, Rules, State, Verdict, View, access::FEW_KEYS, run_on_keys};

/// Some places in a row, from the first up to the second.
pub(crate) type Span = (u32, u32);

pub(crate) fn range((start, end): Span) -> ops::Range<usize> {
    start as usize..end as usize
}

/// The keys and the needs of many parts, one after the other.
#[derive(Debug, Default)]
pub struct Plans {
    pub(crate) keys: Vec<Key>,
    /// How many keys each step has.
    pub(crate) key_counts: Vec<u32>,
    /// Each names its key by the place among those of its part.
    pub(crate) needs: Needs,
}

/// Names one part that was added to [`Plans`].
#[derive(Debug, Clone, Copy)]
pub struct Plan {
    pub(crate) keys: Span,
    pub(crate) steps: Span,
    /// A part has none if its dry run has failed, or has written a cell.
    pub(crate) needs: Option<Span>,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Needs {
    pub(crate) list: Vec<(u32, Need)>,
    /// The cells' values.
    values: Vec<u8>,
}

#[derive(Debug, Clone, Copy)]
pub(crate) enum Need {
    /// Whichever way the open parts go, the counter is from `least` to `most`. The part then adds `net` to it.
    Counter { least: u64, most: u64, net: i64 },
    /// The cell surely has this value. The part then relies on it.
    Cell(Span),
}

impl Needs {
    /// Whether the `views`, by the places of their keys, meet `these`.
    pub(crate) fn are_met(&self, these: Span, views: &[View]) -> bool {
        self.list[range(these)].iter().all(|&(place, need)| match (views.get(place as usize), need) {
            (Some(View::Counter(it)), Need::Counter { least, most, .. }) => {
                least <= it.low && it.high <= most
            }
            (Some(View::Cell(it)), Need::Cell(value)) => {
                it.certain().is_some_and(|it| *it == self.values[range(value)])
            }
            _ => false,
        })
    }

    /// Adds `these` of the `other`, whose keys are at `places` here.
    pub(crate) fn copy(&mut self, other: &Self, these: Span, places: &[u32]) -> Span {
        let first = self.list.len() as u32;
        for &(place, need) in &other.list[range(these)] {
            let need = if let Need::Cell(it) = need { self.of_cell(&other.values[range(it)]) } else { need };
            self.list.push((places[place as usize], need));
        }
        (first, self.list.len() as u32)
    }

    fn of_cell(&mut self, value: &[u8]) -> Need {
        let start = self.values.len() as u32;
        self.values.extend_from_slice(value);
        Need::Cell((start, self.values.len() as u32))
    }
}

impl Plans {
    /// With room for so many usual `parts`.
    pub fn with_capacity(parts: usize) -> Self {
        let needs = Needs { list: Vec::with_capacity(3 * parts), values: Vec::with_capacity(32 * parts) };
        Self { keys: Vec::with_capacity(3 * parts), key_counts: Vec::with_capacity(parts), needs }
    }

    /// Fetches them all into the processor's cache, which is much quicker than one part at a time.
    pub fn warm(&self) {
        black_box(self.keys.iter().step_by(2).fold(0, |sum, key| sum ^ key.tag()));
        black_box(self.needs.list.iter().fold(0, |sum, (place, _)| sum ^ place));
        black_box(self.needs.values.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
    }

    /// Adds the part of `bundle` on `ledger`, which has passed its [check](Rules::check). A wrong `guess` at a cell's value
    /// only costs time.
    pub fn add(
        &mut self,
        rules: &dyn Rules,
        bundle: &Bundle,
        ledger: Name,
        guess: &dyn Fn(&Key) -> Bytes,
    ) -> Plan {
        let (first_key, first_step) = (self.keys.len(), self.key_counts.len() as u32);
        let by_step: SmallVec<[Keys; 2]> =
            bundle.part(ledger).map(|(_, step)| rules.keys(step, bundle.payment_of(step))).collect();
        for keys in &by_step {
            self.keys.extend_from_slice(keys);
            self.key_counts.push(keys.len() as u32);
        }
        let keys = &self.keys[first_key..];
        let state =
            DryRun { keys, guess, seen: RefCell::new(SmallVec::from_elem(Seen::Nothing, keys.len())) };
        // A dry run searches its keys one by one.
        let verdict = (keys.len() <= FEW_KEYS).then(|| run_on_keys(rules, bundle, ledger, &state, &by_step));
        let needs = match verdict {
            Some(Verdict::Yes(effects)) => state.add_needs(&effects, &mut self.needs),
            _ => None,
        };
        let (keys, steps) =
            ((first_key as u32, self.keys.len() as u32), (first_step, self.key_counts.len() as u32));
        Plan { keys, steps, needs }
    }
}

/// What a dry run has relied on, of one key.
#[derive(Clone)]
enum Seen {
    Nothing,
    Counter { least: i128, most: i128 },
    Cell(Bytes),
}

struct DryRun<'a> {
    keys: &'a [Key],
    guess: &'a dyn Fn(&Key) -> Bytes,
    /// By the first place of each key.
    seen: RefCell<SmallVec<[Seen; 4]>>,
}

impl DryRun<'_> {
    fn place(&self, key: &Key) -> usize {
        self.keys.iter().position(|own| own == key).expect("a part touches only the keys that it declared")
    }

    /// Adds what it has relied on to `needs`, unless those cannot stand for these `effects`.
    fn add_needs(&self, effects: &[(Key, Effect)], needs: &mut Needs) -> Option<Span> {
        let (first, mut own) = (needs.list.len() as u32, SmallVec::<[_; 4]>::new());
        for (place, seen) in self.seen.borrow().iter().enumerate() {
            let mut effects = effects.iter().filter(|it| it.0 == self.keys[place]).map(|it| &it.1);
            let need = match (seen, effects.next()) {
                (Seen::Nothing, _) => continue,
                (&Seen::Counter { least, most }, Some(&Effect::Add(net))) => {
                    let least = u64::try_from(least).ok().filter(|&it| it <= MAX_AMOUNT)?;
                    Need::Counter { least, most: u64::try_from(most).ok()?, net }
                }
                (Seen::Cell(value), Some(Effect::Read)) if effects.all(|it| *it == Effect::Read) => {
                    needs.of_cell(value)
                }
                _ => return None,
            };
            own.push((place as u32, need));
        }
        needs.list.extend(own);
        Some((first, needs.list.len() as u32))
    }
}

impl State for DryRun<'_> {
    fn counter(&self, _: &Key) -> Range {
        unreachable!("rules see a counter only by changing it")
    }

    /// Each change counts, and not only their sum: a part may debit what it credits again later.
    fn counter_to_change(&self, key: &Key, delta: i128, ceiling: u64) -> Range {
        let (least, most) = ((-delta).max(0), i128::from(ceiling) - delta);
        let seen = &mut self.seen.borrow_mut()[self.place(key)];
        *seen = match *seen {
            Seen::Counter { least: low, most: high } => {
                Seen::Counter { least: least.max(low), most: most.min(high) }
            }
            _ => Seen::Counter { least, most },
        };
        let value = u64::try_from(least).unwrap_or(u64::MAX);
        Range { low: value, high: value }
    }

    fn cell(&self, key: &Key) -> CellView {
        let seen = &mut self.seen.borrow_mut()[self.place(key)];
        let value = if let Seen::Cell(value) = seen { value.clone() } else { (self.guess)(key) };
        *seen = Seen::Cell(value.clone());
        CellView { value, ..CellView::default() }
    }
}

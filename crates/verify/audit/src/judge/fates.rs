//! Runs a single on every way in which a few open parts can go.
//!
//! The chain does not say which parts were chained, so some of these fates may have been impossible. That can only
//! excuse a `held`, and never accuse one.

use std::collections::BTreeSet;

use sb_protocol::{Bundle, Reason};
use smallvec::SmallVec;

use super::{Judge, failures::Window, holds::Cut};
use crate::{
    Map,
    model::{self, Key, Run, Value},
    replay::OtherFate,
};

/// Beyond so many open parts, their fates are not listed.
pub(super) const MAX_LISTED_PARTS: usize = 10;

/// What a single comes to in one fate.
#[derive(PartialEq)]
enum End {
    Fails {
        step: usize,
        reasons: SmallVec<[Reason; 4]>,
    },
    LacksRoom,
    /// What it adds to each counter, and writes into each cell.
    Does(Vec<(Key, Value)>),
}

impl Judge<'_> {
    /// Whether, during the `cut`, the single ends differently in two fates of these `parts`, or they are too many to
    /// tell. The state's cap counts only if it `minds_room`, for which they must be all that are open.
    pub(super) fn fates_may_differ(
        &self,
        (window, cut): (&Window, &Cut),
        single: &Bundle,
        parts: &BTreeSet<usize>,
        minds_room: bool,
    ) -> bool {
        if parts.len() > MAX_LISTED_PARTS {
            return true;
        }
        let keys = model::keys_of_part(single, self.traces[window.place].ledger);
        let differ_at = |position| {
            let actual = |key: &Key| self.value(window.place, key, position);
            let mut ends = (0..1u32 << parts.len()).filter_map(|fate| {
                let turned = (0..).zip(parts).filter(|(bit, _)| fate >> bit & 1 == 1);
                let others = turned.flat_map(|(_, &part)| &self.traces[window.place].sealed[part].other_fate);
                let changes = changes(others.filter(|it| minds_room || keys.contains(&it.key())), actual)?;
                Some(end_of(
                    single,
                    |key| changes.get(key).cloned().unwrap_or_else(|| actual(key)),
                    minds_room,
                ))
            });
            let first = ends.next();
            ends.any(|end| Some(end) != first)
        };
        if minds_room {
            return cut.positions.clone().any(differ_at);
        }
        self.at_some_point(&Window { positions: cut.positions.clone(), ..*window }, &keys, differ_at)
    }
}

/// How the `actual` state would differ with these other fates, unless that would overdraw a counter.
fn changes<'a>(
    others: impl Iterator<Item = &'a OtherFate>,
    actual: impl Fn(&Key) -> Value,
) -> Option<Map<Key, Value>> {
    let mut changes = Map::<Key, Value>::default();
    for other in others {
        let value = match other {
            OtherFate::Adds(key, swing) => {
                let count = changes.get(key).map_or_else(|| actual(key).count(), Value::count);
                Value::Count(count.saturating_add(*swing))
            }
            OtherFate::Leaves(_, value) => value.clone(),
        };
        changes.insert(other.key(), value);
    }
    // A listing goes with its last item.
    let emptied = changes.iter().filter_map(|entry| match entry {
        (&Key::Listed(item, seller), Value::Count(0)) => Some((Key::Listing(item, seller), Value::Nothing)),
        _ => None,
    });
    changes.extend(Vec::from_iter(emptied));
    let growth = |(key, value)| model::bytes(key, value) as i64 - model::bytes(key, &actual(key)) as i64;
    let size = actual(&Key::Size).count() + changes.iter().map(growth).sum::<i64>();
    let is_possible = changes.values().all(|value| value.count() >= 0);
    changes.insert(Key::Size, Value::Count(size));
    is_possible.then_some(changes)
}

/// With it come the reservations of others that the single meets, since the ledger's time decides whether those stop it.
fn end_of(single: &Bundle, state: impl Fn(&Key) -> Value, minds_room: bool) -> (End, Vec<u32>) {
    let mut run = Run::new(&state);
    for (step, it) in single.steps.iter().enumerate() {
        let reasons = run.step(single, it);
        if !reasons.is_empty() {
            return (End::Fails { step, reasons }, run.reservations_met);
        }
    }
    if !run.finish() && minds_room {
        return (End::LacksRoom, run.reservations_met);
    }
    let effect = |(key, value): (Key, Value)| {
        (key, if key.is_counter() { Value::Count(value.count() - state(&key).count()) } else { value })
    };
    (
        End::Does(run.writes.into_iter().filter(|(key, _)| *key != Key::Size).map(effect).collect()),
        run.reservations_met,
    )
}

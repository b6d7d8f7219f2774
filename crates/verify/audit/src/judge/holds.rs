//! Whether a transaction that failed as `held` depended on a part that may have been open.

use std::{
    collections::BTreeSet,
    ops::{Range, RangeInclusive},
};

use sb_protocol::{Bundle, MAX_AMOUNT, Name};

use super::{Judge, failures::Window, fates::MAX_LISTED_PARTS};
use crate::{
    model::{self, Key, Run, Value},
    replay::{Claim, Hold, Trace},
};

/// The time from one seal to the next, and so one cut, as far as it lies in a window. With rounds it may also be the time
/// for which a block takes parts.
pub(super) struct Cut {
    /// The parts that may have been open during it, as runs of places in [`Trace::sealed`].
    open: Vec<Range<usize>>,
    pub(super) positions: RangeInclusive<u64>,
}

impl Cut {
    /// The one after the block at the place `sealed`.
    fn after(trace: &Trace, sealed: usize, positions: RangeInclusive<u64>) -> Self {
        let open = (0..=sealed).filter(|&at| trace.blocks[at].may_be_open_after(trace.blocks[sealed].height));
        Self::with_parts_of(trace, open, positions)
    }

    /// The rounds of the block at the place `unsealed`, whose own parts are open one round after another.
    fn within(trace: &Trace, unsealed: usize, positions: RangeInclusive<u64>) -> Self {
        let sealed_height = trace.blocks[unsealed].height - 1;
        let earlier = (0..unsealed).filter(|&at| trace.blocks[at].may_be_open_after(sealed_height));
        Self::with_parts_of(trace, earlier.chain([unsealed]), positions)
    }

    fn with_parts_of(
        trace: &Trace,
        open: impl Iterator<Item = usize>,
        positions: RangeInclusive<u64>,
    ) -> Self {
        let first_of = |at| trace.sealed.partition_point(|part| part.at < at);
        Self { open: open.map(|at| first_of(at)..first_of(at + 1)).collect(), positions }
    }

    /// The parts that may have been open during it.
    pub(super) fn parts(&self) -> impl Iterator<Item = usize> {
        self.open.iter().cloned().flatten()
    }

    /// What those hold of `key`.
    pub(super) fn holds<'a>(&'a self, trace: &'a Trace, key: &Key) -> impl Iterator<Item = Hold> + use<'a> {
        let holds = trace.holds.get(key).map_or(&[][..], Vec::as_slice);
        let first_of = |part| holds.partition_point(|hold| hold.part < part);
        self.open.iter().flat_map(move |run| &holds[first_of(run.start)..first_of(run.end)]).copied()
    }
}

impl Judge<'_> {
    /// A builder looks at a ledger between cuts too, so for a bundle the time `after_the_last` block counts.
    pub(super) fn cuts<'a>(&'a self, window: &'a Window, after_the_last: bool) -> impl Iterator<Item = Cut> {
        let (trace, (first, last)) = (&self.traces[window.place], window.positions.clone().into_inner());
        let blocks =
            trace.blocks.iter().enumerate().filter(|(_, block)| block.height >= window.sealed_height);
        blocks.take_while(move |(_, block)| block.end <= last).filter_map(move |(sealed, block)| {
            let end = trace
                .blocks
                .get(sealed + 1)
                .map(|next| next.own_end)
                .or(after_the_last.then_some(block.end))?;
            let positions = block.end.max(first)..=end.min(last);
            (!positions.is_empty()).then(|| Cut::after(trace, sealed, positions))
        })
    }

    /// With rounds a builder also looks at a ledger while parts of its open block are undecided. No single meets those.
    pub(super) fn open_blocks<'a>(&'a self, window: &'a Window) -> impl Iterator<Item = Cut> {
        let (trace, (first, last)) = (&self.traces[window.place], window.positions.clone().into_inner());
        let blocks = trace.blocks.iter().enumerate().filter(|(_, block)| block.height > window.sealed_height);
        blocks.take_while(move |(_, block)| block.own_end <= last).filter_map(move |(at, block)| {
            let positions = block.own_end.max(first)..=block.end.min(last);
            (!positions.is_empty()).then(|| Cut::within(trace, at, positions))
        })
    }

    /// Whether open parts left a step of the bundle in doubt. Its `home` sees only the sums of what is held, and must
    /// not count the void parts of its own links (rule 7).
    pub(super) fn held_up_bundle(
        &self,
        during: (&Window, &Cut),
        bundle: &Bundle,
        home: Option<Name>,
    ) -> bool {
        let sealed = &self.traces[during.0.place].sealed;
        let counts = |hold: &Hold| sealed[hold.part].is_committed || Some(sealed[hold.part].group) != home;
        self.is_a_key_in_doubt(during, bundle, counts, sums)
    }

    /// Whether the open parts decided if the single fails, where or why, or what it does (rule 3).
    pub(super) fn held_up_single(&self, during @ (window, cut): (&Window, &Cut), single: &Bundle) -> bool {
        let holds = self.holds_on(during, single);
        let changers =
            BTreeSet::from_iter(holds.iter().filter(|it| it.1.claim.changes()).map(|it| it.1.part));
        let is_unknown = holds.iter().any(|(key, hold)| key.is_counter() && hold.claim == Claim::Sets);
        self.is_a_key_in_doubt(during, single, |_| true, extremes)
            && (is_unknown || self.fates_may_differ(during, single, &changers, false))
            || self.was_room_in_doubt(window, cut, single, !holds.is_empty())
                && self.fates_may_differ(during, single, &cut.parts().collect(), true)
    }

    /// Whether bounds alone cannot show what the single does, so that a ledger has to try it on the fates.
    pub(super) fn left_in_doubt(&self, during @ (window, cut): (&Window, &Cut), single: &Bundle) -> bool {
        self.is_a_key_in_doubt(during, single, |_| true, extremes)
            || self.was_room_in_doubt(window, cut, single, !self.holds_on(during, single).is_empty())
    }

    fn holds_on(&self, (window, cut): (&Window, &Cut), single: &Bundle) -> Vec<(Key, Hold)> {
        let trace = &self.traces[window.place];
        let keys = model::keys_of_part(single, trace.ledger).into_iter();
        keys.flat_map(|key| cut.holds(trace, &key).map(move |hold| (key, hold))).collect()
    }

    /// Whether the holds that `count` conflict with the part on a cell, or leave a counter between `ends` that matter.
    fn is_a_key_in_doubt(
        &self,
        (window, cut): (&Window, &Cut),
        bundle: &Bundle,
        counts: impl Fn(&Hold) -> bool,
        ends: fn(i64, &[i64]) -> [i64; 2],
    ) -> bool {
        let trace = &self.traces[window.place];
        let keys = model::keys_of_part(bundle, trace.ledger);
        let during = Window { positions: cut.positions.clone(), ..*window };
        keys.iter().any(|key| {
            let is_set = bundle.part(trace.ledger).any(|(_, step)| model::sets(bundle, step, key));
            let mut swings = Vec::new();
            for hold in cut.holds(trace, key).filter(&counts) {
                match hold.claim {
                    Claim::Adds(swing) => swings.push(swing),
                    Claim::Reads if !is_set => {}
                    Claim::Reads | Claim::Sets => return true,
                }
            }
            let decides = |position| {
                let ends = ends(self.value(window.place, key, position).count(), &swings);
                self.is_decisive(bundle, (window.place, position), key, ends)
            };
            !swings.is_empty() && self.at_some_point(&during, &keys, decides)
        })
    }

    /// Whether some step ends differently at the two `ends` of what the counter `key` may be.
    fn is_decisive(
        &self,
        bundle: &Bundle,
        (place, position): (usize, u64),
        key: &Key,
        ends: [i64; 2],
    ) -> bool {
        let [at_least, at_most] = ends.map(|count| {
            let state =
                |it: &Key| if it == key { Value::Count(count) } else { self.value(place, it, position) };
            let mut run = Run::new(state);
            bundle.part(self.traces[place].ledger).map(|(_, step)| run.step(bundle, step)).collect::<Vec<_>>()
        });
        // A listing goes with its last item.
        at_least != at_most || matches!((key, ends), (Key::Listed(..), [0, 1..=i64::MAX]))
    }
}

const POSSIBLE: RangeInclusive<i64> = 0..=MAX_AMOUNT as i64;

/// What `count` becomes by all the `swings` that take from it, and by all that add.
fn sums(count: i64, swings: &[i64]) -> [i64; 2] {
    let all = |sign| swings.iter().filter(|it| it.signum() == sign).fold(count, |a, &b| a.saturating_add(b));
    [-1, 1].map(|sign| all(sign).clamp(*POSSIBLE.start(), *POSSIBLE.end()))
}

/// The least and the most that `count` becomes by some of the `swings`. The chain does not say which part came
/// after which, but no fate takes a counter out of its bounds.
fn extremes(count: i64, swings: &[i64]) -> [i64; 2] {
    if swings.len() > MAX_LISTED_PARTS {
        return sums(count, swings);
    }
    let mut counts = vec![count];
    for &swing in swings {
        counts.extend(counts.clone().into_iter().map(|count| count.saturating_add(swing)));
    }
    counts.retain(|count| POSSIBLE.contains(count));
    [counts.iter().min(), counts.iter().max()].map(|end| end.copied().unwrap_or(count))
}

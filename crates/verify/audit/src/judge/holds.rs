//! Whether a transaction that failed as `held` depended on a part that may have been open.

use std::ops::RangeInclusive;

use sb_protocol::{Bundle, MAX_AMOUNT, Name};

use super::{Judge, failures::Window};
use crate::{
    model::{self, Key, Run, Value},
    replay::{Claim, Mark},
};

/// Beyond so many open parts on one counter, their fates are not listed, and only the extremes count.
const MAX_LISTED_PARTS: usize = 10;

/// One cut in a window.
pub(super) struct Cut<'a> {
    blocks: &'a [Mark],
    /// The place in `blocks` of the last block that was sealed before it.
    sealed: usize,
    /// Those of its own section that lie in the window.
    pub(super) positions: RangeInclusive<u64>,
}

impl Cut<'_> {
    /// Whether the parts of the block at this place may have been open during it.
    pub(super) fn may_be_open(&self, at: usize) -> bool {
        at <= self.sealed && self.blocks[at].may_be_open_after(self.blocks[self.sealed].height)
    }

    /// How many parts may have been open during it, and the weight of their bundles.
    pub(super) fn open_parts(&self) -> (u64, u64) {
        let open =
            (0..=self.sealed).filter(|&at| self.may_be_open(at)).map(|at| self.blocks[at].sealed_parts);
        open.fold((0, 0), |(parts, weight), more| (parts + more.0, weight + more.1))
    }
}

impl Judge<'_> {
    /// A builder sees only the sums of what is held, so any open part on one of the bundle's keys is a cause.
    pub(super) fn shared_a_key(&self, window: &Window, bundle: &Bundle, ledger: Name) -> bool {
        let trace = &self.traces[window.place];
        let was_open = |&(at, _): &(usize, Claim)| {
            let block = &trace.blocks[at];
            block.own_end <= *window.positions.end() && block.may_be_open_after(window.sealed_height)
        };
        let mut keys = bundle.part(ledger).flat_map(|(_, step)| model::keys(bundle, step));
        keys.any(|(key, _)| trace.holds.get(&key).is_some_and(|holds| holds.iter().any(was_open)))
    }

    pub(super) fn cuts<'a>(&'a self, window: &'a Window) -> impl Iterator<Item = Cut<'a>> {
        let (blocks, (first, last)) =
            (&self.traces[window.place].blocks, window.positions.clone().into_inner());
        let pairs = blocks.windows(2).enumerate().filter(|(_, pair)| pair[0].height >= window.sealed_height);
        let cuts = pairs.take_while(move |(_, pair)| pair[0].end <= last).map(move |(sealed, pair)| Cut {
            blocks,
            sealed,
            positions: pair[0].end.max(first)..=pair[1].own_end.min(last),
        });
        cuts.filter(|cut| !cut.positions.is_empty())
    }

    /// Whether, during the `cut`, open parts decided what one of the single's steps does, or whether there was
    /// room for it.
    pub(super) fn depended_in(&self, window: &Window, cut: &Cut, single: &Bundle) -> bool {
        let trace = &self.traces[window.place];
        let keys: Vec<_> =
            single.steps.iter().flat_map(|it| model::keys(single, it)).map(|it| it.0).collect();
        let during = Window { positions: cut.positions.clone(), ..*window };
        let mut shares_a_key = false;
        for key in &keys {
            let holds = trace.holds.get(key).into_iter().flatten().filter(|&&(at, _)| cut.may_be_open(at));
            let mut swings = Vec::new();
            for &(_, claim) in holds {
                shares_a_key = true;
                match claim {
                    Claim::Adds(swing) => swings.push(swing),
                    Claim::Reads if single.steps.iter().all(|it| !model::sets(single, it, key)) => {}
                    Claim::Reads | Claim::Sets => return true,
                }
            }
            let decides = |position| self.is_decisive(single, (window.place, position), key, &swings);
            if !swings.is_empty() && self.at_some_point(&during, &keys, decides) {
                return true;
            }
        }
        self.was_room_in_doubt(window, cut, single, shares_a_key)
    }

    /// Whether some step ends differently at the two ends of what the counter `key` may be.
    fn is_decisive(
        &self,
        single: &Bundle,
        (place, position): (usize, u64),
        key: &Key,
        swings: &[i64],
    ) -> bool {
        let ends = extremes(self.value(place, key, position).count(), swings);
        let [at_least, at_most] = ends.map(|count| {
            let state =
                |it: &Key| if it == key { Value::Count(count) } else { self.value(place, it, position) };
            let mut run = Run::new(state);
            single.steps.iter().map(|step| run.step(single, step)).collect::<Vec<_>>()
        });
        // A listing goes with its last item.
        at_least != at_most || matches!((key, ends), (Key::Listed(..), [0, 1..=i64::MAX]))
    }
}

/// The least and the most that `count` becomes by some of the `swings`. The chain does not say which part came
/// after which, but no fate takes a counter out of its bounds.
fn extremes(count: i64, swings: &[i64]) -> [i64; 2] {
    let possible = 0..=MAX_AMOUNT as i64;
    if swings.len() > MAX_LISTED_PARTS {
        let all =
            |sign| swings.iter().filter(|it| it.signum() == sign).fold(count, |a, &b| a.saturating_add(b));
        return [-1, 1].map(|sign| all(sign).clamp(*possible.start(), *possible.end()));
    }
    let mut counts = vec![count];
    for &swing in swings {
        counts.extend(counts.clone().into_iter().map(|count| count.saturating_add(swing)));
    }
    counts.retain(|count| possible.contains(count));
    [counts.iter().min(), counts.iter().max()].map(|end| end.copied().unwrap_or(count))
}

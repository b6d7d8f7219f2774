//! Keeps its place for a bundle that waits for one ledger's answer, on its other ledgers.
//!
//! What it would take there is *set aside* in the simulation of later bundles, which depend on it as on an open part. So only
//! those wait that want the same. Journal: journal/bugs/925-later-buyers-got-every-seat.md.

use std::{iter::Peekable, vec};

use sb_execution::{Effects, Verdict};
use sb_protocol::Name;
use smallvec::SmallVec;

use super::draft::{Draft, Drafted, Lane};

/// The bundles of other drafts that are ahead of some of one draft's, each with its own lanes, in line.
pub(crate) struct Places<'a>(Peekable<vec::IntoIter<(&'a Drafted, &'a [Lane])>>);

impl<'a> Places<'a> {
    /// Those that a `draft` must leave to the bundles that are `being_read`.
    pub(super) fn before(draft: &Draft, being_read: impl Iterator<Item = &'a Draft>) -> Self {
        let last_turn = draft.bundles.iter().map(|it| it.turn).max().unwrap_or(0);
        let with_lanes = |other: &'a Draft| other.bundles.iter().map(|it| (it, &other.lanes[..]));
        let mut ahead = Vec::from_iter(being_read.flat_map(with_lanes).filter(|(it, _)| it.turn < last_turn));
        ahead.sort_by_key(|(it, _)| it.turn);
        Self(ahead.into_iter().peekable())
    }

    /// Takes out the next bundle, if it is ahead of this `turn`.
    pub(super) fn next_before(&mut self, turn: u64) -> Option<(&'a Drafted, &'a [Lane])> {
        self.0.next_if(|(it, _)| it.turn < turn)
    }
}

/// What a bundle would do on those of its `lanes` that have answered, by their ledgers. That is nothing if one stops it.
pub(super) fn wanted_by(Drafted { bundle, parts, .. }: &Drafted, lanes: &[Lane]) -> Wanted {
    let copies = parts.iter().map(|&(lane, part)| (&lanes[usize::from(lane)].copy, part));
    let wanted = copies.filter(|(copy, part)| copy.knows(*part)).map(|(copy, part)| {
        let planned = copy.planned_effects(part).map(Verdict::Yes);
        let Verdict::Yes(effects) = planned.unwrap_or_else(|| copy.run(&bundle.bundle, part)) else {
            return None;
        };
        Some((copy.ledger, effects))
    });
    wanted.collect::<Option<_>>().unwrap_or_default()
}

type Wanted = SmallVec<[(Name, Effects); 2]>;

/// Has later bundles on these `lanes` depend on what is `wanted`.
pub(super) fn set_aside(wanted: &Wanted, lanes: &mut [Lane]) {
    for (ledger, effects) in wanted {
        if let Some(lane) = lanes.iter_mut().find(|it| it.copy.ledger == *ledger) {
            lane.copy.set_aside(effects);
        }
    }
}

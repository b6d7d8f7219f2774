//! How far wrong clocks can have put each group's time off, by rule 8.
//!
//! It is worked out from the clocks that the simulator has set. No node is asked, so a group whose
//! time is off for any other reason has no excuse.

use std::collections::{BTreeMap, BTreeSet};

use sb_protocol::{Name, NodeId};

use crate::{monitor::LOOK_EVERY_MS, world::World, wrong_clocks::WrongClocks};

/// Between two looks, a replica's clock and a group's time gain or lose this much at most: 5%.
const SLEW_MS: u64 = LOOK_EVERY_MS / 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Way {
    Either,
    Ahead,
    Behind,
}

impl Way {
    /// How far a clock that is `ahead_ms` ahead is off in this way.
    pub(crate) fn of(self, ahead_ms: i64) -> u64 {
        match self {
            Self::Either => ahead_ms,
            Self::Ahead => ahead_ms.max(0),
            Self::Behind => ahead_ms.min(0),
        }
        .unsigned_abs()
    }
}

#[derive(Default)]
pub(crate) struct ClockErrors {
    /// Each replica's life, and how far ahead its clock may be.
    replicas: BTreeMap<NodeId, (u64, i64)>,
    groups_ms: BTreeMap<(Name, Way), u64>,
    /// The groups that may still have the error of an episode of wrong clocks.
    far_off: BTreeSet<Name>,
}

impl ClockErrors {
    /// The most that the time of `group` may be off now, in this `way`.
    pub(crate) fn of(&self, group: Name, way: Way) -> u64 {
        self.groups_ms.get(&(group, way)).copied().unwrap_or(0)
    }

    pub(crate) fn may_be_far_off(&self, group: Name) -> bool {
        self.far_off.contains(&group)
    }

    pub(crate) fn look(&mut self, world: &World, episode: &WrongClocks) {
        self.far_off = world.network.groups().filter(|&it| episode.is_prolonged_for(world, it)).collect();
        for group in world.network.groups() {
            let error_of = |id| (world.node(id).undisturbed_since_ms.is_none(), self.follow(world, id));
            let clocks: Vec<_> = world.members(group).into_iter().map(error_of).collect();
            for way in [Way::Either, Way::Ahead, Way::Behind] {
                let mut errors_ms: Vec<_> =
                    clocks.iter().map(|&(is_disturbed, ms)| (is_disturbed, way.of(ms))).collect();
                errors_ms.sort_unstable();
                // The median lies among any majority that is heard. Without one, any clock may decide.
                let median_ms = match errors_ms[errors_ms.len() / 2] {
                    (false, error_ms) => error_ms,
                    (true, _) => errors_ms.iter().map(|&(_, error_ms)| error_ms).max().unwrap_or(0),
                };
                self.groups_ms
                    .insert((group, way), median_ms.max(self.of(group, way).saturating_sub(SLEW_MS)));
            }
        }
    }

    /// A replica's clock starts at its wall clock, and then leans towards it.
    fn follow(&mut self, world: &World, id: NodeId) -> i64 {
        let node = world.node(id);
        let (life, ahead_ms) = self.replicas.entry(id).or_default();
        if *life != node.life {
            (*life, *ahead_ms) = (node.life, node.skew_at_start_ms);
        }
        *ahead_ms += (node.conditions.skew_ms - *ahead_ms).clamp(-(SLEW_MS as i64), SLEW_MS as i64);
        *ahead_ms
    }
}

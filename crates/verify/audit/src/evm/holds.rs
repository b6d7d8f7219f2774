//! What transactions touch, and so whether an open part can have held one up.

use std::collections::HashSet;

use alloy_primitives::Address;
use foldhash::fast::FixedState;

use super::{Machine, history::Key};

/// What some parts read and change.
#[derive(Debug, Default)]
pub(crate) struct Footprint {
    reads: HashSet<Key, FixedState>,
    writes: HashSet<Key, FixedState>,
    /// The contracts in which they fill empty slots. Which ones may depend on a counter, so any may be reserved.
    filled: HashSet<Address, FixedState>,
    /// The contracts of those that could not be run to their end, of which they may hold anything.
    unknown: HashSet<Address, FixedState>,
}

impl Footprint {
    /// Adds the part that `machine` has run, to its end or not.
    pub(super) fn add(&mut self, machine: &Machine, has_succeeded: bool) {
        let state = machine.overlay();
        self.reads.extend(machine.reads());
        self.writes.extend(state.writes.keys());
        self.filled
            .extend(state.writes.keys().filter(|key| state.opening(key).is_zero()).filter_map(contract));
        self.unknown.extend(machine.reads().iter().filter(|_| !has_succeeded).filter_map(contract));
    }

    /// Whether what `machine` has run read what these may change, or changed what they read.
    pub(crate) fn meets(&self, machine: &Machine) -> bool {
        let state = machine.overlay();
        let may_change = |key: &Key| {
            let is_reserved = |it| self.filled.contains(&it) && state.opening(key).is_zero();
            self.writes.contains(key)
                || contract(key).is_some_and(|it| is_reserved(it) || self.unknown.contains(&it))
        };
        machine.reads().iter().any(may_change) || state.writes.keys().any(|key| self.reads.contains(key))
    }

    /// Whether these may change a grant or the cap, on which whatever adds to the state depends.
    pub(crate) fn changes_authority(&self) -> bool {
        self.writes.iter().filter_map(contract).any(|it| it == sb_eth::authority::ADDRESS)
    }
}

fn contract(key: &Key) -> Option<Address> {
    if let Key::Slot(address, _) = key { Some(*address) } else { None }
}

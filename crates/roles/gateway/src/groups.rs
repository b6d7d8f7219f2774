//! All of a gateway's [`Group`]s, and which of them a turn must look at.
//!
//! Those are the ones that have been changed, and in a [sweep](sb_group::Sweeps) all, for the sake of their timers.

use std::ops::Index;

use sb_protocol::Name;

use crate::group::Group;

/// A late step of one turn may leave work for an early step of the next.
const STIRRED_TURNS: u8 = 2;

/// The three lists are in the order of the names. They are apart so that a search touches little memory.
#[derive(Default)]
pub(crate) struct Groups {
    names: Vec<Name>,
    groups: Vec<Group>,
    /// For how many more turns each is looked at.
    turns: Vec<u8>,
}

impl Groups {
    /// Adds a group, unless it has one of that name.
    pub(crate) fn add(&mut self, name: Name, make: impl FnOnce() -> Group) {
        if let Err(place) = self.names.binary_search(&name) {
            self.names.insert(place, name);
            self.groups.insert(place, make());
            self.turns.insert(place, STIRRED_TURNS);
        }
    }

    /// Stirs the group too.
    pub(crate) fn get_mut(&mut self, name: &Name) -> Option<&mut Group> {
        let place = self.names.binary_search(name).ok()?;
        self.turns[place] = STIRRED_TURNS;
        Some(&mut self.groups[place])
    }

    pub(crate) fn names(&self) -> &[Name] {
        &self.names
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = &Group> {
        self.groups.iter()
    }

    /// Those that this turn must look at.
    pub(crate) fn stirred(&mut self) -> impl Iterator<Item = (Name, &mut Group)> {
        let all = self.turns.iter().zip(self.names.iter().zip(&mut self.groups));
        all.filter(|(turns, _)| **turns > 0).map(|(_, (&name, group))| (name, group))
    }

    /// Has this turn look at all.
    pub(crate) fn sweep(&mut self) {
        self.turns.iter_mut().for_each(|turns| *turns = (*turns).max(1));
    }

    pub(crate) fn end_turn(&mut self) {
        self.turns.iter_mut().for_each(|turns| *turns = turns.saturating_sub(1));
    }
}

impl Index<&Name> for Groups {
    type Output = Group;

    fn index(&self, name: &Name) -> &Group {
        &self.groups[self.names.binary_search(name).expect("a group of the network")]
    }
}

//! What has changed the keys of waiting reads since the last cut. Only a leader follows any, and no write depends on it.

use std::cell::RefCell;

use hashbrown::HashMap;
use sb_execution::{Key, References};

use crate::engine::Changes;

#[derive(Default)]
pub(super) struct Followed {
    keys: RefCell<HashMap<Key, Changes>>,
    /// How often a single has changed one.
    pub(super) singles: u64,
    /// The number of the link or round that is being settled, if any is.
    pub(super) settling: Option<u64>,
}

/// A reference's user is written with its counter.
fn written_as(key: &Key) -> Key {
    References::used_by(key).unwrap_or(*key)
}

impl Followed {
    pub(super) fn add(&self, keys: &[Key]) {
        let mut followed = self.keys.borrow_mut();
        keys.iter().for_each(|key| _ = followed.entry(written_as(key)).or_default());
    }

    pub(super) fn changes_of(&self, key: &Key) -> Option<Changes> {
        self.keys.borrow().get(&written_as(key)).copied()
    }

    pub(super) fn note_write(&mut self, key: &Key) {
        match (self.keys.get_mut().get_mut(key), self.settling) {
            (Some(changes), Some(round)) => changes.last_round = changes.last_round.max(round),
            (Some(changes), None) => {
                self.singles += 1;
                changes.last_single = self.singles;
            }
            (None, _) => {}
        }
    }

    pub(super) fn clear(&mut self) {
        self.keys.take();
    }
}

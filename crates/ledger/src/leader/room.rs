//! How full the next block's own section is. A single that is acknowledged must fit in it, or it
//! would wait a second slot.

use std::{mem, ops::Add};

use sb_protocol::Bundle;

use crate::chain::MAX_OWN_BYTES;

#[derive(Clone, Copy, Default)]
struct Load {
    singles: usize,
    bytes: usize,
}

impl Load {
    fn of(single: &Bundle) -> Self {
        Self { singles: 1, bytes: single.size_bytes() }
    }
}

impl Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { singles: self.singles + other.singles, bytes: self.bytes + other.bytes }
    }
}

/// The singles that have been taken in, by where they are.
#[derive(Default)]
pub(super) struct Room {
    /// In the log, ahead of any cut that is on its way.
    logged: Load,
    /// In the log behind such a cut, and so for the block after it.
    behind_cut: Load,
    /// Not yet in the log.
    gathered: Load,
}

impl Room {
    pub(super) fn new(singles_waiting: usize) -> Self {
        Self { logged: Load { singles: singles_waiting, bytes: 0 }, ..Self::default() }
    }

    pub(super) fn fits(&self, single: &Bundle, max_singles: u32) -> bool {
        let load = self.logged + self.behind_cut + self.gathered + Load::of(single);
        load.singles <= max_singles as usize && load.bytes <= MAX_OWN_BYTES
    }

    pub(super) fn take(&mut self, single: &Bundle) {
        self.gathered = self.gathered + Load::of(single);
    }

    pub(super) fn flush(&mut self, is_cutting: bool) {
        let load = if is_cutting { &mut self.behind_cut } else { &mut self.logged };
        *load = *load + mem::take(&mut self.gathered);
    }

    pub(super) fn was_cut(&mut self, singles_waiting: usize) {
        self.logged = Self::new(singles_waiting).logged + mem::take(&mut self.behind_cut);
    }
}

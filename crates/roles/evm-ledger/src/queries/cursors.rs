//! How far each installed filter has got, so that all gateways go on from one place.
//!
//! This is no part of the ledger's state. It is in one replica's memory, and each gateway remembers its own last poll too.

use std::{cell::RefCell, collections::BTreeMap};

use alloy_primitives::{B256, U256};

/// A cursor is forgotten once between one and two times so many others have moved.
const CURSORS_PER_GENERATION: usize = 1 << 16;

/// The newer generation, and the older.
#[derive(Default)]
pub(crate) struct Cursors(RefCell<[BTreeMap<B256, U256>; 2]>);

impl Cursors {
    /// Raises the cursor of `filter` to `at_least`, and returns it.
    pub(super) fn raise(&self, filter: B256, at_least: U256) -> U256 {
        let [newer, older] = &mut *self.0.borrow_mut();
        let cursor = newer.get(&filter).or(older.get(&filter)).map_or(at_least, |&it| it.max(at_least));
        if newer.len() >= CURSORS_PER_GENERATION {
            *older = std::mem::take(newer);
        }
        newer.insert(filter, cursor);
        cursor
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_only_rises_and_is_forgotten_only_while_it_is_idle() {
        let (cursors, [used, idle]) = (Cursors::default(), [1, 2].map(B256::repeat_byte));
        let read_both = |at_least| [used, idle].map(|filter| cursors.raise(filter, at_least));
        assert_eq!([U256::ONE, U256::ZERO].map(read_both), [[U256::ONE; 2]; 2]);
        for other in 0..3 * CURSORS_PER_GENERATION {
            cursors.raise(if other % 1000 == 0 { used } else { U256::from(other).into() }, U256::ZERO);
        }
        assert_eq!(read_both(U256::ZERO), [U256::ONE, U256::ZERO]);
    }
}

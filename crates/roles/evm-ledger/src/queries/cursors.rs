//! How far each installed filter has got, so that all gateways go on from one place.
//!
//! A poll moves its filter's cursor through the log, so the cursor outlasts any restart, and of polls that overlap only one
//! succeeds. A log of format 11 takes no such entry. Cursors are then only in the leader's memory.

use std::{cell::RefCell, collections::BTreeMap};

use alloy_primitives::{B256, U256};
use sb_eth::{Answer, CursorMove};
use sb_ledger::engine::{Queried, Reply};
use sb_protocol::wire;
use serde::{Deserialize, Serialize};

/// A cursor is forgotten once between one and two times so many others have moved.
const CURSORS_PER_GENERATION: usize = 1 << 15;
/// What logging a move counts for in the budget of queries, which so bounds how many strangers can have logged.
const MOVE_US: u64 = 100;

/// A bounded map: the newer generation, and the older.
#[derive(Clone, Serialize, Deserialize)]
struct Recent<K: Ord, V>([BTreeMap<K, V>; 2]);

impl<K: Ord, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<K: Ord, V> Recent<K, V> {
    fn get(&self, key: &K) -> Option<&V> {
        self.0.iter().find_map(|generation| generation.get(key))
    }

    fn insert(&mut self, key: K, value: V) {
        let [newer, older] = &mut self.0;
        if newer.len() >= CURSORS_PER_GENERATION {
            *older = std::mem::take(newer);
        }
        newer.insert(key, value);
    }
}

/// What the log has made of the cursors.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Logged {
    /// Each filter's last move.
    moves: Recent<B256, CursorMove>,
    /// The tokens of the latest moves of all filters. With the budget of queries, each stays for 13 s at least.
    tokens: Recent<u64, ()>,
    /// Whether a recovery has ever given up entries. A filter that has no move may then have been installed in those.
    has_gone_back: bool,
}

impl Logged {
    pub(crate) fn is_empty(&self) -> bool {
        !self.has_gone_back && self.moves.0.iter().all(BTreeMap::is_empty)
    }
}

pub(crate) struct Cursors {
    /// This is replicated.
    pub(crate) logged: Logged,
    /// What gateways have told this replica.
    heard: RefCell<Recent<B256, U256>>,
}

impl Cursors {
    pub(crate) fn new(logged: Logged) -> Self {
        Self { logged, heard: RefCell::default() }
    }

    /// Raises what this replica has heard of `filter` to `at_least`, and returns its cursor.
    pub(super) fn raise(&self, filter: B256, at_least: U256) -> U256 {
        let mut heard = self.heard.borrow_mut();
        let known = heard.get(&filter).copied().max(self.logged.moves.get(&filter).map(|last| last.to));
        let cursor = at_least.max(known.unwrap_or_default());
        if cursor.is_zero() && self.logged.has_gone_back {
            return CursorMove::REPLACED;
        }
        heard.insert(filter, cursor);
        cursor
    }

    /// Has `wanted` logged, unless its cursor has moved on. Then it says whether the poll may tell what it has found.
    pub(super) fn ask_to_move(&self, filter: B256, wanted: CursorMove, is_logged: bool) -> Queried {
        let may_tell = match self.logged.moves.get(&filter) {
            _ if !is_logged => {
                self.raise(filter, wanted.to);
                true
            }
            Some(last) if *last == wanted => true,
            // An earlier move may have been this one, whose gateway now asks again.
            Some(last) if last.to > wanted.from => self.logged.tokens.get(&wanted.token).is_some(),
            _ => {
                let reply = Reply::AfterNote(wire::encode(&(filter, wanted)).into());
                return Queried { work_us: MOVE_US, ..reply.into() };
            }
        };
        Reply::Unchecked(wire::encode(&Answer::Word(U256::from(may_tell))).into()).into()
    }

    /// Each filter may have told of blocks that a recovery has given up.
    pub(crate) fn mark_replaced(&mut self) {
        (self.logged.has_gone_back, self.logged.tokens) = (true, Recent::default());
        let moves = self.logged.moves.0.iter_mut().flat_map(BTreeMap::values_mut);
        moves.for_each(|last| last.to = last.to.max(CursorMove::REPLACED));
    }

    /// Applies what [`Cursors::ask_to_move`] has had logged.
    pub(crate) fn apply(&mut self, note: &[u8]) {
        if let Ok((filter, wanted)) = wire::decode::<(B256, CursorMove)>(note)
            && self.logged.moves.get(&filter).is_none_or(|last| last.to <= wanted.from)
        {
            self.logged.moves.insert(filter, wanted);
            self.logged.tokens.insert(wanted.token, ());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_only_rises_and_is_forgotten_only_while_it_is_idle() {
        let (cursors, [used, idle]) = (Cursors::new(Logged::default()), [1, 2].map(B256::repeat_byte));
        let read_both = |at_least| [used, idle].map(|filter| cursors.raise(filter, at_least));
        assert_eq!([U256::ONE, U256::ZERO].map(read_both), [[U256::ONE; 2]; 2]);
        for other in 0..3 * CURSORS_PER_GENERATION {
            cursors.raise(if other % 1000 == 0 { used } else { U256::from(other).into() }, U256::ZERO);
        }
        assert_eq!(read_both(U256::ZERO), [U256::ONE, U256::ZERO]);
    }
}

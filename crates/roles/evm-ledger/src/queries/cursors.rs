//! How far each installed filter has got, so that all gateways go on from one place.
//!
//! A poll moves its filter's cursor through the log, so the cursor outlasts any restart, and of polls that overlap only one
//! succeeds. A log of format 11 takes no such entry. Cursors are then only in the leader's memory.

use std::{cell::RefCell, collections::BTreeMap};

use alloy_primitives::{B256, U256};
use sb_eth::{Answer, BlockTime, CursorMove};
use sb_ledger::engine::{Queried, Reply};
use sb_protocol::wire;
use serde::{Deserialize, Serialize};

/// A cursor is forgotten once between one and two times so many others have moved.
const CURSORS_PER_GENERATION: usize = 1 << 15;
/// What logging a move counts for in the budget of queries, which so bounds how many strangers can have logged.
const MOVE_US: u64 = 100;
/// So many blocks after a recovery may still have a time from before it.
const UNDATED_BLOCKS: u64 = 2;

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
    /// The last block that was left when a recovery last gave up entries. A filter with no move may have been installed in those.
    went_back_to: Option<BlockTime>,
}

impl Logged {
    pub(crate) fn is_empty(&self) -> bool {
        self.went_back_to.is_none() && self.moves.0.iter().all(BTreeMap::is_empty)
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
        if cursor.is_zero() && self.logged.went_back_to.is_some() {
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

    /// See [`sb_eth::Query::ResumeAfter`]. The chain that was given up had at most a block for each slot that this one lacks.
    pub(super) fn resume_after(&self, heard: u64, latest: BlockTime, slot_ms: u64) -> u64 {
        let Some(fork) = self.logged.went_back_to.filter(|_| heard > latest.number) else { return heard };
        let (made, passed_s) =
            (latest.number.saturating_sub(fork.number), latest.timestamp.saturating_sub(fork.timestamp));
        let lacking = ((passed_s + 1) * 1000).div_ceil(slot_ms).saturating_sub(made);
        if made <= UNDATED_BLOCKS || heard <= fork.number + lacking { fork.number } else { heard }
    }

    /// Each filter may have told of blocks that a recovery has given up, after the `last` that is left.
    pub(crate) fn mark_replaced(&mut self, last: BlockTime) {
        (self.logged.went_back_to, self.logged.tokens) = (Some(last), Recent::default());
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
    fn only_a_watcher_of_the_chain_that_was_given_up_goes_back_to_where_it_forked() {
        let mut cursors = Cursors::new(Logged::default());
        let (fork, latest) =
            (BlockTime { number: 50, timestamp: 1000 }, BlockTime { number: 60, timestamp: 1100 });
        assert_eq!(cursors.resume_after(80, latest, 1000), 80);
        cursors.mark_replaced(fork);
        assert_eq!(
            [55, 60, 61, 140, 150].map(|it| cursors.resume_after(it, latest, 1000)),
            [55, 60, 50, 50, 150]
        );
        assert_eq!(cursors.resume_after(140, fork, 1000), 50);
    }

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

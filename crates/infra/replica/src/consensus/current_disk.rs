//! The exception to rule 9: a replica that knows its disk to be the one that it last had needs only a majority's answers.
//!
//! It knows that from the operator's word, or from the [memento](sb_host::Host::leave_memento) of its last process. That
//! says how far the log's last batch had come, and is left before anything that rests on the batch is sent or counted.

use sb_host::Host;
use sb_protocol::wire;
use serde::{Deserialize, Serialize};

use super::Consensus;
use crate::log::Position;

/// What a batch has made durable. The vote is not needed: a replica that takes a floor acts as if it had voted.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Durable {
    pub(crate) term: u64,
    pub(crate) last: Position,
}

impl Consensus {
    /// Call it once the log has been read. A damaged log proves nothing.
    pub(super) fn compare_with_memento(&mut self, host: &mut dyn Host, is_damaged: bool) {
        let left = wire::decode::<Option<Durable>>(&host.take_memento()).ok().flatten();
        self.is_disk_current =
            !is_damaged && left.is_some_and(|it| self.raft.term >= it.term && self.log().last() >= it.last);
    }

    /// Call it after each batch. A disk that has yet to make up for what it may have forgotten gets none.
    pub(super) fn leave_memento(&self, host: &mut dyn Host, durable: Durable) {
        let is_whole = self.is_disk_current && !self.evidence.has_forgotten || self.has_floor_on_disk();
        host.leave_memento(&wire::encode(&is_whole.then_some(durable)));
    }
}

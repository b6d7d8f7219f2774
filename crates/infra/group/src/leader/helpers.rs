//! Which followers have processors to spare for their leader's checks.
//!
//! Another replica helps only if it is quicker. Where every machine is short of processors, a copy of a job
//! adds work just when there is least room for it.

use std::collections::BTreeMap;

use sb_protocol::NodeId;

/// A follower that was slow with a job gets no other for this long.
const REST_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct Helpers(BTreeMap<NodeId, Helper>);

#[derive(Default)]
struct Helper {
    /// A job that it has yet to return, and when that is overdue.
    awaited: Option<(u64, u64)>,
    rests_until_ms: u64,
}

impl Helpers {
    /// Those of the `followers` that have not been slow lately.
    pub(super) fn quick(&mut self, mut followers: Vec<NodeId>, now_ms: u64) -> Vec<NodeId> {
        for helper in self.0.values_mut() {
            if let Some((_, due_ms)) = helper.awaited.take_if(|(_, due_ms)| now_ms >= *due_ms) {
                helper.rests_until_ms = due_ms + REST_MS;
            }
        }
        followers.retain(|it| self.0.get(it).is_none_or(|helper| now_ms >= helper.rests_until_ms));
        followers
    }

    pub(super) fn give(&mut self, follower: NodeId, job: u64, due_ms: u64) {
        self.0.entry(follower).or_default().awaited.get_or_insert((job, due_ms));
    }

    pub(super) fn returned(&mut self, follower: NodeId, job: u64, now_ms: u64) {
        let Some(helper) = self.0.get_mut(&follower) else { return };
        helper.awaited.take_if(|&mut (awaited, due_ms)| awaited == job && now_ms < due_ms);
    }
}

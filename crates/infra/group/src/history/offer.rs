//! Something that a leader logs only once a majority of the replicas have each checked it against their own disk.

use std::collections::BTreeSet;

use sb_host::Host;
use sb_protocol::NodeId;
use sb_replica::{Machine, Replica};

use super::HistoryMessage;
use crate::Message;

pub(super) struct Offer<T> {
    pub(super) subject: T,
    pub(super) since_ms: u64,
    term: u64,
    verified_by: BTreeSet<u16>,
    is_proposed: bool,
}

impl<T> Offer<T> {
    /// One that this `replica` has checked just now.
    pub(super) fn new(subject: T, replica: &Replica<impl Machine>, now_ms: u64) -> Self {
        let (term, verified_by) = (replica.term(), [replica.id().number].into());
        Self { subject, since_ms: now_ms, term, verified_by, is_proposed: false }
    }

    pub(super) fn has_lost_its_leader(&self, replica: &Replica<impl Machine>) -> bool {
        !replica.is_leading() || self.term != replica.term()
    }

    pub(super) fn hear_verified(&mut self, number: u16) {
        self.verified_by.insert(number);
    }

    /// Sends the `request` to the `members` that have not verified it. Returns true, once, when a majority has.
    pub(super) fn pursue(
        &mut self,
        host: &mut dyn Host,
        me: NodeId,
        members: &[u16],
        request: HistoryMessage,
    ) -> bool {
        let silent = members.iter().filter(|number| !self.verified_by.contains(number));
        if 2 * silent.clone().count() < members.len() {
            return !std::mem::replace(&mut self.is_proposed, true);
        }
        let request = Message::History(request);
        silent.for_each(|&number| request.send(host, NodeId { number, ..me }));
        false
    }
}

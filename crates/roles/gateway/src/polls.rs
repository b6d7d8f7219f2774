//! When to ask a group's followers for the outcomes that its leader is late with.
//!
//! A poll repeats a question that the leader has already. Polls must therefore never fill the link that the leader's
//! answer needs: that would keep the answer late, and the polls going.

use sb_group::Message;
use sb_host::{Channel, Host};
use sb_protocol::{BundleId, Name, Network, NodeId};

use crate::watches::Watches;

/// The least time between two polls, and before the first, beyond what a round of questions must take.
const GAP_MS: u64 = 60;
/// A long poll is followed by a longer pause, so that a follower is sent 1 Mbit/s at most.
const IDS_PER_MS: u64 = 4;

/// A gateway's polls of one group.
#[derive(Default)]
pub(crate) struct Polls {
    /// When the last poll was sent, and when the pause after it ends.
    sent_ms: u64,
    next_ms: u64,
    /// The last replica that was heard to lead, and whether no poll has followed its election yet.
    leader: Option<NodeId>,
    is_leader_new: bool,
    /// Where the next poll begins among the watched ids, if they are too many for one.
    place: usize,
}

impl Polls {
    /// Some of the watched ids, and the replicas to put them to, if the leader's answer is overdue and a poll is due.
    ///
    /// A new `leader` answers only once it has confirmed its lead. What was final before its election need not wait
    /// for that, so it is polled for at once.
    pub(crate) fn next(
        &mut self,
        host: &mut dyn Host,
        (network, group): (&Network, Name),
        leader: Option<NodeId>,
        watches: &Watches,
    ) -> Option<(Vec<BundleId>, Vec<NodeId>)> {
        let has_changed = leader.is_some_and(|new| self.leader.replace(new).is_some_and(|old| old != new));
        self.is_leader_new = (self.is_leader_new || has_changed) && watches.len() > 0;
        let asked_ms = watches.asking_since_ms().filter(|_| watches.len() > 0)?;
        let (now_ms, overdue_ms) = (host.uptime_ms(), 4 * network.delay_ms + GAP_MS);
        let is_due = now_ms >= self.next_ms.max(asked_ms + overdue_ms);
        if !std::mem::take(&mut self.is_leader_new) && !is_due {
            return None;
        }
        self.next_ms = now_ms + GAP_MS;
        if leader.is_some_and(|it| is_behind(host, it, now_ms.saturating_sub(overdue_ms))) {
            return None;
        }
        // A leader that is heard has the same question already, and is late because it is busy.
        let replicas = network.members(group)?.iter().map(|&number| NodeId { group, number });
        let free = replicas.filter(|&it| Some(it) != leader && !is_behind(host, it, self.sent_ms));
        let replicas = Some(Vec::from_iter(free)).filter(|it| !it.is_empty())?;

        let (first, count) = (self.place % watches.len(), watches.len().min(Message::MAX_POLLED_IDS));
        let ids = watches.ids().skip(first).chain(watches.ids()).take(count).collect();
        self.place = (first + count) % watches.len();
        (self.sent_ms, self.next_ms) = (now_ms, now_ms + GAP_MS.max(count as u64 / IDS_PER_MS));
        Some((ids, replicas))
    }
}

/// Whether the link to `replica` still carries what was sent by `sent_ms`, or may be bringing the answer.
fn is_behind(host: &mut dyn Host, replica: NodeId, sent_ms: u64) -> bool {
    host.is_carrying(replica, Channel::Service, sent_ms) || host.is_bringing(replica, Channel::Service)
}

//! What a leader does when it hears no majority.
//!
//! It must make way for a successor, and for that it need only fall quiet. It also steps down, unless the voters that
//! were left could not elect one without it. Those are then most likely starved and not cut off, and will answer in a moment.
//! An election would only lose what is under way, or give the lead to the slowest.
//!
//! Nothing that a leader tells rests on this: it commits and confirms nothing without a majority's answers.
//! Journal: journal/a-leader-that-nobody-can-replace.md.

use raft::eraftpb::{self, MessageType};
use sb_host::Host;

use super::{Consensus, lead::HEARTBEAT_MS, raft_id};
use crate::peer::SILENCE_MS;

/// A leader makes way when it has heard no majority for this much longer than voters would wait for it.
const QUORUM_SLACK_MS: u64 = 80;
/// It also does when it has committed nothing, and heard only answers to heartbeats, for this long and two round trips.
const HEARTBEATS_ALONE_MS: u64 = 400;
/// One that has fallen quiet steps down after this long. Gateways have given up its calls by then.
const MAX_QUIET_MS: u64 = 2_000;

#[derive(Debug)]
pub(super) struct Quorum {
    pub(super) check_at_ms: u64,
    quiet_since_ms: Option<u64>,
}

impl Quorum {
    pub(super) fn due_at(check_at_ms: u64) -> Self {
        Self { check_at_ms, quiet_since_ms: None }
    }

    /// Whether `message` is not to be sent, since it would keep a follower from electing another.
    pub(super) fn withholds(&self, message: &eraftpb::Message) -> bool {
        self.quiet_since_ms.is_some()
            && matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgHeartbeat)
    }
}

impl Consensus {
    /// For how long this leader has not heard a majority, if it has ever heard one.
    pub(super) fn quorum_silence_ms(&self, now_ms: u64) -> Option<u64> {
        let lead = self.lead.as_ref()?;
        self.for_quorum(|voter| Some(now_ms.saturating_sub(lead.answered_ms(voter)?)))
    }

    /// As of the last turn, so that a leader does not take its own delay for its followers' silence.
    pub(crate) fn hears_majority(&self) -> bool {
        self.quorum_silence_ms(self.turn_at_ms).is_some_and(|silence_ms| silence_ms <= 2 * HEARTBEAT_MS)
    }

    pub(super) fn quorum_timeout_ms(&self, now_ms: u64) -> u64 {
        self.timeout_ms(now_ms) + QUORUM_SLACK_MS + self.round_trip_ms()
    }

    /// A link that comes and goes can let heartbeats and their answers through, and nothing else. The leader then commits
    /// nothing, and has no reports by which to choose a successor.
    fn hears_only_heartbeats(&self, now_ms: u64) -> bool {
        let Some(lead) = &self.lead else { return false };
        let patience_ms = HEARTBEATS_ALONE_MS + 2 * self.round_trip_ms();
        let only_answers = |voter| {
            (lead.answered_ms(voter)? >= self.peers.get(&voter)?.heard_at_ms + patience_ms).then_some(0)
        };
        self.commit() < self.log().last().index
            && now_ms >= lead.progressed_ms() + patience_ms
            && self.members.majority() > 1
            && self.for_quorum(only_answers).is_some()
    }

    /// How many other voters have answered anything since then, if only a ping.
    fn voters_heard_since(&self, since_ms: u64) -> usize {
        let heard_ms = |voter| {
            let answered_ms = self.lead.as_ref().and_then(|lead| lead.answered_ms(voter));
            answered_ms.max(self.peers.get(&voter).map(|peer| peer.heard_at_ms))
        };
        self.other_voters().filter(|&voter| heard_ms(voter) > Some(since_ms)).count()
    }

    pub(super) fn check_quorum(&mut self, host: &mut dyn Host) {
        let now_ms = host.uptime_ms();
        let Some(lead) = &self.lead else { return };
        if let Some(since_ms) = lead.quorum.quiet_since_ms {
            return self.await_majority(host, since_ms);
        }
        if now_ms < lead.quorum.check_at_ms {
            return;
        }
        let (timeout_ms, majority) = (self.quorum_timeout_ms(now_ms), self.members.majority());
        let left_ms = self.quorum_silence_ms(now_ms).map_or(0, |it| timeout_ms.saturating_sub(it));
        if left_ms > 0 && !self.hears_only_heartbeats(now_ms) {
            *self.quorum() = Quorum::due_at(now_ms + left_ms);
            return;
        }
        // If they can still hear this replica, it saves them waiting for its silence.
        if let Some(successor) = self.other_voters().max_by_key(|&voter| self.matched(voter)) {
            self.raft.send_timeout_now(raft_id(successor));
        }
        // Voters that answer pings and nothing else are not starved. A pong may be a little later than the last heartbeat's answer.
        let is_unheard = self.voters_heard_since(now_ms.saturating_sub(timeout_ms / 2)) + 1 < majority;
        let were_left = self.voters_heard_since(now_ms.saturating_sub(timeout_ms + SILENCE_MS));
        if is_unheard && were_left < majority {
            tracing::warn!(node = %self.config.id, "no majority answers, and too few are left to elect another leader");
            self.quorum().quiet_since_ms = Some(now_ms);
        } else {
            self.step_down(host);
        }
    }

    fn await_majority(&mut self, host: &mut dyn Host, since_ms: u64) {
        let now_ms = host.uptime_ms();
        if self.voters_heard_since(since_ms) + 1 >= self.members.majority() {
            *self.quorum() = Quorum::due_at(now_ms + self.quorum_timeout_ms(now_ms));
            self.beat(now_ms);
        } else if now_ms >= since_ms + MAX_QUIET_MS {
            self.step_down(host);
        }
    }

    fn quorum(&mut self) -> &mut Quorum {
        &mut self.lead.as_mut().expect("only a leader has a quorum").quorum
    }

    fn step_down(&mut self, host: &mut dyn Host) {
        tracing::warn!(node = %self.config.id, "no majority answers, so this replica steps down");
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.notice_role(host);
    }

    /// Whether this follower takes the lead that `leader` offers for hearing no majority. If it too has no majority
    /// without that leader, then its own silence was the trouble, and it is the worse of the two.
    pub(super) fn can_do_without(&self, leader: u64, now_ms: u64) -> bool {
        let others = self.healthy_peers(now_ms).filter(|&voter| raft_id(voter) != leader);
        others.count() + 1 >= self.members.majority()
    }
}

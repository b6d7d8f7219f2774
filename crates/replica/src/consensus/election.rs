//! When to campaign.
//!
//! Voters time out one after another, in the order of their numbers, so that votes seldom split.
//! Every wait grows with the measured round trip, so that a distant group still elects.

use raft::{
    StateRole,
    eraftpb::{self, MessageType},
};
use sb_host::Host;

use super::{Consensus, raft_id};
use crate::{Standing, log::Position};

/// The first voter campaigns when the leader has been silent for this long.
const TIMEOUT_MS: u64 = 300;
/// Each further voter waits this much longer.
const STAGGER_MS: u64 = 30;
/// A voter that heard the leader this recently grants no pre-vote. It is shorter than the timeout
/// by two heartbeats, since the first to time out may have missed the leader's last ones.
const LOYALTY_MS: u64 = 190;
/// Requests for votes are repeated this often, in case they or their answers were lost.
const REPEAT_MS: u64 = 25;
/// A campaign that has not won after this long starts again.
const PATIENCE_MS: u64 = 120;
/// Patience doubles with each campaign in a row, up to this many times.
const MAX_DOUBLINGS: u32 = 3;
/// A voter with a slow disk lets the others go first, by up to this much.
const MAX_HANDICAP_MS: u64 = 120;
/// Founders give the first of them this long to win, so that leaders begin where they were placed.
const FOUNDING_MS: u64 = 1_000;
/// After a pause, whatever queued up during it gets this long to arrive.
const GRACE_MS: u64 = 60;
/// A leader that was silent for this long has had a heartbeat lost or held up...
const MISSED_HEARTBEAT_MS: u64 = 85;
/// ...and its link is then watched closely for this long.
const WARY_FOR_MS: u64 = 500;

#[derive(Debug, Default)]
pub(super) struct Election {
    campaign_at_ms: u64,
    /// Whether the replica could campaign at the last turn.
    is_eligible: bool,
    /// The last leader heard, and when.
    pub(super) leader: Option<(u16, u64)>,
    pub(super) wary_until_ms: u64,
    /// The term in which this replica last voted, for itself or another.
    voted_term: u64,
    campaigns: u32,
    /// The present campaign's request, addressed to any one voter.
    request: Option<eraftpb::Message>,
    repeat_at_ms: u64,
}

impl Election {
    pub(super) fn wake_at_ms(&self) -> u64 {
        let campaign_at_ms = if self.is_eligible { self.campaign_at_ms } else { u64::MAX };
        campaign_at_ms.min(if self.request.is_some() { self.repeat_at_ms } else { u64::MAX })
    }

    /// The replica has given up its vote in `term` without there being a campaign to wait for.
    pub(super) fn skip_term(&mut self, term: u64) {
        self.voted_term = term;
    }

    /// Keeps a copy of an outgoing message if it asks for a vote.
    pub(super) fn remember(&mut self, message: &eraftpb::Message) {
        if matches!(message.msg_type, MessageType::MsgRequestPreVote | MessageType::MsgRequestVote) {
            self.request = Some(message.clone());
        }
    }
}

impl Consensus {
    /// The leader, if it has been heard lately.
    pub(crate) fn leader(&self) -> Option<u16> {
        super::number_of(self.raft.leader_id)
    }

    pub(super) fn hear_leader(&mut self, leader: u16, now_ms: u64) {
        self.mend.has_followed = true;
        let last = self.election.leader.replace((leader, now_ms));
        if last.is_some_and(|(_, heard_ms)| now_ms >= heard_ms + MISSED_HEARTBEAT_MS) {
            (self.election.wary_until_ms, self.ping_at_ms) = (now_ms + WARY_FOR_MS, now_ms);
        }
        self.election.campaigns = 0;
        self.election.campaign_at_ms = now_ms + self.timeout_ms(now_ms);
    }

    /// Takes the leader for dead without waiting for its silence.
    pub(super) fn desert_leader(&mut self, now_ms: u64) {
        if std::mem::replace(&mut self.raft.leader_id, raft::INVALID_ID) != raft::INVALID_ID {
            tracing::warn!(node = %self.config.id, "a majority has a bad link to the leader, and deserts it");
            self.election.campaign_at_ms = now_ms + self.turn_ms(now_ms);
        }
    }

    /// Whether there is a leader that this replica would not help to depose.
    pub(super) fn is_loyal(&self, now_ms: u64) -> bool {
        let is_fresh = self.election.leader.is_some_and(|(_, heard_ms)| now_ms < heard_ms + LOYALTY_MS);
        self.lead.is_some() || (self.leader().is_some() && is_fresh)
    }

    pub(super) fn may_campaign(&self, now_ms: u64) -> bool {
        let first = self.members.voters.first().and_then(|first| self.peers.get(first));
        let first_is_loading = first
            .and_then(|peer| peer.recent_report(now_ms))
            .is_some_and(|report| report.standing == Standing::Loading);
        self.standing() == Standing::Good
            && self.members.voters.contains(&self.me())
            && !(self.is_founding() && first_is_loading)
    }

    fn is_founding(&self) -> bool {
        self.log().last() == Position::FOUNDED
    }

    /// This process has been held up, so others' silence means nothing yet.
    pub(super) fn forgive_silence(&mut self, now_ms: u64) {
        let resume_at_ms = now_ms + GRACE_MS;
        self.election.campaign_at_ms = self.election.campaign_at_ms.max(resume_at_ms + self.turn_ms(now_ms));
        if let Some(lead) = &mut self.lead {
            lead.excuse_followers_until(resume_at_ms);
        }
    }

    /// Follows `raft` into whatever role a message or a campaign has given it.
    pub(super) fn notice_role(&mut self, host: &mut dyn Host) {
        let now_ms = host.uptime_ms();
        if self.lead.is_some() && self.raft.state != StateRole::Leader {
            self.lead = None;
            self.election.campaign_at_ms = now_ms + self.timeout_ms(now_ms);
        }
        if self.lead.is_none() && self.raft.state == StateRole::Leader {
            (self.election.request, self.election.leader, self.election.campaigns) = (None, None, 0);
            self.begin_lead(host);
        }
        if self.raft.vote != raft::INVALID_ID && self.election.voted_term != self.raft.term {
            self.election.voted_term = self.raft.term;
            self.election.repeat_at_ms = now_ms + self.repeat_ms(now_ms);
            self.election.campaign_at_ms = now_ms + self.patience_ms(now_ms);
        }
    }

    pub(super) fn advance_election(&mut self, host: &mut dyn Host) {
        let now_ms = host.uptime_ms();
        if self.lead.is_some() {
            return;
        }
        let is_eligible = self.may_campaign(now_ms);
        if is_eligible && !self.election.is_eligible {
            let defers = self.is_founding() && self.members.voters.first() != Some(&self.me());
            let earliest_ms = now_ms + self.turn_ms(now_ms) + if defers { FOUNDING_MS } else { 0 };
            self.election.campaign_at_ms = self.election.campaign_at_ms.max(earliest_ms);
        }
        self.election.is_eligible = is_eligible;

        if now_ms < self.election.campaign_at_ms {
            self.repeat_request(now_ms);
        } else if is_eligible {
            self.campaign(host);
        } else {
            self.raft.leader_id = raft::INVALID_ID;
            self.election.request = None;
            self.step_aside(0);
        }
    }

    fn campaign(&mut self, host: &mut dyn Host) {
        let now_ms = host.uptime_ms();
        self.election.campaign_at_ms = now_ms + self.patience_ms(now_ms);
        self.election.repeat_at_ms = now_ms + self.repeat_ms(now_ms);
        // A lone voter wins on the spot, and `raft` insists that a winner's log is durable.
        if self.members.voters.len() == 1 && self.unwritten_bytes() > 0 {
            return;
        }
        self.election.campaigns += u32::from(self.raft.state == StateRole::Candidate);
        self.raft.campaign(raft::CAMPAIGN_PRE_ELECTION);
        self.absorb();
        self.notice_role(host);
    }

    fn repeat_request(&mut self, now_ms: u64) {
        let current = match self.raft.state {
            StateRole::PreCandidate => Some((MessageType::MsgRequestPreVote, self.raft.term + 1)),
            StateRole::Candidate => Some((MessageType::MsgRequestVote, self.raft.term)),
            StateRole::Follower | StateRole::Leader => None,
        };
        self.election.request.take_if(|request| Some((request.msg_type, request.term)) != current);
        if let Some(request) = &self.election.request
            && now_ms >= self.election.repeat_at_ms
        {
            let repeats: Vec<_> = self
                .other_voters()
                .map(|voter| eraftpb::Message { to: raft_id(voter), ..request.clone() })
                .collect();
            self.raft.msgs.extend(repeats);
            self.election.repeat_at_ms = now_ms + self.repeat_ms(now_ms);
        }
    }

    /// How long after the first voter this one acts.
    fn turn_ms(&self, now_ms: u64) -> u64 {
        let leader = self.election.leader.map(|(leader, _)| leader);
        // One that says that it is rejoining will not use its turn. One that is silent here may.
        let report = |voter| self.peers.get(&voter)?.recent_report(now_ms).filter(|_| leader.is_some());
        let is_out = |voter| report(voter).is_some_and(|report| report.standing != Standing::Good);
        let rank = self
            .members
            .voters
            .range(..self.me())
            .filter(|&&voter| Some(voter) != leader && !is_out(voter))
            .count();
        rank as u64 * (STAGGER_MS + self.round_trip_ms()) + self.writer.fsync_ms(now_ms).min(MAX_HANDICAP_MS)
    }

    fn timeout_ms(&self, now_ms: u64) -> u64 {
        TIMEOUT_MS + self.round_trip_ms() + self.turn_ms(now_ms)
    }

    /// A vote takes a round trip and an fsync at each end, and so does the winner's first word.
    fn patience_ms(&self, now_ms: u64) -> u64 {
        let vote_ms = PATIENCE_MS + 2 * (self.round_trip_ms() + self.writer.fsync_ms(now_ms));
        (vote_ms << self.election.campaigns.min(MAX_DOUBLINGS)) + self.turn_ms(now_ms)
    }

    /// Slower once the leader has long been gone, since then loss is not what is wrong.
    fn repeat_ms(&self, now_ms: u64) -> u64 {
        let silence_ms = self.election.leader.map_or(0, |(_, heard_ms)| now_ms - heard_ms);
        REPEAT_MS + (silence_ms / 100).min(PATIENCE_MS)
    }
}

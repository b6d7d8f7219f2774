//! When to campaign.
//!
//! All voters time out together, and the first round of pre-votes sorts out who goes on: the one with
//! the longest log, and of those the lowest number. So nobody waits for the turn of a voter that is
//! dead or behind. If that round fails, later ones are staggered by number, so that votes seldom split.

use std::cmp::Reverse;

use raft::{
    StateRole,
    eraftpb::{self, MessageType},
};
use sb_host::Host;

use super::{Consensus, raft_id};
use crate::{Standing, log::Position};

/// Voters campaign when the leader has been silent for this long. Two such failovers and a slot fit in
/// a single's two seconds.
const TIMEOUT_MS: u64 = 200;
/// They wait longer by twice the longest that a leader has lately been busy, up to this much.
const MAX_ALLOWANCE_MS: u64 = 200;
/// A voter grants a pre-vote this long before its own timeout, since the first to time out may have
/// missed the leader's last heartbeat.
const WAVERING_MS: u64 = 60;
/// When voters take turns, each waits this much longer than the one before.
const STAGGER_MS: u64 = 30;
/// Requests for votes are repeated this often, in case they or their answers were lost.
const REPEAT_MS: u64 = 25;
/// A campaign that has not won after this long starts again.
const PATIENCE_MS: u64 = 120;
/// Patience doubles with each campaign in a row, up to this many times.
const MAX_DOUBLINGS: u32 = 3;
/// A voter with a slow disk or a bad link lets the others go first, by up to this much.
const MAX_HANDICAP_MS: u64 = 120;
/// Founders give the first of them this long to win, so that leaders begin where they were placed.
const FOUNDING_MS: u64 = 1_000;
/// After a pause, whatever queued up during it gets this long to arrive.
const GRACE_MS: u64 = 60;
/// A leader that is silent for this long has had a heartbeat lost or held up...
const MISSED_HEARTBEAT_MS: u64 = 85;
/// ...and its link is then watched closely for this long.
const WARY_FOR_MS: u64 = 500;

/// How far a replica has got since it last heard a leader, or voted for another.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Round {
    /// It has neither asked for a pre-vote nor given one.
    Waiting,
    /// It is asking for pre-votes for the first time.
    First,
    #[default]
    Later,
}

#[derive(Debug, Default)]
pub(super) struct Election {
    campaign_at_ms: u64,
    round: Round,
    /// Whether the replica could campaign at the last turn.
    is_eligible: bool,
    /// The last leader heard, and when.
    pub(super) leader: Option<(u16, u64)>,
    /// When its next heartbeat will be overdue.
    overdue_at_ms: Option<u64>,
    pub(super) wary_until_ms: u64,
    /// The term in which this replica last voted, for itself or another.
    voted_term: u64,
    /// Whether it has asked for votes since it last asked for pre-votes, with no leader to show for it.
    has_stood: bool,
    campaigns: u32,
    /// The present campaign's request, addressed to any one voter.
    request: Option<eraftpb::Message>,
    repeat_at_ms: u64,
}

impl Election {
    pub(super) fn wake_at_ms(&self) -> u64 {
        let campaign_at_ms = if self.is_eligible { self.campaign_at_ms } else { u64::MAX };
        let repeat_at_ms = if self.request.is_some() { self.repeat_at_ms } else { u64::MAX };
        campaign_at_ms.min(repeat_at_ms).min(self.overdue_at_ms.unwrap_or(u64::MAX))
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
        (self.repair.has_followed, self.loss_detector.has_served) = (true, true);
        (self.election.leader, self.election.overdue_at_ms) =
            (Some((leader, now_ms)), Some(now_ms + MISSED_HEARTBEAT_MS));
        (self.election.round, self.election.has_stood, self.election.campaigns) = (Round::Waiting, false, 0);
        self.election.campaign_at_ms = now_ms + self.timeout_ms(now_ms) + self.handicap_ms(now_ms);
    }

    /// The connection from the peer `number` has closed. If it led, its process has most likely ended.
    /// If not, the others still hear it and will refuse their pre-votes.
    pub(crate) fn lose_peer(&mut self, number: u16, now_ms: u64) {
        if self.leader() == Some(number) {
            self.desert_leader(now_ms, "it has hung up");
        }
    }

    /// Takes the leader for dead without waiting for its silence.
    pub(super) fn desert_leader(&mut self, now_ms: u64, why: &str) {
        if std::mem::replace(&mut self.raft.leader_id, raft::INVALID_ID) != raft::INVALID_ID {
            tracing::warn!(node = %self.config.id, "deserting the leader: {why}");
            self.election.campaign_at_ms = now_ms + self.handicap_ms(now_ms);
        }
    }

    /// Whether there is a leader that this replica would not help to depose.
    pub(super) fn is_loyal(&self, now_ms: u64) -> bool {
        let loyalty_ms = self.timeout_ms(now_ms) - WAVERING_MS;
        let is_fresh = self.election.leader.is_some_and(|(_, heard_ms)| now_ms < heard_ms + loyalty_ms);
        self.lead.is_some() || (self.leader().is_some() && is_fresh)
    }

    /// Takes a request for a pre-vote in the next term, and says whether `raft` is to answer it. In the
    /// first round, one of the two voters stands back for the other.
    pub(super) fn meet_rival(&mut self, number: u16, last: Position, now_ms: u64) -> bool {
        let (round, mine) = (self.election.round, self.log().last());
        let goes_first = match round {
            Round::Waiting => mine > last,
            Round::First if self.election.is_eligible => (mine, Reverse(self.me())) > (last, Reverse(number)),
            Round::First | Round::Later => return true,
        };
        if !goes_first {
            self.step_aside(0);
            let vote_ms = STAGGER_MS + 2 * (self.round_trip_ms() + self.writer.fsync_ms(now_ms));
            (self.election.round, self.election.campaign_at_ms) =
                (Round::Later, now_ms + vote_ms + self.turn_ms(now_ms));
        } else if round == Round::Waiting {
            self.election.campaign_at_ms =
                self.election.campaign_at_ms.min(now_ms + self.handicap_ms(now_ms));
        }
        !goes_first
    }

    pub(super) fn may_campaign(&self, now_ms: u64) -> bool {
        let first = self.members.voters.first().and_then(|first| self.peers.get(first));
        let first_is_loading = first
            .and_then(|peer| peer.recent_report(now_ms))
            .is_some_and(|report| report.standing == Standing::Loading);
        self.standing() == Standing::Good
            && self.members.voters.contains(&self.me())
            && !(self.is_founding() && (first_is_loading || !self.have_all_founders_begun()))
    }

    /// A founder's blank disk in a group that has been led then always means a loss.
    fn have_all_founders_begun(&self) -> bool {
        let report = |voter| self.peers.get(&voter)?.report.as_ref();
        self.other_voters().all(|voter| report(voter).is_some_and(|report| !report.answer.is_unused))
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
            self.election.campaign_at_ms = now_ms + self.timeout_ms(now_ms) + self.turn_ms(now_ms);
        }
        if self.lead.is_none() && self.raft.state == StateRole::Leader {
            (self.election.request, self.election.leader, self.election.campaigns) = (None, None, 0);
            self.election.has_stood = false;
            self.begin_lead(host);
        }
        if self.raft.vote != raft::INVALID_ID && self.election.voted_term != self.raft.term {
            self.election.voted_term = self.raft.term;
            self.election.repeat_at_ms = now_ms + self.repeat_ms(now_ms);
            // Those who voted for a candidate that is then silent time out together, as for a leader.
            let is_candidate = self.raft.vote == self.raft.id;
            self.election.has_stood = is_candidate;
            let turn_ms = if is_candidate { self.turn_ms(now_ms) } else { self.handicap_ms(now_ms) };
            self.election.round = if is_candidate { Round::Later } else { Round::Waiting };
            self.election.campaign_at_ms = now_ms + self.patience_ms(now_ms) + turn_ms;
        }
    }

    pub(super) fn advance_election(&mut self, host: &mut dyn Host) {
        let now_ms = host.uptime_ms();
        if self.election.overdue_at_ms.take_if(|at_ms| now_ms >= *at_ms).is_some() {
            (self.election.wary_until_ms, self.ping_at_ms) = (now_ms + WARY_FOR_MS, now_ms);
        }
        if self.lead.is_some() {
            return;
        }
        if self.leader().is_some_and(|leader| self.is_shunned(leader, now_ms)) {
            self.desert_leader(now_ms, "a majority has a bad link to it");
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
        self.election.campaign_at_ms = now_ms + self.patience_ms(now_ms) + self.turn_ms(now_ms);
        self.election.repeat_at_ms = now_ms + self.repeat_ms(now_ms);
        // A lone voter wins on the spot, and `raft` insists that a winner's log is durable.
        if self.members.voters.len() == 1 && self.unwritten_bytes() > 0 {
            return;
        }
        self.election.round = if self.election.round == Round::Waiting { Round::First } else { Round::Later };
        tracing::debug!(node = %self.config.id, last = ?self.log().last(), "campaigning");
        self.election.campaigns += u32::from(std::mem::take(&mut self.election.has_stood));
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
        // The last leader is most likely dead. But if it is not, it shares its turn with the next voter,
        // and their votes may split. So it is passed over only until this replica has asked for votes.
        let passed_over = leader.filter(|_| !self.election.has_stood && self.election.campaigns == 0);
        // One that says that it is rejoining will not use its turn. One that is silent here may.
        let report = |voter| self.peers.get(&voter)?.recent_report(now_ms).filter(|_| leader.is_some());
        let is_out = |voter| report(voter).is_some_and(|report| report.standing != Standing::Good);
        let rank = self
            .members
            .voters
            .range(..self.me())
            .filter(|&&voter| Some(voter) != passed_over && !is_out(voter))
            .count();
        rank as u64 * (STAGGER_MS + self.round_trip_ms()) + self.handicap_ms(now_ms)
    }

    fn handicap_ms(&self, now_ms: u64) -> u64 {
        let lags_ms = self.healthy_peers(now_ms).filter_map(|voter| self.reported_lag_ms(voter));
        let behind_ms = lags_ms.min().map_or(0, |least_ms| self.lag_ms(now_ms).saturating_sub(least_ms));
        behind_ms.min(MAX_HANDICAP_MS)
    }

    /// The gap between two heartbeats does not grow with distance, but a distant link is less even.
    pub(super) fn timeout_ms(&self, now_ms: u64) -> u64 {
        let reports = self.peers.values().filter_map(|peer| peer.recent_report(now_ms));
        let busy_ms = reports.map(|report| report.busy_ms).fold(self.busy.get(now_ms), u64::max);
        TIMEOUT_MS.max(TIMEOUT_MS / 2 + self.round_trip_ms())
            + busy_ms.saturating_mul(2).min(MAX_ALLOWANCE_MS)
    }

    /// A vote takes a round trip and an fsync at each end, and so does the winner's first word.
    fn patience_ms(&self, now_ms: u64) -> u64 {
        let vote_ms = PATIENCE_MS + 2 * (self.round_trip_ms() + self.writer.fsync_ms(now_ms));
        vote_ms << self.election.campaigns.min(MAX_DOUBLINGS)
    }

    /// Slower once the leader has long been gone, since then loss is not what is wrong.
    fn repeat_ms(&self, now_ms: u64) -> u64 {
        let silence_ms = self.election.leader.map_or(0, |(_, heard_ms)| now_ms - heard_ms);
        REPEAT_MS + (silence_ms / 100).min(PATIENCE_MS)
    }
}

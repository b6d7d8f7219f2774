//! What only a leader does: heartbeats, barriers, admissions, and handing the lead over.

use std::{collections::BTreeMap, mem};

use raft::{
    ProgressState,
    eraftpb::{self, MessageType},
};
use sb_host::{Channel, Host, Interest, Point};
use sb_protocol::NodeId;

use super::{Consensus, home::Calm, quorum::Quorum, raft_id};
use crate::{
    Barrier,
    log::{Payload, Position},
    message::{Home, Report},
};

pub(super) const HEARTBEAT_MS: u64 = 50;
/// While an entry, a digest or a barrier is overdue, heartbeats come this often: their answers reveal a loss.
const HURRIED_HEARTBEAT_MS: u64 = 15;
/// A hand-over that has not succeeded after this long is called off.
const HAND_OVER_TIMEOUT_MS: u64 = 400;
/// The most rounds of barriers under way. Later barriers gather for the next.
const MAX_BARRIER_ROUNDS: usize = 4;
/// Entries are not sent again sooner than this...
const REPEAT_AFTER_MS: u64 = 10;
/// ...after a follower that takes in so much could have acknowledged them, nor while its connection carries them.
const REPEAT_BYTES_PER_MS: u64 = 20_000;

#[derive(Debug)]
pub(super) struct Lead {
    /// The random number that it has begun with.
    pub(super) number: u64,
    pub(super) since_ms: u64,
    /// Since when some peer has been clearly fitter.
    pub(super) outdone_since_ms: Option<u64>,
    /// The commit index, and since when followers have said that they hold more without acknowledging it.
    pub(super) unacknowledged: Option<(u64, u64)>,
    pub(super) calm: Calm,
    /// The home before the hand-over that is under way, if that has changed it.
    pub(super) former_home: Option<Home>,
    /// The blank entry that opened the lead, or reopened it after a hand-over was called off.
    opening: Position,
    followers: BTreeMap<u16, Follower>,
    /// The last index that followers have been offered.
    offered: u64,
    /// The commit index that they have been told.
    announced: u64,
    barrier: Option<Barrier>,
    heartbeat_at_ms: u64,
    /// The commit index, the confirmed one and the barriers passed when any last moved or nothing waited, and when.
    progress: ([u64; 3], u64),
    barrier_rounds: u64,
    pub(super) quorum: Quorum,
    hand_over_until_ms: Option<u64>,
}

#[derive(Debug, Default)]
struct Follower {
    heard_at_ms: Option<u64>,
    /// An entry appended after its present incarnation was seen to have no floor.
    admission: Option<Position>,
    /// In the entries that this lead has sent to its present incarnation.
    interest: Interest,
    sent: Option<Sent>,
}

/// The last entries that a follower was sent.
#[derive(Debug, Clone, Copy)]
struct Sent {
    first_index: u64,
    at_ms: u64,
    /// How long the follower may take over them.
    allowance_ms: u64,
    /// It is 0 once the follower has rejected any.
    overdue_at_ms: u64,
}

impl Lead {
    /// When the follower last answered an entry or a heartbeat of this lead.
    pub(super) fn answered_ms(&self, number: u16) -> Option<u64> {
        self.followers.get(&number)?.heard_at_ms
    }

    pub(super) fn interest_in_entries_to(&self, number: u16) -> Option<&Interest> {
        Some(&self.followers.get(&number)?.interest)
    }

    /// When anything last moved, or nothing waited.
    pub(super) fn progressed_ms(&self) -> u64 {
        self.progress.1
    }

    pub(super) fn excuse_followers_until(&mut self, until_ms: u64) {
        self.quorum.check_at_ms = self.quorum.check_at_ms.max(until_ms);
        (self.outdone_since_ms, self.unacknowledged) = (None, None);
    }

    /// At every answer to a heartbeat, `raft` asks after the entries that are still on their way, or
    /// sends them again however large they are. That finds a loss, but must not be done too soon.
    pub(super) fn is_hasty_repeat(
        &mut self,
        host: &mut dyn Host,
        to: NodeId,
        message: &eraftpb::Message,
    ) -> bool {
        let (follower, now_ms) = (self.followers.entry(to.number).or_default(), host.uptime_ms());
        let Some(first) = message.entries.first() else {
            return message.msg_type == MessageType::MsgAppend
                && follower.sent.is_some_and(|it| now_ms < it.overdue_at_ms);
        };
        if let Some(sent) = follower.sent.filter(|it| it.first_index == first.index)
            && (now_ms < sent.overdue_at_ms || host.is_carrying(to, Channel::Replication, sent.at_ms))
        {
            return true;
        }
        let bytes: u64 = message.entries.iter().map(|entry| entry.data.len() as u64).sum();
        let allowance_ms = REPEAT_AFTER_MS + bytes / REPEAT_BYTES_PER_MS;
        follower.sent = Some(Sent {
            first_index: first.index,
            at_ms: now_ms,
            allowance_ms,
            overdue_at_ms: now_ms + allowance_ms,
        });
        false
    }
}

impl Consensus {
    pub(super) fn begin_lead(&mut self, host: &mut dyn Host) {
        tracing::info!(node = %self.config.id, term = self.raft.term, "elected");
        host.reach(Point::Elected);
        let (now_ms, opening) = (host.uptime_ms(), self.log().last());
        let number = host.random();
        self.lead = Some(Lead {
            number,
            since_ms: now_ms,
            outdone_since_ms: None,
            unacknowledged: None,
            calm: Calm::default(),
            former_home: None,
            opening,
            followers: BTreeMap::new(),
            offered: opening.index,
            announced: self.commit(),
            barrier: None,
            heartbeat_at_ms: now_ms,
            progress: ([0; 3], now_ms),
            barrier_rounds: 0,
            quorum: Quorum::due_at(now_ms + self.quorum_timeout_ms(now_ms) + self.writer.fsync_ms(now_ms)),
            hand_over_until_ms: None,
        });
        self.loss_detector.has_served = true;
        self.append(&Payload::Lead(number));
        // Nothing can be told before that entry is archived. `raft` has queued its blank entry alone, and would send
        // the next only a round trip later.
        self.raft.msgs.retain(|message| message.msg_type != MessageType::MsgAppend);
        self.raft.mut_prs().iter_mut().for_each(|(_, progress)| progress.resume());
        self.offer_entries();
    }

    /// The entry that opened the present lead, unless there is none or it is being handed over.
    pub(crate) fn opening(&self) -> Option<Position> {
        self.lead.as_ref().filter(|lead| lead.hand_over_until_ms.is_none()).map(|lead| lead.opening)
    }

    /// Appends an entry, which goes out with the next turn.
    pub(crate) fn append(&mut self, payload: &Payload) -> Position {
        assert!(self.lead.is_some(), "only a leader appends");
        assert!(self.raft.append_entry(&mut [payload.to_raft(Position::EMPTY)]), "`raft` was given no bound");
        self.absorb();
        self.log().last()
    }

    /// Asks that `barrier`, and with it all earlier ones, be confirmed.
    pub(crate) fn raise(&mut self, barrier: Barrier) {
        self.lead.as_mut().expect("only a leader raises barriers").barrier = Some(barrier);
        self.raise_for_archives(barrier);
    }

    /// The barriers that a majority has confirmed, each with the index that must be applied first.
    pub(crate) fn confirmed(&mut self) -> impl Iterator<Item = (Barrier, u64)> + use<> {
        let confirmed = mem::take(&mut self.raft.read_states);
        if let Some(lead) = &mut self.lead {
            lead.barrier_rounds += confirmed.len() as u64;
        }
        confirmed.into_iter().map(|read| {
            (Barrier(u64::from_le_bytes(read.request_ctx.try_into().expect("it is a barrier"))), read.index)
        })
    }

    pub(super) fn hear_follower(&mut self, number: u16, is_rejection: bool, now_ms: u64) {
        if let Some(lead) = &mut self.lead {
            let follower = lead.followers.entry(number).or_default();
            let was_silent =
                follower.heard_at_ms.replace(now_ms).is_none_or(|it| now_ms > it + 2 * HEARTBEAT_MS);
            match &mut follower.sent {
                Some(sent) if is_rejection => sent.overdue_at_ms = 0,
                // The heartbeats may have waited behind the entries, which have then only just arrived.
                Some(sent) if was_silent => sent.overdue_at_ms = now_ms + sent.allowance_ms,
                _ => {}
            }
        }
    }

    /// The peer has restarted, so what it acknowledged no longer counts.
    pub(super) fn forget_follower(&mut self, number: u16) {
        let Some(lead) = &mut self.lead else { return };
        lead.followers.remove(&number);
        let next_index = self.log().last().index + 1;
        if let Some(progress) = self.raft.mut_prs().get_mut(raft_id(number)) {
            *progress = raft::Progress::new(next_index, super::MAX_APPENDS_IN_FLIGHT);
        }
    }

    /// Acts on a member's report: admits it if it has restarted, and notices a fetched checkpoint.
    pub(super) fn tend_follower(&mut self, number: u16, report: &Report) {
        let last_index = self.log().last().index;
        let is_stranded = self.has_stranded(number);
        if self.opening().is_none() || !self.members.contains(number) {
            return;
        }
        if let Some(progress) = self.raft.mut_prs().get_mut(raft_id(number))
            && is_stranded
            && report.commit.index >= progress.next_idx
        {
            progress.become_probe();
            progress.next_idx = report.commit.index.min(last_index) + 1;
        }
        if !report.has_floor && self.admission(number).is_none() {
            let admission = self.append(&Payload::Blank);
            let lead = self.lead.as_mut().expect("it has an opening");
            lead.followers.entry(number).or_default().admission = Some(admission);
        }
    }

    pub(super) fn admission(&self, number: u16) -> Option<Position> {
        self.lead.as_ref()?.followers.get(&number)?.admission
    }

    /// Whether this leader has dropped entries that the peer needs.
    pub(super) fn has_stranded(&self, number: u16) -> bool {
        let progress = self.raft.prs().get(raft_id(number)).filter(|_| self.lead.is_some());
        progress.is_some_and(|progress| progress.next_idx <= self.log().base().index)
    }

    /// How much of this leader's log the member is known to have.
    pub(crate) fn matched(&self, number: u16) -> Option<u64> {
        self.lead.as_ref().and(self.raft.prs().get(raft_id(number))).map(|progress| progress.matched)
    }

    /// Stops taking proposals, and tells `successor` to campaign as soon as it has the whole log.
    pub(super) fn hand_over(&mut self, host: &mut dyn Host, successor: u16) {
        tracing::info!(node = %self.config.id, successor, "handing over");
        host.reach(Point::HandedOver);
        let until_ms = host.uptime_ms() + HAND_OVER_TIMEOUT_MS + 3 * self.round_trip_ms();
        self.lead.as_mut().expect("only a leader hands over").hand_over_until_ms = Some(until_ms);
        self.step_locally(MessageType::MsgTransferLeader, raft_id(successor), Vec::new());
        self.offer_entries();
        self.call_successor();
    }

    pub(super) fn lead_wake_at_ms(&self) -> Option<u64> {
        let lead = self.lead.as_ref()?;
        let regular_ms = lead.heartbeat_at_ms + HEARTBEAT_MS;
        if !self.awaits_followers() {
            return Some(regular_ms);
        }
        let overdue_ms = lead.heartbeat_at_ms.max(lead.progress.1 + self.round_trip_ms());
        Some(regular_ms.min(overdue_ms + HURRIED_HEARTBEAT_MS))
    }

    fn awaits_followers(&self) -> bool {
        self.confirmed_index() < self.log().last().index
            || self.raft.pending_read_count() > 0
            || self.raft.lead_transferee.is_some()
    }

    pub(super) fn advance_lead(&mut self, host: &mut dyn Host) {
        let now_ms = host.uptime_ms();
        let (commit, confirmed, awaited) = (self.commit(), self.confirmed_index(), self.awaits_followers());
        let (last_index, rounds) = (self.log().last().index, self.raft.pending_read_count());
        let Some(lead) = &mut self.lead else { return };
        let is_idle = rounds == 0 && confirmed >= lead.offered;
        if !awaited || is_idle || lead.progress.0 != [commit, confirmed, lead.barrier_rounds] {
            lead.progress = ([commit, confirmed, lead.barrier_rounds], now_ms);
        }
        let has_committed = mem::replace(&mut lead.announced, commit) < commit;
        let has_news = mem::replace(&mut lead.offered, last_index) < last_index;
        let barrier = lead.barrier.take_if(|_| rounds < MAX_BARRIER_ROUNDS);
        // A barrier is confirmed by a heartbeat. But a lone voter needs none, and its learners still do.
        if barrier.is_some() && self.members.voters.len() > 1 {
            lead.heartbeat_at_ms = now_ms;
        }
        if has_committed {
            self.other_voters().for_each(|voter| self.send_progress(host, voter));
        }
        if has_news {
            self.offer_entries();
        }
        if let Some(Barrier(number)) = barrier {
            let context = eraftpb::Entry { data: number.to_le_bytes().to_vec().into(), ..Default::default() };
            self.step_locally(MessageType::MsgReadIndex, self.raft.id, vec![context]);
        }
        if self.lead_wake_at_ms().is_some_and(|due_ms| now_ms >= due_ms) {
            self.beat(now_ms);
        }
        self.check_quorum(host);
    }

    fn offer_entries(&mut self) {
        let (me, last_index) = (self.me(), self.log().last().index);
        for number in self.members.all().filter(|&number| number != me) {
            let mut offered = 0;
            while let Some(progress) = self.raft.prs().get(raft_id(number))
                && (offered < progress.next_idx && progress.next_idx <= last_index)
                && (offered == 0 || progress.state == ProgressState::Replicate)
            {
                offered = progress.next_idx;
                self.raft.send_append(raft_id(number));
            }
        }
    }

    pub(super) fn beat(&mut self, now_ms: u64) {
        let lead = self.lead.as_mut().expect("only a leader beats");
        lead.heartbeat_at_ms = now_ms;
        if lead.hand_over_until_ms.take_if(|until_ms| now_ms >= *until_ms).is_some() {
            lead.since_ms = now_ms;
            if let Some(home) = lead.former_home.take() {
                self.change_home(home);
            }
            self.raft.abort_leader_transfer();
            let opening = self.append(&Payload::Blank);
            self.lead.as_mut().expect("it still leads").opening = opening;
        }
        self.raft.bcast_heartbeat();
        self.call_successor();
    }

    /// `raft` would wait to hear that the successor has the whole log, which costs a slow leader one
    /// more of its slow round trips. This call follows the last entry, and counts only once that is there.
    fn call_successor(&mut self) {
        let Some(to) = self.raft.lead_transferee else { return };
        let (term, Position { term: log_term, index }) = (self.raft.term, self.log().last());
        let msg_type = MessageType::MsgTimeoutNow;
        self.raft.msgs.push(eraftpb::Message { msg_type, to, term, log_term, index, ..Default::default() });
    }

    fn step_locally(&mut self, msg_type: MessageType, from: u64, entries: Vec<eraftpb::Entry>) {
        let message = eraftpb::Message { msg_type, from, entries: entries.into(), ..Default::default() };
        self.raft.step(message).expect("`raft` refuses only proposals");
    }
}

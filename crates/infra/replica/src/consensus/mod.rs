//! Agreement on the log: `raft`, and all that is built around it.
//!
//! `raft` is never ticked. Its timers are kept here in milliseconds, so it uses no randomness, a
//! pause cannot turn into a burst of ticks, and an idle replica sleeps until its next deadline.

mod archiving;
mod currency;
mod current_disk;
mod divergence;
mod election;
pub(crate) mod fitness;
mod gossip;
mod home;
mod hung_disks;
mod lead;
mod loss;
mod members;
mod outbox;
mod quorum;
mod rejoin;
mod repair;
mod sources;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use raft::{
    Raft, RaftLog, StateRole,
    eraftpb::{self, MessageType},
};
use sb_host::{Disk, Host, Point};
use sb_protocol::sabotage::Bug;

pub use self::archiving::{Continuity, Stretch};
pub(crate) use self::current_disk::Durable;
use self::{
    archiving::Archiving, divergence::Comparisons, election::Election, lead::Lead, loss::LossDetector,
    outbox::Outbox, rejoin::Floor, repair::Repair,
};
use crate::{
    Membership, ReplicaConfig, Standing,
    archival::Archival,
    archive::End,
    clock::Clock,
    lineage::Lineage,
    log::{Entry, Log, Payload, Position, SnapshotMeta},
    message::{Home, Incarnation, Message, RaftMessage},
    peer::Peer,
    probe::Evidence,
    samples::Peak,
    wal::{Recovered, Writer, Written},
};

/// The most appends that a follower may leave unacknowledged.
const MAX_APPENDS_IN_FLIGHT: usize = 64;
/// A follower takes no more entries while it has this much that is not yet durable or applied.
const MAX_BACKLOG_BYTES: u64 = 512 << 20;
/// A turn that comes this late follows a pause, during which messages may have queued up.
const LATE_MS: u64 = 50;
/// A leader that was later than this was frozen, and not busy.
const MAX_BUSY_MS: u64 = 400;

/// One for each member or archive, in a list that every turn makes anew.
type Few<T> = smallvec::SmallVec<[T; 5]>;

/// How the machine stands, as far as consensus cares.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Local {
    /// `Loading`, `Fetching` or `Diverged` while there is no machine.
    pub(crate) absence: Option<Standing>,
    pub(crate) applied: u64,
    /// That of the machine and its store, if there is a machine.
    pub(crate) digest: Option<u64>,
    /// Where the disk's checkpoint is.
    pub(crate) checkpoint: End,
    /// Whether it has yet to fetch or to mend some of that.
    pub(crate) lacks_frames: bool,
}

/// One replica's part in agreeing on the log.
pub(crate) struct Consensus {
    config: ReplicaConfig,
    incarnation: Incarnation,
    raft: Raft<Log>,
    writer: Writer,
    outbox: Outbox,
    /// The last membership known to be committed.
    members: Membership,
    /// The leads that wrote the committed log.
    lineage: Lineage,
    /// What the committed log says about the archives.
    archival: Archival,
    peers: BTreeMap<u16, Peer>,
    clock: Clock,
    local: Local,
    /// `None` until the replica knows what it may have forgotten.
    floor: Option<Floor>,
    /// Whether it knows that its disk is the one that it [last had](current_disk).
    is_disk_current: bool,
    /// The uptime and the wall clock at the last look. Either leaps if the machine is put back from a snapshot.
    clocks_ms: Option<[u64; 2]>,
    evidence: Evidence,
    loss_detector: LossDetector,
    repair: Repair,
    comparisons: Comparisons,
    archiving: Archiving,
    election: Election,
    lead: Option<Lead>,
    home: Home,
    /// Whether, since the machine was loaded, it has once applied all that was committed.
    has_caught_up: bool,
    currency: currency::Currency,
    /// The only learners that it makes voters as leader, if there is such a limit.
    promotable: Option<BTreeSet<u16>>,
    /// The peers that the operator has told it to ignore, and until when.
    ignored_until_ms: BTreeMap<u16, u64>,
    /// Whether a peer has said that this replica was removed.
    is_retired: bool,
    /// Whether a peer has shown that an override gave up part of this log.
    pub(crate) is_given_up: bool,
    /// Entries up to this index are no longer to be had from the log of those who would send them.
    dropped_up_to: u64,
    ping_at_ms: u64,
    turn_at_ms: u64,
    /// When the last turn asked for the next one.
    wake_at_ms: u64,
    /// The process read its messages for this turn no later than this, unless it was held up.
    pub(crate) read_by_ms: u64,
    /// Whether it led at the end of that turn.
    was_leading: bool,
    /// How late its turns have come while it led.
    busy: Peak,
    stalled_ms_per_s: u64,
}

/// `raft` reserves the id 0.
fn raft_id(number: u16) -> u64 {
    u64::from(number) + 1
}

fn number_of(raft_id: u64) -> Option<u16> {
    u16::try_from(raft_id.checked_sub(1)?).ok()
}

/// Where the sender's log ends, in a request for a vote or a call to take over.
fn position_in(message: &eraftpb::Message) -> Position {
    Position { term: message.log_term, index: message.index }
}

fn no_logger() -> slog::Logger {
    slog::Logger::root(slog::Discard, slog::o!())
}

impl Consensus {
    /// A new incarnation that knows nothing, and must be left alone until [`start`](Self::start).
    pub(crate) fn new(config: ReplicaConfig, disk: Arc<dyn Disk>, host: &mut dyn Host) -> Self {
        let raft_config = raft::Config {
            pre_vote: true,
            skip_bcast_commit: true,
            max_size_per_msg: config.message_bytes,
            max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
            ..raft::Config::new(raft_id(config.id.number))
        };
        Self {
            incarnation: host.random().max(1),
            raft: Raft::new(&raft_config, Log::default(), &no_logger()).expect("the settings are valid"),
            writer: Writer::new(disk, &config),
            outbox: Outbox::default(),
            members: Membership::default(),
            lineage: Lineage::default(),
            archival: Archival::default(),
            peers: BTreeMap::new(),
            clock: Clock::new(host),
            local: Local {
                absence: Some(Standing::Loading),
                applied: 0,
                digest: None,
                checkpoint: End::default(),
                lacks_frames: false,
            },
            floor: None,
            is_disk_current: false,
            clocks_ms: None,
            evidence: Evidence::default(),
            loss_detector: LossDetector::default(),
            repair: Repair::default(),
            comparisons: Comparisons::default(),
            archiving: Archiving::default(),
            election: Election::default(),
            lead: None,
            home: Home::default(),
            has_caught_up: false,
            currency: Default::default(),
            promotable: None,
            ignored_until_ms: BTreeMap::new(),
            is_retired: false,
            is_given_up: false,
            dropped_up_to: 0,
            ping_at_ms: 0,
            turn_at_ms: host.uptime_ms(),
            wake_at_ms: u64::MAX,
            read_by_ms: u64::MAX,
            was_leading: false,
            busy: Peak::default(),
            stalled_ms_per_s: 0,
            config,
        }
    }

    /// Begins with what the disk holds: the log's segments, and a checkpoint at `snapshot_meta`.
    pub(crate) fn start(
        &mut self,
        host: &mut dyn Host,
        snapshot_meta: &SnapshotMeta,
        local: Local,
        recovered: Recovered,
    ) {
        self.local = local;
        let Recovered { summary, entries, receipted, segments, is_damaged } = recovered;
        self.writer.inherit(segments);
        // Entries with no receipt go into the first batch again, before which nothing is acknowledged.
        entries.inserted_after(receipted).for_each(|entry| self.writer.append(entry.clone()));
        self.writer.summarize();
        (self.raft.term, self.raft.vote) = (summary.term, summary.vote);
        self.evidence = summary.evidence;
        self.replace_log(entries.log_up_to(snapshot_meta.position), snapshot_meta);
        self.rebuild_log(entries, &summary);
        if self.claimed_last() == Position::FOUNDED {
            self.loss_detector.begun_batch = self.writer.latest();
        }
        if is_damaged || self.repair.claim.is_some() {
            tracing::warn!(node = %self.config.id, "the log is damaged");
            host.reach(Point::DamageFound);
        }
        self.compare_with_memento(host, is_damaged || self.repair.claim.is_some());
        if Bug::VoteOnOldDisk.is_planted() && !self.is_unused() {
            self.trust_disk();
        }
        self.probe(host);
        self.wake_at_ms = host.uptime_ms();
    }

    /// Notes that the store now holds a peer's checkpoint at `snapshot_meta`.
    pub(crate) fn adopt_checkpoint(&mut self, snapshot_meta: &SnapshotMeta) {
        self.forget_stranding();
        if self.log().passes_through(snapshot_meta.position) {
            self.raft.raft_log.commit_to(snapshot_meta.position.index);
        } else if snapshot_meta.position.index > self.commit() {
            self.replace_log(Log::starting_after(snapshot_meta.position), snapshot_meta);
        }
        self.absorb();
    }

    /// Takes a log that ends at `snapshot_meta`.
    fn replace_log(&mut self, log: Log, snapshot_meta: &SnapshotMeta) {
        self.raft.raft_log = RaftLog::new(log, no_logger());
        self.raft.raft_log.committed = snapshot_meta.position.index;
        self.raft.raft_log.applied = snapshot_meta.position.index;
        (self.lineage, self.archival) = (snapshot_meta.lineage.clone(), snapshot_meta.archival.clone());
        self.set_members(snapshot_meta.members.clone());
        self.extend_trail();
        self.step_aside(snapshot_meta.position.term);
    }

    /// Stops leading or campaigning, and moves on to `term` if that is later.
    fn step_aside(&mut self, term: u64) {
        if term > self.raft.term || self.raft.state != StateRole::Follower {
            self.raft.become_follower(term.max(self.raft.term), raft::INVALID_ID);
        }
        self.lead = None;
    }

    pub(crate) fn receive(&mut self, host: &mut dyn Host, from: u16, message: Message) {
        match message {
            Message::Ping(ping) => self.answer_ping(host, from, ping),
            _ if self.members.retired.contains(&from) => {}
            Message::Pong(pong) if !pong.is_sound() => {}
            Message::Pong(pong) => self.hear_pong(host, from, &pong),
            Message::Raft { from: sender, to, sent_ms, unread_ms, digest, message } => {
                if self.recognizes(host, from, sender) && to == self.incarnation {
                    let now_ms = host.uptime_ms();
                    // Neither a long turn of the sender's nor one of this process shows that a ping was lost.
                    let spoke_ms = now_ms.min(self.read_by_ms).saturating_sub(unread_ms);
                    let is_news = self.peers.get_mut(&from).is_some_and(|it| it.is_newest(sent_ms, spoke_ms));
                    self.hear_digest(from, digest, now_ms);
                    if self.may_work_with(from) {
                        self.step(host, from, message, is_news);
                    }
                }
            }
            Message::Progress { from: sender, to, commit, digest } => {
                if self.recognizes(host, from, sender) && to == self.incarnation {
                    self.hear_digest(from, digest, host.uptime_ms());
                    self.hear_commit(from, commit);
                }
            }
            Message::WantEntries(wanted) => self.serve_entries(host, from, wanted),
            Message::Entries { wanted, entries } => {
                self.hear_start_of_tail(host, from, wanted, &entries);
                self.hear_entries(host, from, wanted, entries);
            }
            Message::Transfer(_) | Message::SoughtBy(_) => unreachable!("the replica passes these elsewhere"),
        }
    }

    /// A message that others have overtaken `is_news` of nothing: its sender may be long dead.
    fn step(&mut self, host: &mut dyn Host, from: u16, message: RaftMessage, is_news: bool) {
        let Some(message) = message.into_raft(raft_id(from), self.raft.id) else { return };
        let now_ms = host.uptime_ms();
        if !self.admits(&message, now_ms) {
            return;
        }
        let (kind, term, is_rejection) = (message.msg_type, message.term, message.reject);
        let is_from_leader = matches!(kind, MessageType::MsgAppend | MessageType::MsgHeartbeat);
        if is_from_leader && !is_news && self.leader() != Some(from) {
            return;
        }
        if term == self.raft.term && self.is_shunned(from, now_ms) {
            return self.desert_leader(now_ms, "a majority has a bad link to it");
        }
        if kind == MessageType::MsgRequestPreVote
            && term == self.raft.term + 1
            && !self.meet_rival(from, position_in(&message), now_ms)
        {
            return;
        }
        self.raft.step(message).expect("`raft` refuses only proposals");
        self.absorb();
        if term == self.raft.term {
            match kind {
                _ if is_from_leader && is_news => self.hear_leader(from, now_ms),
                MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
                    self.hear_follower(from, is_rejection, now_ms);
                }
                _ => {}
            }
        }
        self.notice_role(host);
    }

    /// Whether `raft` may see the message.
    fn admits(&self, message: &eraftpb::Message, now_ms: u64) -> bool {
        let Some(floor) = self.floor.as_ref().filter(|_| !self.is_retired) else { return false };
        let (position, last_index) = (position_in(message), self.log().last().index);
        match message.msg_type {
            _ if self.is_bid_of_retired(message) => false,
            MessageType::MsgRequestPreVote => floor.admits(position) && !self.is_loyal(now_ms),
            MessageType::MsgRequestVote => floor.admits(position),
            // A leader that hears no majority names no position. One that hands over does, as in the next arm.
            MessageType::MsgTimeoutNow if position == Position::EMPTY => {
                self.may_campaign(now_ms) && self.can_do_without(message.from, now_ms)
            }
            MessageType::MsgTimeoutNow => self.may_campaign(now_ms) && self.log().last() >= position,
            MessageType::MsgAppend => {
                let done = self.local.applied.min(self.raft.raft_log.persisted);
                self.log().bytes_after(done) < MAX_BACKLOG_BYTES
            }
            MessageType::MsgHeartbeat => message.commit <= last_index || message.term < self.raft.term,
            MessageType::MsgAppendResponse => message.index <= last_index || message.term > self.raft.term,
            _ => true,
        }
    }

    /// Takes what `raft` has appended into the log, and acts on memberships that it has committed.
    fn absorb(&mut self) {
        let raft_log = &mut self.raft.r.raft_log;
        if let Some(newest) = raft_log.unstable.entries.last() {
            let (index, term) = (newest.index, newest.term);
            for fresh in &raft_log.unstable.entries {
                let previous = raft_log.store.position(fresh.index - 1).expect("the log has no gaps");
                let position = Position { term: fresh.term, index: fresh.index };
                let entry =
                    Entry { position, previous_term: previous.term, payload: Payload::from_raft(fresh) };
                raft_log.store.put(entry.clone());
                self.writer.append(entry);
            }
            raft_log.stable_entries(index, term);
        }
        self.adopt_committed();
        self.notice_progress();
    }

    /// Commits `entries`, which follow the last that is committed, in place of any others at their indexes.
    fn take_as_committed<'a>(&mut self, entries: impl IntoIterator<Item = &'a Entry>) {
        for entry in entries {
            let (index, raft_log) = (entry.position.index, &mut self.raft.raft_log);
            // Another history may have used the same position.
            if raft_log.store.get(index) != Some(entry) {
                raft_log.append(&[entry.payload.to_raft(entry.position)]);
                raft_log.persisted = raft_log.persisted.min(index - 1);
            }
            raft_log.commit_to(index);
            self.absorb();
        }
        self.step_aside(self.log().last().term);
    }

    /// Drops all that it knows of its peers.
    fn forget_peers(&mut self) {
        self.discard_messages();
        self.forget_comparisons();
        self.forget_stranding();
        self.peers.clear();
    }

    /// Does all that is due.
    pub(crate) fn advance(&mut self, host: &mut dyn Host, local: Local) {
        let now_ms = host.uptime_ms();
        (self.local, self.turn_at_ms, self.stalled_ms_per_s) = (local, now_ms, host.stalled_ms_per_s());
        self.note_own_digest(now_ms);
        self.has_caught_up = local.absence.is_none()
            && (self.has_caught_up || (self.has_floor_on_disk() && local.applied >= self.commit()));
        let late_ms = now_ms.saturating_sub(self.wake_at_ms);
        if late_ms > LATE_MS {
            self.forgive_silence(now_ms);
        }
        if self.was_leading && late_ms <= MAX_BUSY_MS {
            self.busy.push(late_ms, now_ms);
        }
        if now_ms >= self.ping_at_ms {
            self.adjust_clock(host, now_ms);
            self.ping_all(host);
            self.compact(host);
            self.fetch_start_of_tail(host);
            self.follow_stateless_peer(host);
            self.repair_log(host);
            self.watch_for_loss(host);
            self.promote_learner();
            self.consider_fitness(host);
            self.watch_home(host.uptime_ms());
        }
        self.advance_election(host);
        self.log_for_archives(host);
        self.advance_lead(host);
        self.flush(host);
        let archives_at_ms = self.advance_archiving(host);
        let role_at_ms = self.lead_wake_at_ms().unwrap_or_else(|| self.election.wake_at_ms());
        self.wake_at_ms = self.ping_at_ms.min(role_at_ms).min(archives_at_ms).max(now_ms);
        self.was_leading = self.lead.is_some();
    }

    pub(crate) fn wake_at_ms(&self) -> u64 {
        self.wake_at_ms
    }

    /// The uptime at the last turn.
    pub(crate) fn turn_at_ms(&self) -> u64 {
        self.turn_at_ms
    }

    pub(crate) fn durable_index(&self) -> u64 {
        self.raft.raft_log.persisted
    }

    /// Notes that a batch is durable.
    pub(crate) fn written(&mut self, host: &mut dyn Host, written: Written) {
        let durable = self.writer.written(host, written);
        self.raft.on_persist_entries(durable.last.index, durable.last.term);
        self.absorb();
        self.leave_memento(host, durable);
    }

    /// Drops the entries that every member's checkpoint covers and the archives have, and any beyond the bounds.
    fn compact(&mut self, host: &mut dyn Host) {
        // A checkpoint that has not been loaded may be damaged, and these entries the only other copy of it.
        if self.local.absence.is_some() {
            return;
        }
        let checkpoints = self.members.all().filter(|&number| number != self.me()).map(|number| {
            self.peers
                .get(&number)
                .and_then(|peer| peer.report.as_ref())
                .map_or(0, |report| report.checkpoint)
        });
        let needed = checkpoints.min().unwrap_or(u64::MAX);
        let limit = self.local.checkpoint.index().min(self.raft.raft_log.persisted);
        let archived = if self.archival.end.is_hashed() { self.dispensable_index() } else { limit };
        let log = &mut self.raft.raft_log.store;
        log.compact(needed, limit.min(archived), self.config.retained_log_bytes);
        log.compact(0, limit, self.config.unarchived_log_bytes);
        self.writer.remove_up_to(host, self.log().base().index);
    }

    fn me(&self) -> u16 {
        self.config.id.number
    }

    pub(crate) fn log(&self) -> &Log {
        self.raft.store()
    }

    pub(crate) fn commit(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub(crate) fn term(&self) -> u64 {
        self.raft.term
    }

    pub(crate) fn members(&self) -> &Membership {
        &self.members
    }

    pub(crate) fn peers(&self) -> &BTreeMap<u16, Peer> {
        &self.peers
    }

    /// Whether only a peer's checkpoint can bring this replica further.
    pub(crate) fn is_stranded(&self) -> bool {
        self.commit() < self.dropped_up_to
    }

    /// Waits to be told again, since the leader may have changed.
    pub(crate) fn forget_stranding(&mut self) {
        self.dropped_up_to = 0;
    }

    /// Whether the log holds everything since the group was founded.
    pub(crate) fn has_whole_log(&self) -> bool {
        self.log().base() == Position::FOUNDED && self.repair.claim.is_none()
    }

    /// The bytes of log that are not yet on this replica's disk.
    pub(crate) fn unwritten_bytes(&self) -> u64 {
        self.log().bytes_after(self.raft.raft_log.persisted)
    }
}

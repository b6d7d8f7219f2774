//! What replicas of one group say to each other.

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use sb_host::{Channel, Host};
use sb_protocol::{NodeId, wire};
use sb_store::FrameRange;
use serde::{Deserialize, Serialize};

use crate::{
    Mark, Standing,
    log::{Entry, Payload, Position},
    probe::Answer,
};

/// A random number that names one run of a replica's process, or its rest once it has begun anew. Never 0.
pub(crate) type Incarnation = u64;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Asks for a [`Pong`].
    Ping(Ping),
    Pong(Box<Pong>),
    /// Raft, between two incarnations and no others.
    Raft {
        from: Incarnation,
        to: Incarnation,
        /// The sender's uptime.
        sent_ms: u64,
        /// For at least how long it had then been too busy to read what it was sent.
        unread_ms: u64,
        digest: Option<Digest>,
        message: RaftMessage,
    },
    /// Asks for the entry at this position and some before it.
    WantEntries(Position),
    /// Newest first; empty if the sender lacks the one that was wanted.
    Entries {
        wanted: Position,
        entries: Vec<Entry>,
    },
    /// About checkpoints.
    Transfer(Transfer),
    /// From a leader that has committed more, or to one from a follower that has applied more. It is not answered.
    Progress {
        from: Incarnation,
        to: Incarnation,
        commit: Position,
        digest: Option<Digest>,
    },
    /// From format 12, to a leader: this caller is looking for it.
    SoughtBy(NodeId),
}

impl Message {
    pub(crate) fn encode(&self) -> Bytes {
        wire::encode(self).into()
    }

    /// Sends it to replica `to` of the group that `from` belongs to.
    pub(crate) fn send(&self, host: &mut dyn Host, from: NodeId, to: u16) {
        host.send(NodeId { number: to, ..from }, Channel::Replication, self.encode());
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Ping {
    pub(crate) from: Incarnation,
    /// Counts the sender's pings to this peer.
    pub(crate) number: u64,
    /// The sender's uptime.
    pub(crate) sent_ms: u64,
    /// The sender's [`Report::mark`], so that the answer can say if there are two histories.
    pub(crate) mark: Option<Mark>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Pong {
    pub(crate) from: Incarnation,
    pub(crate) ping: Ping,
    /// The sender's steady clock.
    pub(crate) clock_ms: i64,
    /// How far that is ahead of the group's time, once it has heard every voter's clock.
    pub(crate) clock_ahead_ms: Option<i64>,
    /// Whether its wall clock has been set, and the steady one is still on its way there.
    pub(crate) is_clock_leaning: bool,
    /// How far the steady one is about to step, or 0.
    pub(crate) foreseen_step_ms: i64,
    pub(crate) report: Report,
    pub(crate) digest: Option<Digest>,
    /// Whether a recovery has given up part of the asker's committed log.
    pub(crate) is_given_up: bool,
    /// From a leader: this entry was committed after the asker's start, and without it.
    pub(crate) admitted_at: Option<Position>,
    /// From a leader: the asker needs entries up to this index, which the leader no longer has.
    pub(crate) dropped_up_to: Option<u64>,
}

impl Pong {
    /// Whether its terms leave room for another election.
    pub(crate) fn is_sound(&self) -> bool {
        let admitted_term = self.admitted_at.map_or(0, |position| position.term);
        let Answer { term, last, .. } = self.report.answer;
        term.max(last.term).max(admitted_term) < MAX_COUNT
    }
}

/// How a replica stands.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(crate) answer: Answer,
    /// Where its log ends, without any part that damage has cut off.
    pub(crate) last_index: u64,
    /// See [`crate::ReplicaStatus::sound_end`].
    pub(crate) sound_end: Position,
    /// How much of its log it knows to be committed.
    pub(crate) commit: Position,
    /// The same, with the lead that wrote it.
    pub(crate) mark: Option<Mark>,
    /// The highest index that its log says was archived.
    pub(crate) once_archived: u64,
    /// The index of its last checkpoint.
    pub(crate) checkpoint: u64,
    pub(crate) standing: Standing,
    pub(crate) has_floor: bool,
    pub(crate) is_elected: bool,
    pub(crate) fsync_ms: u64,
    /// About how long a commit would take if it led.
    pub(crate) lag_ms: u64,
    /// The longest that work has lately kept it from its heartbeats while it led.
    pub(crate) busy_ms: u64,
    /// Its leader, if their link is bad while those to a majority are good.
    pub(crate) doubted_leader: Option<u16>,
    pub(crate) home: Home,
    /// Whether it has applied nearly all that it knows to be committed.
    pub(crate) keeps_up: bool,
}

/// Those of `raft`'s messages and fields that this crate lets onto the network.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    kind: u8,
    term: u64,
    previous: Position,
    commit: Position,
    /// The hint of a rejection.
    rejected: Option<u64>,
    context: Bytes,
    /// The entries after `previous`, each with its term.
    entries: Vec<(u64, Payload)>,
}

/// A message's `kind` is its place in this list.
const KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

/// No real term or index comes near this, and arithmetic below it cannot overflow.
const MAX_COUNT: u64 = 1 << 62;

impl RaftMessage {
    pub(crate) fn from_raft(message: &eraftpb::Message) -> Self {
        let kind = KINDS.iter().position(|kind| *kind == message.msg_type);
        Self {
            kind: kind.expect("`raft` is asked for nothing that sends another kind") as u8,
            term: message.term,
            previous: Position { term: message.log_term, index: message.index },
            commit: Position { term: message.commit_term, index: message.commit },
            rejected: message.reject.then_some(message.reject_hint),
            context: message.context.clone(),
            entries: message.entries.iter().map(|entry| (entry.term, Payload::from_raft(entry))).collect(),
        }
    }

    /// `raft` takes term 0 to match any index that its log lacks.
    fn is_sound_if_append(&self) -> bool {
        KINDS.get(usize::from(self.kind)) != Some(&MessageType::MsgAppend)
            || (self.previous.term != 0 || self.previous.index == 0)
                && self.entries.iter().all(|(term, _)| *term != 0)
    }

    /// `None` if no replica could have sent it.
    pub(crate) fn into_raft(self, from: u64, to: u64) -> Option<eraftpb::Message> {
        let is_sound = (1..MAX_COUNT).contains(&self.term)
            && self.previous.index.max(self.rejected.unwrap_or(0)) < MAX_COUNT
            && self.is_sound_if_append();
        let msg_type = *KINDS.get(usize::from(self.kind)).filter(|_| is_sound)?;
        let entries = self.entries.iter().zip(self.previous.index + 1..);
        Some(eraftpb::Message {
            msg_type,
            from,
            to,
            term: self.term,
            log_term: self.previous.term,
            index: self.previous.index,
            commit: self.commit.index,
            commit_term: self.commit.term,
            reject: self.rejected.is_some(),
            reject_hint: self.rejected.unwrap_or(0),
            entries: entries
                .map(|((term, payload), index)| payload.to_raft(Position { term: *term, index }))
                .collect(),
            context: self.context,
            ..Default::default()
        })
    }
}

/// What a replica says of its state. A digest is running, so states that differ once always will.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Digest {
    /// An entry that the sender has applied, usually its last.
    pub(crate) index: u64,
    /// The digest of the machine and its store after it.
    pub(crate) value: u64,
    /// The sender knows that a majority had the same state as itself up to this index.
    pub(crate) confirmed: u64,
    pub(crate) archived: Archived,
}

/// What a replica tells its peers about the archives.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Archived {
    pub(crate) index: u64,
    /// From a leader: its followers are to ship too, since it may be the only one that the archives do not hear.
    pub(crate) is_help_wanted: bool,
}

/// Which replica is to lead when all are well. Of two, the greater is the newer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Home {
    /// The term whose leader last changed this, and how often it has.
    pub(crate) term: u64,
    pub(crate) changes: u32,
    pub(crate) number: u16,
    /// How often the lead has lately been given back to it.
    pub(crate) returns: u8,
}

/// A request for part of a checkpoint, or its answer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Transfer {
    /// Asks for the newest checkpoint.
    WantManifest,
    /// Offers it.
    Manifest {
        /// Encoded, with only the first piece of its head.
        manifest: Bytes,
        /// The length of the whole head.
        head_bytes: u64,
    },
    /// Asks for a piece of a checkpoint's head.
    WantHead {
        /// The checkpoint's.
        index: u64,
        /// Where the piece begins.
        offset: u64,
    },
    /// The answer to that.
    Head {
        /// The checkpoint's.
        index: u64,
        /// Where the piece begins.
        offset: u64,
        /// Empty if the sender no longer has it.
        piece: Bytes,
    },
    /// Asks for frames.
    WantRange(FrameRange),
    /// The frames from the range's start: all, some, or none if the sender lacks the first.
    Range(FrameRange, Bytes),
}

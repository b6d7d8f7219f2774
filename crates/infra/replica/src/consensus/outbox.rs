//! The one place that enforces "on disk before it is sent".

use std::mem;

use raft::eraftpb::{self, MessageType};
use sb_host::{Channel, Host};
use sb_protocol::{NodeId, sabotage::Bug};

use super::{Consensus, number_of};
use crate::{
    message::{Incarnation, Message, RaftMessage},
    wal::{BatchNumber, Summary},
};

/// The most messages that wait for the disk. More are dropped, as the network might drop them.
const MAX_HELD: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct Outbox {
    held: Vec<Held>,
    /// The term and the vote, as of the last flush.
    ballot: (u64, u64),
    /// The batch that makes them durable.
    ballot_batch: BatchNumber,
}

#[derive(Debug)]
struct Held {
    until: BatchNumber,
    message: eraftpb::Message,
}

impl Outbox {
    fn hold(&mut self, until: BatchNumber, message: eraftpb::Message) {
        let repeats = |held: &&mut Held| {
            let earlier = &held.message;
            (held.until, earlier.to, earlier.term) == (until, message.to, message.term)
                && is_acknowledgement(earlier)
                && is_acknowledgement(&message)
        };
        if let Some(held) = self.held.iter_mut().find(repeats) {
            held.message.index = held.message.index.max(message.index);
        } else if self.held.len() < MAX_HELD {
            self.held.push(Held { until, message });
        }
    }
}

fn is_acknowledgement(message: &eraftpb::Message) -> bool {
    message.msg_type == MessageType::MsgAppendResponse && !message.reject
}

impl Consensus {
    /// Starts the next write, and sends every message that the disk already bears out.
    pub(super) fn flush(&mut self, host: &mut dyn Host) {
        let ballot = (self.raft.term, self.raft.vote);
        if ballot != self.outbox.ballot {
            self.writer.summarize();
            (self.outbox.ballot, self.outbox.ballot_batch) = (ballot, self.writer.latest());
        }
        if Bug::AcknowledgeBeforeFsync.is_planted() {
            let last = self.log().last();
            self.raft.on_persist_entries(last.index, last.term);
            self.absorb();
        }
        for message in mem::take(&mut self.raft.msgs) {
            let until = self.batch_that_bears_out(&message);
            self.election.remember(&message);
            self.outbox.hold(until, message);
        }
        let summary = self.summary();
        self.writer.write(host, summary);

        let durable = self.writer.durable();
        let due: Vec<_> = self.outbox.held.extract_if(.., |held| held.until <= durable).collect();
        for Held { message, .. } in due {
            self.send_raft(host, &message);
        }
    }

    fn summary(&self) -> Summary {
        let (term, vote, claim, evidence) =
            (self.raft.term, self.raft.vote, self.repair.claim, self.evidence);
        Summary { term, vote, commit: self.commit(), last: self.log().last(), claim, evidence }
    }

    fn batch_that_bears_out(&self, message: &eraftpb::Message) -> BatchNumber {
        match message.msg_type {
            // These promise nothing.
            MessageType::MsgRequestPreVote | MessageType::MsgRequestPreVoteResponse => 0,
            MessageType::MsgAppendResponse if Bug::AcknowledgeBeforeFsync.is_planted() => 0,
            // These speak of this replica's whole log.
            MessageType::MsgRequestVote => self.writer.latest(),
            _ if is_acknowledgement(message) => self.writer.latest(),
            // The rest rely only on the term and the vote. In particular a leader sends entries
            // while it writes them, and counts itself only when it has.
            _ => self.outbox.ballot_batch,
        }
    }

    fn send_raft(&mut self, host: &mut dyn Host, message: &eraftpb::Message) {
        let to = number_of(message.to).expect("`raft` knows only ids that it was given");
        let Some(incarnation) = self.incarnation_of(to) else { return };
        if self.lead.as_mut().is_some_and(|lead| {
            lead.quorum.withholds(message)
                || lead.is_hasty_repeat(host, NodeId { number: to, ..self.config.id }, message)
        }) {
            return;
        }
        let has_entries = !message.entries.is_empty();
        let message = RaftMessage::from_raft(message);
        let (sent_ms, digest) = (host.uptime_ms(), self.digest_for(to));
        let unread_ms = sent_ms.saturating_sub(self.read_by_ms);
        let message =
            Message::Raft { from: self.incarnation, to: incarnation, sent_ms, unread_ms, digest, message };
        match self.lead.as_ref().filter(|_| has_entries).and_then(|lead| lead.interest_in_entries_to(to)) {
            Some(interest) => {
                let to = NodeId { number: to, ..self.config.id };
                host.send_while(interest, to, Channel::Replication, Box::new(move || message.encode()));
            }
            None => message.send(host, self.config.id, to),
        }
    }

    pub(super) fn incarnation_of(&self, number: u16) -> Option<Incarnation> {
        self.peers.get(&number).map(|peer| peer.incarnation).filter(|&incarnation| incarnation != 0)
    }

    /// Drops what this incarnation has yet to send.
    pub(super) fn discard_messages(&mut self) {
        self.raft.msgs.clear();
        self.outbox.held.clear();
    }

    /// Drops what was meant for an incarnation of the peer that has ended.
    pub(super) fn discard_messages_to(&mut self, raft_id: u64) {
        self.raft.msgs.retain(|message| message.to != raft_id);
        self.outbox.held.retain(|held| held.message.to != raft_id);
    }
}

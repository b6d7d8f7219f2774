//! SPIKE. Shipping committed entries to the archives, and recovering from them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use sb_host::{Channel, Host};
use sb_protocol::{NodeId, wire};

use super::Consensus;
use crate::{
    Mark,
    log::{Entry, Position},
    probe::Progress,
    spike::{ARCHIVES, Change, End, FromArchive, ToArchive},
};

const ASK_EVERY_MS: u64 = 50;
/// A ledger's answers to gateways wait until the oldest entry that is not archived is this old.
const PATIENCE_MS: u64 = 100;

#[derive(Default)]
pub(super) struct Archiving {
    /// Of each committed entry: its index, the log's hash, its mark, and when it was committed.
    trail: VecDeque<(u64, u64, Option<Mark>, u64)>,
    /// Most archives have this log up to here.
    pub(super) archived: u64,
    seats: BTreeMap<u16, Seat>,
    answered: BTreeSet<u16>,
    ask_at_ms: u64,
    fence: u64,
    /// Until when this follower ships too, since its leader may not reach the archives.
    helps_until_ms: u64,
    recovery: Option<(u64, BTreeMap<u16, (End, Vec<Entry>)>)>,
}

struct Seat {
    matched: u64,
    sent: u64,
    /// From where to send again, and what had been sent at the last question.
    resume_at: u64,
    sent_before: u64,
    has_answered: bool,
}

impl Consensus {
    fn has_archives(&self) -> bool {
        !self.config.archives.is_empty()
    }

    fn most_archives(&self) -> usize {
        self.config.archives.len() / 2 + 1
    }

    pub(super) fn extend_trail(&mut self, index: u64) {
        let (mark, base, trail) = (self.committed_mark(), self.log().base().index, &mut self.archiving.trail);
        if trail.back().is_some_and(|it| it.0 + 1 != index) {
            trail.clear();
        }
        trail.push_back((index, self.lineage.hash(), mark, self.turn_at_ms));
        while trail.pop_front_if(|it| it.0 < base).is_some() {}
    }

    fn trail_at(&self, index: u64) -> Option<&(u64, u64, Option<Mark>, u64)> {
        self.archiving.trail.get(index.checked_sub(self.archiving.trail.front()?.0)? as usize)
    }

    pub(crate) fn archived_index(&self) -> u64 {
        if self.has_archives() { self.archiving.archived } else { u64::MAX }
    }

    pub(crate) fn mark_at(&self, index: u64) -> Option<Mark> {
        self.trail_at(index)?.2
    }

    /// Whether the archives have kept an entry waiting for too long.
    pub(crate) fn is_unprotected(&self) -> bool {
        let oldest = self.trail_at(self.archiving.archived + 1).or(self.archiving.trail.front());
        self.archived_index() < self.commit()
            && oldest.is_some_and(|it| self.turn_at_ms >= it.3 + PATIENCE_MS + self.round_trip_ms())
    }

    fn tell_archive(&self, host: &mut dyn Host, number: u16, change: Change) {
        let message = wire::encode(&ToArchive::FromReplica { incarnation: self.incarnation, change });
        host.send(NodeId { group: ARCHIVES, number }, Channel::Replication, message.into());
    }

    pub(super) fn advance_archiving(&mut self, host: &mut dyn Host) {
        let (commit, base, generation) = (self.commit(), self.log().base().index, self.members.generation);
        let is_due = host.uptime_ms() >= self.archiving.ask_at_ms;
        if is_due {
            self.archiving.ask_at_ms = host.uptime_ms() + ASK_EVERY_MS + self.round_trip_ms().min(500);
        }
        if self.is_unprotected() && !self.wants_witnesses() {
            self.archiving.helps_until_ms = self.turn_at_ms + 3000;
        }
        let ships =
            self.lead.is_some() || self.leader().is_some() && self.turn_at_ms < self.archiving.helps_until_ms;
        if !ships {
            self.archiving.seats.clear();
        }
        for number in self.config.archives.clone() {
            let mut change = Change::Append { generation, entries: Vec::new(), hash: 0 };
            if let Some((generation, _)) = self.archiving.recovery {
                change = Change::Fence { fence: (generation, self.incarnation), after: commit };
            } else if ships {
                let at = self.archiving.archived.min(commit);
                let new = Seat { matched: 0, sent: at, resume_at: at, sent_before: 0, has_answered: false };
                let seat = self.archiving.seats.entry(number).or_insert(new);
                if is_due && std::mem::take(&mut seat.has_answered) {
                    if std::mem::replace(&mut seat.sent_before, seat.sent) > seat.matched {
                        seat.sent = seat.resume_at;
                    }
                }
                let after = std::mem::replace(&mut seat.sent, commit).max(base);
                if after < commit {
                    let entries = self.log().after(after).take((commit - after) as usize).cloned().collect();
                    let hash = self.lineage.hash();
                    self.tell_archive(host, number, Change::Append { generation, entries, hash });
                    continue;
                }
            } else if !self.wants_witnesses() {
                continue;
            }
            if is_due {
                self.tell_archive(host, number, change);
            }
        }
    }

    /// Returns a mark that this leader's log lacks, if the archive shows one.
    pub(crate) fn hear_archive(
        &mut self,
        host: &mut dyn Host,
        number: u16,
        answer: FromArchive,
    ) -> Option<Mark> {
        let FromArchive { incarnation, fence, end, entries } = answer;
        let (index, most) = (end.position.index, self.most_archives());
        let progress = Progress { epoch: self.members.epoch, position: end.position };
        if incarnation != self.incarnation {
            return None;
        }
        self.archiving.fence = self.archiving.fence.max(fence.0);
        if let Some((generation, answers)) = &mut self.archiving.recovery {
            if fence == (*generation, incarnation) {
                answers.extend(entries.map(|entries| (number, (end, entries))));
                if answers.len() >= most {
                    self.finish_recovery();
                }
            } else if fence.0 >= *generation {
                self.begin_recovery();
            }
            return None;
        }
        if self.wants_witnesses() {
            if end.position > Position::FOUNDED {
                self.hear_witness(host, progress);
            }
            if self.archiving.answered.insert(number) && self.archiving.answered.len() == most {
                self.vouch(host);
            }
            return None;
        }
        let leads = self.lead.is_some();
        let matches = self.trail_at(index).map(|it| it.1 == end.hash);
        let is_current = end.generation == self.members.generation;
        if leads && (fence.0 > self.members.generation || is_current && matches == Some(false)) {
            self.stop_forked(progress);
            return None;
        }
        if leads && is_current && index > self.commit() && !self.log().passes_through(end.position) {
            return Some(Mark { progress, lead: 0 });
        }
        let seat = self.archiving.seats.get_mut(&number)?;
        seat.has_answered = true;
        seat.resume_at = if is_current || matches == Some(true) { index } else { 0 };
        seat.matched = if matches == Some(true) { index } else { 0 };
        let mut matched = Vec::from_iter(self.archiving.seats.values().map(|it| it.matched));
        matched.sort_unstable();
        // An entry of an earlier generation counts only with one of this generation.
        let archived = matched.into_iter().nth_back(most - 1).filter(|&it| it >= self.members.overridden_at);
        self.archiving.archived = self.archiving.archived.max(archived.unwrap_or(0));
        None
    }

    pub(super) fn begin_recovery(&mut self) {
        self.leave();
        let generation = self.archiving.fence.max(self.members.generation) + 1;
        (self.archiving.recovery, self.archiving.ask_at_ms) = (Some((generation, BTreeMap::new())), 0);
    }

    fn finish_recovery(&mut self) {
        let (generation, answers) = self.archiving.recovery.take().expect("it is recovering");
        let (end, entries) = answers.into_values().max_by_key(|it| it.0.rank()).expect("most have answered");
        self.step_aside(end.position.term);
        if let Some(previous) = entries.first().map(Entry::previous) {
            let entries = Vec::from_iter(entries.iter().map(|it| it.payload.to_raft(it.position)));
            self.raft.raft_log.maybe_append(previous.index, previous.term, end.position.index, &entries);
            self.absorb();
        }
        let differs = self.trail_at(end.position.index).is_some_and(|it| it.1 != end.hash);
        if differs || self.commit() < end.position.index {
            // The product erases such a replica, and fills it from an archive's checkpoint.
            return tracing::error!(node = %self.config.id, "the archives hold another history");
        }
        self.go_on_alone(self.members.epoch, generation);
    }
}

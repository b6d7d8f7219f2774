//! Rebuilding the log from loose entries: one's own after a start, and peers' after damage.
//!
//! A leader would send whatever is missing, but there may be none until the newest log is whole
//! again. So while there is no leader, a replica that lacks entries below its floor asks its
//! peers for them by position, one after the other. Replicas damaged in different places thereby mend each other.

use std::collections::BTreeSet;

use sb_host::{Channel, Host};
use sb_protocol::NodeId;

use super::Consensus;
use crate::{
    Pace, Standing, Tries,
    log::{Chain, Entry, Log, Position, Salvage, SnapshotMeta},
    message::{Message, Report},
    peer::Peer,
    wal::{Claim, Summary},
};

/// Many times what an election takes.
const BLOCKED_FOR_MS: u64 = 2_000;

#[derive(Debug, Default)]
pub(super) struct Repair {
    /// How far the log went before damage cut it short. Probes are answered with this.
    pub(super) claim: Option<Claim>,
    /// Whether this incarnation has acknowledged anything, after which its log may only grow.
    pub(super) has_followed: bool,
    salvage: Salvage,
    /// Since when there has been no leader, and a peer with no state has had a newer log.
    blocked_since_ms: Option<u64>,
    wanted: Option<Wanted>,
    pace: Pace,
}

/// The entry that was last asked for.
#[derive(Debug)]
struct Wanted {
    position: Position,
    /// The peers that have said that they lack it.
    lacking: BTreeSet<u16>,
    /// Of the others, with the one that was asked last.
    tries: Tries,
    asked: Option<u16>,
}

impl Repair {
    pub(super) fn finish(&mut self) {
        *self = Self { has_followed: self.has_followed, ..Self::default() };
    }
}

impl Consensus {
    /// Extends the log, which ends at the checkpoint, with the entries found on the disk.
    pub(super) fn rebuild_log(&mut self, entries: Salvage, summary: &Summary) {
        let own = Claim { last: summary.last, commit: summary.commit };
        for claim in [Some(own), summary.claim].into_iter().flatten() {
            match entries.chain(claim.last, self.log(), self.commit()) {
                Chain::Whole(chain) => self.take_from_disk(chain, claim.commit.min(claim.last.index)),
                Chain::Gap(gap) => {
                    // What came before an earlier claim's gap was joined at an earlier start.
                    if claim == own {
                        self.take_from_disk(entries.chain_before(gap, self.log(), self.commit()), 0);
                    }
                    self.repair.claim = Some(Claim { commit: claim.commit.max(own.commit), ..claim })
                }
                Chain::Superseded => {}
            }
        }
        self.repair.salvage = entries;
        self.absorb();
    }

    fn take_from_disk(&mut self, chain: Vec<Entry>, commit: u64) {
        chain.into_iter().for_each(|entry| self.raft.raft_log.store.put(entry));
        let last_index = self.log().last().index;
        self.raft.raft_log.persisted = last_index;
        self.raft.raft_log.unstable.offset = last_index + 1;
        self.raft.raft_log.commit_to(commit);
    }

    /// A replica that has no state cannot lead, and votes for no shorter log than its own. So one that
    /// has kept running must take that log, as it would after a restart.
    pub(super) fn follow_stateless_peer(&mut self, host: &mut dyn Host) {
        let now_ms = host.uptime_ms();
        let is_ahead =
            |report: &Report| report.standing == Standing::Fetching && report.answer.last > self.log().last();
        let reports: Option<Vec<&Report>> =
            self.awaited().iter().map(|number| self.peers.get(number)?.recent_report(now_ms)).collect();
        let is_blocked = self.leader().is_none()
            && self.local.absence.is_none()
            && (self.has_reached_floor() || self.repair.has_followed)
            && reports.is_some_and(|reports| reports.into_iter().any(is_ahead));
        self.repair.blocked_since_ms = self.repair.blocked_since_ms.or(Some(now_ms)).filter(|_| is_blocked);
        if self.repair.blocked_since_ms.take_if(|since_ms| now_ms >= *since_ms + BLOCKED_FOR_MS).is_some() {
            self.begin_incarnation(host);
        }
    }

    /// Does what a restart would. Leaders forget what it has acknowledged, so its last entries may be replaced.
    fn begin_incarnation(&mut self, host: &mut dyn Host) {
        self.leave();
        self.discard_messages();
        (self.incarnation, self.repair.has_followed) = (host.random().max(1), false);
        self.probe(host);
    }

    pub(super) fn claimed_last(&self) -> Position {
        self.repair.claim.map_or(self.log().last(), |claim| claim.last)
    }

    /// Empties the log, to begin it again at an archive's checkpoint. If it `may_extend` the archive's log, its entries
    /// stay on the disk and are claimed, as after damage.
    pub(super) fn start_log_over(&mut self, may_extend: bool) {
        if may_extend {
            self.repair.claim = Some(Claim { last: self.claimed_last(), commit: self.heard_commit() });
            self.raft.store().after(0).for_each(|entry| self.repair.salvage.insert(entry.clone()));
        } else {
            self.repair.finish();
            self.writer.start_over();
        }
        self.evidence.has_forgotten = true;
        self.writer.summarize();
        // `raft` cannot do without voters.
        self.replace_log(
            Log::default(),
            &SnapshotMeta { members: self.members.clone(), ..SnapshotMeta::default() },
        );
    }

    /// The loose entries that lead from the commit to its claim, if they once followed the very entry that is there.
    pub(super) fn claimed_tail(&self) -> Option<Vec<Entry>> {
        let (claim, salvage, joint) = (self.repair.claim?, &self.repair.salvage, self.commit_position());
        let is_same =
            self.log().get(joint.index).is_none_or(|entry| salvage.get(joint).is_none_or(|it| it == entry));
        match salvage.chain(claim.last, &Log::starting_after(joint), joint.index) {
            Chain::Whole(chain) if is_same => Some(chain),
            _ => None,
        }
    }

    /// The index of an entry that is being asked for in vain.
    pub(crate) fn missing_index(&self) -> Option<u64> {
        self.repair.wanted.as_ref().map(|it| it.position.index)
    }

    /// An entry that every peer has said it lacks.
    pub(super) fn lost_entry(&self) -> Option<Position> {
        let Wanted { position, lacking, .. } = self.repair.wanted.as_ref()?;
        (self.awaited().is_subset(lacking) && !self.is_stranded()).then_some(*position)
    }

    /// Joins loose entries to the log if they reach the floor, and otherwise asks for what is missing.
    pub(super) fn repair_log(&mut self, host: &mut dyn Host) {
        // One that is left out would chase its group's log for ever, since no leader keeps it up to date.
        // But it must make good a claim of its own, or give it up: the voters' floors may rest on that.
        let is_idle = self.is_left_out() && self.repair.claim.is_none();
        let is_needed = !self.has_reached_floor() && self.leader().is_none() && !is_idle;
        let Some(floor) = self.floor.filter(|_| is_needed) else {
            self.repair.wanted = None;
            return;
        };
        match self.repair.salvage.chain(floor.last, self.log(), self.commit()) {
            Chain::Whole(chain) => self.splice(&chain),
            Chain::Gap(gap) => self.ask_for(host, gap),
            Chain::Superseded => {}
        }
    }

    /// An answer with entries is long, so only one peer that may have them is asked at a time.
    fn ask_for(&mut self, host: &mut dyn Host, position: Position) {
        let (now_ms, awaited) = (host.uptime_ms(), self.awaited());
        let new = Wanted { position, lacking: BTreeSet::new(), tries: Tries::default(), asked: None };
        let mut wanted = self.repair.wanted.take().filter(|it| it.position == position).unwrap_or(new);
        // Those that lacked it may have been mended since.
        let (mut to_ask, mut sources): (Vec<_>, Vec<_>) =
            awaited.into_iter().partition(|it| wanted.lacking.contains(it));
        let is_heard =
            |number: &u16| self.peers.get(number).is_some_and(|it| it.recent_report(now_ms).is_some());
        if sources.iter().any(is_heard) {
            sources.retain(is_heard);
        }
        wanted.tries.wait_for_link(host, Channel::Replication);
        let asked = wanted.asked.and_then(|number| self.peers.get(&number));
        let is_lost = asked.is_some_and(|peer| Some(peer.answered_up_to_ms) > wanted.tries.last_ms());
        if (is_lost || now_ms >= self.repair.pace.due_ms(&wanted.tries, self.round_trip_ms()))
            && let Some(&number) = sources.iter().find(|&&it| Some(it) > wanted.asked).or(sources.first())
        {
            wanted.tries.add(NodeId { number, ..self.config.id }, now_ms);
            wanted.asked = Some(number);
            to_ask.push(number);
        }
        to_ask
            .into_iter()
            .for_each(|number| Message::WantEntries(position).send(host, self.config.id, number));
        self.repair.wanted = Some(wanted);
    }

    fn splice(&mut self, chain: &[Entry]) {
        let Some(first) = chain.first() else { return };
        if self.repair.has_followed && first.previous() != self.log().last() {
            return;
        }
        let entries: Vec<_> = chain.iter().map(|entry| entry.payload.to_raft(entry.position)).collect();
        let (previous, commit) = (first.previous(), self.heard_commit());
        self.raft.raft_log.maybe_append(previous.index, previous.term, commit, &entries);
        self.absorb();
    }

    pub(super) fn serve_entries(&self, host: &mut dyn Host, to: u16, wanted: Position) {
        // A leader sends a member all that it lacks. Its heartbeats then come late, so the member may not know of it.
        let report = self.peers.get(&to).and_then(|peer| peer.report.as_ref());
        let is_being_sent = self.leader().is_some()
            && self.members.contains(to)
            && report.is_some_and(|it| it.standing != Standing::Good)
            && self.log().get(wanted.index).is_some_and(|entry| entry.position == wanted);
        if is_being_sent {
            return;
        }
        let find = |position: Position| {
            let in_log = self.log().get(position.index).filter(|entry| entry.position == position);
            in_log.or_else(|| self.repair.salvage.get(position))
        };
        let mut bytes = 0;
        let entries =
            std::iter::successors(find(wanted), |entry| find(entry.previous())).take_while(|entry| {
                let has_room = bytes < self.config.message_bytes;
                bytes += entry.bytes();
                has_room
            });
        Message::Entries { wanted, entries: entries.cloned().collect() }.send(host, self.config.id, to);
    }

    pub(super) fn hear_entries(
        &mut self,
        host: &mut dyn Host,
        from: u16,
        gap: Position,
        entries: Vec<Entry>,
    ) {
        let Some(wanted) = self.repair.wanted.as_mut().filter(|it| it.position == gap) else { return };
        if entries.first().is_some_and(|entry| entry.position == gap) {
            let (source, bytes) =
                (NodeId { number: from, ..self.config.id }, entries.iter().map(Entry::bytes).sum());
            self.repair.pace.learn(&wanted.tries, source, bytes, host.uptime_ms());
            entries.into_iter().for_each(|entry| self.repair.salvage.insert(entry));
            self.repair_log(host);
            return;
        }
        let is_news = wanted.lacking.insert(from) && wanted.asked == Some(from);
        if is_news {
            wanted.tries.hurry();
        }
        let lacking = wanted.lacking.clone();
        if self.awaited().is_subset(&lacking) {
            self.give_up_on(host, gap);
        } else if is_news {
            self.repair_log(host);
        }
    }

    /// No peer has the entry at `gap`.
    fn give_up_on(&mut self, host: &mut dyn Host, gap: Position) {
        if self.reports().any(|report| report.checkpoint >= gap.index) {
            self.dropped_up_to = self.dropped_up_to.max(gap.index);
        } else if let Some(claim) = self.repair.claim.filter(|claim| claim.last >= gap)
            && !self.with_probe(Peer::fresh_report, |probe| probe.may_be_committed(gap))
        {
            let last = self.repair.salvage.newest_before(gap).unwrap_or(Position::EMPTY);
            self.repair.claim = Some(Claim { last, ..claim });
            self.writer.summarize();
            self.notice_progress();
            self.probe(host);
        }
    }
}

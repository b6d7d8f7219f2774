//! Rule 9: a restarted replica does not trust its disk to be recent.
//!
//! It takes no part in Raft until it has a *floor*: a term and a log position that are at least as
//! new as any that an earlier incarnation may have voted in or helped to commit.

use std::collections::BTreeSet;

use sb_host::{Host, Point};

use super::Consensus;
use crate::{
    Membership, Standing, lineage,
    log::{Payload, Position},
    message::Report,
    peer::Peer,
    probe::{Answer, Probe, Progress, Verdict},
};

/// It takes longer than this to put a machine back from a snapshot.
const LEAST_SLEEP_MS: u64 = 2000;

#[derive(Debug, Clone, Copy)]
pub(super) struct Floor {
    pub(super) last: Position,
    /// The term in which it rejoined.
    term: u64,
    /// An index known to be committed. The floor is never lowered below it.
    commit: u64,
    /// Once the log has come up to the floor, Raft's own rules are enough.
    is_reached: bool,
}

impl Floor {
    /// Whether a candidate whose log ends at `last` may be voted for.
    pub(super) fn admits(&self, last: Position) -> bool {
        self.is_reached || last >= self.last
    }
}

impl Consensus {
    pub(crate) fn standing(&self) -> Standing {
        match self.local.absence {
            _ if self.is_retired => Standing::Retired,
            Some(absence) => absence,
            None if self.floor.is_none() => Standing::Probing,
            None if self.has_caught_up => Standing::Good,
            None => Standing::CatchingUp,
        }
    }

    pub(super) fn has_reached_floor(&self) -> bool {
        self.floor.is_some_and(|floor| floor.is_reached)
    }

    /// Whether the replica once more holds its share of the copies of all that is committed.
    pub(super) fn has_floor_on_disk(&self) -> bool {
        let is_durable = |index: u64| index.min(self.log().last().index) <= self.raft.raft_log.persisted;
        self.floor.is_some_and(|floor| floor.is_reached && is_durable(floor.last.index))
            && self.writer.durable() >= self.loss_detector.restored_batch
    }

    /// After a leap of either clock a leader draws a new number for its lead. If there is another past, no mark of it then
    /// looks like one of this log, however long that grows.
    pub(crate) fn renew_lead_after_sleep(&mut self, host: &mut dyn Host) -> bool {
        // A snapshot whose clocks are not set shows no leap. The archives stop it, unless they were put back too.
        let may_have_gone_back = self.has_slept(host) | self.have_archives_restarted();
        let lead = self
            .lead
            .as_ref()
            .filter(|_| may_have_gone_back)
            .map(|it| lineage::renewed(it.number, host.random()));
        lead.map(|lead| self.append(&Payload::Lead(lead))).is_some()
    }

    fn has_slept(&mut self, host: &dyn Host) -> bool {
        let clocks_ms = [host.uptime_ms(), host.wall_ms()];
        let before_ms = self.clocks_ms.replace(clocks_ms).unwrap_or(clocks_ms);
        let has_slept =
            clocks_ms.into_iter().zip(before_ms).any(|(now_ms, then_ms)| now_ms > then_ms + LEAST_SLEEP_MS);
        if has_slept {
            tracing::warn!(node = %self.config.id, "it has slept, or its clock has leapt forward");
            self.doubt_after_sleep();
        }
        if clocks_ms != before_ms {
            self.follow_own_lead(clocks_ms[0], has_slept);
        }
        has_slept
    }

    /// The index that the log must come up to, if it has not yet.
    pub(crate) fn unreached_floor_index(&self) -> Option<u64> {
        self.floor.filter(|floor| !floor.is_reached).map(|floor| floor.last.index)
    }

    /// Notices that the log has come up to its claim, or to the floor.
    pub(super) fn notice_progress(&mut self) {
        let last = self.log().last();
        self.repair.claim.take_if(|claim| last >= claim.last);
        if let Some(floor) = &mut self.floor
            && !floor.is_reached
            && last >= floor.last
        {
            floor.is_reached = true;
            self.repair.finish();
            if std::mem::take(&mut self.evidence.has_forgotten) {
                self.writer.summarize();
                self.loss_detector.restored_batch = self.writer.latest();
            }
        }
    }

    /// The highest index that this replica has any reason to think committed.
    pub(super) fn heard_commit(&self) -> u64 {
        let claimed = self.repair.claim.map_or(0, |claim| claim.commit);
        self.commit().max(claimed).max(self.floor.map_or(0, |floor| floor.commit))
    }

    /// Asks every member afresh.
    ///
    /// It is done again whenever any of them turns out to have restarted: its old incarnation may
    /// have committed an entry, with this replica's help, after another member had answered.
    pub(super) fn probe(&mut self, host: &mut dyn Host) {
        if !self.has_reached_floor() {
            self.peers.values_mut().for_each(|peer| peer.begin_probe());
            self.ping_all(host);
            self.seek_floor(host, None);
        }
    }

    /// Sets or lowers the floor if the answers so far allow it, or a leader's admission does.
    pub(super) fn seek_floor(&mut self, host: &mut dyn Host, admitted_at: Option<Position>) {
        if self.has_reached_floor() || self.is_retired || self.evidence.has_forked || self.is_recovering() {
            return;
        }
        let from_answers = self.floor_from_answers().filter(|_| !self.awaits_witness());
        let admitted_at =
            admitted_at.filter(|entry| self.evidence.witnessed.fence_term() <= Some(entry.term));
        match (from_answers, admitted_at, &mut self.floor) {
            (Some(floor), _, None) => {
                host.reach(Point::RejoinedByProbe);
                self.set_floor(Floor { term: floor.term + u64::from(self.must_depose()), ..floor });
            }
            (None, Some(last), None) => {
                host.reach(Point::RejoinedByLeader);
                self.set_floor(Floor { last, term: last.term, commit: last.index, is_reached: false });
            }
            // An uncommitted entry has vanished from all who held it, and would be awaited for ever.
            (Some(lower), _, Some(floor)) if lower.last < floor.last => {
                *floor = Floor { term: floor.term, ..lower };
            }
            _ => {}
        }
        self.notice_progress();
    }

    /// Whether a leader has outlasted the restart of a majority. It may have slept through a later lead that their
    /// disks have forgotten, and only a new leader asks whether anything is lost.
    fn must_depose(&self) -> bool {
        let members = self.newest_members();
        let report = |voter: &u16| self.peers.get(voter).and_then(Peer::fresh_report);
        let restarted = members.voters.iter().filter(|it| report(it).is_none_or(|it| !it.has_floor));
        restarted.count() >= members.majority()
            && members.voters.iter().filter_map(report).any(|it| it.is_elected)
    }

    fn set_floor(&mut self, floor: Floor) {
        if self.is_unused() {
            self.writer.summarize();
            self.loss_detector.begun_batch = self.writer.latest();
        }
        self.step_aside(floor.term);
        // It may have voted in this term, so it acts as if it had.
        if self.raft.vote == raft::INVALID_ID {
            self.raft.vote = self.raft.id;
        }
        self.election.skip_term(self.raft.term);
        self.floor = Some(floor);
    }

    /// Takes the log as it is for the floor.
    pub(super) fn trust_disk(&mut self) {
        self.repair.finish();
        let last = self.log().last();
        self.floor = Some(Floor { last, term: last.term, commit: self.commit(), is_reached: true });
    }

    /// The answer that this replica gives to a probe.
    pub(super) fn answer(&self) -> Answer {
        let held = self.log().position(self.commit().min(self.raft.raft_log.persisted));
        Answer {
            term: self.raft.term,
            last: self.claimed_last(),
            heard_commit: self.heard_commit(),
            held: Progress { epoch: self.members.epoch, position: held.unwrap_or_default() },
            seen: self.peers.iter().map(|(&number, peer)| (number, peer.held)).collect(),
            is_unused: self.is_unused() || self.writer.durable() < self.loss_detector.begun_batch,
            evidence: self.evidence,
            members: self.members.clone(),
            nominees: self.nominees(),
            deserted: self.newest_members().retired.clone(),
            listed: self.config.members.iter().copied().collect(),
        }
    }

    /// Whether it is a founder that has never had a floor. Whoever gets one acts as if it had voted.
    pub(crate) fn is_unused(&self) -> bool {
        self.floor.is_none()
            && (self.raft.term, self.raft.vote) == (Position::FOUNDED.term, raft::INVALID_ID)
            && self.claimed_last() == Position::FOUNDED
            && !self.evidence.has_forgotten
    }

    pub(crate) fn has_been_led(&self) -> bool {
        self.claimed_last() > Position::FOUNDED
    }

    /// Asks something of this replica's own answer, together with each peer's `chosen` report.
    pub(super) fn with_probe<T>(
        &self,
        chosen: impl Fn(&Peer) -> Option<&Report>,
        ask: impl FnOnce(&Probe) -> T,
    ) -> T {
        let own = self.answer();
        let heard = self.peers.iter().filter_map(|(&number, peer)| Some((number, &chosen(peer)?.answer)));
        ask(&Probe { me: self.me(), answers: heard.chain([(self.me(), &own)]).collect() })
    }

    fn floor_from_answers(&self) -> Option<Floor> {
        match self.with_probe(Peer::fresh_report, |probe| probe.verdict_given(self.is_disk_current)) {
            Verdict::Floor { term, last, commit } if !self.awaits_answers() => {
                Some(Floor { last, term, commit, is_reached: false })
            }
            _ => None,
        }
    }

    /// Whether it has a leader that has committed anything. One whose damaged state most replicas need never will.
    pub(crate) fn has_leader_committed(&self) -> bool {
        self.leader().is_some() && self.reports().any(|report| report.commit.term >= self.raft.term)
    }

    /// Whether it needs the answer of every member, and lacks one.
    pub(super) fn awaits_answers(&self) -> bool {
        !self.is_disk_current && !self.unanswered().is_empty()
    }

    /// The members whose answer to the probe is still missing.
    pub(crate) fn unanswered(&self) -> Vec<u16> {
        let is_missing = |number: &u16| self.peers.get(number).and_then(|peer| peer.fresh_report()).is_none();
        self.awaited().into_iter().filter(is_missing).collect()
    }

    /// Every other replica that may hold what this one lacks, by all that it has heard.
    pub(super) fn awaited(&self) -> BTreeSet<u16> {
        let mut awaited = self.with_probe(|peer| peer.report.as_ref(), |probe| probe.awaited());
        awaited.remove(&self.me());
        awaited
    }

    /// The newest membership that this replica or any peer knows to be committed.
    pub(super) fn newest_members(&self) -> &Membership {
        let heard = self.reports().map(|report| &report.answer.members);
        heard.chain([&self.members]).max_by_key(|members| members.recency()).unwrap_or(&self.members)
    }
}

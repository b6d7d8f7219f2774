//! Noticing that acknowledged data may be gone, and stopping.
//!
//! An empty disk shows itself. An old one looks intact, and only a witness can tell: a peer that
//! kept running, or a node of another group that holds one of this group's marks.

use std::mem;

use sb_host::{Host, Point};

use super::Consensus;
use crate::{
    Mark, Standing, Stoppage,
    message::Report,
    probe::{Answer, Loss, Position, Progress, Verdict},
    wal::BatchNumber,
};

/// A loss is announced once it has shown for this long. Answers that crossed can feign one for a moment.
const ANNOUNCE_AFTER_MS: u64 = 500;

#[derive(Debug, Default)]
pub(super) struct LossDetector {
    /// Whether this incarnation has followed a leader, or been one.
    pub(super) has_served: bool,
    /// Whether this incarnation has been told how far the group had come, by one who would know.
    is_vouched_for: bool,
    /// The batch until which this founder's disk may still be blank.
    pub(super) begun_batch: BatchNumber,
    /// The batch that records that the replica has made up for what it had forgotten.
    pub(super) restored_batch: BatchNumber,
    shown_since_ms: Option<u64>,
    /// What the answers showed at the last look, and the most that any peer had said it held.
    last_look: (Option<Loss>, Progress),
    announced: Option<Stoppage>,
}

impl Consensus {
    /// Learns from a peer's answer what this replica was seen to hold, and whether the group has forked.
    pub(super) fn hear_evidence(&mut self, answer: &Answer) {
        let seen = answer.seen.get(&self.me()).copied().unwrap_or_default();
        let is_news = !self.evidence.has_forgotten || seen > self.evidence.witnessed;
        if is_news && !self.has_reached_floor() && self.answer().falls_short_of(seen) {
            tracing::warn!(node = %self.config.id, index = seen.position.index, "this disk holds less than a peer saw on it");
            self.evidence.has_forgotten = true;
            self.record(seen);
        }
        if self.is_unused() && answer.has_been_led() {
            tracing::warn!(node = %self.config.id, "this disk is a founder's blank one, in a group that has begun");
            self.evidence.has_forgotten = true;
            self.writer.summarize();
        }
        // One that has no floor has taken no part in the fork, and may hold the history from before it.
        if answer.evidence.has_forked && self.floor.is_some() && answer.members.epoch >= self.members.epoch {
            self.stop_forked(answer.evidence.witnessed);
        }
    }

    pub(super) fn committed_mark(&self) -> Option<Mark> {
        self.lineage.mark(self.members.epoch)
    }

    /// Whether an earlier generation made `mark`, and the committed log lacks what it marks.
    pub(crate) fn has_given_up(&self, mark: &Mark) -> bool {
        mark.progress.position.term < self.archival.recovered_at.term
            && !self.lineage.accounts_for(mark, self.members.epoch)
    }

    /// Stops if the member `number` has committed what this log has not, in its place. That is found before
    /// either follows the other or compares states with it, so both disks stay as they are.
    pub(super) fn compare_histories(&mut self, number: u16, mark: Option<Mark>) {
        if let Some(mark) = mark
            && !self.evidence.has_forked
            && !self.has_given_up(&mark)
            && self.newest_members().contains(number)
            && self.lineage.rules_out(&mark, self.members.epoch)
        {
            tracing::error!(node = %self.config.id, peer = number, "a peer's disk holds another history");
            self.stop_forked(mark.progress);
        }
    }

    /// Whether a witness's word could still keep this replica from going on from an old disk.
    pub(crate) fn wants_witnesses(&self) -> bool {
        !self.loss_detector.has_served && !self.is_retired
    }

    /// Whether all who answer its probe may be on old disks, for all that it has heard from outside.
    /// A founder is no exception: a group that has been founded again looks just like a new one.
    pub(crate) fn awaits_witness(&self) -> bool {
        let is_settled = self.floor.is_some() || self.loss_detector.is_vouched_for;
        self.config.has_witnesses && self.wants_witnesses() && !is_settled
    }

    /// Notes that it has heard all that its witnesses can be expected to know. No stop ends by this.
    pub(crate) fn vouch(&mut self, host: &mut dyn Host) {
        self.loss_detector.is_vouched_for = true;
        self.seek_floor(host, None);
    }

    /// Whether it has applied all that its group knows to be committed, so that it can vouch for others.
    /// It takes no floor to know that, or groups that start together would wait for each other. A replica
    /// that has nobody to ask cannot know it: its group may have grown since its disk was written. Only
    /// if it has never led does it speak all the same, or a network of lone replicas could never begin.
    pub(crate) fn is_current(&self, now_ms: u64) -> bool {
        let peers = self.awaited();
        let reports = peers.iter().filter_map(|number| self.peers.get(number)?.recent_report(now_ms));
        let shown = reports.map(|report| report.commit.index).fold(self.commit(), u64::max);
        let Verdict::Floor { last, commit, .. } = self.recent_verdict(now_ms) else { return false };
        // A damaged log claims a `commit` that it cannot show. One that holds that entry is a batch behind at most.
        let holds_claim = self.log().last() >= Position { term: last.term, index: commit };
        (!peers.is_empty() || last == Position::FOUNDED)
            && !self.is_retired
            && self.local.applied >= shown
            && (self.local.applied >= commit || holds_claim)
    }

    /// Whether the newest log of the group reaches `mark`, and this replica has not heard that so much is committed.
    /// A power cut leaves a group so, since the index that is committed goes to disk later than its entry.
    pub(crate) fn has_yet_to_commit(&self, mark: &Mark, now_ms: u64) -> bool {
        let Position { term, index } = mark.progress.position;
        self.commit() < index
            && matches!(self.recent_verdict(now_ms), Verdict::Floor { last, .. } if last.term >= term && last.index >= index)
    }

    /// Takes a witness's word that the group has come this far.
    pub(crate) fn hear_witness(&mut self, host: &mut dyn Host, progress: Progress) {
        if !self.wants_witnesses() || progress <= self.evidence.witnessed {
            return;
        }
        self.record(progress);
        let now_ms = host.uptime_ms();
        let verdict =
            || self.with_probe(|it| it.recent_report(now_ms), |it| it.verdict_given(self.is_disk_current));
        if self.floor.is_some() && matches!(verdict(), Verdict::Stop(_)) {
            self.leave();
            self.probe(host);
        }
    }

    /// Stops for good: the group has been led from a log that lacks what it had committed by `lost`.
    pub(crate) fn stop_forked(&mut self, lost: Progress) {
        self.evidence.has_forked = true;
        self.record(lost);
        self.leave();
    }

    /// Takes no part until its group's log has come as far as `shown`.
    pub(super) fn stop_short_of(&mut self, shown: Progress) {
        if shown > self.evidence.witnessed {
            self.record(shown);
        }
        self.leave();
    }

    fn record(&mut self, witnessed: Progress) {
        self.evidence.witnessed = self.evidence.witnessed.max(witnessed);
        self.writer.summarize();
    }

    pub(super) fn leave(&mut self) {
        (self.floor, self.has_caught_up, self.is_disk_current) = (None, false, false);
        self.step_aside(0);
        self.raft.leader_id = raft::INVALID_ID;
    }

    /// Tells the operator when the group stops for a loss, and when that is over.
    pub(super) fn watch_for_loss(&mut self, host: &mut dyn Host) {
        let now_ms = host.uptime_ms();
        let loss = self.loss(now_ms);
        let may_be_real = !self.moves_with_the_log(loss.clone()) && loss.is_some();
        self.loss_detector.shown_since_ms =
            self.loss_detector.shown_since_ms.or(Some(now_ms)).filter(|_| may_be_real);
        let has_lasted =
            self.loss_detector.shown_since_ms.is_some_and(|since_ms| now_ms >= since_ms + ANNOUNCE_AFTER_MS);
        let stoppage =
            loss.filter(|_| has_lasted).map(|loss| Stoppage { loss, survivor: self.survivor(now_ms) });
        if stoppage != self.loss_detector.announced {
            match &stoppage {
                Some(stoppage) => tracing::error!(node = %self.config.id, "{stoppage}"),
                None => {
                    tracing::info!(node = %self.config.id, "the replicas that answer no longer show a loss")
                }
            }
            if self.loss_detector.announced.is_none() {
                host.reach(Point::StoppedForLoss);
            }
            self.loss_detector.announced = stoppage;
        }
    }

    /// Late answers feign a loss for as long as the group commits. A majority that has really forgotten commits
    /// nothing, and an entry that is really missing stays the same one.
    fn moves_with_the_log(&mut self, loss: Option<Loss>) -> bool {
        let held = self.peers.values().map(|peer| peer.held).max().unwrap_or_default();
        let (last_loss, last_held) = mem::replace(&mut self.loss_detector.last_look, (loss.clone(), held));
        last_held < held
            && match loss {
                Some(Loss::Forgotten { .. }) => true,
                Some(Loss::Missing { .. }) => loss != last_loss,
                _ => false,
            }
    }

    pub(crate) fn stoppage(&self) -> Option<&Stoppage> {
        // The announcement is withdrawn only at the next ping.
        self.loss_detector.announced.as_ref().filter(|_| self.leader().is_none())
    }

    fn loss(&self, now_ms: u64) -> Option<Loss> {
        if self.is_retired || self.leader().is_some() {
            return None;
        }
        match self.recent_verdict(now_ms) {
            Verdict::Stop(loss) => Some(loss),
            Verdict::Floor { last, .. } => {
                // Its own floor may be on a branch that has since been given up.
                let lost =
                    self.lost_entry().filter(|_| self.floor.is_some_and(|floor| floor.last == last))?;
                let matters =
                    self.with_probe(|peer| peer.recent_report(now_ms), |it| it.may_be_committed(lost));
                matters.then_some(Loss::Missing { index: lost.index })
            }
            Verdict::Unanswered(_) => None,
        }
    }

    pub(super) fn recent_verdict(&self, now_ms: u64) -> Verdict {
        self.with_probe(|peer| peer.recent_report(now_ms), |probe| probe.verdict())
    }

    /// The replica with which an override would lose least, if any has a state to go on from.
    fn survivor(&self, now_ms: u64) -> Option<sb_protocol::NodeId> {
        let own = self.report(now_ms);
        let heard = self
            .awaited()
            .into_iter()
            .filter_map(|it| Some((it, self.peers.get(&it)?.recent_report(now_ms)?)));
        let has_state = |report: &Report| {
            !matches!(report.standing, Standing::Loading | Standing::Fetching | Standing::Diverged)
        };
        let candidates = heard.chain([(self.me(), &own)]).filter(|(_, report)| has_state(report));
        let (number, _) = candidates.max_by_key(|&(number, report)| {
            (report.sound_end, !report.answer.evidence.has_forgotten, number)
        })?;
        Some(sb_protocol::NodeId { number, ..self.config.id })
    }
}

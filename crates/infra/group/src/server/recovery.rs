//! A node's part in the recovery of its own group, and in that of another.

use sb_host::{Done, Host};
use sb_protocol::NodeId;
use sb_replica::{Recovery, RecoveryStep};

use super::Server;
use crate::{
    Configuration, Fence, Leader, ListedSingle, RecoveryMessage, RecoveryStatus, Signer,
    recovery::{
        given_up::unfenced_command, losses::StatusesRead, pager::EMPTY_PAGE, survey::Survey, tails::Tails,
    },
};

/// Between a leader's attempts to fence the gateways that a recovery did not reach.
const FENCE_EVERY_MS: u64 = 500;

impl<L: Leader> Server<L> {
    /// The singles that its recovery lists, by id, but for the first `skip`.
    pub fn lost_singles(&self, skip: usize) -> impl Iterator<Item = ListedSingle> {
        self.survey.iter().flat_map(move |it| it.losses.listed(skip))
    }

    pub(super) fn recovery_status(&self) -> Option<RecoveryStatus> {
        let &Recovery { generation, ref step, is_loss_accepted, is_confirmed } = self.replica.recovery()?;
        let survey = self.survey.as_ref().filter(|it| it.is_over);
        let losses = survey.map(|it| (it.losses.count, it.losses.is_complete));
        let lacks_consent = !is_loss_accepted && survey.is_some_and(|it| it.losses.needs_consent());
        Some(match (step, losses) {
            (RecoveryStep::Refused(reason), _) => {
                let beyond =
                    self.rollback.reminded().filter(|(_, it)| !self.replica.reaches(it.position().index));
                let source = beyond.map(|(witness, it)| {
                    format!(". {witness} has shown a mark of entry {}", it.position().index)
                });
                RecoveryStatus::Refused(reason.clone() + &source.unwrap_or_default())
            }
            (RecoveryStep::Ready, Some((lost, is_complete))) if lacks_consent => {
                RecoveryStatus::NeedsConsent { lost, is_complete }
            }
            (RecoveryStep::Ready, Some(_)) if !is_confirmed => RecoveryStatus::Prepared,
            (RecoveryStep::Done, Some((lost, is_complete))) => {
                let restarted = survey.into_iter().flat_map(Survey::restarted_gateways).collect();
                RecoveryStatus::Done { generation, lost, is_complete, restarted }
            }
            // It has only resumed its group.
            (RecoveryStep::Done, None) => return None,
            (step, _) => RecoveryStatus::Working(step.to_string()),
        })
    }

    /// A recovery must have fenced and heard the gateways and archives of the `next` file.
    pub(super) fn review_recovery(&mut self, next: &Configuration) {
        let archives =
            |it: &Configuration| it.archives().serving(self.group).map(|set| Vec::from_iter(set.nodes()));
        if next.network.gateways != self.newest.network.gateways || archives(next) != archives(&self.newest) {
            self.replica.forget_prepared_recovery();
        }
    }

    /// Takes the result of a job, and gives it back if the job was not a recovery's.
    pub(super) fn complete_for_recovery(&mut self, host: &dyn Host, done: Done) -> Option<Done> {
        let read = match done.downcast::<StatusesRead>() {
            Ok(read) => *read,
            Err(done) => return Some(done),
        };
        let errors = self.survey.as_mut().map(|it| it.hear_statuses(host.uptime_ms(), read));
        errors.into_iter().flatten().for_each(|error| self.replica.report(error));
        None
    }

    /// The gateways that it has yet to fence, if it leads.
    fn unfenced(&self) -> &[u16] {
        self.replica
            .machine()
            .filter(|_| self.is_leading())
            .map_or(&[], |(machine, _)| &machine.given_up.unfenced)
    }

    fn fence_gateways(&mut self, host: &mut dyn Host) {
        if self.unfenced().is_empty() || host.uptime_ms() < self.fence_at_ms {
            return;
        }
        self.fence_at_ms = host.uptime_ms() + FENCE_EVERY_MS;
        let signer = Signer { key: &self.key, network: &self.newest.network, group: self.group };
        let fence = Fence::new(signer, self.replica.generation());
        for &gateway in self.unfenced() {
            RecoveryMessage::AskNotes { nonce: 0, fence, page: EMPTY_PAGE }
                .send(host, NodeId::gateway(gateway));
        }
    }

    fn has_tails(&self) -> bool {
        self.newest.network.ledger(self.group).is_some()
    }

    fn collect_tails(&mut self, host: &mut dyn Host) {
        let recovery = self.replica.recovery().filter(|it| it.step.takes_tails() && self.has_tails());
        let Some(&Recovery { generation, .. }) = recovery else { return self.tails = None };
        let signer = Signer { key: &self.key, network: &self.newest.network, group: self.group };
        self.tails.take_if(|it| it.fence.generation != generation);
        let tails = self.tails.get_or_insert_with(|| Tails::begin(host, signer, generation));
        tails.advance(host, signer.network, &mut self.replica);
    }

    pub(super) fn advance_recovery(&mut self, host: &mut dyn Host) {
        self.fence_gateways(host);
        self.collect_tails(host);
        let Some(&Recovery { generation, ref step, is_loss_accepted, is_confirmed }) =
            self.replica.recovery()
        else {
            return self.survey = None;
        };
        match step {
            RecoveryStep::Ready => {}
            RecoveryStep::Archiving | RecoveryStep::Done => return,
            _ => return self.survey = None,
        }
        let pending = self.pulse().pending;
        let signer = Signer { key: &self.key, network: &self.newest.network, group: self.group };
        self.survey.take_if(|it| it.fence.generation != generation);
        let survey = self.survey.get_or_insert_with(|| Survey::begin(host, signer, generation));
        if let Err(reason) =
            survey.advance(host, signer.network, &mut self.replica, pending, self.tails.as_ref())
        {
            self.replica.refuse_recovery(reason);
        } else if self.replica.is_resuming() {
            if survey.shows_no_loss() {
                self.survey = None;
                self.replica.finish_recovery(Vec::new());
            }
        } else if survey.is_over && is_confirmed && (is_loss_accepted || !survey.losses.needs_consent()) {
            self.replica.finish_recovery(survey.commands(signer.network, self.tails.as_ref()));
        }
    }

    pub(super) fn hear_recovery(&mut self, host: &mut dyn Host, from: NodeId, message: RecoveryMessage) {
        // A gateway's notes are judged by a log that has its tail.
        let lacks_tail =
            from.is_gateway() && self.has_tails() && !self.tails.as_ref().is_some_and(|it| it.has_read(from));
        let is_ready =
            !lacks_tail && self.replica.recovery().is_some_and(|it| it.step == RecoveryStep::Ready);
        if let RecoveryMessage::AskMarks { nonce } = message {
            self.show_marks(host, from, nonce);
        } else if let RecoveryMessage::Tail { nonce, page } = &message {
            let Some(tails) = self.tails.as_mut().filter(|_| from.is_gateway()) else { return };
            tails.hear(host, &mut self.replica, from, (*nonce, page));
            // It has judged another log.
            if self
                .replica
                .recovery()
                .is_some_and(|it| matches!(it.step, RecoveryStep::Applying | RecoveryStep::Fetching))
            {
                self.survey = None;
            }
        } else if let RecoveryMessage::Notes { page, .. } = &message
            && from.is_gateway()
            && self.unfenced().contains(&from.number)
            && page.fence.generation >= self.replica.generation()
        {
            let rest = self.unfenced().iter().copied().filter(|&it| it != from.number).collect();
            self.replica.propose(unfenced_command(rest));
        } else if let Some(survey) = self.survey.as_mut().filter(|_| is_ready)
            && let Err(reason) = survey.hear(host, &self.newest.network, &self.replica, from, message)
        {
            self.replica.refuse_recovery(reason);
        }
    }

    /// It needs no leader for this: a group that has stopped may be the only one that has heard of a lost entry.
    fn show_marks(&self, host: &mut dyn Host, to: NodeId, nonce: u64) {
        if self.replica.machine().is_some() && self.replica.has_applied_its_log() {
            let marks = self.rollback.all_marks(&self.newest.network, &self.replica, to.group);
            RecoveryMessage::Marks {
                nonce,
                marks,
                is_leading: self.is_leading() && self.replica.hears_majority(),
            }
            .send(host, to);
        }
    }
}

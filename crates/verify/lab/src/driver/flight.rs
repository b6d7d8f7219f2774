//! One transaction between its first attempt and its end: what its client makes of each answer. No I/O.

use bytes::Bytes;
use sb_audit::Answer;
use sb_protocol::{BundleId, Status};

use super::{Fate, Sample};

/// What a client knows of its transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    /// Nothing yet, so it goes on sending.
    Sending,
    /// It sends no more, but some attempt may have been saved unseen. If none was, this is its fate.
    Inquiring(Fate),
    /// It is saved.
    Saved,
}

/// What a client does about something it has heard.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Next {
    Wait,
    /// It turns to another gateway.
    TryAgain,
    End(Fate),
}

pub(super) struct Flight {
    /// The bundle as it is sent.
    pub(super) json: Bytes,
    /// Whether it is left out of the report.
    pub(super) is_flawed: bool,
    pub(super) phase: Phase,
    /// The gateway that was last asked.
    pub(super) gateway: usize,
    /// When that was.
    pub(super) asked_us: u64,
    /// How often a gateway was asked, in this phase.
    pub(super) asks: u32,
    /// When it is next looked at.
    pub(super) wake_us: u64,
    /// Whether the last gateway asked has said all that it is going to.
    pub(super) is_stranded: bool,
    /// Attempts with no answer yet.
    attempts_open: u32,
    /// Whether some attempt ended with its outcome unknown.
    unsure: bool,
    sample: Sample,
}

impl Flight {
    pub(super) fn new(json: Bytes, is_flawed: bool, sample: Sample) -> Self {
        Self {
            json,
            is_flawed,
            phase: Phase::Sending,
            gateway: 0,
            asked_us: 0,
            asks: 0,
            wake_us: 0,
            is_stranded: false,
            attempts_open: 0,
            unsure: false,
            sample,
        }
    }

    pub(super) fn attempted(&mut self) {
        self.attempts_open += 1;
    }

    pub(super) fn stop_sending_if_expired(&mut self, id: &BundleId, now_us: u64) {
        if self.phase == Phase::Sending && id.is_expired_at(now_us / 1000) {
            (self.phase, self.asks) = (Phase::Inquiring(Fate::Unanswered), 0);
        }
    }

    pub(super) fn answered(&mut self, gateway: usize, answer: &Answer, now_us: u64) -> Next {
        self.attempts_open -= 1;
        match (answer, self.phase) {
            (_, Phase::Saved) => Next::Wait,
            (Answer::Acknowledged | Answer::Misnamed(_), _) => {
                (self.phase, self.gateway, self.asks, self.is_stranded) = (Phase::Saved, gateway, 1, false);
                self.sample.ack_us = Some(self.since_due_us(now_us));
                Next::Wait
            }
            (Answer::Refused(refusal), _) if refusal.is_timeless() || self.is_surely_unsaved() => {
                Next::End(Fate::Refused)
            }
            (Answer::Refused(_), _) => {
                (self.phase, self.asks) = (Phase::Inquiring(Fate::Refused), 1);
                Next::TryAgain
            }
            (Answer::Unknown, _) => {
                self.unsure = true;
                if gateway == self.gateway { Next::TryAgain } else { Next::Wait }
            }
        }
    }

    /// Takes a gateway's word that an attempt reached no leader, and so saved nothing.
    pub(super) fn found_unavailable(&mut self, gateway: usize, now_us: u64) -> Next {
        let was_unsure = self.unsure;
        let next = self.answered(gateway, &Answer::Unknown, now_us);
        self.unsure = was_unsure;
        next
    }

    pub(super) fn reported(&self, status: Status) -> Next {
        match (status, self.phase) {
            (Status::Applied { .. }, _) => Next::End(Fate::Applied),
            (Status::Failed(failure), _) => Next::End(Fate::Failed(failure.reason)),
            (Status::Never | Status::Pruned, Phase::Inquiring(fate)) => Next::End(fate),
            // Otherwise an attempt that a gateway gave up on may still be on its way. A flawed one cannot land.
            (Status::Unknown, Phase::Inquiring(fate)) if self.is_surely_unsaved() || self.is_flawed => {
                Next::End(fate)
            }
            // If it was saved, this is a broken promise, which the check will find in the record.
            (Status::Unknown | Status::Never | Status::Pruned, Phase::Inquiring(_) | Phase::Saved) => {
                Next::TryAgain
            }
            (Status::Pending(_), _) | (_, Phase::Sending) => Next::Wait,
        }
    }

    /// Its fate if nothing more is heard.
    pub(super) fn fate_so_far(&self) -> Fate {
        match self.phase {
            Phase::Sending => Fate::Unanswered,
            Phase::Inquiring(fate) => fate,
            Phase::Saved => Fate::Lost,
        }
    }

    pub(super) fn end(self, fate: Fate, now_us: u64) -> Sample {
        let wait_us = self.since_due_us(now_us);
        // An outcome can overtake its acknowledgement, and says as much.
        let ack_us = self.sample.ack_us.or(fate.is_final().then_some(wait_us));
        Sample { ack_us, wait_us, fate, ..self.sample }
    }

    fn is_surely_unsaved(&self) -> bool {
        self.attempts_open == 0 && !self.unsure
    }

    fn since_due_us(&self, now_us: u64) -> u32 {
        now_us.saturating_sub(self.sample.due_us).try_into().unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
#[path = "flight_tests.rs"]
mod tests;

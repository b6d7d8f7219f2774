//! A fence cannot be taken back. So a ledger whose override was declined or abandoned needs a new generation, even if
//! all its disks return.
//!
//! Once every replica answers, and nothing but that fence stops them, the one with the newest log begins a recovery by
//! itself. It keeps all members, and goes on only if it loses nothing. A replica that is being overridden answers no peer.

use sb_host::Host;

use crate::{
    RecoveryStep, Stoppage,
    consensus::Consensus,
    peer::SILENCE_MS,
    probe::{Loss, Verdict},
};

/// By then, what a replica had answered before its override fenced the archives no longer counts.
const RESUME_AFTER_MS: u64 = 2 * SILENCE_MS;

impl Consensus {
    /// Whether the recovery that is under way is one that no operator has asked for.
    pub(crate) fn is_resuming(&self) -> bool {
        self.archiving.attempt.as_ref().is_some_and(|it| it.resumed.is_some())
    }

    pub(super) fn consider_resuming(&mut self, host: &dyn Host) {
        let (now_ms, generation) = (host.uptime_ms(), self.generation());
        let may_resume = self.archiving.attempt.is_none() && self.has_tail() && self.may_resume(now_ms);
        let since_ms = self.archiving.resumable_since_ms.or(Some(now_ms)).filter(|_| may_resume);
        self.archiving.resumable_since_ms = since_ms;
        if let Some(attempt) = &self.archiving.attempt {
            if attempt.resumed.is_some_and(|it| it < generation) {
                self.refuse_recovery("an override has gone on without these replicas".into());
            }
        } else if since_ms.is_some_and(|it| now_ms >= it + RESUME_AFTER_MS)
            && self.order_recovery(None, now_ms).is_ok()
        {
            self.archiving.forged.clear();
            self.attempt().resumed = Some(generation);
        }
    }

    fn may_resume(&self, now_ms: u64) -> bool {
        let own = Stoppage { loss: Loss::Fenced, survivor: Some(self.config.id) };
        let mut ends =
            self.archives().into_iter().flat_map(|it| it.reports()).filter_map(|(_, it)| it.holding.end());
        self.stoppage() == Some(&own)
            && self.recent_verdict(now_ms) == Verdict::Stop(Loss::Fenced)
            // Once for each fence of another's.
            && self.recovery().is_none_or(|it| it.step != RecoveryStep::Archiving && (1..self.latest_generation()).contains(&it.generation))
            && self.members.voters.contains(&self.me())
            && self.disputed_by().is_empty()
            && self.reports().map(|it| it.answer.last).chain([self.claimed_last()]).all(|last| last <= self.log().last())
            && ends.all(|end| end.generation <= self.generation())
    }
}

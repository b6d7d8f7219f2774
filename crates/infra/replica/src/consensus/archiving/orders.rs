//! What the operator's command tells a recovery.
//!
//! A replica asks only the gateways and archives that its network file lists, and cannot know that there are no others.
//! So a prepared recovery logs its generation only on the word of a command, which has the newest file.

use crate::{OperationError, Recovery, RecoveryStep, consensus::Consensus};

/// A command renews its recovery far more often than this.
const LAPSE_AFTER_MS: u64 = 5_000;

impl Consensus {
    fn open_recovery(&mut self) -> Result<&mut Recovery, OperationError> {
        let recovery = self.archiving.recovery.as_mut().filter(|_| self.archiving.attempt.is_some());
        recovery.ok_or(OperationError::NoRecovery)
    }

    /// One that only resumes the group has no command. It never lapses, and needs no confirmation.
    pub(in crate::consensus) fn order_recovery(
        &mut self,
        lapses_at_ms: Option<u64>,
        now_ms: u64,
    ) -> Result<(), OperationError> {
        self.begin_recovery(now_ms)?;
        if let Some(attempt) = &mut self.archiving.attempt {
            (attempt.lapses_at_ms, attempt.resumed) = (lapses_at_ms, None);
            self.open_recovery()?.is_confirmed = lapses_at_ms.is_none();
        }
        Ok(())
    }

    /// An earlier command's consent does not count for this one.
    pub(in crate::consensus) fn prepare_recovery(&mut self, now_ms: u64) -> Result<(), OperationError> {
        if let Ok(recovery) = self.open_recovery() {
            recovery.is_loss_accepted = false;
        }
        self.order_recovery(Some(now_ms + LAPSE_AFTER_MS), now_ms)
    }

    pub(in crate::consensus) fn renew_recovery(&mut self, now_ms: u64) -> Result<(), OperationError> {
        let lapses_at_ms = self.archiving.attempt.as_mut().and_then(|it| it.lapses_at_ms.as_mut());
        *lapses_at_ms.ok_or(OperationError::NoRecovery)? = now_ms + LAPSE_AFTER_MS;
        Ok(())
    }

    pub(in crate::consensus) fn accept_loss(&mut self) -> Result<(), OperationError> {
        self.open_recovery().map(|it| it.is_loss_accepted = true)
    }

    pub(in crate::consensus) fn confirm_recovery(&mut self) -> Result<(), OperationError> {
        let ready = self.open_recovery().ok().filter(|it| it.step == RecoveryStep::Ready);
        ready.map(|it| it.is_confirmed = true).ok_or(OperationError::NoRecovery)
    }

    /// It lapses before it fences or before it goes on, and not between: what it fetches is of use to the next.
    pub(super) fn let_recovery_lapse(&mut self, now_ms: u64) {
        let lapses_at_ms = self.archiving.attempt.as_ref().and_then(|it| it.lapses_at_ms);
        if lapses_at_ms.is_some_and(|at_ms| now_ms >= at_ms)
            && matches!(self.recovery_step(), Some(RecoveryStep::Asking | RecoveryStep::Ready))
        {
            self.forget_prepared_recovery("no command attends to it");
        }
    }

    /// Ends it as a restart would. A command that still runs then begins another.
    pub(crate) fn forget_prepared_recovery(&mut self, reason: &str) {
        if self.archiving.attempt.take_if(|it| it.lapses_at_ms.is_some()).is_some() {
            tracing::warn!(node = %self.config.id, "the recovery has lapsed, since {reason}");
            self.archiving.recovery = None;
        }
    }
}
